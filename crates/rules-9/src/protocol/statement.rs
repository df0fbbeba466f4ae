//! Whatever is signed says what it is and which network it is for, so that no signature can be
//! passed off as another.

use serde::{Deserialize, Serialize};

use crate::protocol::{NetworkKey, PublicKey, Signature};

/// Something that can be signed, by one key or by the network.
pub trait Statement: Serialize {
    /// Unique to the type and its format.
    const KIND: &'static str;

    /// The bytes that a signature covers.
    fn to_sign(&self, network: &NetworkKey) -> Vec<u8> {
        codec::encode(&("lanternvault", Self::KIND, network, self))
    }
}

/// A statement with its author's signature.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    /// Who is said to have signed.
    pub author: PublicKey,
    /// What they are said to have signed.
    pub statement: T,
    /// The evidence.
    pub signature: Signature,
}

impl<T: Statement> Signed<T> {
    /// Whether the author really signed this, for this network.
    pub(crate) fn is_genuine(&self, network: &NetworkKey) -> bool {
        self.author.signed(&self.statement.to_sign(network), &self.signature)
    }
}
