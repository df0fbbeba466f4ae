//! What can befall a network, when a seed says that it does, and how it is done from outside.

mod control;
mod disaster;
mod disks;
mod machines;
mod schedule;

pub use disaster::Disaster;
pub(crate) use machines::Machines;
pub use schedule::Schedule;
use serde::{Deserialize, Serialize};

/// A process, by its role and its number in that role.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it")]
pub enum Member {
    Gateway(usize),
    Verifier(usize),
    Node(usize),
}

/// Something that is wrong for a while.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Harm {
    /// With these members' machines.
    Machines(Vec<Member>, Ailment),
    /// With what some members send to others.
    Links {
        /// The senders.
        from: Vec<Member>,
        /// The receivers.
        to: Vec<Member>,
        /// Whether the answers suffer too.
        both_ways: bool,
        /// How.
        trouble: Trouble,
    },
}

/// What can be wrong with a machine.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ailment {
    /// SIGKILL, and a start at the end. At an even place in the record, a verifier's machine reboots too.
    Killed,
    /// SIGTERM, and a start as soon as it has gone.
    Restarted,
    /// SIGSTOP, and SIGCONT at the end.
    Paused,
    /// Killed, and started at once on an empty disk.
    Emptied(Loss),
    /// Its disk is copied. At the end it is killed, and started on the copy.
    RolledBack(Loss),
    /// Bits are flipped all over its disk. A gateway or a verifier is restarted to make it read
    /// them, and gets an empty disk at the end; a node must heal as it runs.
    Flipped,
    /// Bits are flipped in each of these files of a node, which keeps running.
    Rotten(Files),
    /// These files of a node are deleted, and it keeps running.
    Deleted(Files),
    /// A node keeps running, with noise for all that it stores and a disk that takes no writes.
    Hollowed,
    /// Every write fails.
    DiskFull,
    /// Writes are lost, and every sync says so.
    SyncFails,
    /// Every read, write and sync takes this many milliseconds.
    SlowDisk(u32),
    /// The wall clock jumps by this many seconds, and back at the end.
    ClockJump(i32),
    /// Killed, and started at once on an uplink of this many bytes a second, which its connections
    /// share equally.
    NarrowUplink(u32),
}

/// A part of a node's disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Files {
    /// Its pads. They hold no data, since it can seal them again.
    Pads,
    /// Its masked batches.
    Tails,
}

impl Files {
    pub(crate) fn folder(self, node: &rig::Process) -> std::path::PathBuf {
        node.data_dir.join(if self == Self::Pads { "pads-1" } else { "tails-1" })
    }
}

/// How much goes with a disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    /// The data folder.
    Data,
    /// A verifier's blocks and its local backup as well.
    Ledger,
    /// Those, and its journal of votes.
    LedgerAndVotes,
    /// Its data folder and all of its secrets folder.
    Everything,
}

/// What can be wrong with a link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trouble {
    /// Nothing arrives until the end.
    Cut,
    /// Everything is late by this many milliseconds, or up to twice that.
    Delay(u32),
    /// This percentage must be sent again, and now and then a connection breaks.
    Lossy(u32),
}

impl Ailment {
    /// Whether data that was on the disk is gone afterwards.
    pub fn destroys(self) -> bool {
        matches!(self, Self::Emptied(_) | Self::RolledBack(_) | Self::Flipped | Self::Hollowed)
            || matches!(self, Self::Rotten(Files::Tails) | Self::Deleted(Files::Tails))
    }
}

impl Harm {
    /// What this does to a member's machine.
    pub fn ailment_of(&self, member: Member) -> Option<Ailment> {
        match self {
            Self::Machines(victims, ailment) if victims.contains(&member) => Some(*ailment),
            _ => None,
        }
    }

    /// What this does to the bytes that one member sends to another.
    pub fn trouble_between(&self, sender: Member, receiver: Member) -> Option<Trouble> {
        let Self::Links { from, to, both_ways, trouble } = self else { return None };
        let goes = |a, b| from.contains(&a) && to.contains(&b);
        (goes(sender, receiver) || *both_ways && goes(receiver, sender)).then_some(*trouble)
    }
}
