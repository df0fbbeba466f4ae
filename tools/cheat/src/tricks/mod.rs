//! The misbehaviours, each a small type that overrides what an honest node would do.

mod hoards;
mod lanes;
mod masking;
mod pads;
mod proving;
mod resealing;
mod sealing;
mod serving;
mod short;

use std::sync::Arc;

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use protocol::calls::lanes::MaskBatch;
use protocol::calls::node::{Challenge, Chunks, FetchSealed, NodeError, Proof, Read, Target};
use protocol::{Committed, LaneTerms, PlacedBatch, PublicKey, ReplicaId, Signed, TailSegment};

pub use pads::REMADE_PAD_FILE;
pub(crate) use proving::TIPPED_DEADLINES;
pub use resealing::Reseals;

use crate::{Masker, Rogue};
use hoards::{HalfAsHints, PlainCopy, SealedCopy};
use resealing::Resealer;

type Reply<T> = Result<T, NodeError>;

/// What a gang does when one of its nodes is called. By default, what an honest node does.
#[async_trait]
pub trait Trick: Send + Sync {
    /// Answers a challenge.
    async fn prove(&self, rogue: &Rogue, verifier: PublicKey, call: Challenge) -> Proof {
        let is_in_memory = |target: &Target| {
            target.masked.is_some_and(|it| rogue.masker.has_signed(target.replica, it.placed))
        };
        let targets = call.targets.iter().copied().filter(|it| !is_in_memory(it)).collect();
        let on_disk = Challenge { targets, ..call.clone() };
        let mut from_disk = rogue.node.clone().prove(verifier, on_disk).await.openings.into_iter();
        let openings = call.targets.iter().map(|target| {
            let from_disk = (!is_in_memory(target)).then(|| from_disk.next().flatten());
            async move {
                match from_disk {
                    Some(opening) => opening,
                    None => rogue.open_masked(self, target).await,
                }
            }
        });
        Proof { round: call.round, openings: futures::future::join_all(openings).await }
    }

    /// Serves a read.
    async fn read(&self, rogue: &Rogue, caller: PublicKey, call: Read) -> Reply<Chunks> {
        let is_sealed = rogue.node.store().segment(call.replica, call.segment).is_some();
        if !is_sealed && let Ok(chunks) = rogue.read_tail(self, call.clone()).await {
            return Ok(chunks);
        }
        rogue.node.clone().read(caller, std::net::Ipv4Addr::LOCALHOST.into(), call).await
    }

    /// Hands a verifier a segment as it is sealed.
    async fn fetch_sealed(&self, rogue: &Rogue, by: PublicKey, call: FetchSealed) -> Reply<Bytes> {
        rogue.node.clone().fetch_sealed(by, call).await
    }

    /// Whether it answers challenges of its masked batches.
    fn shows_masked(&self) -> bool {
        true
    }

    /// Takes a batch.
    async fn mask(&self, rogue: &Rogue, call: MaskBatch) -> Reply<Signed<Committed>> {
        rogue.take_batch(self, call).await.map_err(|_| NodeError::Invalid)
    }

    /// Takes a batch that it has signed for to the verifiers, and answers its first challenge.
    async fn carry(&self, rogue: &Rogue, terms: &LaneTerms, index: u32) -> Option<()> {
        let open = rogue.answer_lock(self, rogue.lock_batch(terms, index).await?, index).await?;
        rogue.network.open_batch(terms, &open).await.ok()
    }

    /// Who keeps the plaintext of a node's batches, if anyone does.
    fn keeper<'a>(&'a self, rogue: &'a Rogue) -> Option<&'a Masker> {
        Some(&rogue.masker)
    }

    /// Finds the plaintext of a batch. One from before the node turned is on its disk.
    async fn recall(
        &self,
        rogue: &Rogue,
        replica: ReplicaId,
        placed: PlacedBatch,
    ) -> Option<Bytes> {
        match rogue.masker.has_signed(replica, placed) {
            true => self.keeper(rogue)?.plaintext(&placed.batch),
            false => rogue.read_from_disk(replica, placed).await,
        }
    }

    /// Whether to seal and commit a complete segment of a tail yet.
    async fn seals_now(&self, _rogue: &Rogue, _tail: &TailSegment) -> bool {
        true
    }

    /// The node whose pads it uses.
    async fn pad_owner(&self, rogue: &Rogue) -> PublicKey {
        rogue.key()
    }

    /// Whether it offers the pads that it uses, in place of any others that the ledger lists.
    fn offers_pads(&self) -> bool {
        true
    }

    /// Alters a pad before it is offered.
    fn falsify_pad(&self, _pad: &mut [u8]) {}

    /// Alters a batch's masked pages before they are committed to.
    fn falsify_masked(&self, _masked: &mut [u8]) {}

    /// Alters a segment of a tail, with this index, after it is sealed and before it is committed.
    fn falsify_sealed(&self, _index: u32, _sealed: &mut [u8]) {}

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
    /// Serves reads, and never lets a verifier have a sealed segment, as if it kept only plaintext.
    PlainServer,

    /// Commits to plaintext as if it were sealed, and to zeros as if they were a masked batch.
    Faker,
    /// Seals all of a repair but its last segment, and falsifies one label in the
    /// second segment of a tail.
    Skimper,
    /// Commits the seals of a whole sector for one check, with the same false label, and then gives up.
    Gambler,
    /// Takes batches, and never answers.
    Staller,
    /// Says that it has kept a batch, and has not.
    Shirker,
    /// Signs for a batch, and never opens it.
    Hider,
    /// Makes its repairs in full, and never lets a verifier have the sample.
    SampleHider,

    /// Drops its pad and the masked pages once a batch is saved, but seals in time.
    Dropper,
    /// Drops the masked pages once a batch is saved, and asks its peers for the batch.
    Sponger,
    /// Commits to zeros in place of a quarter of each masked batch, and seals the true bytes.
    Smudger,
    /// Makes pads with one false label.
    FalsePad,
    /// Offers another node's pads as its own.
    PadThief,
    /// Names its own pads, and masks with another node's.
    PadSharer,
    /// Keeps the plaintext and half of its pad's labels, and makes the rest on demand.
    PadHintKeeper,
    /// Never seals its tails.
    Idler,
    /// Commits each seal just before it is due, and never lets a verifier have it.
    Procrastinator,
    /// Commits its seals in time, and hands them over to verifiers very slowly.
    Dripper,
    /// Commits its seals in time, and hands each over just before the verifier's call would fail.
    Dawdler,
    /// Keep their pads and one plain copy among them, and never seal.
    PadColluders,

    /// Shows half of the verifiers one commitment to a batch, and the rest another.
    Equivocator,
    /// Sends a batch's first openings to only f verifiers.
    Favourer,
    /// Opens a lane's first batch only where the second one's lock certificate picks.
    Waiter,
    /// Keeps asking for lock shares, in the hope that each starts the deadline again.
    Stretcher,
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
            Self::PlainServer => Arc::new(serving::PlainServer),
            Self::Faker => Arc::new(sealing::Faker),
            Self::Skimper => Arc::new(sealing::Skimper),
            Self::Gambler => Arc::new(sealing::Gambler::default()),
            Self::Staller => Arc::new(sealing::Staller),
            Self::Shirker => Arc::new(sealing::Shirker),
            Self::Hider => Arc::new(sealing::Hider),
            Self::SampleHider => Arc::new(sealing::SampleHider),
            Self::Dropper => Arc::new(masking::Dropper),
            Self::Sponger => Arc::new(masking::Sponger),
            Self::Smudger => Arc::new(masking::Smudger),
            Self::FalsePad => Arc::new(masking::FalsePad),
            Self::PadThief => Arc::new(pads::OthersPads { offers_them: true }),
            Self::PadSharer => Arc::new(pads::OthersPads { offers_them: false }),
            Self::PadHintKeeper => Arc::new(pads::HintKeeper::for_seal(&gang[0].profile().seal)),
            Self::Dawdler => Arc::new(masking::Dawdler),
            Self::Idler => Arc::new(masking::Idler),
            Self::Procrastinator => Arc::new(masking::Procrastinator),
            Self::Dripper => Arc::new(masking::Dripper::default()),
            Self::Equivocator => Arc::new(lanes::Equivocator),
            Self::Favourer => Arc::new(lanes::Favourer),
            Self::Waiter => Arc::new(lanes::Waiter),
            Self::Stretcher => Arc::new(lanes::Stretcher),
            Self::PadColluders => Arc::new(masking::PadColluders(gang[0].clone())),
        })
    }
}
