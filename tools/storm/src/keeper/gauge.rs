//! What a verifier costs, as the system and its own metrics tell it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rig::{Process, cpu_time, peak_memory_mib};
use tokio::time::sleep;

use crate::figures::Cost;

const READING_PAUSE: Duration = Duration::from_secs(1);
/// The busiest spell is this many readings long.
const SPELL_READINGS: usize = 10;

/// Totals since the process started.
struct Reading {
    at: Instant,
    pid: String,
    cpu_s: f64,
    thread_cpu_s: BTreeMap<String, f64>,
    peak_gib: f64,
    metrics: BTreeMap<String, f64>,
}

pub(super) struct Gauge<'a> {
    verifier: &'a Process,
    metrics_url: String,
    readings: RefCell<Vec<Reading>>,
}

impl<'a> Gauge<'a> {
    pub(super) fn new(verifier: &'a Process, metrics_url: String) -> Self {
        Self { verifier, metrics_url, readings: RefCell::default() }
    }

    /// Takes readings for ever, and after each tells what the latest spell has cost.
    pub(super) async fn watch(&self, tell: impl Fn(Cost)) -> Infallible {
        loop {
            let reading = self.read().await;
            self.readings.borrow_mut().extend(reading);
            let first = self.readings.borrow().len().saturating_sub(SPELL_READINGS + 1);
            tell(self.cost_from(first));
            sleep(READING_PAUSE).await;
        }
    }

    /// In this life. None, while it is down.
    pub(super) async fn slots_judged(&self) -> f64 {
        let metrics = self.metrics().await.ok();
        metrics.and_then(|it| it.get("slots_total").copied()).unwrap_or(0.0)
    }

    pub(super) fn peak_gib(&self) -> Result<f64> {
        Ok(peak_memory_mib(self.pid()?).context("the verifier has ended")? / 1024.0)
    }

    fn pid(&self) -> Result<String> {
        Ok(self.verifier.pid().context("the verifier is not running")?.to_string())
    }

    async fn metrics(&self) -> Result<BTreeMap<String, f64>> {
        let page = reqwest::get(&self.metrics_url).await?.text().await?;
        let metric = |line: &str| {
            let (name, value) = line.strip_prefix("verifier_")?.rsplit_once(' ')?;
            Some((name.into(), value.parse().ok()?))
        };
        Ok(page.lines().filter_map(metric).collect())
    }

    async fn read(&self) -> Result<Reading> {
        let (pid, metrics) = (self.pid()?, self.metrics().await?);
        let mut thread_cpu_s = BTreeMap::new();
        for thread in fs::read_dir(format!("/proc/{pid}/task"))?.flatten() {
            if let Some((name, cpu_s)) = cpu_time(&thread.path().to_string_lossy()) {
                *thread_cpu_s.entry(name).or_default() += cpu_s;
            }
        }
        let (_, cpu_s) = cpu_time(&format!("/proc/{pid}")).context("the verifier has ended")?;
        let (at, peak_gib) = (Instant::now(), self.peak_gib()?);
        Ok(Reading { at, pid, cpu_s, thread_cpu_s, peak_gib, metrics })
    }

    pub(super) fn cost(&self) -> Cost {
        self.cost_from(0)
    }

    fn cost_from(&self, first_reading: usize) -> Cost {
        let readings = self.readings.borrow();
        let lives = || readings[first_reading..].chunk_by(|a, b| a.pid == b.pid);
        let growth = |life: &[Reading], of: &dyn Fn(&Reading) -> Option<f64>| {
            of(&life[life.len() - 1]).unwrap_or(0.0) - of(&life[0]).unwrap_or(0.0)
        };
        let span_s = |life: &[Reading]| (life[life.len() - 1].at - life[0].at).as_secs_f64();
        let total =
            |of: &dyn Fn(&Reading) -> Option<f64>| lives().map(|it| growth(it, of)).sum::<f64>();
        let rate =
            |of: &dyn Fn(&Reading) -> Option<f64>| total(of) / lives().map(span_s).sum::<f64>();
        let spells = lives().flat_map(|life| life.windows(SPELL_READINGS + 1));
        let cores = spells.map(|spell| growth(spell, &|it| Some(it.cpu_s)) / span_s(spell));
        let last = || lives().flat_map(<[_]>::last);
        let threads = last().flat_map(|reading| reading.thread_cpu_s.keys());
        let thread_cores =
            threads.map(|name| (name.clone(), rate(&|it| it.thread_cpu_s.get(name).copied())));
        let abstained = last().flat_map(|reading| reading.metrics.keys()).filter_map(|name| {
            let reason = name.strip_prefix("abstentions_total{reason=\"")?.strip_suffix("\"}")?;
            Some((reason.into(), total(&|it| it.metrics.get(name).copied())))
        });
        Cost {
            mean_cores: rate(&|it| Some(it.cpu_s)),
            busiest_10_s_cores: cores.fold(0.0, f64::max),
            peak_gib: last().map(|reading| reading.peak_gib).fold(0.0, f64::max),
            proofs_mbit_s: rate(&|it| it.metrics.get("proof_bytes_total").copied()) * 8e-6,
            longest_block_s: last().filter_map(Reading::longest_block_s).fold(0.0, f64::max),
            cores_by_thread: thread_cores.filter(|(_, cores)| *cores >= 0.005).collect(),
            abstentions: abstained.collect(),
        }
    }
}

impl Reading {
    fn longest_block_s(&self) -> Option<f64> {
        let blocks = self.metrics.get("stage_seconds_count{stage=\"block\"}")?;
        let holding_all = self.metrics.iter().filter(|(_, count)| *count == blocks);
        let bounds = holding_all.filter_map(|(name, _)| {
            let labels = name.strip_prefix("stage_seconds_bucket{le=\"")?;
            labels.strip_suffix("\",stage=\"block\"}")?.parse().ok()
        });
        bounds.reduce(f64::min)
    }
}
