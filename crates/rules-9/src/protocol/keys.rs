//! Identities. Every node, verifier, gateway and account is an Ed25519 key.

use codec::byte_string;
use ed25519_dalek::VerifyingKey;

byte_string! {
    /// Who someone is, on the ledger and at the other end of a connection.
    PublicKey, 32
}

byte_string! {
    /// An Ed25519 signature.
    Signature, 64
}

impl PublicKey {
    /// Whether these bytes are a key at all. Fifteen in sixteen mistyped ones are not.
    pub(crate) fn is_well_formed(&self) -> bool {
        VerifyingKey::from_bytes(&self.0)
            .is_ok_and(|key| !key.is_weak() && key.to_edwards().is_torsion_free())
    }

    /// Whether this key signed the message.
    pub(crate) fn signed(&self, message: &[u8], signature: &Signature) -> bool {
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
        VerifyingKey::from_bytes(&self.0)
            .is_ok_and(|key| key.verify_strict(message, &signature).is_ok())
    }
}
