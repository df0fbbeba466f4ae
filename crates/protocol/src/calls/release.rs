//! Asking who runs which release.

use serde::{Deserialize, Serialize};

use super::{asks, call};
use crate::{NodeId, PublicKey, Release};

/// Asks a verifier for its release. It replies even while the ledger is paused for an upgrade.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct GetRelease;

call!(GetRelease, "verifier/release/1" => Release);

/// Which release has this node announced, if any?
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ReleaseOf(pub PublicKey);

asks!(ReleaseOf, "ledger/release/1" => Option<Release>);

/// The same for every node that has announced one.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct NodeReleases;

asks!(NodeReleases, "ledger/releases/1" => Vec<(NodeId, Release)>);

/// Which version of the rules is in force? Verifiers of release 0.2 and before do not answer.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct RulesInForce;

asks!(RulesInForce, "ledger/rules/1" => u32);
