//! The planner's commands as calls to nodes and verifiers. Nothing here decides anything.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use client::{CertifyBatchError, Network, ReadError, Reader, SubmitError};
use futures::future::{self, BoxFuture};
use net::{Encoded, Patience, Progress};
use protocol::calls::tails::{ExpectBatches, FreePadsBySeal, MaskBatch, Uncertified};
use protocol::{
    Action, Certified, Effect, Lane, Masked, Peer, PlacedBatch, REPLICAS, Rejection, Saved,
    SectorId, Signed,
};
use tokio::time::Instant;

use crate::planner::{Destination, Event, MaskFailure, Verdict};

/// Says whether a sector that has just been opened may be used.
pub(crate) type Claim = Arc<dyn Fn(SectorId) -> BoxFuture<'static, bool> + Send + Sync>;

/// The planner acts on a late answer long before these.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const MASK_PATIENCE: Patience =
    Patience { silence: Duration::from_secs(60), least_bytes_per_s: 8 << 10 };

/// A batch's certificate, and when the first verifier said that the batch was saved.
pub(super) type Certificate = (Certified<Saved>, Instant);

pub(super) async fn probe(network: &Network, node: &Peer) -> Option<Vec<(seal::Params, u32)>> {
    network.client().call(node, &FreePadsBySeal, PROBE_TIMEOUT).await.ok()
}

/// The next batch or read should not have to shake hands first.
pub(super) async fn warm(network: &Network, node: &Peer) {
    _ = network.client().warm(node, Lane::Bulk, PROBE_TIMEOUT).await;
}

pub(super) async fn open_sector(network: &Network, reader: &Reader, claim: &Claim) -> Event {
    let term_windows = network.genesis().profile.term_windows;
    let sector = match network.submit(Action::OpenSector { term_windows }).await {
        Ok(Effect::Opening(sector)) => sector,
        Err(SubmitError::Rejected(Rejection::TooFewNodes)) => {
            return Event::NotOpened { too_few_nodes: true };
        }
        other => {
            tracing::warn!(outcome = ?other, "cannot open a sector");
            return Event::NotOpened { too_few_nodes: false };
        }
    };
    let meet = async {
        let (nodes, seal) = nodes_and_seal(reader, sector).await?;
        for node in nodes.clone() {
            // It saves the node a question to the ledger when the first batch comes.
            let client = network.client().clone();
            tokio::spawn(
                async move { client.call(&node, &ExpectBatches(sector), PROBE_TIMEOUT).await },
            );
        }
        Some((nodes, seal))
    };
    match future::join(meet, claim(sector)).await {
        (Some((nodes, seal)), true) => {
            return Event::Opened { sector, nodes: Box::new(nodes), seal };
        }
        (Some(_), false) => close_sector(network, sector).await,
        (None, _) => {}
    }
    Event::NotOpened { too_few_nodes: false }
}

/// A sector's nodes and seal, unless it is closed or the beacon found no place for it.
pub(super) async fn nodes_and_seal(
    reader: &Reader,
    sector: SectorId,
) -> Option<([Peer; REPLICAS], seal::Params)> {
    loop {
        match reader.locate(sector).await {
            Ok(info) if info.open => {
                return Some((info.seats.clone().map(|seat| seat.node), info.seal));
            }
            Err(ReadError::Unlocated(_)) => {}
            _ => return None,
        }
    }
}

/// Closes a sector for good, however long the ledger takes.
pub(super) async fn close_sector(network: &Network, sector: SectorId) {
    while let Err(SubmitError::Unknown(_) | SubmitError::TurnedAway(_)) =
        network.submit(Action::CloseSector(sector)).await
    {}
}

/// The request for each seat. A segment's first batch names no pad, so its three requests are the
/// same, and share their memory.
pub(super) fn mask_requests(to: &Destination, bytes: &Bytes) -> [Encoded<MaskBatch>; REPLICAS] {
    let Destination { sector, segment, first_page, .. } = *to;
    let encode =
        |pad| Encoded::new(&MaskBatch { sector, segment, first_page, pad, bytes: bytes.clone() });
    match to.pads {
        Some(pads) => pads.map(Some).map(encode),
        None => {
            let request = encode(None);
            std::array::from_fn(|_| request.clone())
        }
    }
}

/// Has the node in one seat mask a batch, and checks that it signed for just that.
pub(super) async fn mask(
    network: &Network,
    to: &Destination,
    seat: usize,
    placed: PlacedBatch,
    request: &Encoded<MaskBatch>,
    progress: &Progress,
) -> Result<Box<Signed<Masked>>, MaskFailure> {
    let sector = to.sector;
    let node = &to.nodes[seat];
    let pad = to.pads.map(|pads| pads[seat]);
    let signed = match network.client().call_patiently(node, request, MASK_PATIENCE, progress).await
    {
        Ok(Ok(signed)) => signed,
        Ok(Err(error)) => {
            tracing::debug!(%sector, node = node.address, %error, "a node declined a batch");
            return Err(MaskFailure::Declined(error));
        }
        Err(error) => {
            tracing::debug!(%sector, node = node.address, %error, "cannot send a batch");
            return Err(MaskFailure::NoAnswer);
        }
    };
    let masked = &signed.statement;
    let is_right = signed.author == node.key
        && masked.replica.sector == sector
        && masked.placed == placed
        && pad.is_none_or(|pad| pad == masked.pad)
        && signed.is_genuine(&network.genesis().key);
    is_right.then(|| Box::new(signed)).ok_or(MaskFailure::NoAnswer)
}

/// Submits an append, and waits for the ledger's last word on it: while the ledger is halted, for
/// as long as that lasts. `ordered` is called once the transaction has applied, or may have.
pub(super) async fn append(
    network: &Network,
    masked: Box<[Signed<Masked>; REPLICAS]>,
    ordered: impl FnOnce(),
) -> Result<Certificate, Verdict> {
    let Masked { replica, placed, .. } = masked[0].statement;
    let rejection = async {
        match network.submit(Action::AppendBatch(masked)).await {
            Err(SubmitError::Rejected(reason)) => reason,
            _ => {
                ordered();
                future::pending().await
            }
        }
    };
    let checked = OnceLock::new();
    let certified = async {
        loop {
            let note_share = || _ = checked.set(Instant::now());
            match network.watch_batch(replica.sector, placed, note_share).await {
                Ok(certificate) => break Ok(certificate),
                Err(CertifyBatchError::Uncertified(reason)) => break Err(reason),
                Err(CertifyBatchError::Unknown(_)) => {}
            }
        }
    };
    tokio::select! {
        reason = rejection => Err(Verdict::Rejected(reason)),
        answer = certified => match answer {
            Ok(certificate) => Ok((certificate, *checked.get_or_init(Instant::now))),
            Err(Uncertified::Refused) => Err(Verdict::Refused),
            Err(Uncertified::Forgotten) => Err(Verdict::Forgotten),
        },
    }
}
