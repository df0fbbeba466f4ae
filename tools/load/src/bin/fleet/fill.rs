//! Saving as much as the network will take, through every gateway.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use load::sealing::SealTimes;
use load::{Files, Outcome};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, sleep_until};

const REFUSAL_PAUSE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub(crate) struct Fill {
    /// For how long to fill the network first. The rate is taken over the second half.
    #[arg(long, default_value_t = 0)]
    fill_seconds: u64,
    /// How much each gateway is kept supplied with meanwhile.
    #[arg(long, default_value_t = 256)]
    waiting_mib: usize,
    /// The size of the files that it is filled with.
    #[arg(long, default_value = "2048")]
    fill_kib: NonZeroUsize,
}

#[derive(Serialize)]
pub(crate) struct Filled {
    #[serde(skip)]
    second_half: Range<Instant>,
    /// What had been receipted at the end of each quarter, and once the last answer was in.
    quarters_mb: Vec<u64>,
    stored_mb: u64,
    not_saved: usize,
}

impl Filled {
    /// Adds the rate, which counts bytes when they are sealed and not when they have a receipt.
    pub(crate) fn report(&self, times: &SealTimes) -> Value {
        let seconds = (self.second_half.end - self.second_half.start).as_secs_f64();
        let mut report = json!(self);
        report["mb_s"] = json!(times.bytes_sealed(self.second_half.clone()) as f64 / 1e6 / seconds);
        report
    }
}

impl Fill {
    pub(crate) async fn run(&self, files: &Files) -> Option<Filled> {
        let time = Some(Duration::from_secs(self.fill_seconds)).filter(|time| !time.is_zero())?;
        let began = Instant::now();
        let stored_mb = || files.bytes() / 1_000_000;
        let size_bytes = self.fill_kib.get() << 10;
        let lanes = 0..files.gateway_count() * (self.waiting_mib << 20).div_ceil(size_bytes);
        let lane = |_| tokio::spawn(keep_saving(files.clone(), size_bytes, began + time));
        let lanes: Vec<_> = lanes.map(lane).collect();
        let mut quarters_mb = Vec::new();
        for quarter in 1..=4 {
            sleep_until(began + time * quarter / 4).await;
            quarters_mb.push(stored_mb());
        }
        let second_half = began + time / 2..began + time;
        let not_saved = join_all(lanes).await.into_iter().flatten().sum();
        Some(Filled { second_half, quarters_mb, stored_mb: stored_mb(), not_saved })
    }
}

/// Says how many uploads were refused or failed.
async fn keep_saving(files: Files, size_bytes: usize, until: Instant) -> usize {
    let mut not_saved = 0;
    while Instant::now() < until {
        if files.upload(size_bytes).await != Outcome::Right {
            not_saved += 1;
            sleep(REFUSAL_PAUSE).await;
        }
    }
    not_saved
}
