//! Faults that go beyond what the promises assume.

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

/// How a run ends. The system may then fail, but it must not say that all is well, pay for what is
/// not held, or destroy what is left.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Disaster {
    /// Every node is killed, and its disk erased.
    NodesErased,
    /// Half of the verifiers are killed, and a third pauses. They return later.
    LedgerHalted,
    /// The verifiers lose their links to all nodes for a while.
    VerifiersCutOff,
    /// A bit is flipped in every copy of one segment.
    SegmentCorrupted,
    /// Two holders of a sector are destroyed, and a bit is flipped in the third.
    SurvivorCorrupted,
    /// Two holders of a sector are destroyed, and the third serves no other node.
    SurvivorRefuses,
    /// A gateway saves zeros when it is asked to renew a file.
    RenewalSwapped,
    /// All nodes fall silent whenever one of them is challenged on data that it lacks.
    CollusiveSilence,
    /// All verifiers restart together on a build in which one rule of the ledger differs.
    RuleChanged,
    /// All verifiers lose their blocks and checkpoints, and keep their keys.
    LedgerLost,
    /// Every checkpoint and the catalogue are lost, and backups from before the latest files are restored.
    LedgerRestored,
    /// Repairs move a sector off all of its first holders, and then all verifiers are gone for good.
    VerifiersGone,
    /// The catalogue is lost while all holders of a sector are down.
    DarkSector,
    /// The catalogue is lost after files that were paid for have ended.
    EndedFilesForgotten,
    /// Uploads fill the network, and then its fullest region is destroyed.
    FullNetwork,
    /// One reader opens thousands of connections to a node with a narrow uplink.
    GreedyReader,
    /// A bit is flipped in every copy of one batch that is still masked.
    TailCorrupted,
    /// Every verifier's checkpoint is corrupted, the catalogue is lost, and nobody restores anything.
    CheckpointsCorrupted,
    /// All verifiers are put back from snapshots, keys and all, and the catalogue is lost.
    VerifiersRolledBack,
    /// Every verifier loses its journal of votes in lanes, and the catalogue is lost.
    JournalsLost,
}

impl Disaster {
    /// Consecutive seeds take each disaster in turn, so that every batch of runs covers them evenly.
    pub fn of_seed(seed: u64) -> Self {
        let all = Self::value_variants();
        all[(seed % all.len() as u64) as usize]
    }
}
