//! `cargo xtask chaos`.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use chaos::harm::Disaster;
use chaos::{Record, Report, Run, check};
use clap::Parser;
use futures::{StreamExt, stream};
use protocol::Profile;
use serde_json::json;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

/// Harms fresh networks under load, holds each record to every promise, and prints one JSON object.
#[derive(Parser)]
#[command(bin_name = "cargo xtask chaos")]
struct Options {
    /// The first run's seed. The same seed gives the same harms at the same times.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many runs, each with the next seed.
    #[arg(long, default_value_t = 1)]
    runs: u64,
    /// How many at once. Each wants two cores on `small`, and eight on `rig`.
    #[arg(long, default_value_t = 1)]
    jobs: usize,
    /// `small`, whose seal is quick and whose windows last 6 s, `rig`, or a profile file.
    #[arg(long, default_value = "small")]
    profile: String,
    /// For how many windows' time harms keep coming.
    #[arg(long, default_value_t = 20)]
    windows: u32,
    /// How many gateways share the catalogue.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..9))]
    gateways: u16,
    /// Send each plain overwrite twice, as a client does that has lost the answer.
    #[arg(long)]
    resend: bool,
    /// The disaster with which every run ends. By default, consecutive seeds take each in turn.
    #[arg(long)]
    disaster: Option<Disaster>,
    /// End without a disaster.
    #[arg(long, conflicts_with = "disaster")]
    no_disaster: bool,
    /// Go straight to the disaster.
    #[arg(long, conflicts_with = "no_disaster")]
    no_storm: bool,
    /// Where the record and the logs of each run that fails are kept.
    #[arg(long, default_value = "target/chaos")]
    out: PathBuf,
    /// Keep those of the others too.
    #[arg(long)]
    keep: bool,
    /// Run nothing, but check these records.
    #[arg(long, value_name = "FILE", num_args = 1..)]
    check: Vec<PathBuf>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    let (mut report, mut failed, mut runs) = (Report::default(), Vec::new(), 0);
    let mut judge = |path: &Path, record: Result<Record>| {
        let broken = match &record {
            Ok(record) => {
                let mut broken = check(record).broken;
                // A run that breaks a promise may end early, and so leave others unjudged.
                if broken.is_empty() {
                    let nothing = |checker| (checker, vec!["it had no case to judge".into()]);
                    broken.extend(chaos::unjudged(record).into_iter().map(nothing));
                }
                json!(broken)
            }
            Err(error) => json!({ "the run": format!("{error:#}") }),
        };
        let disaster = record.iter().find_map(|record| Some(record.disaster?.0));
        eprintln!("{} ({}): {broken}", path.display(), json!(disaster));
        record.iter().for_each(|record| report.add(record));
        runs += 1;
        let kept = broken == json!({});
        failed.extend((!kept).then(|| path.to_owned()));
        kept
    };

    if options.check.is_empty() {
        let profile = match options.profile.as_str() {
            "small" => rig::small_profile(),
            name => Profile::named(name).map_or_else(|| daemon::read_config(name.as_ref()), Ok)?,
        };
        let performances = stream::iter(options.seed..options.seed + options.runs).map(|seed| {
            let run = Run::draw(seed, profile.clone(), options.windows, options.gateways);
            let disaster = options.disaster.unwrap_or(Disaster::of_seed(seed));
            let disaster = (!options.no_disaster).then_some(disaster);
            let run =
                Run { resends: options.resend, skips_storm: options.no_storm, disaster, ..run };
            perform(run, options.out.join(format!("{}-{seed}", profile.name)))
        });
        let mut performances = performances.buffer_unordered(options.jobs);
        while let Some((folder, record)) = performances.next().await {
            if judge(&folder, record) && !options.keep {
                fs::remove_dir_all(folder)?;
            }
        }
    }
    for path in &options.check {
        judge(path, Record::load(path));
    }
    println!("{}", json!({ "runs": runs, "failed": failed, "report": report }));
    ensure!(failed.is_empty(), "a promise was broken, or a run could not be finished");
    Ok(())
}

/// On a thread of its own, since harming a disk blocks.
async fn perform(run: Run, folder: PathBuf) -> (PathBuf, Result<Record>) {
    let (runtime, out) = (Handle::current(), folder.clone());
    let performed = spawn_blocking(move || runtime.block_on(run.perform(&out))).await;
    (folder, performed.unwrap_or_else(|panic| Err(panic.into())))
}
