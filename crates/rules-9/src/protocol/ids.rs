//! The names of things, and the ledger's two measures of time.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! counter {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        $(#[$doc])*
        #[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $int);

        impl $name {
            /// The one that comes `count` later.
            #[must_use]
            pub fn after(self, count: u32) -> Self {
                Self(self.0.saturating_add(count.into()))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

counter! {
    /// A node's place in the order of registration: a short stand-in for its key.
    NodeId(u32)
}

counter! {
    /// A run of segments on the same three nodes. Never reused.
    SectorId(u64)
}

counter! {
    /// A pad's number on its node.
    PadId(u32)
}

counter! {
    /// One spell of acting for a key, picked at random by whoever begins it.
    LeaseId(u64)
}

counter! {
    /// One beacon, and the challenge or placement that it decides.
    RoundId(u64)
}

counter! {
    /// How many slots the ledger has judged, void ones too. Transactions expire by it.
    Tick(u64)
}

counter! {
    /// How many windows the ledger has closed. Terms and pay are counted in it.
    Window(u32)
}

/// One node's sealed copy of a sector.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaId {
    /// The sector that it is a copy of.
    pub sector: SectorId,
    /// 0, 1 and 2 at first. Each attempt at repair takes the next, so none is ever reused.
    pub number: u32,
}

impl ReplicaId {
    /// The least of all, where a walk through every replica starts.
    pub const FIRST: Self = Self { sector: SectorId(0), number: 0 };
}

impl fmt::Display for ReplicaId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.sector, self.number)
    }
}
