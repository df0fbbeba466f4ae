//! What makes every sealed segment unlike every other.

use crate::{Label, Params};

/// Everything that a sealed segment is tied to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Binding {
    /// The public key of the node that keeps it.
    pub node: [u8; 32],
    /// The sector that it is part of.
    pub sector: u64,
    /// Which replica of that sector.
    pub replica: u32,
    /// Its place in the sector.
    pub segment: u32,
    /// The root of its plaintext. Without it, an uploader could choose data that seals to zeros.
    pub data_root: [u8; 32],
}

/// The key of one sealed segment. It is public: anyone may unseal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Key(Label);

impl Key {
    /// The key for this binding under these parameters.
    pub fn derive(params: &Params, binding: &Binding) -> Self {
        let hash = hasher("lanternvault seal key", params)
            .update(&binding.node)
            .update(&binding.sector.to_le_bytes())
            .update(&binding.replica.to_le_bytes())
            .update(&binding.segment.to_le_bytes())
            .update(&binding.data_root)
            .finalize();
        Self(hash.into())
    }

    /// The key for a pad, whose `name` must tell it from every other pad on any network.
    pub fn for_pad(params: &Params, name: &[u8]) -> Self {
        Self(hasher("lanternvault pad key", params).update(name).finalize().into())
    }

    pub(crate) fn bytes(&self) -> &Label {
        &self.0
    }
}

fn hasher(context: &str, params: &Params) -> blake3::Hasher {
    let mut hasher = blake3::Hasher::new_derive_key(context);
    hasher.update(&params.version().to_le_bytes());
    hasher.update(&(params.segment_bytes() as u32).to_le_bytes());
    hasher.update(&params.rounds().to_le_bytes());
    hasher
}
