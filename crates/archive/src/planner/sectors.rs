//! The open sectors: which one gets the next batch, and when to open or drop one.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use protocol::{Credits, PadId, Peer, Profile, PublicKey, REPLICAS, SectorId};

use super::messages::Destination;
use super::nodes::{Nodes, Pads};
use crate::SaveError;

/// How many sectors to keep ready for a new segment, and one more for each two that are busy.
const SPARE_SECTORS: usize = 4;
/// Backlog batches leave this many of those to shared batches, while more are being opened.
const RESERVED_SECTORS: usize = 2;
/// Sectors cost a fee, so when no node has pads we wait and do not keep drawing once this many
/// are idle, or two for each node that we know, if that is more. With fewer, a node often stands
/// idle because each of its sectors has a partner with no pads.
const IDLE_SECTORS: usize = 24;
/// Every node of an open sector is probed, which bounds how many there can usefully be.
const MAX_IDLE_SECTORS: usize = 192;
/// On a busy network any node is late now and then, which is no reason to pay for another sector.
const TOLERATED_STRIKES: u32 = 1;
/// How long a sector is left alone after a failed attempt. It doubles with each in a row.
const FIRST_REST: Duration = Duration::from_millis(25);
/// A sector is closed after this many failed attempts in a row.
const MAX_FAILURES: u32 = 8;
/// How long a batch may take from leaving the gateway to being ordered, in a segment's last moments.
const TIME_TO_ORDER: Duration = Duration::from_secs(1);

/// Uploads of different classes share no batch, so long transfers hold up no small file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Class {
    /// Records, and short pieces.
    Small,
    /// Files that are longer, and do not fill a segment.
    Medium,
    /// Such pieces of large files: their ends, and the parts that stock clients send.
    Bulk,
    /// Pieces that fill a segment.
    Full,
}

impl Class {
    /// Small files keep their segments to themselves, so that they never wait for a long append.
    fn shares_segments_with(self, other: Self) -> bool {
        (self == Self::Small) == (other == Self::Small)
    }
}

pub(super) struct Sectors {
    pub(super) nodes: Nodes,
    open: BTreeMap<SectorId, Sector>,
    opening: usize,
    /// `None` until the gateway may open sectors.
    next_opening: Option<Duration>,
    too_few_nodes: bool,
    /// Since when there has been no room for another sector, and each has had a node down.
    stuck_since: Option<Duration>,
    pub(super) balance: Option<Credits>,
    pub(super) current_seal: seal::Params,
    profile: Profile,
    shared_pages: u32,
}

struct Sector {
    nodes: [Peer; REPLICAS],
    seal: seal::Params,
    /// How many segments have a saved batch.
    segments: u32,
    /// The last of those, while it takes more.
    filling: Option<Filling>,
    is_busy: bool,
    failures: u32,
    rests_until: Duration,
}

#[derive(Clone, Copy)]
struct Filling {
    class: Class,
    next_page: u32,
    pads: [PadId; REPLICAS],
    expires: Duration,
}

/// What a batch needs of a sector.
#[derive(Clone, Copy)]
pub(super) struct Need {
    pub(super) class: Class,
    /// With more than a shared segment has, it gets a new segment.
    pub(super) pages: u32,
    pub(super) pads: Pads,
}

/// The ways to place a batch, worst first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Fit {
    /// A new segment, which leaves the rest of the sector's last one empty.
    Displacing,
    NewSegment,
    /// So far into a segment that is being filled.
    Following(u32),
}

/// How long after its first batch was sent a segment is given more. The ledger would reject a batch
/// that came after it had completed the segment.
pub(super) fn segment_life(profile: &Profile) -> Duration {
    let filling = profile.slot() * profile.filling_slots();
    filling - (profile.slot() + TIME_TO_ORDER).min(filling / 2)
}

impl Sectors {
    pub(super) fn new(profile: &Profile, shared_pages: u32) -> Self {
        Self {
            nodes: Nodes::new(profile.window()),
            open: BTreeMap::new(),
            opening: 0,
            next_opening: None,
            too_few_nodes: false,
            stuck_since: None,
            balance: None,
            current_seal: profile.seal,
            profile: profile.clone(),
            shared_pages,
        }
    }

    pub(super) fn all(&self) -> impl Iterator<Item = (SectorId, &[Peer; REPLICAS])> {
        self.open.iter().map(|(id, sector)| (*id, &sector.nodes))
    }

    pub(super) fn begin_probes(&mut self, now: Duration) -> Vec<Peer> {
        self.nodes.begin_probes(self.open.values().flat_map(|sector| &sector.nodes), now)
    }

    /// Why nothing can be saved until something changes outside the gateway.
    pub(super) fn obstacle(&self, now: Duration) -> Option<SaveError> {
        let may_work = |it: &Sector| it.is_busy || !self.nodes.any_is_down(&it.nodes, now);
        let has_sector = self.open.values().any(may_work);
        let needs_fee = !has_sector && self.opening == 0;
        let fee = if needs_fee { self.profile.prices.open_fee } else { Credits::ZERO };
        if self.balance? < self.segment_price() + fee {
            return Some(SaveError::TooLittleCredit);
        }
        (self.too_few_nodes && !has_sector).then_some(SaveError::TooFewNodes)
    }

    /// Whether some sector has a batch in hand, or has all its nodes up.
    pub(super) fn any_works(&self, now: Duration) -> bool {
        self.open.values().any(|it| it.is_busy || self.nodes.are_up(&it.nodes, now))
    }

    /// Whether some sector could take a small file, now or after its append in flight.
    pub(super) fn can_take_more(&self, now: Duration) -> bool {
        let is_filling = |it: &Sector| it.filling.is_some_and(|it| it.class == Class::Small);
        let mut up = self.open.values().filter(|it| self.nodes.are_up(&it.nodes, now));
        up.any(|sector| {
            is_filling(sector) || self.nodes.have(&sector.nodes, &sector.seal, Pads::Any)
        })
    }

    /// Whether there are sectors for a new segment, and pads are all that each of them lacks.
    pub(super) fn lack(&self, pads: Pads, now: Duration) -> bool {
        let is_candidate = |it: &&Sector| !it.is_busy && self.nodes.are_up(&it.nodes, now);
        let fresh = self.open.values().filter(is_candidate).filter(|it| it.filling.is_none());
        let mut fresh = fresh.peekable();
        fresh.peek().is_some()
            && fresh.all(|sector| !self.nodes.have(&sector.nodes, &sector.seal, pads))
    }

    /// Finds the best free sector without a barred node, and marks it busy. Fuller is better, since
    /// every segment is paid for whole, and a few long sectors cost less to prove than many short ones.
    /// But a new segment goes to the nodes with the most free pads, so that all stay busy.
    pub(super) fn pick(
        &mut self,
        need: Need,
        barred: &[PublicKey],
        now: Duration,
    ) -> Option<Destination> {
        let free = self.open.iter().filter(|(_, it)| !it.is_busy && it.rests_until <= now);
        let free = free.filter(|(_, it)| it.nodes.iter().all(|node| !barred.contains(&node.key)));
        let free: Vec<_> = free.filter(|(_, it)| self.nodes.are_up(&it.nodes, now)).collect();
        let expects_another = (self.opening > 0 && !self.too_few_nodes)
            || self.open.values().any(|sector| {
                sector.filling.is_none() && !self.nodes.any_is_down(&sector.nodes, now)
            });
        let offers = free.into_iter().filter_map(|(id, sector)| {
            let fit =
                self.fit(sector, need).filter(|it| *it > Fit::Displacing || !expects_another)?;
            let strikes = Reverse(self.nodes.strikes(&sector.nodes, now));
            // A busy node's one free pad is best spent beside idle partners. Only a twofold
            // difference outweighs the length of the sector.
            let pads = match fit {
                Fit::NewSegment => (
                    self.nodes.fewest_pads(&sector.nodes, &sector.seal).checked_ilog2(),
                    self.nodes.total_pads(&sector.nodes, &sector.seal).checked_ilog2(),
                ),
                Fit::Displacing | Fit::Following(_) => (None, None),
            };
            Some((strikes, fit, pads, sector.segments, *id))
        });
        let (_, fit, _, _, id) = offers.max()?;

        let sector = self.open.get_mut(&id)?;
        sector.is_busy = true;
        let filling = sector.filling.filter(|_| matches!(fit, Fit::Following(_)));
        if filling.is_none() {
            for node in &sector.nodes {
                self.nodes.take_pads(node.key, &sector.seal, 1);
                if need.class != Class::Small {
                    self.nodes.note_load(node.key, now);
                }
            }
        }
        Some(Destination {
            sector: id,
            nodes: sector.nodes.clone(),
            segment: sector.segments - u32::from(filling.is_some()),
            first_page: filling.map_or(0, |it| it.next_page),
            pads: filling.map(|it| it.pads),
        })
    }

    fn fit(&self, sector: &Sector, need: Need) -> Option<Fit> {
        let can_start = sector.segments < self.profile.sector_segments
            && self.nodes.have(&sector.nodes, &sector.seal, need.pads);
        match sector.filling {
            Some(it)
                if it.class.shares_segments_with(need.class)
                    && it.next_page + need.pages <= self.shared_pages =>
            {
                Some(Fit::Following(it.next_page))
            }
            Some(_) => can_start.then_some(Fit::Displacing),
            None => can_start.then_some(Fit::NewSegment),
        }
    }

    /// Frees a sector whose batch of so many pages, sent at this time and with these pads, is saved.
    pub(super) fn saved(
        &mut self,
        to: &Destination,
        Need { class, pages, .. }: Need,
        pads: [PadId; REPLICAS],
        sent: Duration,
    ) {
        to.nodes.iter().for_each(|node| self.nodes.forgive(node.key));
        let Some(sector) = self.open.get_mut(&to.sector) else { return };
        let expires = match to.first_page {
            0 => Some(sent + segment_life(&self.profile)),
            _ => sector.filling.map(|filling| filling.expires),
        };
        let next_page = to.first_page + pages;
        let expires = expires.filter(|_| next_page < self.shared_pages);
        sector.filling = expires.map(|expires| Filling { class, next_page, pads, expires });
        sector.segments = to.segment + 1;
        sector.failures = 0;
        sector.is_busy = false;
    }

    /// Frees a sector whose attempt changed nothing, through no fault of the sector's.
    pub(super) fn release(&mut self, id: SectorId) {
        self.open.entry(id).and_modify(|sector| sector.is_busy = false);
    }

    /// Frees a sector whose attempt changed nothing, and leaves it alone for a while.
    pub(super) fn failed(&mut self, id: SectorId, now: Duration) {
        let Some(sector) = self.open.get_mut(&id) else { return };
        sector.is_busy = false;
        sector.rests_until = now + FIRST_REST * (1 << sector.failures.min(MAX_FAILURES));
        sector.failures += 1;
    }

    /// Notes that a node has no pad for a sector. The sector's failures are forgotten, since its
    /// nodes answer.
    pub(super) fn found_no_pad(&mut self, id: SectorId, node: PublicKey) {
        let Some(sector) = self.open.get_mut(&id) else { return };
        self.nodes.take_pads(node, &sector.seal, u32::MAX);
        sector.failures = 0;
    }

    /// Sends no more batches to this segment.
    pub(super) fn stop_filling(&mut self, id: SectorId, segment: u32) {
        if let Some(sector) = self.open.get_mut(&id).filter(|it| it.segments == segment + 1) {
            sector.filling = None;
        }
    }

    /// Sends no more batches to any segment that has none in flight, and returns those segments.
    pub(super) fn stop_all_filling(&mut self) -> Vec<(SectorId, u32)> {
        let idle = self.open.iter_mut().filter(|(_, sector)| !sector.is_busy);
        idle.filter_map(|(id, it)| it.filling.take().map(|_| (*id, it.segments - 1))).collect()
    }

    /// Says whether it was in use.
    pub(super) fn remove(&mut self, id: SectorId) -> bool {
        self.open.remove(&id).is_some()
    }

    /// Removes and returns the idle sectors that are of no more use. The ledger closes a sector on
    /// any fault, but an empty one is never challenged, so we drop it if one of its nodes is down.
    pub(super) fn retire(&mut self, now: Duration) -> Vec<SectorId> {
        let is_crowded = self.open.values().filter(|it| !it.is_busy).count() >= self.most_idle();
        // Most nodes may really be down. Then nothing changes until sectors are drawn again, which
        // is worth their fees once a window.
        let is_stuck =
            is_crowded && self.open.values().all(|it| self.nodes.any_is_down(&it.nodes, now));
        self.stuck_since = is_stuck.then(|| self.stuck_since.unwrap_or(now));
        let has_waited = self.stuck_since.take_if(|since| *since + self.profile.window() <= now);
        let drops_down = has_waited.is_some()
            || ((is_crowded || self.too_few_nodes) && self.nodes.most_are_up(now));
        let is_spent = |_: &SectorId, sector: &mut Sector| {
            sector.filling.take_if(|filling| filling.expires <= now);
            let is_full =
                sector.filling.is_none() && sector.segments >= self.profile.sector_segments;
            let is_dead =
                drops_down && sector.segments == 0 && self.nodes.any_is_down(&sector.nodes, now);
            // Pads of a replaced seal do not come back, and the sector would keep a useful one out.
            let is_outdated = sector.filling.is_none()
                && sector.seal != self.current_seal
                && !self.nodes.have(&sector.nodes, &sector.seal, Pads::Unreserved)
                && self.nodes.have(&sector.nodes, &self.current_seal, Pads::Any);
            !sector.is_busy
                && (is_full || is_dead || is_outdated || sector.failures >= MAX_FAILURES)
        };
        self.open.extract_if(.., is_spent).map(|(id, _)| id).collect()
    }

    pub(super) fn allow_opening(&mut self, now: Duration) {
        self.next_opening = Some(now);
    }

    /// Whether to open another sector. While uploads wait for pads, only sectors whose nodes have
    /// some count as spare, since other nodes may have more.
    pub(super) fn begin_opening(&mut self, wanted_pads: Option<Pads>, now: Duration) -> bool {
        let spares = self.spares(wanted_pads, now);
        let busy = self.open.values().filter(|sector| sector.is_busy).count();
        let fees = self.profile.prices.open_fee.times(self.opening as u64 + 1);
        let wanted = self.next_opening.is_some_and(|at| at <= now)
            && spares + self.opening < SPARE_SECTORS + busy / 2
            && self.open.len() + self.opening < self.most_idle() + busy
            && self.balance >= Some(self.segment_price() + fees);
        self.opening += usize::from(wanted);
        wanted
    }

    /// Whether a backlog batch should wait for a sector that is being opened.
    pub(super) fn is_short_of_spares(&self, now: Duration) -> bool {
        self.opening > 0 && !self.too_few_nodes && self.spares(None, now) <= RESERVED_SECTORS
    }

    /// How many sectors are ready for a new segment.
    fn spares(&self, wanted_pads: Option<Pads>, now: Duration) -> usize {
        let is_spare = |sector: &&Sector| {
            !sector.is_busy
                && sector.filling.is_none()
                && !self.nodes.any_is_down(&sector.nodes, now)
                && self.nodes.strikes(&sector.nodes, now) <= TOLERATED_STRIKES
                && wanted_pads.is_none_or(|pads| self.nodes.have(&sector.nodes, &sector.seal, pads))
        };
        self.open.values().filter(is_spare).count()
    }

    pub(super) fn opened(&mut self, id: SectorId, nodes: [Peer; REPLICAS], seal: seal::Params) {
        self.opening = self.opening.saturating_sub(1);
        self.too_few_nodes = false;
        let rests_until = Duration::ZERO;
        let sector = Sector {
            nodes,
            seal,
            segments: 0,
            filling: None,
            is_busy: false,
            failures: 0,
            rests_until,
        };
        self.open.insert(id, sector);
    }

    pub(super) fn not_opened(&mut self, too_few_nodes: bool, now: Duration) {
        self.opening = self.opening.saturating_sub(1);
        self.too_few_nodes = too_few_nodes;
        self.next_opening = Some(now + self.profile.slot());
    }

    fn most_idle(&self) -> usize {
        (2 * self.nodes.count()).clamp(IDLE_SECTORS, MAX_IDLE_SECTORS)
    }

    fn segment_price(&self) -> Credits {
        self.profile.price(1, self.profile.term_windows + self.profile.open_windows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn empty_sectors_on_dead_nodes_make_way_after_a_window_even_if_most_nodes_are_down() {
        let profile = Profile::rig();
        let mut sectors = Sectors::new(&profile, 1);
        let peer = |number| Peer { key: PublicKey([number; 32]), address: String::new() };
        for id in 0..IDLE_SECTORS as u64 {
            sectors.opened(SectorId(id), [0, 1, 2].map(peer), profile.seal);
        }
        (0..3).for_each(|number| sectors.nodes.probed(peer(number).key, None, Duration::ZERO));
        assert_eq!(sectors.retire(Duration::ZERO), []);
        assert_eq!(sectors.retire(profile.window() / 2), []);
        assert_eq!(sectors.retire(profile.window()).len(), IDLE_SECTORS);
    }
}
