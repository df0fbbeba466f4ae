//! Requests that collide on one key: retried and aborted completions, and conditional deletes.

use std::time::Duration;

use futures::{StreamExt, stream};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;

use crate::record::{Outcome, Race, Requests};
use crate::{Content, Lab, Recorder};

/// The gap between two requests is drawn from these, which span the time that a save takes.
const GAPS_MS: [u64; 5] = [0, 5, 30, 150, 800];
const FILE_BYTES: u64 = 1000;
const LISTING_CONCURRENCY: usize = 8;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub(crate) struct Racer {
    labs: Vec<Lab>,
    recorder: Recorder,
}

impl Racer {
    pub(crate) fn new(labs: Vec<Lab>, recorder: Recorder) -> Self {
        Self { labs, recorder }
    }

    /// Runs one race on a new key. Nothing is recorded if the requests that prepare it fail.
    pub(crate) async fn race(&self, dice: &mut ChaCha8Rng) {
        let content = Content { seed: dice.random(), size_bytes: FILE_BYTES };
        let key = format!("{:016x}", content.seed);
        let gap = Duration::from_millis(*GAPS_MS.choose(dice).expect("a gap"));
        let requests = match dice.random_range(0..3) {
            0 => self.retry_completion(&key, content, gap).await,
            1 => self.abort_completion(&key, content, gap).await,
            _ => self.delete_on_condition(&key, content, dice.random()).await,
        };
        let race = requests.map(|requests| Race { key, requests, listings: Vec::new() });
        self.recorder.with(|record| record.races.extend(race));
    }

    /// Lists the versions of every race's key. It keeps trying, so give it a time limit.
    pub(crate) async fn list_versions(&self) {
        let races = self.recorder.with(|record| record.races.clone());
        let list = async |(index, race): (usize, Race)| loop {
            match self.lab().versions(&race.key).await {
                Ok(found) => break self.recorder.with(|it| it.races[index].listings.push(found)),
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        };
        stream::iter(races).enumerate().for_each_concurrent(LISTING_CONCURRENCY, list).await;
    }

    fn lab(&self) -> &Lab {
        self.labs.choose(&mut rand::rng()).expect("a gateway")
    }

    async fn retry_completion(
        &self,
        key: &str,
        content: Content,
        gap: Duration,
    ) -> Option<Requests> {
        let parts = self.lab().send_parts(key, content).await.ok()?;
        let other = Content { seed: !content.seed, ..content };
        let (first, _, retry) = tokio::join!(
            self.lab().complete(key, &parts),
            after(gap, self.lab().put(key, other)),
            after(2 * gap, self.lab().complete(key, &parts)),
        );
        Some(Requests::RetriedCompletion([first, retry]))
    }

    async fn abort_completion(
        &self,
        key: &str,
        content: Content,
        gap: Duration,
    ) -> Option<Requests> {
        let parts = self.lab().send_parts(key, content).await.ok()?;
        let (completion, abort) = tokio::join!(
            self.lab().complete(key, &parts),
            after(gap, self.lab().abort(key, &parts))
        );
        Some(Requests::AbortedCompletion { completion, abort })
    }

    async fn delete_on_condition(
        &self,
        key: &str,
        content: Content,
        size_matches: bool,
    ) -> Option<Requests> {
        if self.lab().put(key, content).await != Outcome::Saved {
            return None;
        }
        let size_bytes = content.size_bytes + u64::from(!size_matches);
        let outcome = self.lab().delete_if_size(key, size_bytes).await;
        Some(Requests::ConditionalDelete { size_matches, outcome })
    }
}

async fn after(delay: Duration, request: impl Future<Output = Outcome>) -> Outcome {
    sleep(delay).await;
    request.await
}
