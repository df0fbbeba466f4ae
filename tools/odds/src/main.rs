//! Plays cheating nodes against the real challenge code, and prints the share of windows that each
//! fails: `cargo run --release -p odds`. It exits with an error if a promised case is under 99%.

mod cheater;

use std::num::NonZero;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use cheater::{Cheater, Lengths, Trick};
use clap::Parser;
use proof::{Pick, Seed, challenge};
use protocol::Profile;

#[derive(Parser)]
#[command(about)]
struct Arguments {
    /// Windows to simulate for each line.
    #[arg(long, default_value = "100000")]
    windows: NonZero<u32>,
    /// Cores to use. They do not change the result.
    #[arg(long, default_value = "8")]
    threads: NonZero<usize>,
}

/// The windows that one cheater failed, those it would have failed with no draws, and those it would
/// have failed in a gang that fakes an outage.
struct Tally {
    cheater: Cheater,
    failed: AtomicU32,
    failed_sweep: AtomicU32,
    failed_in_gang: AtomicU32,
}

impl Tally {
    fn keeps_promise(&self, windows: u32) -> bool {
        [&self.failed, &self.failed_in_gang].into_iter().all(|failed| {
            let failed = u64::from(failed.load(Relaxed));
            match self.cheater.trick {
                Trick::Honest => failed == 0,
                _ => !self.cheater.must_be_caught() || failed * 100 >= u64::from(windows) * 99,
            }
        })
    }
}

fn main() -> anyhow::Result<()> {
    let Arguments { windows, threads } = Arguments::parse();
    let percent =
        |count: &AtomicU32| 100.0 * f64::from(count.load(Relaxed)) / f64::from(windows.get());
    let mut kept = true;
    println!("slots replicas lengths  trick        fails  sweep alone   in a gang");
    for slots in [20, 900] {
        for replicas in [1, 15, 20_000] {
            for tally in simulate(replicas, slots, windows.get(), threads.get()) {
                let Cheater { trick, lengths, .. } = tally.cheater;
                let name = format!("{:8} {trick:?}", format!("{lengths:?}"));
                let (all, sweep) = (percent(&tally.failed), percent(&tally.failed_sweep));
                let gang = percent(&tally.failed_in_gang);
                println!("{slots:5} {replicas:8} {name:18} {all:7.3}% {sweep:11.3}% {gang:10.3}%");
                kept &= tally.keeps_promise(windows.get());
            }
        }
    }
    anyhow::ensure!(kept, "a cheater failed under 99% of windows, or an honest node failed one");
    Ok(())
}

fn simulate(replicas: u32, slots: u32, windows: u32, threads: usize) -> Vec<Tally> {
    let tallies: Vec<Tally> = [Lengths::Equal, Lengths::Unequal]
        .into_iter()
        .flat_map(|lengths| Trick::ALL.map(|trick| Cheater::new(trick, lengths, replicas)))
        .map(|cheater| Tally {
            cheater,
            failed: 0.into(),
            failed_sweep: 0.into(),
            failed_in_gang: 0.into(),
        })
        .collect();
    std::thread::scope(|scope| {
        for thread in 0..threads {
            let (share, tallies) = ((0..windows).skip(thread).step_by(threads), &tallies);
            scope.spawn(move || share.for_each(|window| play(tallies, replicas, slots, window)));
        }
    });
    tallies
}

/// One whole window, with a fresh beacon for each slot. Every cheater faces the same picks.
fn play(tallies: &[Tally], replicas: u32, slots: u32, window: u32) {
    let picks_of = |slot: u32| {
        let seed = Seed::of([window, slot].map(u32::to_le_bytes).as_flattened());
        challenge::slot(&seed, &[0; 32], replicas, slot, slots)
    };
    let mut outcomes = vec![(None, true); tallies.len()];
    for slot in 0..slots {
        let picks = picks_of(slot);
        let sweep = &picks[..picks.partition_point(|pick| pick.swept)];
        for (Tally { cheater, .. }, (first_miss, sweep_alone)) in tallies.iter().zip(&mut outcomes)
        {
            *first_miss = first_miss.or_else(|| (!cheater.answers(&picks)).then_some(slot));
            *sweep_alone = *sweep_alone && cheater.answers(sweep);
        }
    }
    for (tally, (first_miss, sweep_alone)) in tallies.iter().zip(outcomes) {
        tally.failed.fetch_add(first_miss.is_some().into(), Relaxed);
        tally.failed_sweep.fetch_add((!sweep_alone).into(), Relaxed);
        let is_caught = |slot| !escapes_by_an_outage(&tally.cheater, slot, slots, picks_of);
        tally.failed_in_gang.fetch_add(first_miss.is_some_and(is_caught).into(), Relaxed);
    }
}

/// The cheater's gang falls silent at its first miss. It is granted every slot that a gang could
/// choose then, and must answer the rest of the window and the lap that the outage adds.
fn escapes_by_an_outage(
    cheater: &Cheater,
    first_miss: u32,
    slots: u32,
    picks_of: impl Fn(u32) -> Vec<Pick>,
) -> bool {
    let chosen = Profile::production().slots_chosen_in_an_outage();
    (first_miss + chosen..2 * slots + chosen).all(|slot| cheater.answers(&picks_of(slot)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_short_of_one_replica_fails_99_windows_in_100() {
        for (replicas, slots, windows) in [(1, 20, 1_000), (15, 20, 30_000), (15, 900, 200)] {
            for tally in simulate(replicas, slots, windows, 2) {
                let trick = tally.cheater.trick;
                assert!(tally.keeps_promise(windows), "{trick:?} failed {:?}", tally.failed);
            }
        }
    }

    #[test]
    fn a_sweep_alone_loses() {
        for tally in simulate(15, 20, 1_000, 2) {
            let failed = tally.failed_sweep.into_inner();
            match tally.cheater.trick {
                Trick::Honest | Trick::Resealed => assert_eq!(failed, 0),
                Trick::Whole => assert_eq!(failed, 1_000),
                Trick::Scattered => assert!((550..750).contains(&failed)),
                Trick::Diluted => {}
            }
        }
    }
}
