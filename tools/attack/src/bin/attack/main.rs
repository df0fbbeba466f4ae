//! Attacks the seal of each profile, the mask, and versions of both that are weak on purpose. The
//! last line printed is one JSON object, and
//! the exit code is non-zero if the margin is broken or a weakness is missed.

mod margin;
mod masks;
mod race;
mod states;
mod stopwatch;
mod survey;
mod weak;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use protocol::Profile;
use serde_json::json;

use margin::Margin;
use masks::WeakMasks;
use stopwatch::FastestStep;
use weak::{WeakGraph, WeakKey};

#[derive(Parser)]
#[command(bin_name = "cargo xtask attack", about)]
struct Args {
    /// The profiles to attack.
    #[arg(long, default_values = Profile::NAMES, value_parser = Profile::NAMES)]
    profile: Vec<String>,
    /// Try this many rounds instead of the profile's.
    #[arg(long)]
    rounds: Option<u32>,
    /// Try segments of this size instead of the profile's.
    #[arg(long)]
    segment_mib: Option<u8>,
    /// How hard the searches for cuts try: trials in each window of 64 steps.
    #[arg(long, default_value_t = 30_000)]
    trials: usize,
    /// How many cores to use.
    #[arg(long, default_value_t = 8)]
    cores: usize,
}

fn main() -> Result<()> {
    let args = Args::parse();
    rayon::ThreadPoolBuilder::new().num_threads(args.cores).build_global()?;

    let mut step = FastestStep::the_record();
    let mut margins = Vec::new();
    for name in &args.profile {
        let mut profile = Profile::named(name).context("no such profile")?;
        let segment_bytes = args.segment_mib.map(|mib| usize::from(mib) << 20);
        profile.seal = seal::Params::new(
            segment_bytes.unwrap_or(profile.segment_bytes()),
            args.rounds.unwrap_or(profile.seal.rounds()),
        )?;
        let margin = Margin::measure(&profile, args.trials, &mut step)?;
        println!("{margin}");
        margins.push(margin);
    }
    let weak_graph = WeakGraph::attack(&Profile::rig(), &mut step)?;
    let weak_key = WeakKey::attack(&Profile::rig().seal)?;
    let weak_masks = WeakMasks::attack(&Profile::rig().seal)?;
    println!("{weak_graph}\n{weak_key}\n{weak_masks}");

    let mut failures: Vec<_> = margins.iter().flat_map(Margin::failures).collect();
    failures.extend(weak_graph.failures().into_iter().chain(weak_key.failures()));
    failures.extend(weak_masks.failures());
    let report = json!({
        "passed": failures.is_empty(),
        "failures": failures,
        "profiles": margins,
        "weak_graph": weak_graph,
        "weak_key": weak_key,
        "weak_masks": weak_masks,
    });
    println!("{report}");
    ensure!(failures.is_empty(), "{}", failures.join("; "));
    Ok(())
}

/// The complaints whose check did not hold.
fn unmet(subject: &str, checks: &[(bool, &str)]) -> Vec<String> {
    let unmet = checks.iter().filter(|(holds, _)| !holds);
    unmet.map(|(_, complaint)| format!("{subject}: {complaint}")).collect()
}
