//! The network's one key, which exists only as shares: any 2f+1 verifiers can sign with it.
//!
//! These are BLS12-381 signatures, and a statement has exactly one. That makes them fit for a
//! beacon as well as for certificates: no choice of signers changes the result.

use crate::proof::Seed;
use codec::byte_string;
use commonware_codec::DecodeExt;
use commonware_cryptography::bls12381::primitives::group::{G1, G2};
use commonware_cryptography::bls12381::primitives::{ops, variant::MinSig};

use crate::protocol::Statement;

const NAMESPACE: &[u8] = b"lanternvault statement";

byte_string! {
    /// The public key that checks every receipt and beacon of one network.
    NetworkKey, 96
}

byte_string! {
    /// A signature by the network's key, or by one share of it.
    NetworkSignature, 48
}

impl NetworkKey {
    /// Whether the network signed `statement`.
    pub(crate) fn signed(&self, statement: &impl Statement, signature: &NetworkSignature) -> bool {
        let (Ok(key), Some(signature)) = (G2::decode(self.0.to_vec()), signature.point()) else {
            return false;
        };
        ops::verify_message::<MinSig>(&key, NAMESPACE, &statement.to_sign(self), &signature).is_ok()
    }
}

impl NetworkSignature {
    /// The randomness in a beacon.
    pub(crate) fn seed(&self) -> Seed {
        Seed::of(&self.0)
    }

    fn point(&self) -> Option<G1> {
        G1::decode(self.0.to_vec()).ok()
    }
}
