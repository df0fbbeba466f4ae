//! For the fuzzer only, behind the `laboratory` feature.

use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_cryptography::Digestible;
use serde::de::DeserializeOwned;

use crate::Anchor;
use crate::dealing::Dealings;
use crate::message::Message;
use crate::proposal::Proposal;
use crate::types::{Bounded, Certificate, Commitment, Output, Share, SignedLog, Vote};

/// Each decodes bytes as one of the things that come from a peer or a disk.
pub const DECODERS: &[fn(&[u8])] = &[
    ours::<Message>,
    ours::<Anchor>,
    ours::<Dealings>,
    block,
    bounded::<Vote>,
    bounded::<Certificate>,
    bounded::<Commitment>,
    bounded::<SignedLog>,
    bounded::<Output>,
    bounded::<Share>,
];

fn ours<T: DeserializeOwned>(bytes: &[u8]) {
    drop(codec::decode::<T>(bytes));
}

fn block(bytes: &[u8]) {
    if let Ok(block) = Proposal::decode(Bytes::copy_from_slice(bytes)) {
        let again = Proposal::decode(block.encode()).ok();
        assert_eq!(again.map(|again| again.digest()), Some(block.digest()));
    }
}

fn bounded<T: Bounded>(bytes: &[u8]) {
    drop(T::decode_cfg(Bytes::copy_from_slice(bytes), &T::LIMITS));
}
