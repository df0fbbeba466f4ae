//! A node takes a batch: it masks, syncs and checks it, and signs for it.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use daemon::{blocking, lock};
use itertools::Itertools;
use net::Principal;
use proof::Batch;
use protocol::calls::lanes::MaskBatch;
use protocol::calls::node::NodeError;
use protocol::calls::tails::{FetchPad, SealSoon};
use protocol::{Committed, LaneId, PadState, PublicKey, Signed};

use super::TailKeeper;
use super::lanes::Lane;
use crate::masked::PadKey;

impl TailKeeper {
    /// Returns once the node is ready for a lane's first batch.
    pub(crate) async fn expect_lane(&self, caller: PublicKey, id: LaneId) -> Result<(), NodeError> {
        self.lane_of(caller, id).await?.check_open()
    }

    /// Takes a batch from its lane's owner, and signs once it and all before it are durable.
    pub(crate) async fn mask(
        self: Arc<Self>,
        caller: PublicKey,
        call: MaskBatch,
    ) -> Result<Signed<Committed>, NodeError> {
        let header = call.header.statement;
        log_stage(header.lane, header.index, "arrived");
        let lane = self.lane_of(caller, header.lane).await?;
        if lane.await_place(&header).await? {
            self.check_capacity(&lane)?;
            let turn = self.masking.turn(caller).await?;
            // A task of its own, since a caller that hangs up must not leave a gap in the chain.
            let kept = tokio::spawn(self.keep(lane.clone(), call, turn));
            kept.await.map_err(|_| NodeError::Busy)??;
        } else {
            lane.commit_of(header.index).await?;
            self.mend(caller, &lane, call).await?;
        }
        lane.commit_of(header.index).await
    }

    /// Masks a batch that is sent again anew, if its copy has been damaged since it was signed for.
    async fn mend(&self, caller: PublicKey, lane: &Lane, call: MaskBatch) -> Result<(), NodeError> {
        let (turn, masked) = (self.masking.turn(caller).await?, self.masked.clone());
        let (replica, key) = (lane.replica(), lane.key_of(&call.header.statement));
        let mend = move || {
            let (_turn, batch) = (turn, key.placed.batch);
            // One that is no longer held was sealed, or left out of its lane.
            let is_held = masked.batches.commitment(&key).is_some();
            if !is_held || masked.batches.unsound(vec![key]).is_empty() {
                return Ok(());
            }
            if Batch::of(batch.first_page, &call.bytes) != Ok(batch) {
                return Err(NodeError::Invalid);
            }
            Ok(masked.mask(replica, key, &call.bytes).map(drop)?)
        };
        blocking(mend).await
    }

    async fn keep(
        self: Arc<Self>,
        lane: Arc<Lane>,
        call: MaskBatch,
        turn: impl Send + 'static,
    ) -> Result<(), NodeError> {
        let (header, keeper, in_lane) = (call.header.statement, self.clone(), lane.clone());
        let mask_and_sync = move || {
            let _turn = turn;
            if !keeper.admit(&in_lane, &call)? {
                return Ok(None);
            }
            let key = in_lane.key_of(&header);
            let masked = keeper.masked.mask(in_lane.replica(), key, &call.bytes);
            // A batch that fills its segment has the data root as its hash.
            if header.batch.pages < keeper.store.layout().pages()
                && let Err(error) = keeper.masked.batches.keep_signed_header(&key, &call.header)
                && keeper.throttle.allows("header", key.replica)
            {
                tracing::warn!(replica = %key.replica, %error, "cannot keep a batch's header");
            }
            masked.map(Some).map_err(NodeError::from).inspect_err(|&why| in_lane.end(why))
        };
        let Some(commitment) = blocking(mask_and_sync).await? else { return Ok(()) };
        let sign = |parent| {
            let committed = Committed { header: header.hash(), parent, commitment };
            Signed::new(committed, &self.network.genesis().key, self.network.key())
        };
        lane.commit(header.index, sign).await?;
        log_stage(header.lane, header.index, "signed");
        tokio::spawn(self.carry(lane, header));
        Ok(())
    }

    /// Checks a batch and adds it to the chain. Says whether it was new.
    fn admit(
        &self,
        lane: &Lane,
        MaskBatch { header, bytes }: &MaskBatch,
    ) -> Result<bool, NodeError> {
        if header.author != lane.terms.owner || !header.is_genuine(&self.network.genesis().key) {
            return Err(NodeError::Unauthorised);
        }
        let batch = header.statement.batch;
        if !header.statement.fits(&self.store.layout())
            || Batch::of(batch.first_page, bytes) != Ok(batch)
        {
            return Err(NodeError::Invalid);
        }
        let _one_at_a_time = lock(&self.admitting);
        self.check_capacity(lane)?;
        lane.take(header)
    }

    /// A lane's first batch commits the node to a whole seal, so later ones need no leave.
    fn check_capacity(&self, lane: &Lane) -> Result<(), NodeError> {
        if self.store.is_first_disk_read_only() {
            return Err(NodeError::Disk);
        }
        if lane.is_used() {
            // Batches in the trash may have taken the room that owed seals will need.
            let is_tight = self.masked.is_over_its_reserve();
            return if is_tight { self.check_room() } else { Ok(()) };
        }
        if self.queue.plan().is_in_danger(Instant::now()) || self.are_checks_behind() {
            return Err(NodeError::Busy);
        }
        self.check_room()?;
        (self.headroom(&lane.terms.seal) > 0).then_some(()).ok_or(NodeError::NoPad)
    }

    fn are_checks_behind(&self) -> bool {
        lock(&self.backlog).is_too_long(Instant::now())
    }

    /// Every segment of a tail will need a slot once it is sealed.
    fn check_room(&self) -> Result<(), NodeError> {
        let listing = self.listing().ok_or(NodeError::Busy)?;
        // Batches can arrive far quicker than the disks are looked at.
        self.masked.set_room_aside();
        let has_room = self.store.space().free_segments as usize > self.unsealed(&listing);
        has_room.then_some(()).ok_or(NodeError::Full)
    }

    /// How many more segments the node could seal in time.
    fn headroom(&self, seal: &seal::Params) -> usize {
        let Some(listing) = self.listing() else { return 0 };
        let sound = self.masked.pads.sound();
        let lent = listing.pads.iter().filter(|pad| pad.state == PadState::Lent);
        let lost = lent.filter(|&pad| !sound.contains_key(&pad.into()));
        self.ration(seal).saturating_sub(self.unsealed(&listing) + lost.count())
    }

    /// How many new lanes the node could take and seal now.
    pub(crate) fn free_pads(&self) -> u32 {
        self.free_pads_by_seal().iter().map(|(_, pads)| *pads).max().unwrap_or(0)
    }

    /// During a change of seal, a node has pads of two kinds.
    pub(crate) fn free_pads_by_seal(&self) -> Vec<(seal::Params, u32)> {
        let may_lend = !self.are_checks_behind() && !self.store.is_first_disk_read_only();
        let (listing, mut sound) = (self.listing().unwrap_or_default(), self.masked.pads.sound());
        self.masked.pads.without_spare().iter().for_each(|key| _ = sound.remove(key));
        let count = |seal| {
            let free =
                listing.pads.iter().filter(|it| it.state == PadState::Free && it.seal == seal);
            let usable = free.filter(|&pad| may_lend && sound.get(&pad.into()) == Some(&pad.root));
            (seal, usable.count().min(self.headroom(&seal)) as u32)
        };
        listing.pads.iter().map(|pad| pad.seal).unique().map(count).collect()
    }

    /// Notes that an owner is waiting for a seal.
    pub(crate) fn seal_soon(&self, caller: PublicKey, call: SealSoon) -> Result<(), NodeError> {
        for (replica, segment) in self.masked.batches.segments_of(call.sector) {
            if replica.owner != caller {
                return Err(NodeError::Unauthorised);
            }
            if segment <= call.segment {
                self.awaited.send_if_modified(|awaited| awaited.insert((replica.id, segment)));
            }
        }
        Ok(())
    }

    /// Gives a verifier a whole pad.
    pub(crate) async fn fetch_pad(
        self: Arc<Self>,
        verifier: PublicKey,
        FetchPad(id): FetchPad,
    ) -> Result<Bytes, NodeError> {
        // The verifier may have heard of the pad before this node has heard that it is listed.
        let listed = self.listing().and_then(|it| it.pads.iter().find(|it| it.id == id).copied());
        let key = PadKey { id, seal: listed.map_or_else(|| self.current_seal(), |pad| pad.seal) };
        net::send_as(Principal::Verifier(verifier)).map_err(|_| NodeError::Busy)?;
        let permit = self.verifiers.of(verifier).pads.permit((), &self.queue).await?;
        Ok(blocking(move || permit.run(|| self.masked.pads.read_whole(key))).await?.into())
    }
}

pub(super) fn log_stage(lane: LaneId, index: u32, stage: &str) {
    tracing::debug!(target: "stages", ?lane, index, "{stage}");
}
