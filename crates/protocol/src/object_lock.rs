//! What a gateway tells a lab about its locked versions. The ledger knows nothing of locks.

use serde::{Deserialize, Serialize};

use crate::UnixTime;

/// Who may shorten a [`Retention`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RetentionMode {
    /// An access key with no limits, if its request says that it means to.
    Governance,
    /// Nobody.
    Compliance,
}

/// A date until which a version is renewed, whatever hides it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// Who may shorten it.
    pub mode: RetentionMode,
    /// When it ends.
    pub until: UnixTime,
}

/// A page of a bucket's versions that are locked now.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockPage {
    /// By key, and then oldest first.
    pub versions: Vec<LockedVersion>,
    /// The key and the version that the next page starts after, if there is one.
    pub next: Option<(String, u64)>,
}

/// One version of a [`LockPage`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockedVersion {
    /// Its name in the bucket.
    pub key: String,
    /// As in its receipt.
    pub version: u64,
    /// Its date may have passed, if the version has a legal hold.
    pub retention: Option<Retention>,
    /// Whether it is renewed until the hold is removed.
    pub legal_hold: bool,
}

impl RetentionMode {
    /// As S3 spells it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Governance => "GOVERNANCE",
            Self::Compliance => "COMPLIANCE",
        }
    }

    /// Reads a [name](Self::name).
    pub fn named(name: &str) -> Option<Self> {
        [Self::Governance, Self::Compliance].into_iter().find(|mode| mode.name() == name)
    }
}
