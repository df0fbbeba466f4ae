//! The lanes in which a node has a seat, and the one chain that it signs in each.
//!
//! A chain is kept only in memory. So a node that restarts after a lane's first batch signs nothing
//! more in it, and has it frozen.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use protocol::calls::lanes::{SignedBatch, TermsOf};
use protocol::calls::node::NodeError;
use protocol::{
    Action, BatchHeader, ChainHash, Committed, LaneId, LaneTerms, PublicKey, Signed, Stage,
    TailSegment, TrafficClass,
};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::TailKeeper;
use crate::masked::{BatchKey, PadKey};
use crate::store::Replica;

/// The owner may hear of a new lane this much sooner than the node does.
const LISTING_LAG: Duration = Duration::from_secs(5);
/// How long a freeze is given to close the lane before it is sent again.
const REFREEZE_SLOTS: u32 = 8;
/// About what a busy lane's openings take in one round trip between regions.
const READY_BYTES: usize = 64 << 10;

pub(super) struct Lane {
    pub(super) terms: LaneTerms,
    pub(super) seat: usize,
    chain: watch::Sender<Chain>,
}

#[derive(Default)]
struct Chain {
    /// Of the batches that the node has taken. They are masked and synced side by side.
    headers: Vec<Signed<BatchHeader>>,
    /// For the first so many of them, which are durable.
    commits: Vec<Signed<Committed>>,
    /// For each of those: whether the node has synced a certificate that it got from the verifiers, or
    /// why it will not.
    certified: Vec<Option<Result<(), NodeError>>>,
    /// Why the node takes no more, once that is so.
    ended: Option<NodeError>,
}

impl Lane {
    pub(super) fn replica(&self) -> Replica {
        let LaneTerms { id, owner, seal, .. } = self.terms;
        Replica { id: id.replica(self.seat), owner, seal }
    }

    pub(super) fn pad(&self) -> PadKey {
        PadKey { id: self.terms.nodes[self.seat].pad, seal: self.terms.seal }
    }

    pub(super) fn key_of(&self, header: &BatchHeader) -> BatchKey {
        BatchKey {
            replica: self.replica().id,
            placed: header.lane.place(header.batch),
            pad: self.pad().id,
        }
    }

    pub(super) fn is_used(&self) -> bool {
        !self.chain.borrow().headers.is_empty()
    }

    pub(super) fn check_open(&self) -> Result<(), NodeError> {
        self.chain.borrow().ended.map_or(Ok(()), Err)
    }

    pub(super) fn end(&self, why: NodeError) {
        self.chain.send_modify(|chain| _ = chain.ended.get_or_insert(why));
    }

    /// Waits for the batches before a header, and says whether it is new, rather than a repeat.
    pub(super) async fn await_place(&self, header: &BatchHeader) -> Result<bool, NodeError> {
        self.until(|chain| chain.headers.len() >= header.index as usize).await?;
        self.chain.borrow().is_next(header)
    }

    /// Adds a header to the chain, and says whether it was new.
    pub(super) fn take(&self, header: &Signed<BatchHeader>) -> Result<bool, NodeError> {
        let mut is_new = Ok(false);
        self.chain.send_modify(|chain| {
            is_new = chain.is_next(&header.statement);
            chain.headers.extend((is_new == Ok(true)).then(|| header.clone()));
        });
        is_new
    }

    /// Signs for a durable batch once all before it are signed for. `sign` is given the parent.
    pub(super) async fn commit(
        &self,
        index: u32,
        sign: impl FnOnce(ChainHash) -> Signed<Committed>,
    ) -> Result<(), NodeError> {
        self.until(|chain| chain.commits.len() == index as usize).await?;
        self.chain.send_modify(|Chain { commits, certified, .. }| {
            certified.push(None);
            commits.push(sign(commits.last().map_or(ChainHash::START, |it| it.statement.hash())));
        });
        Ok(())
    }

    pub(super) async fn commit_of(&self, index: u32) -> Result<Signed<Committed>, NodeError> {
        self.until(|chain| chain.commits.len() > index as usize).await?;
        Ok(self.chain.borrow().commits[index as usize].clone())
    }

    pub(super) fn note_certified(&self, index: u32, outcome: Result<(), NodeError>) {
        self.chain.send_modify(|chain| chain.certified[index as usize] = Some(outcome));
    }

    /// A lane's last batch closes it before it has its certificate, so this outlasts the lane's end.
    pub(super) async fn await_certified(&self, header: &BatchHeader) -> Result<(), NodeError> {
        let committed = self.commit_of(header.index).await?.statement;
        (committed.header == header.hash()).then_some(()).ok_or(NodeError::Invalid)?;
        let outcome = |chain: &Chain| chain.certified[header.index as usize];
        let mut chain = self.chain.subscribe();
        let chain = chain.wait_for(|chain| outcome(chain).is_some()).await;
        outcome(&chain.expect("the lane holds the sender")).expect("it was awaited")
    }

    /// The signed batches from `first` to `last`.
    pub(super) fn signed(&self, first: u32, last: u32) -> Vec<SignedBatch> {
        let chain = self.chain.borrow();
        let all = chain.headers.iter().zip(&chain.commits);
        let wanted = all.take(last as usize + 1).skip(first as usize);
        wanted
            .map(|(header, own)| SignedBatch { header: header.clone(), commits: vec![own.clone()] })
            .collect()
    }

    async fn until(&self, holds: impl Fn(&Chain) -> bool) -> Result<(), NodeError> {
        let mut chain = self.chain.subscribe();
        let chain = chain.wait_for(|chain| holds(chain) || chain.ended.is_some()).await;
        let chain = chain.expect("the lane holds the sender");
        chain.ended.filter(|_| !holds(&chain)).map_or(Ok(()), Err)
    }
}

impl Chain {
    /// `Ok(false)` for a header that is in the chain already.
    fn is_next(&self, header: &BatchHeader) -> Result<bool, NodeError> {
        if self.headers.get(header.index as usize).is_some_and(|it| it.statement == *header) {
            return Ok(false);
        }
        self.ended.map_or(Ok(()), Err)?;
        let last = self.headers.last().map(|it| it.statement);
        let follows = header.index as usize == self.headers.len()
            && header.parent == last.map_or(ChainHash::START, |it| it.hash())
            && header.batch.first_page == last.map_or(0, |it| it.batch.end_page())
            && last.is_none_or(|it| !it.is_last);
        follows.then_some(true).ok_or(NodeError::Invalid)
    }
}

/// Keeps a lane in the node's table.
struct Hosted<'a>(&'a TailKeeper, Arc<Lane>);

impl Drop for Hosted<'_> {
    fn drop(&mut self) {
        self.1.end(NodeError::Invalid);
        self.0.lanes.send_modify(|lanes| lanes.retain(|_, it| !Arc::ptr_eq(it, &self.1)));
    }
}

impl TailKeeper {
    /// Takes part in a listed segment's lane, unless that has closed. Openings may be asked for even
    /// after the close, so the lane stays in the table for as long as this runs.
    pub(super) async fn host_lane(&self, mut tail: watch::Receiver<TailSegment>) -> Infallible {
        let listed = *tail.borrow();
        let Some(lane) = self.fetch_lane(&listed).await else {
            return std::future::pending().await;
        };
        let has_lost_its_chain = listed.stage != Stage::Unused
            || !self.masked.batches.in_segment(listed.replica, listed.segment).is_empty()
            || self.store.segment(listed.replica, listed.segment).is_some();
        let pad_root = lane.terms.nodes[lane.seat].pad_root;
        if has_lost_its_chain {
            lane.end(NodeError::Invalid);
        } else if self.masked.pads.sound().get(&lane.pad()) != Some(&pad_root) {
            lane.end(NodeError::Disk);
        }
        let (id, _hosted) = (lane.terms.id, Hosted(self, lane.clone()));
        self.lanes.send_modify(|lanes| _ = lanes.insert(id, lane.clone()));
        // The first batch would otherwise wait while the whole pad is read and hashed.
        let (masked, pad) = (self.masked.clone(), lane.pad());
        tokio::task::spawn_blocking(move || masked.pads.read(pad, 0..1));
        let freeze_once_ended = async {
            let why = lane.until(|_| false).await;
            tracing::info!(?id, ?why, "freezing a lane that this node cannot go on with");
            loop {
                _ = self.network.submit(Action::Freeze(id)).await;
                sleep(self.profile().slot() * REFREEZE_SLOTS).await;
            }
        };
        // A first batch that only this node gets would take from its ration for the price of the rent.
        let listing = tail.clone();
        let end_if_never_listed = async {
            _ = lane.until(|chain| !chain.headers.is_empty()).await;
            sleep(self.profile().window() + self.profile().deadline()).await;
            if listing.borrow().stage == Stage::Unused {
                lane.end(NodeError::Invalid);
            }
            std::future::pending().await
        };
        let verifiers =
            Vec::from_iter(lane.terms.committee.verifiers.iter().map(|it| it.peer.clone()));
        let keep_ready = self.network.keep_ready(&verifiers, TrafficClass::Receipt, READY_BYTES);
        tokio::select! {
            _ = tail.wait_for(|it| !may_grow(it)) => {}
            never = keep_ready => match never {},
            () = end_if_never_listed => {}
            () = freeze_once_ended => {}
        }
        lane.end(NodeError::Invalid);
        std::future::pending().await
    }

    async fn fetch_lane(&self, listed: &TailSegment) -> Option<Arc<Lane>> {
        may_grow(listed).then_some(())?;
        let id = LaneId { sector: listed.replica.sector, segment: listed.segment };
        let terms = loop {
            if let Ok(terms) = self.ask(TermsOf(id)).await {
                break terms?;
            }
        };
        let seat = terms.seat_of(&self.key())?;
        Some(Arc::new(Lane { terms, seat, chain: watch::Sender::default() }))
    }

    /// One of the caller's lanes. No call makes the node ask the ledger anything.
    pub(super) async fn lane_of(
        &self,
        caller: PublicKey,
        id: LaneId,
    ) -> Result<Arc<Lane>, NodeError> {
        let mut lanes = self.lanes.subscribe();
        let lanes = timeout(LISTING_LAG, lanes.wait_for(|it| it.contains_key(&id))).await;
        let Ok(Ok(lanes)) = lanes else { return Err(NodeError::Busy) };
        Some(lanes[&id].clone())
            .filter(|it| it.terms.owner == caller)
            .ok_or(NodeError::Unauthorised)
    }

    /// Has up to so many unused lanes frozen, counting those that are being frozen already. Their
    /// owners would otherwise keep the pads for as long as they paid the rent.
    pub(super) fn give_up_unused_lanes(&self, count: usize) {
        let lanes = self.lanes.borrow();
        let is_unused = |lane: &&Arc<Lane>| {
            !lane.is_used()
                && self
                    .masked
                    .batches
                    .in_segment(lane.replica().id, lane.terms.id.segment)
                    .is_empty()
        };
        let unused = lanes.values().filter(is_unused).sorted_by_key(|it| it.check_open().is_ok());
        unused.take(count).for_each(|lane| lane.end(NodeError::NoPad));
    }

    /// This key's part of the node's lanes.
    pub(crate) fn weight_of(&self, key: &PublicKey) -> fair::Weight {
        let lanes = self.lanes.borrow();
        let own = lanes.values().filter(|lane| lane.terms.owner == *key).count();
        fair::Weight::part(own as u64, lanes.len() as u64)
    }
}

/// Whether a segment's lane may still be open or frozen.
pub(crate) fn may_grow(tail: &TailSegment) -> bool {
    matches!(tail.stage, Stage::Unused | Stage::Filling)
}
