//! Labs at work: uploads of all sizes, overwrites, deletions, copies, reads and receipts.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::lab::PART_BYTES;
use crate::races::Racer;
use crate::record::{Got, Outcome, Read, Write};
use crate::{Content, Lab, Recorder};

const WRITERS: u64 = 12;
const READERS: u64 = 6;
const RACERS: u64 = 2;
/// Each writer overwrites and deletes only this many keys, so that they get long histories.
const REUSED_KEYS: u32 = 3;
const MAX_WRITE_PAUSE_MS: u64 = 1000;
const MAX_READ_PAUSE_MS: u64 = 200;
/// Half the reads are of the latest writes, which may still be unsettled.
const RECENT_WRITES: usize = 30;
const READ_BACK_AT_ONCE: usize = 8;
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Sends requests, and records them.
#[derive(Clone)]
pub struct Clients {
    labs: Vec<Lab>,
    racer: Racer,
    recorder: Recorder,
    stopping: Arc<AtomicBool>,
}

impl Clients {
    /// Sends nothing yet. Each request will go through any one of `labs`, or of `race_labs`, which
    /// must be for another bucket.
    pub fn new(labs: Vec<Lab>, race_labs: Vec<Lab>, recorder: Recorder) -> Self {
        let racer = Racer::new(race_labs, recorder.clone());
        Self { labs, racer, recorder, stopping: Arc::default() }
    }

    /// Starts the load. The tasks end some time after [`Clients::stop`]. With `resends`, each plain
    /// overwrite is sent twice, whatever came of the first.
    pub fn start(&self, seed: u64, resends: bool) -> JoinSet<()> {
        self.stopping.store(false, Ordering::Relaxed);
        let mut seeds = ChaCha8Rng::seed_from_u64(seed);
        let mut tasks = JoinSet::new();
        for writer in 0..WRITERS {
            let dice = ChaCha8Rng::from_rng(&mut seeds);
            tasks.spawn(self.clone().keep_writing(writer, resends, dice));
        }
        for _ in 0..READERS {
            tasks.spawn(self.clone().keep_reading(ChaCha8Rng::from_rng(&mut seeds)));
        }
        for _ in 0..RACERS {
            tasks.spawn(self.clone().keep_racing(ChaCha8Rng::from_rng(&mut seeds)));
        }
        tasks
    }

    /// Lets each client finish its request, and send no other.
    pub fn stop(&self) {
        self.stopping.store(true, Ordering::Relaxed);
    }

    /// The choice is not the seed's, so that the requests are the same with any number of gateways.
    fn lab(&self) -> &Lab {
        self.labs.choose(&mut rand::rng()).expect("a gateway")
    }

    async fn goes_on_after(&self, pause_ms: u64) -> bool {
        sleep(Duration::from_millis(pause_ms)).await;
        !self.stopping.load(Ordering::Relaxed)
    }

    async fn keep_writing(self, writer: u64, resends: bool, mut dice: ChaCha8Rng) {
        let segment_bytes = self.recorder.with(|record| record.profile.segment_bytes() as u64);
        let mut original: Option<(String, Content)> = None;
        while self.goes_on_after(dice.random_range(0..MAX_WRITE_PAUSE_MS)).await {
            let mut content = draw_content(&mut dice, segment_bytes);
            let fresh = format!("{writer}/{:x}", content.seed);
            let reused = format!("{writer}/reused-{}", dice.random_range(0..REUSED_KEYS));
            let (lab, roll) = (self.lab(), dice.random_range(0..200));
            match (roll, &original) {
                (0..50, _) if resends => {
                    self.write(&reused, Some(content), lab.put(&reused, content)).await;
                    self.write(&reused, Some(content), self.lab().put(&reused, content)).await
                }
                (0..50, _) => self.write(&reused, Some(content), lab.put(&reused, content)).await,
                (50..70, _) => self.write(&reused, None, lab.delete(&reused)).await,
                (70..80, Some((from, content))) => {
                    self.write(&fresh, Some(*content), lab.copy(from, &fresh)).await
                }
                (80..95, _) => {
                    content.size_bytes += if roll == 80 { PART_BYTES } else { 1 };
                    self.write(&reused, Some(content), lab.put_in_parts(&reused, content)).await
                }
                _ => {
                    let saved = self.write(&fresh, Some(content), lab.put(&fresh, content)).await;
                    original = saved.then_some((fresh, content)).or(original);
                    saved
                }
            };
        }
    }

    /// The write is in the record from the start, so that readers can race it.
    async fn write(
        &self,
        key: &str,
        content: Option<Content>,
        request: impl Future<Output = Outcome>,
    ) -> bool {
        let during = self.recorder.now_ms()..u64::MAX;
        let outcome = Outcome::Unknown("no answer yet".into());
        let index = self.recorder.with(|record| {
            record.writes.push(Write { during, key: key.into(), content, outcome });
            record.writes.len() - 1
        });
        let (during, outcome) = self.recorder.time(request).await;
        let saved = outcome == Outcome::Saved;
        self.recorder.with(|record| {
            record.writes[index] = Write { during, key: key.into(), content, outcome };
        });
        if saved && content.is_some() {
            self.fetch_receipt(key).await;
        }
        saved
    }

    async fn keep_racing(self, mut dice: ChaCha8Rng) {
        while self.goes_on_after(dice.random_range(0..MAX_WRITE_PAUSE_MS)).await {
            self.racer.race(&mut dice).await;
        }
    }

    async fn keep_reading(self, mut dice: ChaCha8Rng) {
        while self.goes_on_after(dice.random_range(0..MAX_READ_PAUSE_MS)).await {
            let target = self.recorder.with(|record| {
                let recent = record.writes.len().saturating_sub(RECENT_WRITES);
                let from = if dice.random() { recent } else { 0 };
                record.writes[from..].choose(&mut dice).cloned()
            });
            let Some(Write { key, content, .. }) = target else { continue };
            let size_bytes = content.map_or(0, |content| content.size_bytes);
            let range = (size_bytes > 0 && dice.random()).then(|| {
                let start = dice.random_range(0..size_bytes);
                start..dice.random_range(start..=size_bytes) + 1
            });
            self.read(&key, range).await;
        }
    }

    async fn read(&self, key: &str, range: Option<Range<u64>>) -> bool {
        self.note(key, self.lab().get(key, range)).await
    }

    async fn fetch_receipt(&self, key: &str) -> bool {
        let sent: Vec<_> = self.recorder.with(|record| {
            record.writes.iter().filter(|write| write.key == key).flat_map(|w| w.content).collect()
        });
        self.note(key, self.lab().receipt(key, &sent)).await
    }

    /// Whether the answer was more than an error.
    async fn note(&self, key: &str, request: impl Future<Output = Got>) -> bool {
        let (during, got) = self.recorder.time(request).await;
        let answered = !matches!(got, Got::Error(_) | Got::Bytes { whole: false, .. });
        self.recorder.with(|record| record.reads.push(Read { during, key: key.into(), got }));
        answered
    }

    /// Uploads small files until each gateway has saved one.
    pub async fn save_one(&self) {
        join_all(self.labs.iter().map(|lab| self.save_one_at(lab))).await;
    }

    async fn save_one_at(&self, lab: &Lab) {
        loop {
            let content = Content { seed: rand::random(), size_bytes: 100 };
            let key = format!("probe/{:x}", content.seed);
            if self.write(&key, Some(content), lab.put(&key, content)).await {
                return;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Reads every key that was ever written, with its receipt, and lists the bucket. It keeps
    /// trying until each has an answer, so give it a time limit.
    pub async fn read_back(&self) {
        let keys: BTreeSet<_> =
            self.recorder.with(|record| record.writes.iter().map(|w| w.key.clone()).collect());
        let read = async |key: &String| {
            while !(self.read(key, None).await && self.fetch_receipt(key).await) {
                sleep(RETRY_PAUSE).await;
            }
        };
        stream::iter(&keys).for_each_concurrent(READ_BACK_AT_ONCE, read).await;
        self.racer.list_versions().await;
        let (during, listed) = loop {
            match self.recorder.time(self.lab().list()).await {
                (during, Some(listed)) => break (during, BTreeSet::from_iter(listed)),
                (_, None) => sleep(RETRY_PAUSE).await,
            }
        };
        let reads = keys.union(&listed).map(|key| Read {
            during: during.clone(),
            key: key.clone(),
            got: if listed.contains(key) { Got::Listed } else { Got::Absent },
        });
        self.recorder.with(|record| record.reads.extend(reads));
    }
}

/// Mostly small, some empty, some on a segment's edge, and some of several segments.
fn draw_content(dice: &mut ChaCha8Rng, segment_bytes: u64) -> Content {
    let size_bytes = match dice.random_range(0..100) {
        0..2 => 0,
        2..5 => segment_bytes + dice.random_range(0..3) - 1,
        5..10 => dice.random_range(segment_bytes..4 * segment_bytes),
        _ => (segment_bytes as f64).powf(dice.random_range(0.3..1.0)) as u64,
    };
    Content { seed: dice.random(), size_bytes }
}
