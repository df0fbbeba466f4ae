//! Identities. Every node, verifier, gateway and account is an Ed25519 key.

use codec::byte_string;
use ed25519_dalek::{Signer, SigningKey, VerifyingKey};

byte_string! {
    /// Who someone is, on the ledger and at the other end of a connection.
    PublicKey, 32
}

byte_string! {
    /// An Ed25519 signature.
    Signature, 64
}

/// The secret behind a [`PublicKey`]. It cannot be printed or serialised by accident.
#[derive(Clone)]
pub struct SecretKey(SigningKey);

impl SecretKey {
    /// Makes a fresh key.
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    /// The key that [`SecretKey::seed`] came from.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from_bytes(&seed))
    }

    /// The secret bytes, for a key file, for TLS and for deriving other secrets.
    pub fn seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// The public half.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    /// Signs bytes that already say what they are.
    pub fn sign(&self, message: &[u8]) -> Signature {
        Signature(self.0.sign(message).to_bytes())
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "SecretKey(of {:?})", self.public())
    }
}

impl PublicKey {
    /// Whether these bytes are a key at all. Fifteen in sixteen mistyped ones are not.
    pub fn is_well_formed(&self) -> bool {
        VerifyingKey::from_bytes(&self.0)
            .is_ok_and(|key| !key.is_weak() && key.to_edwards().is_torsion_free())
    }

    /// Whether this key signed the message.
    pub fn signed(&self, message: &[u8], signature: &Signature) -> bool {
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
        VerifyingKey::from_bytes(&self.0)
            .is_ok_and(|key| key.verify_strict(message, &signature).is_ok())
    }
}
