//! The node's part of a receipt: it masks a batch, syncs it, checks it and signs.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use daemon::{blocking, lock};
use itertools::Itertools;
use net::Principal;
use proof::Batch;
use protocol::calls::node::NodeError;
use protocol::calls::question::{Keeps, Locate};
use protocol::calls::tails::{FetchPad, MaskBatch, SealSoon};
use protocol::{Masked, PadId, PadState, PlacedBatch, PublicKey, SectorId, Signed, Tick};

use super::TailKeeper;
use super::lending::{Borrower, Promises, Stock};
use crate::masked::{BatchKey, PadKey};
use crate::store::{Replica, StoreError};

const SECTORS_REMEMBERED: usize = 4096;
/// How many pads are tried for a new segment, if each turns out to be damaged.
const PAD_ATTEMPTS: usize = 3;
/// An owner may leave this many segments' worth of unsaved batches, beyond one for each pad.
const OWNER_QUOTA_SEGMENTS: u64 = 64;
/// Keys cost nothing, so each sector has a quota too, for batches that were never appended. Keeping
/// that much for as long as the sector is open is worth less than the fee for opening it.
const SECTOR_QUOTA_SEGMENTS: u64 = 16;
/// For those quotas, no batch counts as less than one part in this many of a segment.
const SMALLEST_BATCH_PARTS: usize = 32;

/// Who takes a turn at having the ledger asked about a sector.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Inquirer {
    Owner(PublicKey),
    /// Keys cost nothing, so callers who own nothing here are told apart only by their address.
    Address(IpAddr),
}

impl TailKeeper {
    /// Masks a batch for its sector's owner, and signs once it is durable.
    pub(crate) async fn mask(
        self: Arc<Self>,
        caller: PublicKey,
        from: IpAddr,
        call: MaskBatch,
    ) -> Result<Signed<Masked>, NodeError> {
        let replica = self.seat_for(caller, from, call.sector).await?;
        let now = self.network.time().await.map_err(|_| NodeError::Busy)?;
        let expires = now.tick.after(Masked::MAX_LIFE_TICKS);
        let turn = self.masking.turn(caller).await?;
        blocking(move || {
            let _turn = turn;
            let masked = self.mask_and_sync(replica, &call, expires)?;
            Ok(Signed::new(masked, &self.network.genesis().key, self.network.key()))
        })
        .await
    }

    fn mask_and_sync(
        &self,
        replica: Replica,
        call: &MaskBatch,
        expires: Tick,
    ) -> Result<Masked, NodeError> {
        // Masking runs ahead of seals, and no quota counts a batch that is sent again and again.
        if self.queue.plan().is_in_danger(Instant::now()) {
            return Err(NodeError::Busy);
        }
        if self.store.is_first_disk_read_only() {
            return Err(NodeError::Disk);
        }
        let batch = Batch::of(call.first_page, &call.bytes).map_err(|_| NodeError::Invalid)?;
        let placed = PlacedBatch { segment: call.segment, batch };
        self.check_place(&replica, &placed)?;
        self.check_quota(&replica)?;
        if self.are_checks_behind() {
            return Err(NodeError::Busy);
        }
        let with_pad = |pad| {
            let key = BatchKey { replica: replica.id, placed, pad };
            let commitment = self.masked.mask(replica, key, &call.bytes, Some(expires))?;
            Ok::<_, StoreError>(Masked { replica: replica.id, placed, pad, commitment, expires })
        };
        if batch.first_page > 0 {
            // Batches that are never appended must not take the room that owed seals will need.
            if self.masked.is_over_its_reserve() {
                self.check_room()?;
            }
            return Ok(with_pad(call.pad.ok_or(NodeError::Invalid)?)?);
        }
        let room_segments = self.check_room()?;
        for _ in 0..PAD_ATTEMPTS {
            let pad = self.promise_pad(&replica, placed.segment, room_segments)?;
            let outcome = with_pad(pad);
            let key = PadKey { id: pad, seal: replica.seal };
            if outcome.is_ok() || self.masked.pads.sound().contains_key(&key) {
                return Ok(outcome?);
            }
        }
        Err(NodeError::Disk)
    }

    /// A ledger that has gone back in time may offer a place that already holds receipted bytes.
    fn check_place(&self, replica: &Replica, placed: &PlacedBatch) -> Result<(), NodeError> {
        let PlacedBatch { segment, batch } = *placed;
        let held = self.masked.batches.in_segment(replica.id, segment);
        let mut saved = held.iter().filter(|it| it.is_saved).map(|it| it.key.placed.batch);
        let overlaps = |other: Batch| {
            other.first_page < batch.end_page() && batch.first_page < other.end_page()
        };
        let is_vacant = segment < self.profile().sector_segments
            && self.store.layout().fits(&batch)
            && self.store.segment(replica.id, segment).is_none()
            && !saved.any(|other| other != batch && overlaps(other));
        is_vacant.then_some(()).ok_or(NodeError::Invalid)
    }

    /// No owner's batches count against another's quota, or hoarding would hold others up for free.
    fn check_quota(&self, replica: &Replica) -> Result<(), NodeError> {
        let segment_bytes = self.profile().segment_bytes();
        let weigh = |it: &Batch| it.size_bytes().max(segment_bytes / SMALLEST_BATCH_PARTS) as u64;
        let (of_owner, of_sector) = self.masked.batches.unsaved_weights(replica, weigh);
        let owner_segments = OWNER_QUOTA_SEGMENTS + self.masked.pads.keys().len() as u64;
        let is_within = of_owner < owner_segments * segment_bytes as u64
            && of_sector < SECTOR_QUOTA_SEGMENTS * segment_bytes as u64;
        is_within.then_some(()).ok_or(NodeError::Busy)
    }

    fn are_checks_behind(&self) -> bool {
        lock(&self.backlog).is_too_long(Instant::now())
    }

    /// Every segment of a tail will need a slot once it is sealed. Returns how many more have one.
    fn check_room(&self) -> Result<usize, NodeError> {
        let listing = self.listing().ok_or(NodeError::Busy)?;
        // Batches can arrive far quicker than the disks are looked at.
        self.masked.set_room_aside();
        let room =
            (self.store.space().free_segments as usize).saturating_sub(self.unsealed(&listing));
        (room > 0).then_some(room).ok_or(NodeError::Full)
    }

    fn promise_pad(
        &self,
        replica: &Replica,
        segment: u32,
        room_segments: usize,
    ) -> Result<PadId, NodeError> {
        let borrower = Borrower { owner: replica.owner, replica: replica.id, segment };
        // Locked first, so that no promise is forgotten between reading the stock and using it.
        let mut promises = lock(&self.promises);
        let mut stock = self.stock(&replica.seal);
        // The segments that have only been promised a pad will need slots too.
        stock.headroom = stock.headroom.min(room_segments);
        promises.make(borrower, &stock, Instant::now()).ok_or(NodeError::NoPad)
    }

    /// How many new segments the node could take now, beside those that it has promised pads for.
    pub(crate) fn free_pads(&self) -> u32 {
        let counts =
            self.count_by_seal(|promises, stock| promises.available(stock, Instant::now()));
        counts.iter().map(|(_, pads)| *pads).max().unwrap_or(0)
    }

    /// How many it could take from this owner, which may be at the expense of those promises.
    pub(crate) fn free_pads_for(&self, owner: PublicKey) -> Vec<(seal::Params, u32)> {
        self.count_by_seal(|promises, stock| promises.available_to(owner, stock, Instant::now()))
    }

    /// During a change of seal, a node has pads of two kinds.
    fn count_by_seal(
        &self,
        count: impl Fn(&Promises, &Stock) -> usize,
    ) -> Vec<(seal::Params, u32)> {
        let listing = self.listing().unwrap_or_default();
        let stocks =
            listing.pads.iter().map(|pad| pad.seal).unique().map(|it| (it, self.stock(&it)));
        stocks.map(|(seal, stock)| (seal, count(&lock(&self.promises), &stock) as u32)).collect()
    }

    fn stock(&self, seal: &seal::Params) -> Stock {
        let may_lend = !self.are_checks_behind() && !self.store.is_first_disk_read_only();
        let Some(listing) = self.listing().filter(|_| may_lend) else {
            return Stock::default();
        };
        let sound = self.masked.pads.sound();
        let in_state = |state| listing.pads.iter().filter(move |pad| pad.state == state);
        let usable = in_state(PadState::Free)
            .filter(|&pad| pad.seal == *seal && sound.get(&pad.into()) == Some(&pad.root));
        let lost = in_state(PadState::Lent).filter(|&pad| !sound.contains_key(&pad.into()));
        let owed = self.unsealed(&listing) + lost.count();
        Stock {
            free: usable.map(|pad| pad.id).collect(),
            headroom: self.ration(seal).saturating_sub(owed),
        }
    }

    /// Whether this key owns one of the sectors for which batches have lately been announced.
    pub(crate) fn has_owner(&self, key: &PublicKey) -> bool {
        lock(&self.seats).values().any(|replica| replica.owner == *key)
    }

    /// This node's replica of a sector, if the caller owns it. The ledger is asked only once.
    pub(crate) async fn seat_for(
        &self,
        caller: PublicKey,
        from: IpAddr,
        sector: SectorId,
    ) -> Result<Replica, NodeError> {
        if let Some(&replica) = lock(&self.seats).get(&sector).filter(|it| it.owner == caller) {
            return Ok(replica);
        }
        let is_known = self.has_owner(&caller);
        let inquirer =
            if is_known { Inquirer::Owner(caller) } else { Inquirer::Address(net::source(from)) };
        let mut turn = Some(self.inquiries.turn(inquirer).await?);
        // The ledger does not locate a sector until that exists. A new one may be just ahead of the
        // verifiers that answer, so it is waited for, but not on a turn that others need.
        let keeps =
            self.ask(Keeps { node: self.key(), sector }).await.map_err(|_| NodeError::Busy)?;
        let _doubtful_turn = match turn.take_if(|_| !keeps) {
            Some(_) => Some(self.doubtful_inquiries.turn(()).await?),
            None => None,
        };
        let info = self.ask(Locate(sector)).await.map_err(|_| NodeError::Busy)?;
        let info = info.ok_or(NodeError::NotFound)?;
        if info.owner != caller {
            return Err(NodeError::Unauthorised);
        }
        let seat = info.seats.iter().find(|seat| seat.node.key == self.key());
        let id = seat.ok_or(NodeError::NotFound)?.replica;
        let replica = Replica { id, owner: info.owner, seal: info.seal };
        let mut seats = lock(&self.seats);
        if seats.len() >= SECTORS_REMEMBERED {
            seats.clear();
        }
        seats.insert(sector, replica);
        Ok(replica)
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
