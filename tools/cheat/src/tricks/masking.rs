//! Nodes that cheat on pads and tails.

use std::collections::BTreeSet;
use std::future::pending;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::select_ok;
use proof::CHUNK_BYTES;
use protocol::calls::node::{Challenge, FetchSealed, NodeError, Proof, Read};
use protocol::calls::question::{Locate, Now};
use protocol::calls::tails::BatchesOf;
use protocol::{PlacedBatch, PublicKey, ReplicaId, SeatInfo, TailSegment};

use super::{Honest, Reply, Trick};
use crate::{Masker, Rogue};

/// How long before its seal is due a [`Procrastinator`] commits it.
const LAST_TICKS: u32 = 3;

async fn is_saved(rogue: &Rogue, replica: ReplicaId, placed: PlacedBatch) -> bool {
    let question = BatchesOf { sector: replica.sector, segment: placed.segment };
    let saved = rogue.network.ask(&question, rogue.profile().deadline() / 4).await;
    saved.ok().flatten().is_some_and(|saved| saved.batches.contains(&placed.batch))
}

/// Has neither its pad nor the masked pages once a batch is saved. It keeps the plaintext, so it
/// serves every read and seals in time, and only a challenge of its tail can catch it.
pub(super) struct Dropper;

#[async_trait]
impl Trick for Dropper {
    async fn prove(&self, rogue: &Rogue, verifier: PublicKey, call: Challenge) -> Proof {
        let mut proof = Honest.prove(rogue, verifier, call.clone()).await;
        let masked = call.targets.iter().filter_map(|it| Some((it.replica, it.masked?.placed)));
        for (replica, placed) in masked.collect::<BTreeSet<_>>() {
            if is_saved(rogue, replica, placed).await {
                for (target, opening) in call.targets.iter().zip(&mut proof.openings) {
                    opening.take_if(|_| target.masked.is_some_and(|it| it.placed == placed));
                }
            }
        }
        proof
    }
}

/// Keeps only its pad once a batch is saved, and reads the batch from its peers whenever it is
/// needed. It would pass every challenge if they served it.
pub(super) struct Sponger;

#[async_trait]
impl Trick for Sponger {
    async fn recall(
        &self,
        rogue: &Rogue,
        replica: ReplicaId,
        placed: PlacedBatch,
    ) -> Option<Bytes> {
        if !is_saved(rogue, replica, placed).await {
            return Honest.recall(rogue, replica, placed).await;
        }
        let timeout = rogue.profile().deadline() / 4;
        let sector = rogue.network.ask(&Locate(replica.sector), timeout).await.ok()??;
        let PlacedBatch { segment, batch } = placed;
        let ask = async |peer: &SeatInfo| {
            let chunks = 0..(batch.size_bytes() / CHUNK_BYTES) as u32;
            let read =
                Read { replica: peer.replica, segment, batch: Some(batch), chunks, grant: None };
            anyhow::Ok(rogue.network.client().call(&peer.node, &read, timeout).await??.bytes)
        };
        let peers = sector.seats.iter().filter(|seat| seat.replica != replica);
        Some(select_ok(peers.map(|peer| Box::pin(ask(peer)))).await.ok()?.0)
    }
}

/// Its commitment is to the false pages, so every path to it is right.
pub(super) struct Smudger;

impl Trick for Smudger {
    fn falsify_masked(&self, masked: &mut [u8]) {
        let quarter = masked.len() / 4;
        masked[..quarter].fill(0);
    }
}

/// The root that it offers is the false pad's, so only a decode can tell.
pub(super) struct FalsePad;

impl Trick for FalsePad {
    fn falsify_pad(&self, pad: &mut [u8]) {
        pad[pad.len() - seal::LABEL_BYTES] ^= 1;
    }
}

pub(super) struct Idler;

#[async_trait]
impl Trick for Idler {
    async fn seals_now(&self, _: &Rogue, _: &TailSegment) -> bool {
        false
    }
}

/// Hopes that a commit stops the clock, and commits again whenever its check has failed.
pub(super) struct Procrastinator;

#[async_trait]
impl Trick for Procrastinator {
    async fn seals_now(&self, rogue: &Rogue, tail: &TailSegment) -> bool {
        let now = rogue.network.ask(&Now, rogue.profile().deadline()).await;
        now.is_ok_and(|now| now.tick.after(LAST_TICKS) >= tail.due)
    }

    async fn fetch_sealed(&self, _: &Rogue, _: PublicKey, _: FetchSealed) -> Reply<Bytes> {
        pending().await
    }
}

/// Commits a closed sector's seals together, and then hands over one more of them every two fifths of
/// a window, as if it sealed them only then. It hopes that each keeps the verifiers waiting.
#[derive(Default)]
pub(super) struct Dripper(OnceLock<Instant>);

#[async_trait]
impl Trick for Dripper {
    async fn seals_now(&self, rogue: &Rogue, tail: &TailSegment) -> bool {
        let question = Locate(tail.replica.sector);
        let sector = rogue.network.ask(&question, rogue.profile().deadline()).await;
        sector.ok().flatten().is_some_and(|sector| !sector.open)
    }

    async fn fetch_sealed(&self, rogue: &Rogue, by: PublicKey, call: FetchSealed) -> Reply<Bytes> {
        let waited = self.0.get_or_init(Instant::now).elapsed();
        if waited < rogue.profile().window() * 2 / 5 * call.segment {
            return Err(NodeError::Busy);
        }
        Honest.fetch_sealed(rogue, by, call).await
    }
}

/// Fails no call, so a verifier's patience with failures never starts to run out.
pub(super) struct Dawdler;

#[async_trait]
impl Trick for Dawdler {
    async fn fetch_sealed(&self, rogue: &Rogue, by: PublicKey, call: FetchSealed) -> Reply<Bytes> {
        // Verifiers allow a call a quarter of a window.
        tokio::time::sleep(rogue.profile().window() / 5).await;
        Honest.fetch_sealed(rogue, by, call).await
    }
}

/// The whole gang keeps its plaintext with this node, and nobody seals.
pub(super) struct PadColluders(pub(super) Arc<Rogue>);

#[async_trait]
impl Trick for PadColluders {
    fn keeper<'a>(&'a self, _: &'a Rogue) -> Option<&'a Masker> {
        Some(&self.0.masker)
    }

    async fn seals_now(&self, _: &Rogue, _: &TailSegment) -> bool {
        false
    }
}
