//! Tenants that send requests at a set rate, and give up on each when a stock client would.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use protocol::Credits;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rig::Rig;
use serde::Serialize;
use tokio::time::{Instant, sleep_until, timeout};

use crate::file::{BUCKET, File};
use crate::{Files, Latency, Outcome, Sample};

const CLIENT_TIMEOUT: Duration = Duration::from_secs(60);

/// What a tenant sends.
#[derive(Debug, Clone, Copy)]
pub enum Requests {
    /// New files, with sizes spread evenly on a logarithmic scale between these two.
    Puts(usize, usize),
    /// Reads of the files that it has saved, from the nodes.
    Gets,
}

/// One request and its answer.
#[derive(Debug, Clone, Serialize)]
pub struct Exchange {
    /// Who sent it.
    pub tenant: String,
    /// Whether it was an upload, and not a read.
    pub is_put: bool,
    /// The file's name.
    pub key: String,
    /// The file's size.
    pub size_bytes: usize,
    /// When it was due, from the start of its phase.
    pub at_s: f64,
    /// From then until its answer, or until the client gave up.
    pub took_s: f64,
    /// Giving up counts as a failure.
    pub outcome: Outcome,
}

/// A tenant with a bucket of its own.
pub struct Tenant {
    name: String,
    s3: client::s3::S3,
    files: Files,
}

impl Tenant {
    /// Makes the tenant, and saves one file for it to read.
    pub fn add(rig: &Rig, name: &str) -> impl Future<Output = Result<Self>> + use<> {
        let ((_, s3), name) = (rig.add_tenant(name, Credits::MAX_SUPPLY), name.to_owned());
        async move {
            let files = Files::new(s3.bypassing_cache()).await?;
            anyhow::ensure!(files.upload(1000).await == Outcome::Right, "the first upload failed");
            Ok(Self { name, s3, files })
        }
    }

    /// Sends requests at random moments, and waits for all their answers.
    pub async fn send(
        &self,
        requests: Requests,
        per_s: f64,
        seconds: f64,
        seed: u64,
    ) -> Vec<Exchange> {
        let (began, mut random) = (Instant::now(), StdRng::seed_from_u64(seed));
        let (mut at_s, mut tasks) = (0.0, Vec::new());
        while at_s < seconds {
            let due = began + Duration::from_secs_f64(at_s);
            sleep_until(due).await;
            tasks.push(tokio::spawn(self.exchange(requests, random.random(), began, due)));
            at_s -= (1.0 - random.random::<f64>()).ln() / per_s;
        }
        join_all(tasks).await.into_iter().map(|task| task.expect("no request panics")).collect()
    }

    /// Keeps so many requests open, as a stock client does.
    pub async fn keep_open(
        &self,
        requests: Requests,
        count: u64,
        seconds: f64,
        seed: u64,
    ) -> Vec<Exchange> {
        let began = Instant::now();
        let one_by_one = async |number| {
            let (mut random, mut record) = (StdRng::seed_from_u64(seed * count + number), vec![]);
            while began.elapsed().as_secs_f64() < seconds {
                record.push(self.exchange(requests, random.random(), began, Instant::now()).await);
            }
            record
        };
        join_all((0..count).map(one_by_one)).await.concat()
    }

    /// `draw`, from 0 to 1, picks the file.
    fn exchange(
        &self,
        requests: Requests,
        draw: f64,
        began: Instant,
        due: Instant,
    ) -> impl Future<Output = Exchange> + use<> {
        let file = match requests {
            Requests::Puts(least, most) => {
                File::fresh((least as f64 * (most as f64 / least as f64).powf(draw)) as usize)
            }
            Requests::Gets => self.files.nth((draw * self.files.count() as f64) as usize),
        };
        let (files, tenant) = (self.files.clone(), self.name.clone());
        let (is_put, at_s) = (matches!(requests, Requests::Puts(..)), (due - began).as_secs_f64());
        async move {
            let answer = async {
                if is_put { files.save(file).await } else { files.read(file).await.outcome }
            };
            let outcome = timeout(CLIENT_TIMEOUT, answer).await.unwrap_or(Outcome::Failed);
            let (key, took_s) = (file.key(), due.elapsed().as_secs_f64());
            Exchange { tenant, is_put, key, size_bytes: file.size_bytes, at_s, took_s, outcome }
        }
    }

    /// Counts acknowledged files that do not read back exactly, and refused ones that exist.
    pub async fn count_broken(&self, record: &[Exchange]) -> Result<usize> {
        let listed = self.s3.list(BUCKET, "").await?;
        let refused = record.iter().filter(|it| it.is_put && it.outcome == Outcome::Refused);
        let appeared = refused.filter(|it| listed.binary_search(&it.key).is_ok()).count();
        Ok(appeared + self.files.count_lost_with(8).await)
    }
}

/// Sums up some exchanges.
pub fn latency<'a>(exchanges: impl IntoIterator<Item = &'a Exchange>) -> Latency {
    let sample = |it: &Exchange| {
        let [at, took] = [it.at_s, it.took_s].map(Duration::from_secs_f64);
        Sample { at, took, outcome: it.outcome }
    };
    Latency::of(&Vec::from_iter(exchanges.into_iter().map(sample)))
}
