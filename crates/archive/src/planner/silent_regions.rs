//! A region that the ledger goes on drawing, although this gateway reaches none of its nodes.
//!
//! It may have too many nodes to be [named one by one](super::shunned). The ledger draws them at random,
//! so many draws in a row that all stay silent show that the others would too.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use protocol::{Peer, PublicKey};

use super::shunned::Patience;

/// If half of a region's nodes answered, one run of draws in 65,000 would be this long.
const SILENT_DRAWS: usize = 16;
/// Any of so many of the latest draws can show that a region answers.
const REMEMBERED_DRAWS: usize = 64;
/// So many of them are still probed once they are in no sector of ours.
const WATCHED_DRAWS: usize = 2;

pub(super) struct SilentRegions {
    runs: BTreeMap<String, Run>,
    /// When any node last answered. If none does, the fault is our own.
    answered: Duration,
    patience: Patience,
}

/// The draws in one region since any of them answered.
#[derive(Default)]
struct Run {
    /// The latest first, each with whether a probe has failed since.
    draws: VecDeque<(Peer, bool)>,
    drawn: Duration,
    failures: usize,
    /// When the first probe that failed was sent, and when the latest failed.
    silence: Option<(Duration, Duration)>,
}

impl SilentRegions {
    pub(super) fn new(patience: Patience) -> Self {
        Self { runs: BTreeMap::new(), answered: Duration::ZERO, patience }
    }

    pub(super) fn drawn(&mut self, node: &Peer, region: &str, now: Duration) {
        let run = self.runs.entry(region.into()).or_default();
        run.draws.push_front((node.clone(), false));
        run.draws.truncate(REMEMBERED_DRAWS);
        run.drawn = now;
    }

    pub(super) fn answered(&mut self, node: PublicKey, now: Duration) {
        let were_cut_off = self.answered + self.patience.silence / 2 <= now;
        self.runs.retain(|_, run| run.draws.iter().all(|(it, _)| it.key != node));
        if were_cut_off {
            self.runs.values_mut().for_each(|run| run.silence = None);
        }
        self.answered = now;
    }

    pub(super) fn unanswered(&mut self, node: PublicKey, asked: Duration, now: Duration) {
        for run in self.runs.values_mut() {
            for (_, has_failed) in run.draws.iter_mut().filter(|(it, _)| it.key == node) {
                run.failures += usize::from(!std::mem::replace(has_failed, true));
                run.silence.get_or_insert((asked, now)).1 = now;
            }
        }
    }

    /// A few nodes of the region that new sectors should leave out, if there is one.
    pub(super) fn nodes(&self) -> impl Iterator<Item = &Peer> {
        let is_silent = |run: &&Run| {
            let is_long = |(first, last): (Duration, Duration)| {
                first + self.patience.silence <= last.min(self.answered)
            };
            run.failures >= SILENT_DRAWS
                && run.silence.is_some_and(is_long)
                && self.answered < run.drawn + self.patience.without_pads
                // A region's only node is named by itself, so that a second would be drawn.
                && run.draws.iter().any(|(it, _)| it.key != run.draws[0].0.key)
        };
        let longest = self.runs.values().filter(is_silent).max_by_key(|run| run.failures);
        longest.into_iter().flat_map(|run| &run.draws).take(WATCHED_DRAWS).map(|(node, _)| node)
    }
}
