//! Whether a processor seals and decodes quickly enough.

use std::time::Duration;

use daemon::words::size;
use protocol::Profile;
use seal::{Calibration, Kernel};

use super::{Finding, Grade};
use crate::{Cores, DiskConfig};

/// How long a seal is watched for. The rest of its time is worked out.
const SEAL_PATIENCE: Duration = Duration::from_secs(2);
/// When one region of fifteen is lost, each survivor rebuilds one part in this many of what it holds.
const FLOOD_PARTS: u64 = 14;
/// The stated time for that.
const FLOOD_TIME: Duration = Duration::from_hours(24);

/// Seals on the calling thread, for a few seconds.
pub fn try_processor(disk: &DiskConfig, profile: &Profile, seal: &seal::Params) -> [Finding; 3] {
    let kernel = Kernel::fastest();
    let timed = Calibration::measure(kernel, seal, SEAL_PATIENCE);
    let batch_bytes = kernel.lanes() * seal.segment_bytes();
    let core_bytes_per_s = batch_bytes as f64 / timed.full_batch.as_secs_f64();
    let bytes_per_s = core_bytes_per_s * Cores::of_this_machine().get();
    [
        judge_sealing(profile, timed.seal),
        judge_decoding(profile, timed.unseal),
        judge_repair(profile, disk.capacity_bytes, bytes_per_s),
    ]
}

fn judge_sealing(profile: &Profile, seal: Duration) -> Finding {
    let limit = profile.sealing_time();
    let words = format!("a seal takes {seal:.1?}, and must take less than {limit:?}");
    Finding::good("sealing", words)
        .unless(seal > limit, Grade::Unfit, "no pads could be lent, so use a faster processor")
        .unless(seal > limit / 2, Grade::Weak, "it will have few pads to lend")
}

/// Every read of a sealed segment decodes all of it.
fn judge_decoding(profile: &Profile, decode: Duration) -> Finding {
    let limit = profile.slot();
    let words = format!("a decode takes {decode:.1?}, and must take less than {limit:?}");
    Finding::good("decoding", words)
        .unless(decode > limit, Grade::Unfit, "reads would crawl, so use a faster processor")
        .unless(decode > limit / 2, Grade::Weak, "reads will be slow")
}

/// Uploads, proofs and reads go on during a flood, so it is weak to need over half of the cores.
fn judge_repair(profile: &Profile, capacity_bytes: u64, bytes_per_s: f64) -> Finding {
    let most_bytes = profile.node_segments().saturating_mul(profile.segment_bytes() as u64);
    let wanted = (capacity_bytes.min(most_bytes) / FLOOD_PARTS) as f64 / FLOOD_TIME.as_secs_f64();
    let [has, needs] = [bytes_per_s, wanted].map(|rate| size(rate as u64));
    let words =
        format!("all cores seal {has} a second, and its share of a lost region takes {needs}");
    Finding::good("repair", words)
        .unless(bytes_per_s < wanted, Grade::Unfit, "offer less, or use a faster processor")
        .unless(bytes_per_s < 2. * wanted, Grade::Weak, "a flood of repairs will slow its uploads")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seal_is_held_to_a_quarter_of_a_window() {
        let profile = Profile::production();
        let grade = |s| judge_sealing(&profile, Duration::from_secs(s)).grade;
        assert_eq!([110, 250, 460].map(grade), [Grade::Good, Grade::Weak, Grade::Unfit]);
    }

    #[test]
    fn a_decode_is_held_to_a_slot() {
        let grade = |ms| judge_decoding(&Profile::production(), Duration::from_millis(ms)).grade;
        assert_eq!([120, 1200, 3600].map(grade), [Grade::Good, Grade::Weak, Grade::Unfit]);
    }

    #[test]
    fn the_sealing_rate_that_a_node_needs_grows_with_the_room_that_it_can_use() {
        let grade = |(tb, mb_per_s): (u64, f64)| {
            judge_repair(&Profile::production(), tb * 1_000_000_000_000, mb_per_s * 1e6).grade
        };
        let machines = [(4, 9.), (30, 27.), (4, 4.), (4, 2.), (1, 2.)];
        let grades = [Grade::Good, Grade::Good, Grade::Weak, Grade::Unfit, Grade::Good];
        assert_eq!(machines.map(grade), grades);
    }
}
