//! The misbehaviours, each a small type that overrides what an honest node would do.

mod hoards;
mod proving;
mod resealing;
mod sealing;
mod serving;
mod short;

use std::sync::Arc;

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use protocol::PublicKey;
use protocol::calls::node::{Challenge, Chunks, FetchSealed, NodeError, Proof, Read, Store};

pub(crate) use proving::TIPPED_DEADLINES;
pub use resealing::Reseals;

use crate::Rogue;
use hoards::{HalfAsHints, PlainCopy, SealedCopy};
use resealing::Resealer;

type Reply<T> = Result<T, NodeError>;

/// What a gang does when one of its nodes is called. By default, what an honest node does.
#[async_trait]
pub trait Trick: Send + Sync {
    /// Answers a challenge.
    async fn prove(&self, rogue: &Rogue, verifier: PublicKey, call: Challenge) -> Proof {
        rogue.node.clone().prove(verifier, call).await
    }

    /// Serves a read.
    async fn read(&self, rogue: &Rogue, caller: PublicKey, call: Read) -> Reply<Chunks> {
        rogue.node.clone().read(caller, call).await
    }

    /// Hands a verifier a segment as it is sealed.
    async fn fetch_sealed(&self, rogue: &Rogue, by: PublicKey, call: FetchSealed) -> Reply<Bytes> {
        rogue.node.clone().fetch_sealed(by, call).await
    }

    /// Takes an append.
    async fn append(&self, rogue: &Rogue, call: Store) -> Reply<()> {
        rogue.take(call, |all| all).await
    }

    /// Runs beside the calls.
    async fn unasked(&self, _rogue: &Rogue) {}

    /// How it has met demands for what it does not keep, if it tries to.
    fn reseals(&self) -> Option<Reseals> {
        None
    }
}

struct Honest;

impl Trick for Honest {}

/// Names a trick.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    /// Plays no trick, which shows that being a rogue is not what gets the others caught.
    Honest,

    /// Lacks one replica.
    ShortOfOne,
    /// Lacks as much, spread evenly over all of its replicas.
    Scattered,
    /// Lacks one replica, except in the slot that sweeps it.
    AheadOfTheSweep,
    /// The first lacks one replica's worth, and all fall silent whenever it is asked for that.
    FakeOutage,
    /// Keep one plain copy among them, and reseal on demand.
    PlainColluders,
    /// Keep one sealed copy among them, and reseal on demand.
    SealedColluders,
    /// Keep the plaintext and half of the labels, and make the rest on demand.
    HintKeepers,

    /// Sends the right proof just after the deadline.
    Latecomer,
    /// Has a proof only a reseal's time after the first verifier named the leaves.
    Tipped,
    /// Sends the proof of the round before.
    Replayer,
    /// Sends the openings of the round before, as this round's.
    Relabeller,
    /// Sends the right leaves of another node's replica.
    Borrower,

    /// Serves altered bytes with the true proof.
    Garbler,
    /// Serves altered bytes with no proof.
    Bluffer,
    /// Serves another segment's bytes, with their true proof.
    Swapper,
    /// Proves, and never answers a read.
    Withholder,
    /// Serves verifiers, and nobody else.
    Snob,

    /// Commits to plaintext as if it were sealed.
    Faker,
    /// Seals all of an append or a repair but its last segment.
    Skimper,
    /// Takes appends, and never answers.
    Staller,
    /// Says that it has committed an append, and never does.
    Shirker,
    /// Commits a fake seal, and never lets a verifier have it.
    Hider,
}

impl Kind {
    pub(crate) fn prepare(self, gang: &[Arc<Rogue>]) -> Result<Arc<dyn Trick>> {
        Ok(match self {
            Self::Honest => Arc::new(Honest),
            Self::ShortOfOne => Arc::new(short::Short(short::OneReplica)),
            Self::Scattered => Arc::new(short::Short(short::Scattered)),
            Self::AheadOfTheSweep => Arc::new(short::AheadOfTheSweep),
            Self::FakeOutage => Arc::new(short::FakeOutage::led_by(&gang[0])),
            Self::PlainColluders => Arc::new(Resealer::new(PlainCopy::of(gang)?)),
            Self::SealedColluders => Arc::new(Resealer::new(SealedCopy::of(gang)?)),
            Self::HintKeepers => Arc::new(Resealer::new(HalfAsHints::of(gang)?)),
            Self::Latecomer => Arc::new(proving::Latecomer),
            Self::Tipped => Arc::new(proving::Tipped::default()),
            Self::Replayer => Arc::new(proving::Replayer::default()),
            Self::Relabeller => Arc::new(proving::Relabeller::default()),
            Self::Borrower => Arc::new(proving::Borrower(gang.to_vec())),
            Self::Garbler => Arc::new(serving::Garbler),
            Self::Bluffer => Arc::new(serving::Bluffer),
            Self::Swapper => Arc::new(serving::Swapper),
            Self::Withholder => Arc::new(serving::Withholder),
            Self::Snob => Arc::new(serving::Snob),
            Self::Faker => Arc::new(sealing::Faker(|_| 0)),
            Self::Skimper => Arc::new(sealing::Faker(|all| all - 1)),
            Self::Staller => Arc::new(sealing::Staller),
            Self::Shirker => Arc::new(sealing::Shirker),
            Self::Hider => Arc::new(sealing::Hider),
        })
    }
}
