//! The open sectors, and which one gets the next append.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use proof::DataRoot;
use protocol::calls::node::{MAX_PROMPT_SEGMENTS, Room};
use protocol::{Credits, Peer, Profile, REPLICAS, SectorId};

use super::SaveError;
use super::grudges::Grudges;
use super::pace::Pace;
use super::probes::Probes;
use super::tuning::Tuning;

/// How many usable sectors to keep idle, and one more for each four that are busy.
const SPARE_SECTORS: usize = 4;
/// Sectors cost a fee, so when no node has room we wait and do not keep drawing.
const MAX_IDLE_SECTORS: usize = 24;
/// A bulk append is cut short to fill a sector, but not so short that nodes seal it one by one.
const SHORTEST_BULK_APPEND: usize = 16;
/// A sector with less than one part in this many left is for prompt appends to finish.
const SCRAP_PARTS: usize = 3;

/// A sector that takes appends.
#[derive(Debug, Clone)]
pub(super) struct OpenSector {
    pub(super) id: SectorId,
    pub(super) nodes: [Peer; REPLICAS],
    pub(super) roots: Vec<DataRoot>,
}

pub(super) struct Pool {
    tuning: Tuning,
    sector_segments: usize,
    segment_price: Credits,
    open_fee: Credits,
    idle: BTreeMap<SectorId, OpenSector>,
    busy: BTreeMap<SectorId, Busy>,
    opening: usize,
    /// Whether the ledger found no place for the last sector that we asked for.
    too_few_nodes: bool,
    pub(super) probes: Probes,
    balance: Option<Credits>,
    pub(super) grudges: Grudges,
}

/// A sector with an append in flight.
struct Busy {
    nodes: [Peer; REPLICAS],
    pace: Pace,
    threads: usize,
}

impl Pool {
    pub(super) fn new(profile: &Profile, tuning: Tuning) -> Self {
        Self {
            tuning,
            sector_segments: profile.sector_segments as usize,
            segment_price: profile.price(1, profile.term_windows + profile.open_windows),
            open_fee: profile.prices.open_fee,
            idle: BTreeMap::new(),
            busy: BTreeMap::new(),
            opening: 0,
            too_few_nodes: false,
            probes: Probes::default(),
            balance: None,
            grudges: Grudges::new(profile),
        }
    }

    pub(super) fn balance(&self) -> Option<Credits> {
        self.balance
    }

    pub(super) fn set_balance(&mut self, balance: Credits) {
        self.balance = Some(balance);
    }

    /// Why nothing can be saved until something changes outside the gateway.
    pub(super) fn obstacle(&self) -> Option<SaveError> {
        let answers = |sector: &OpenSector| self.probes.least_room(&sector.nodes).is_some();
        let has_sector = !self.busy.is_empty() || self.idle.values().any(answers);
        let fee = if has_sector || self.opening > 0 { Credits::ZERO } else { self.open_fee };
        if self.balance? < self.segment_price + fee {
            return Some(SaveError::TooLittleCredit);
        }
        (self.too_few_nodes && !has_sector).then_some(SaveError::TooFewNodes)
    }

    pub(super) fn is_ready(&self) -> bool {
        let has_sector = !self.busy.is_empty() || self.usable().next().is_some();
        has_sector && self.balance.is_some() && self.obstacle().is_none()
    }

    /// The best sector for up to `wanted` segments, and how many it should get. Fuller is better,
    /// since a few long sectors cost less to prove than many short ones.
    pub(super) fn pick(&mut self, pace: Pace, wanted: usize) -> Option<(OpenSector, usize)> {
        // Bulk that waits here gathers into longer appends, which cost less for each segment.
        let [prompt, bulk] = [Pace::Prompt, Pace::Bulk].map(|pace| self.threads(pace));
        if pace == Pace::Bulk && !self.tuning.has_cores_for_bulk(prompt, bulk) {
            return None;
        }
        let affordable = self.balance?.0.checked_div(self.segment_price.0).unwrap_or(u64::MAX);
        let wanted = wanted.min(affordable.max(1) as usize);
        let offers = self.usable().filter_map(|(sector, room)| {
            let fits = wanted.min(self.sector_segments - sector.roots.len());
            let (taken, prompt) = (fits.min(room.segments as usize), room.prompt_segments as usize);
            let (count, merit) = match pace {
                Pace::Prompt if prompt == 0 => (taken, 0),
                Pace::Prompt => (taken.min(prompt).min(MAX_PROMPT_SEGMENTS), 1),
                // Room comes as appends end, and until then scraps would only take the prompt's.
                Pace::Bulk if taken < fits.min(SHORTEST_BULK_APPEND) && !self.busy.is_empty() => {
                    return None;
                }
                Pace::Bulk if fits < wanted && self.is_scrap(sector) && self.opening > 0 => {
                    return None;
                }
                Pace::Bulk => (taken, taken.min(SHORTEST_BULK_APPEND)),
            };
            let favour = Reverse(self.grudges.worst(&sector.nodes));
            Some((favour, merit, sector.roots.len(), sector.id, count))
        });
        let (.., id, count) = offers.max()?;
        let sector = self.idle.remove(&id)?;
        self.probes.appended(&sector.nodes, count);
        let threads = self.tuning.threads_for(pace, count);
        self.busy.insert(id, Busy { nodes: sector.nodes.clone(), pace, threads });
        Some((sector, count))
    }

    /// Takes in a sector that has no append in flight.
    pub(super) fn put(&mut self, sector: OpenSector) {
        self.forget(sector.id);
        if sector.roots.len() < self.sector_segments {
            self.idle.insert(sector.id, sector);
        }
    }

    pub(super) fn forget(&mut self, id: SectorId) {
        self.busy.remove(&id);
    }

    /// Drops a sector if it is idle. A busy one learns of its end from its append.
    pub(super) fn retire(&mut self, id: SectorId) -> bool {
        self.idle.remove(&id).is_some()
    }

    /// Whether to open another sector. If so, say how it went to [`Pool::opened`].
    pub(super) fn begin_opening(&mut self) -> bool {
        let coming = self.opening;
        let spares = self.usable().filter(|(sector, room)| self.is_spare(sector, *room));
        let wanted = spares.count() + coming < SPARE_SECTORS + self.busy.len() / 4
            && self.idle.len() + coming < MAX_IDLE_SECTORS + self.busy.len()
            && self.balance >= Some(self.segment_price + self.open_fee.times(coming as u64 + 1));
        self.opening += usize::from(wanted);
        wanted
    }

    pub(super) fn opened(&mut self) {
        self.opening -= 1;
    }

    pub(super) fn set_too_few_nodes(&mut self, too_few: bool) {
        self.too_few_nodes = too_few;
    }

    /// The cores that prompt appends could have, with those that they have now.
    pub(super) fn prompt_cores(&self) -> usize {
        let apart = || self.probes.idle_cores() + self.threads(Pace::Prompt);
        self.tuning.shared_cores.unwrap_or_else(apart)
    }

    /// The nodes to probe now.
    pub(super) fn begin_probes(&mut self) -> Vec<Peer> {
        let idle = self.idle.values().map(|sector| &sector.nodes);
        let seats = idle.chain(self.busy.values().map(|busy| &busy.nodes));
        self.probes.begin(seats.flatten(), self.opening > 0)
    }

    pub(super) fn idle(&self) -> impl Iterator<Item = &OpenSector> {
        self.idle.values()
    }

    pub(super) fn size(&self) -> usize {
        self.idle.len() + self.busy.len()
    }

    fn usable(&self) -> impl Iterator<Item = (&OpenSector, Room)> {
        let rooms = self
            .idle
            .values()
            .filter_map(|sector| Some((sector, self.probes.least_room(&sector.nodes)?)));
        rooms.filter(|(_, room)| room.segments > 0)
    }

    fn threads(&self, pace: Pace) -> usize {
        self.busy.values().filter(|busy| busy.pace == pace).map(|busy| busy.threads).sum()
    }

    /// Idle sectors gather on the slowest nodes. If those counted, the others would get no work.
    fn is_spare(&self, sector: &OpenSector, room: Room) -> bool {
        let append =
            SHORTEST_BULK_APPEND.min(self.tuning.append_segments).min(self.sector_segments);
        let is_trusted = self.grudges.worst(&sector.nodes) == 0;
        room.segments as usize >= append && is_trusted && !self.is_scrap(sector)
    }

    fn is_scrap(&self, sector: &OpenSector) -> bool {
        (self.sector_segments - sector.roots.len()) * SCRAP_PARTS < self.sector_segments
    }
}

#[cfg(test)]
mod tests {
    use protocol::PublicKey;

    use super::*;

    #[test]
    fn sectors_that_wait_for_one_crowded_node_do_not_stop_others_from_being_opened() {
        let profile = Profile::rig();
        let mut pool = Pool::new(&profile, Tuning::new(&profile, Default::default()));
        pool.set_balance(Credits::MAX_SUPPLY);
        let nodes = [1, 2, 3].map(|n| Peer { key: PublicKey([n; 32]), address: String::new() });
        let room = |segments| Some(Room { prompt_segments: 1, segments });
        nodes.iter().for_each(|node| pool.probes.end(node.key, room(24)));
        for id in (0..SPARE_SECTORS as u64).map(SectorId) {
            pool.put(OpenSector { id, nodes: nodes.clone(), roots: Vec::new() });
        }
        assert!(!pool.begin_opening());
        pool.probes.end(nodes[0].key, room(2));
        assert!(pool.begin_opening());
    }
}
