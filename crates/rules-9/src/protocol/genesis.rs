//! What a network starts from, which is also all that a newcomer must be told about it.

use serde::{Deserialize, Serialize};

use crate::protocol::{NetworkKey, Peer, Profile, PublicKey, Statement};

/// The public description of a network.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// The key that checks every receipt. It names the network, and never changes.
    pub key: NetworkKey,
    /// The treasury's first key. The treasury issues credit, admits operators, replaces verifiers,
    /// and takes the fees.
    pub treasury: PublicKey,
    /// Sizes, times and prices.
    pub profile: Profile,
    /// The first verifiers.
    pub committee: Committee,
}

/// The n = 3f+1 verifiers, of whom f may be down or lying.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committee {
    /// How many committees came before this one.
    pub epoch: u32,
    /// A newcomer takes the seat of the one it replaces.
    pub verifiers: Vec<Verifier>,
}

/// One member of the committee.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verifier {
    /// Its key, and where it answers calls.
    pub peer: Peer,
    /// Where it takes part in consensus, as `host:port`.
    pub consensus_address: String,
}

impl Statement for Committee {
    const KIND: &'static str = "committee 1";
}

impl Committee {
    /// f+1: so many verifiers include an honest one.
    pub(crate) fn one_honest(&self) -> usize {
        self.verifiers.len().saturating_sub(1) / 3 + 1
    }

    /// 2f+1: so many verifiers are always there, and can sign for the network.
    pub(crate) fn quorum(&self) -> usize {
        2 * self.one_honest() - 1
    }

    /// Those of this committee who are not in `earlier`.
    pub(crate) fn newcomers_since(&self, earlier: &Self) -> impl Iterator<Item = &Verifier> {
        self.verifiers.iter().filter(|verifier| earlier.seat_of(&verifier.peer.key).is_none())
    }

    /// The seat of the verifier with this key.
    pub(crate) fn seat_of(&self, key: &PublicKey) -> Option<usize> {
        self.verifiers.iter().position(|verifier| verifier.peer.key == *key)
    }
}
