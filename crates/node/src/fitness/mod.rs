//! Whether a machine could keep what a node promises, found out before anything is staked on it.

mod disk;
mod reach;

use std::time::Duration;

use protocol::Profile;
use seal::{Calibration, Kernel};
use serde::Serialize;

pub use disk::try_disk;
pub use reach::{Reach, round_trip};

use crate::tail::RATION_PARTS;

/// How long a seal is watched for. The rest of its time is worked out.
const SEAL_PATIENCE: Duration = Duration::from_secs(2);

/// What came of one check.
#[derive(Debug, Clone, Serialize)]
pub struct Finding {
    /// What was checked, in a word.
    pub check: &'static str,
    /// How it went.
    pub grade: Grade,
    /// What was measured against what, and what to do if it falls short.
    pub words: String,
}

/// How a check went.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Grade {
    /// Nothing to worry about.
    Good,
    /// It would work, but earn less or have little to spare.
    Weak,
    /// It would earn nothing, or lose collateral.
    Unfit,
}

impl Finding {
    fn good(check: &'static str, words: String) -> Self {
        Self { check, grade: Grade::Good, words }
    }

    /// The first shortfall stands, so the worst is to be asked about first.
    fn unless(self, falls_short: bool, grade: Grade, advice: &str) -> Self {
        match falls_short && self.grade == Grade::Good {
            true => Self { grade, words: format!("{}: {advice}", self.words), ..self },
            false => self,
        }
    }
}

/// Seals on the calling thread, for a few seconds.
pub fn try_sealing(profile: &Profile, seal: &seal::Params) -> Finding {
    judge_sealing(profile, Calibration::measure(Kernel::fastest(), seal, SEAL_PATIENCE).seal)
}

fn judge_sealing(profile: &Profile, seal: Duration) -> Finding {
    let limit = profile.window() / RATION_PARTS;
    let words = format!("a seal takes {seal:.1?}, and must take less than {limit:?}");
    Finding::good("sealing", words)
        .unless(seal > limit, Grade::Unfit, "no pads could be lent, so use a faster processor")
        .unless(seal > limit / 2, Grade::Weak, "it will have few pads to lend")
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
}
