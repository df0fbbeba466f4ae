//! Whether a machine could keep what a node promises, found out before anything is staked on it.

mod disk;
mod processor;
mod reach;

use serde::Serialize;

pub use disk::try_disk;
pub use processor::try_processor;
pub use reach::{Reach, round_trip};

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
