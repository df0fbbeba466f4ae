//! The open sectors, and when to open or drop one. Each has at most one [lane](super::lanes).

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::{Credits, Peer, Profile, PublicKey, REPLICAS, SectorId};

use super::backoff::Backoff;
use super::lanes::Lane;
use super::nodes::{Nodes, Pads};
use super::redraws::Redraws;
use super::regions::{LostRegion, MAX_SECTORS_TO_SEARCH};
use super::shunned::{Patience, Shunned};
use super::silent_regions::SilentRegions;
use crate::SaveError;

/// How many sectors to keep ready for a new segment, and one more for each that is busy.
const SPARE_SECTORS: usize = 4;
/// Or one more for so many bytes that wait, if that is more. Drawing a sector takes seconds, so a large
/// file cannot wait for their number to double again and again.
const WAITING_BYTES_PER_SECTOR: usize = 16 << 20;
/// Sectors cost a fee, so when no node has pads we wait and do not keep drawing once this many
/// are idle, or two for each node that we know, if that is more. With fewer, a node often stands
/// idle because each of its sectors has a partner with no pads.
const IDLE_SECTORS: usize = 24;
/// Every node of an open sector is probed, which bounds how many there can usefully be.
const MAX_IDLE_SECTORS: usize = 192;
/// On a busy network any node is late now and then, which is no reason to pay for another sector.
const TOLERATED_STRIKES: u32 = 1;
/// Any of a lane's nodes may freeze it, and is then paid for a whole segment. We cannot tell who did,
/// so we leave the sector once that has happened so often.
const MAX_CUT_SHORT: u32 = 2;

pub(super) struct Sectors {
    pub(super) nodes: Nodes,
    pub(super) shunned: Shunned,
    pub(super) silent_regions: SilentRegions,
    pub(super) lost_region: Option<LostRegion>,
    pub(super) redraws: Redraws,
    pub(super) open: BTreeMap<SectorId, Sector>,
    pub(super) first_batches: Backoff,
    pub(super) opening: usize,
    /// `None` until the gateway may open sectors.
    next_opening: Option<Duration>,
    too_few_nodes: bool,
    /// Since when there has been no room for another sector, and each has had a node down.
    stuck_since: Option<Duration>,
    /// Until when small files are taken to keep coming.
    pub(super) steady_until: Duration,
    /// The same for medium files.
    pub(super) medium_until: Duration,
    pub(super) balance: Option<Credits>,
    pub(super) current_seal: seal::Params,
    pub(super) profile: Profile,
    pub(super) shared_pages: u32,
}

pub(super) struct Sector {
    pub(super) nodes: [Peer; REPLICAS],
    pub(super) seal: seal::Params,
    /// Those of its nodes, by seat, once they are known.
    pub(super) regions: Vec<String>,
    /// False while all its nodes fail their challenges, even if they answer our probes.
    pub(super) is_proved: bool,
    /// How many of its lanes have closed, which is the index of the present one.
    pub(super) segments: u32,
    pub(super) lane: Lane,
    /// How many times in a row the ledger has not opened its lane.
    pub(super) failures: u32,
    /// How many of its lanes someone else has closed while we were filling them.
    pub(super) cut_short: u32,
}

impl Sector {
    fn useless_nodes(&self, shunned: &Shunned) -> usize {
        self.nodes.iter().filter(|node| shunned.is_useless(&node.key)).count()
    }
}

impl Sectors {
    pub(super) fn new(profile: &Profile, shared_pages: u32) -> Self {
        Self {
            nodes: Nodes::new(profile.window()),
            shunned: Shunned::new(Patience::new(profile)),
            silent_regions: SilentRegions::new(Patience::new(profile)),
            lost_region: None,
            redraws: Redraws::default(),
            open: BTreeMap::new(),
            first_batches: Backoff::default(),
            opening: 0,
            next_opening: None,
            too_few_nodes: false,
            stuck_since: None,
            steady_until: Duration::ZERO,
            medium_until: Duration::ZERO,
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
        self.lost_region = self.find_lost_region(now);
        let in_use = self.open.values().flat_map(|sector| &sector.nodes);
        let left_out = self.shunned.nodes().chain(self.silent_regions.nodes());
        self.nodes.begin_probes(left_out.chain(in_use), now)
    }

    pub(super) fn probed(
        &mut self,
        node: PublicKey,
        free_pads: Option<Vec<(seal::Params, u32)>>,
        now: Duration,
    ) {
        let has_free = free_pads.as_ref().map(|all| all.iter().any(|(_, count)| *count > 0));
        let has_pads = has_free.map(|has_free| has_free || self.have_a_pad_of(node));
        self.shunned.probed(node, has_pads, now);
        let asked = self.nodes.probing_since(&node).unwrap_or(now);
        match free_pads {
            Some(_) => self.silent_regions.answered(node, now),
            None => {
                self.shunned.was_silent_since(&node, asked);
                self.silent_regions.unanswered(node, asked, now);
            }
        }
        self.nodes.probed(node, free_pads, now);
    }

    fn have_a_pad_of(&self, node: PublicKey) -> bool {
        self.open.values().any(|sector| {
            matches!(sector.lane, Lane::Unused { .. } | Lane::Filling { .. })
                && sector.nodes.iter().any(|it| it.key == node)
        })
    }

    /// Whether every sector has a node that has long been of no use, and two that have not.
    pub(super) fn are_all_useless(&self) -> bool {
        self.open.values().all(|sector| sector.useless_nodes(&self.shunned) == 1)
    }

    /// Why nothing can be saved until something changes outside the gateway.
    pub(super) fn obstacle(&self, now: Duration) -> Option<SaveError> {
        let may_work = |it: &&Sector| it.lane.is_busy() || !self.nodes.any_is_down(&it.nodes, now);
        let has_sector = self.open.values().any(|it| may_work(&it));
        let is_prepaid = self.open.values().filter(may_work).any(|it| it.lane.is_spare());
        let needs_fee = !has_sector && self.opening == 0;
        let fee = if needs_fee { self.profile.prices.open_fee } else { Credits::ZERO };
        if self.balance? < self.lane_price() + fee && !is_prepaid {
            return Some(SaveError::TooLittleCredit);
        }
        (self.too_few_nodes && !has_sector).then_some(SaveError::TooFewNodes)
    }

    /// Whether some sector [works](Self::works).
    pub(super) fn any_works(&self, now: Duration) -> bool {
        self.up(now).next().is_some()
    }

    pub(super) fn up(&self, now: Duration) -> impl Iterator<Item = &Sector> {
        self.open.values().filter(move |it| self.works(it, now))
    }

    /// Whether it may be sent a batch: all its nodes are up, and a receipt from it could be proved.
    pub(super) fn works(&self, sector: &Sector, now: Duration) -> bool {
        sector.is_proved && self.nodes.are_up(&sector.nodes, now)
    }

    /// Whether none of its nodes is down or being avoided, and it can be proved.
    pub(super) fn is_sound(&self, sector: &Sector, now: Duration) -> bool {
        sector.is_proved
            && !self.is_in_lost_region(sector)
            && !self.nodes.any_is_down(&sector.nodes, now)
            && self.nodes.strikes(&sector.nodes, now) <= TOLERATED_STRIKES
            && sector.nodes.iter().all(|node| !self.nodes.laggards.contains(&node.key))
    }

    /// How many lanes have their last batch and are not yet closed. That takes about as long as it
    /// does to open one, so it is also how many must be opened ahead.
    pub(super) fn busy(&self) -> usize {
        self.open.values().filter(|sector| sector.lane.is_busy()).count()
    }

    /// Removes and returns the idle sectors that are of no more use. The ledger closes a sector on
    /// any fault, but an empty one is never challenged, so we drop it if one of its nodes is down.
    pub(super) fn retire(&mut self, now: Duration) -> Vec<SectorId> {
        let is_crowded = self.open.len() - self.busy() >= self.most_idle();
        // Most nodes may really be down. Then nothing changes until sectors are drawn again, which
        // is worth their fees once a window.
        let is_stuck =
            is_crowded && self.open.values().all(|it| self.nodes.any_is_down(&it.nodes, now));
        self.stuck_since = is_stuck.then(|| self.stuck_since.unwrap_or(now));
        let has_waited = self.stuck_since.take_if(|since| *since + self.profile.window() <= now);
        let drops_down = has_waited.is_some()
            || ((is_crowded || self.too_few_nodes) && self.nodes.most_are_up(now));
        // If all three nodes are useless, the cause is likely to be common to any others.
        let is_handicapped = |it: &Sector| (1..REPLICAS).contains(&it.useless_nodes(&self.shunned));
        let candidates = self.open.iter().filter(|(_, it)| {
            is_crowded
                && matches!(it.lane, Lane::None { .. } | Lane::Unused { .. })
                && is_handicapped(it)
        });
        // An older one may have our place in the ledger's queue for pads.
        let makes_way = candidates.map(|(id, it)| (it.segments == 0, *id)).max().map(|it| it.1);
        let makes_way = makes_way.filter(|_| self.redraws.begin(self.profile.window(), now));
        let is_spent = |id: &SectorId, sector: &mut Sector| {
            let is_idle = matches!(sector.lane, Lane::None { .. });
            let is_unused = matches!(sector.lane, Lane::Unused { .. });
            let is_dead = drops_down
                && (is_idle || is_unused)
                && sector.segments == 0
                && self.nodes.any_is_down(&sector.nodes, now)
                && !(self.redraws.are_futile() && is_handicapped(sector));
            // Its lane pays rent, and has pads of nodes that other sectors could use.
            let is_out_of_reach = is_unused
                && sector.nodes.iter().any(|node| self.shunned.is_silent(&node.key))
                && sector.nodes.chunks(1).any(|node| self.nodes.are_up(node, now));
            // Pads of a replaced seal do not come back, and the sector would keep a useful one out.
            let is_outdated = is_idle
                && sector.seal != self.current_seal
                && self.nodes.have(&sector.nodes, &self.current_seal, Pads::Any);
            let is_useless =
                has_waited.is_some() && is_idle && sector.useless_nodes(&self.shunned) == REPLICAS;
            makes_way == Some(*id)
                || is_dead
                || is_out_of_reach
                || is_useless
                || is_outdated
                || (is_idle && sector.cut_short >= MAX_CUT_SHORT)
        };
        self.open.extract_if(.., is_spent).map(|(id, _)| id).collect()
    }

    pub(super) fn allow_opening(&mut self, now: Duration) {
        self.next_opening = Some(now);
    }

    /// Whether to open another sector. While uploads wait for pads, only sectors whose nodes have
    /// some count as spare, since other nodes may have more.
    pub(super) fn begin_opening(
        &mut self,
        wanted_pads: Option<Pads>,
        waiting_bytes: usize,
        now: Duration,
    ) -> bool {
        let is_spare = |it: &&Sector| match it.lane {
            Lane::None { .. } => {
                wanted_pads.is_none_or(|pads| self.nodes.have(&it.nodes, &it.seal, pads))
            }
            _ => it.lane.is_spare() && wanted_pads.is_none(),
        };
        // While every lane is declined, new sectors would be no better than those that are avoided.
        let will_do = |it: &&Sector| self.is_sound(it, now) || !self.first_batches.is_over(now);
        let spares = self.open.values().filter(is_spare).filter(will_do).count();
        let fees = self.profile.prices.open_fee.times(self.opening as u64 + 1);
        let ahead = (waiting_bytes / WAITING_BYTES_PER_SECTOR).min(IDLE_SECTORS);
        let is_exposed = self.open.len() + self.opening < MAX_SECTORS_TO_SEARCH
            && self.opening
                < self.vital_regions(|it| !matches!(it, Lane::Filling { .. }), now).len();
        // Those with data stay open in case their region comes back, and must not keep others out.
        let lost = self.open.values().filter(|it| self.is_in_lost_region(it)).count();
        let wanted = self.next_opening.is_some_and(|at| at <= now)
            && (spares + self.opening < SPARE_SECTORS + self.busy().max(ahead) || is_exposed)
            && self.open.len() + self.opening
                < self.most_idle() + self.busy() + lost.min(self.most_idle())
            && self.balance >= Some(self.lane_price() + fees);
        self.opening += usize::from(wanted);
        wanted
    }

    pub(super) fn opened(&mut self, id: SectorId, nodes: [Peer; REPLICAS], seal: seal::Params) {
        self.opening = self.opening.saturating_sub(1);
        self.too_few_nodes = false;
        let (lane, regions) = (Lane::NONE, Vec::new());
        self.open.insert(
            id,
            Sector {
                nodes,
                seal,
                regions,
                is_proved: true,
                segments: 0,
                lane,
                failures: 0,
                cut_short: 0,
            },
        );
    }

    pub(super) fn located(&mut self, id: SectorId, regions: Vec<String>, now: Duration) {
        let Some(sector) = self.open.get_mut(&id) else { return };
        for (node, region) in sector.nodes.iter().zip(&regions) {
            self.silent_regions.drawn(node, region, now);
        }
        sector.regions = regions;
    }

    pub(super) fn not_opened(&mut self, too_few_nodes: bool, now: Duration) {
        self.opening = self.opening.saturating_sub(1);
        self.too_few_nodes = too_few_nodes;
        self.next_opening = Some(now + self.profile.slot());
    }

    fn most_idle(&self) -> usize {
        (2 * self.nodes.count()).clamp(IDLE_SECTORS, MAX_IDLE_SECTORS)
    }

    /// What opening a lane takes from the account, unless pads are scarce.
    pub(super) fn lane_price(&self) -> Credits {
        let profile = &self.profile;
        profile.price(1, profile.term_windows + profile.open_windows)
            + profile.lane_rent()
            + profile.batch_fee().times(self.shared_pages)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spare_sector_whose_nodes_all_fail_their_challenges_is_made_up_for() {
        let (profile, now) = (Profile::rig(), Duration::ZERO);
        let mut sectors = Sectors::new(&profile, 1);
        sectors.balance = Some(Credits(1 << 60));
        sectors.allow_opening(now);
        let peer = |number| Peer { key: PublicKey([number; 32]), address: String::new() };
        for id in 0..SPARE_SECTORS as u64 {
            sectors.opened(SectorId(id), [0, 1, 2].map(peer), profile.seal);
        }
        assert!(!sectors.begin_opening(None, 0, now));
        sectors.open.get_mut(&SectorId(0)).unwrap().is_proved = false;
        assert!(sectors.begin_opening(None, 0, now));
    }

    #[test]
    fn a_node_has_been_silent_since_the_first_probe_that_timed_out_was_sent() {
        let (profile, timeout) = (Profile::rig(), Duration::from_secs(5));
        let mut sectors = Sectors::new(&profile, 1);
        let peer = |number| Peer { key: PublicKey([number; 32]), address: String::new() };
        sectors.opened(SectorId(0), [0, 1, 2].map(peer), profile.seal);
        for sent in [Duration::ZERO, timeout] {
            assert!(!sectors.shunned.is_silent(&peer(0).key));
            sectors.begin_probes(sent);
            sectors.probed(peer(0).key, None, sent + timeout);
        }
        assert!(sectors.shunned.is_silent(&peer(0).key));
    }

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
