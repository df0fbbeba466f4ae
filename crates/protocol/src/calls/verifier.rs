//! What a verifier can be asked to do. For what it can be asked to tell, see [`super::question`].

use std::net::IpAddr;

use bytes::Bytes;
use proof::DataRoot;
use serde::{Deserialize, Serialize};

use super::call;
use super::node::MAX_BULK_BYTES;
use super::question::{Fate, FateOf};
use crate::threshold::SignatureShare;
use crate::{
    Committee, Rejection, ReplicaId, Saved, SectorId, Signed, Statement, TrafficClass, Transaction,
    UnixTime, Window,
};

/// Offers a transaction for the next block. `Ok` promises nothing, and a rejection is only one
/// verifier's opinion: [`super::question::OutcomeOf`] has the last word.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Submit(pub Signed<Transaction>);

call!(Submit, "verifier/submit/2" => Result<(), Rejection>);

/// A statement with one verifier's share of the network's signature on it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Endorsed<T> {
    /// What the verifier's ledger says.
    pub statement: T,
    /// 2f+1 of these on the same statement make a certificate.
    pub share: SignatureShare,
}

/// Asks for a share of the certificate of a sector, once it has at least `segments` segments.
/// Like a question, it waits a while for an answer, and `None` means to ask again.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Certify {
    /// The sector.
    pub sector: SectorId,
    /// How many segments it must have.
    pub segments: u32,
}

/// The sector is closed or gone without those segments, and will never have them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("the sector closed without those segments")]
pub struct Refused;

call!(Certify, "verifier/certify/1" => Option<Result<Endorsed<Saved>, Refused>>);

/// Asks for a share of the certificate of the present committee, which is how those who know only
/// the genesis follow its changes. `None` while the verifier is catching up.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct CertifyCommittee;

call!(CertifyCommittee, "verifier/committee/1" => Option<Endorsed<Committee>>);

/// Asks a verifier for its wall clock, against which the age of [`crate::Evidence`] is measured.
/// The reply is never `None`, and is optional only so that it can be polled as questions are.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ReadClock;

call!(ReadClock, "verifier/clock/1" => Option<UnixTime>);

/// Asks a verifier that gives no answers whether that is because the ledger that it last answered
/// from can be found neither on its disk nor at its peers.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct HasLostHistory;

call!(HasLostHistory, "verifier/has-lost-history/1" => bool);

/// Asks a verifier for the height of the block that it answers from. `None` while it answers nothing.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ReadHeight;

call!(ReadHeight, "verifier/height/1" => Option<u64>);

/// Asks a verifier whether it has a seat, but no share of the network's key to sign with.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct LacksShare;

call!(LacksShare, "verifier/lacks-share/1" => bool);

/// Asks for a share of the certificate that a node needs before it deletes anything. `None` while
/// the verifier is catching up.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CertifyFates {
    /// The replicas.
    pub question: FateOf,
    /// Chosen at random by the node, so that no earlier certificate can pass for this one.
    pub nonce: [u8; 16],
}

/// What may be deleted of some replicas.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fates {
    /// The request's.
    pub nonce: [u8; 16],
    /// The epoch of the committee that says so.
    pub epoch: u32,
    /// The window that is open.
    pub window: Window,
    /// In the order of the request.
    pub fates: Vec<(ReplicaId, Fate)>,
}

impl Statement for Fates {
    const KIND: &'static str = "fates 1";
}

call!(CertifyFates, "verifier/fates/1" => Option<Endorsed<Fates>>);

/// An owner or a repairer takes a segment that it has [demanded](crate::Action::Demand), which the
/// verifier hands over once. It waits a while for that, and `None` means to ask again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Collect {
    /// The sector.
    pub sector: SectorId,
    /// The segment's index in it.
    pub segment: u32,
}

/// The answer to [`Collect`]. Check both parts.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Parcel {
    /// The segment's plaintext.
    pub bytes: Bytes,
    /// The data roots of the whole sector, which its holders may refuse a repairer too.
    pub roots: Vec<DataRoot>,
}

call!(Collect, "verifier/collect/2" => Option<Parcel>,
    CLASS: TrafficClass = TrafficClass::Bulk,
    MAX_REPLY_BYTES: usize = MAX_BULK_BYTES);

/// Asks a verifier whether it can reach the caller, on this port. It dials only the address that the
/// call came from, and only the caller's own key counts as an answer. `None` if too many are asking.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct CallBack {
    /// Where the caller is listening.
    pub port: u16,
}

/// The answer to [`CallBack`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CalledBack {
    /// Where the call came from.
    pub address: IpAddr,
    /// Whether the caller's key answered there.
    pub reached: bool,
}

call!(CallBack, "verifier/call-back/1" => Option<CalledBack>);

/// The treasury asks a verifier whether it can connect to a newcomer's consensus address, which may be
/// open to verifiers alone.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Dial(pub String);

call!(Dial, "verifier/dial/1" => bool);
