//! Which release a process runs, and under which rules.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The version of the ledger's rules that this build implements. Raise it with the first change,
/// after a release, to what a block does to the ledger. `docs/reference/formats.md` has the other steps.
pub const RULES_VERSION: u32 = 12;

/// Release 0.2's rules, which brought lanes. A network has them when it is founded or migrated, and
/// until its verifiers vote for later ones.
pub const FOUNDING_RULES: u32 = 10;

/// A release of the program.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// Its number, such as `0.2.0`.
    pub version: String,
    /// The version of the rules that it implements.
    pub rules: u32,
}

impl Release {
    /// This build's.
    pub fn current() -> Self {
        Self { version: env!("CARGO_PKG_VERSION").into(), rules: RULES_VERSION }
    }

    /// Release 0.1, whose processes do not say what they run.
    pub fn previous() -> Self {
        Self { version: "0.1.0".into(), rules: 9 }
    }

    /// Whether it is too old to take part in an upload.
    pub fn is_outdated(&self) -> bool {
        self.rules < FOUNDING_RULES
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} (rules {})", self.version.escape_debug(), self.rules)
    }
}
