//! What a network starts from, which is also all that a newcomer must be told about it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{NetworkKey, Peer, Profile, ProfileError, PublicKey, Statement};

/// The most verifiers in a committee.
pub const MAX_VERIFIERS: usize = 16;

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

/// Why a genesis cannot be used.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    /// See [`ProfileError`].
    #[error(transparent)]
    Profile(#[from] ProfileError),
    /// The quorums would not overlap as the rules assume.
    #[error("a network needs 3f+1 verifiers (4, 7, 10, 13 or 16), each with a key of its own")]
    Committee,
}

impl Genesis {
    /// Checks what a hand-written file could get wrong.
    pub fn check(&self) -> Result<(), GenesisError> {
        Committee::check_size(self.committee.verifiers.len())?;
        let keys: BTreeSet<_> = self.committee.verifiers.iter().map(|v| v.peer.key).collect();
        if keys.len() != self.committee.verifiers.len() {
            return Err(GenesisError::Committee);
        }
        Ok(self.profile.check()?)
    }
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
    /// Checks that a committee can have this many verifiers.
    pub fn check_size(verifiers: usize) -> Result<(), GenesisError> {
        let fits = verifiers % 3 == 1 && verifiers <= MAX_VERIFIERS;
        if fits { Ok(()) } else { Err(GenesisError::Committee) }
    }

    /// f+1: so many verifiers include an honest one.
    pub fn one_honest(&self) -> usize {
        self.verifiers.len().saturating_sub(1) / 3 + 1
    }

    /// 2f+1: so many verifiers are always there, and can sign for the network.
    pub fn quorum(&self) -> usize {
        2 * self.one_honest() - 1
    }

    /// Those of this committee who are not in `earlier`.
    pub fn newcomers_since(&self, earlier: &Self) -> impl Iterator<Item = &Verifier> {
        self.verifiers.iter().filter(|verifier| earlier.seat_of(&verifier.peer.key).is_none())
    }

    /// The seat of the verifier with this key.
    pub fn seat_of(&self, key: &PublicKey) -> Option<usize> {
        self.verifiers.iter().position(|verifier| verifier.peer.key == *key)
    }
}
