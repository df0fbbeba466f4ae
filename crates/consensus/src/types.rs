//! commonware's types as we use them, and the way between its keys and encoding and ours.

use std::num::{NonZeroU32, NonZeroUsize};

use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt, Encode, Read};
use commonware_consensus::simplex::{self, types as votes};
use commonware_cryptography::bls12381::dkg::feldman_desmedt as dkg;
use commonware_cryptography::bls12381::primitives::{sharing::ModeVersion, variant::MinSig};
use commonware_cryptography::ed25519;
use commonware_utils::NZUsize;
use protocol::{PublicKey, SecretKey};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{Error, MAX_MEMBERS};

pub(crate) use commonware_cryptography::blake3::Digest;
pub(crate) use commonware_cryptography::bls12381::primitives::group::Share;

pub(crate) use crate::context::Context;

pub(crate) const MAILBOX_MESSAGES: NonZeroUsize = NZUsize!(1024);

pub(crate) type Key = ed25519::PublicKey;
pub(crate) type Signer = ed25519::PrivateKey;

/// Votes are signed with identities, not with shares of the network key.
pub(crate) type Scheme = simplex::scheme::ed25519::Scheme;
pub(crate) type Vote = votes::Vote<Scheme, Digest>;
pub(crate) type Certificate = votes::Certificate<Scheme, Digest>;
pub(crate) type Finalization = votes::Finalization<Scheme, Digest>;
pub(crate) type Activity = votes::Activity<Scheme, Digest>;

pub(crate) type Output = dkg::Output<MinSig, Key>;
pub(crate) type Info = dkg::Info<MinSig, Key>;
pub(crate) type Commitment = dkg::DealerPubMsg<MinSig>;
pub(crate) type Ack = dkg::PlayerAck<Key>;
pub(crate) type SignedLog = dkg::SignedDealerLog<MinSig, Key>;

pub(crate) fn to_key(key: &PublicKey) -> Result<Key, Error> {
    Key::decode(Bytes::copy_from_slice(&key.0)).map_err(|_| Error::Invalid(format!("key {key}")))
}

pub(crate) fn from_key(key: &Key) -> PublicKey {
    PublicKey(key.as_ref().try_into().expect("an Ed25519 key is 32 bytes"))
}

pub(crate) fn to_signer(identity: &SecretKey) -> Signer {
    Signer::decode(Bytes::copy_from_slice(&identity.seed())).expect("any 32 bytes are a seed")
}

/// A value of commonware's, inside one of our messages or files.
#[derive(Debug, Clone, PartialEq)]
pub(crate) struct Wire<T>(pub T);

impl<T: PartialEq> Eq for Wire<T> {}

/// The limits under which a value is decoded.
pub(crate) trait Bounded: Encode + Read {
    const LIMITS: Self::Cfg;
}

macro_rules! bounded {
    ($($type:ty => $limits:expr),* $(,)?) => {
        $(impl Bounded for $type { const LIMITS: Self::Cfg = $limits; })*
    };
}

const MEMBERS: NonZeroU32 = NonZeroU32::new(MAX_MEMBERS as u32).unwrap();

bounded! {
    Key => (),
    Share => (),
    Vote => (),
    Ack => (),
    dkg::DealerPrivMsg => (),
    Certificate => MAX_MEMBERS,
    Finalization => MAX_MEMBERS,
    Commitment => MEMBERS,
    SignedLog => MEMBERS,
    Output => (MEMBERS, ModeVersion::v0()),
}

impl<T: Bounded> Serialize for Wire<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.encode().serialize(serializer)
    }
}

impl<'de, T: Bounded> Deserialize<'de> for Wire<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = Bytes::deserialize(deserializer)?;
        T::decode_cfg(bytes, &T::LIMITS).map(Self).map_err(de::Error::custom)
    }
}
