//! A tenant that saves a folder as `lanternvault put` does: it keeps a fixed number of files in
//! flight, and sends a refused file again after a pause.

use std::collections::HashMap;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::files::{File, Files};

/// The last is repeated.
const PAUSES_S: [f64; 4] = [1.0, 2.0, 4.0, 8.0];

pub(crate) struct Folder {
    /// Each file, and when the first is sent.
    file: File,
    unsent: usize,
    /// When each file that is not in flight is next sent, and how often it has been refused.
    due: Vec<(Duration, usize)>,
    /// The refusals so far of each file in flight, by its index in [`Files::all`].
    in_flight: HashMap<usize, usize>,
    random: StdRng,
}

impl Folder {
    pub(crate) fn new(file: File, count: usize, at_once: usize) -> Self {
        Self {
            unsent: count - at_once,
            due: vec![(file.arrives, 0); at_once],
            in_flight: HashMap::new(),
            random: StdRng::seed_from_u64(0),
            file,
        }
    }

    /// When it next sends a file, unless it has none to send.
    pub(crate) fn next_send(&self) -> Option<Duration> {
        self.due.iter().map(|(time, _)| *time).min()
    }

    /// Takes in the answers so far, and sends whatever is due.
    pub(crate) fn poll(&mut self, files: &mut Files, planner: &mut super::Planner, now: Duration) {
        for (_, refusals) in self.due.extract_if(.., |(time, _)| *time <= now) {
            self.in_flight.insert(files.all.len(), refusals);
            files.add(File { arrives: now, ..self.file }, planner);
        }
        for index in std::mem::take(&mut files.answered) {
            let Some(refusals) = self.in_flight.remove(&index) else { continue };
            if files.all[index].outcome.is_some_and(|(result, _)| result.is_err()) {
                let pause_s = PAUSES_S[refusals.min(PAUSES_S.len() - 1)];
                let pause = Duration::from_secs_f64(pause_s * self.random.random_range(0.5..1.5));
                self.due.push((now + pause, refusals + 1));
            } else if self.unsent > 0 {
                self.unsent -= 1;
                // The receipt is fetched and checked first.
                self.due.push((now + Duration::from_millis(self.random.random_range(1..30)), 0));
            }
        }
    }

    pub(crate) fn is_saved(&self) -> bool {
        self.due.is_empty() && self.in_flight.is_empty()
    }
}
