//! Starting a new history from a backup.
//!
//! The history between the backup and the restore is lost, but nodes, gateways and receipts still
//! hold its results. The restored ledger cannot know what they are, so it reuses none of that
//! history's ids or beacons, and it releases nothing that the lost history may have wanted kept.

use protocol::calls::question::IDS_PER_HISTORY;
use protocol::{LeaseId, NodeId, ReplicaId, RoundId, Scope, SectorId, Tick, Window};

use crate::state::{FreshKey, Lease, Purpose, ReplicaTail, Unjudged};
use crate::{Ledger, RULES_VERSION};

/// How many replica numbers each history has for a sector that it inherits.
const NUMBERS_PER_HISTORY: u32 = 1 << (u32::BITS - u8::BITS);

impl Ledger {
    /// Turns a backup into the first state of a new history. `number` must be greater than that of
    /// every earlier restore of this network, including any that this backup does not know of.
    pub fn begin_history(&mut self, number: u8) {
        let before = self.clone();
        self.mark_copies_in_doubt();
        self.head.rules = RULES_VERSION;
        self.head.history = number;
        let first_id = self.first_id_of_history();
        self.head.restored_in = self.head.window;
        self.head.block = blake3::derive_key(
            "lanternvault restore 1",
            &codec::encode(&(number, self.head.block)),
        );
        self.head.lost_sectors.push(self.head.next_sector..SectorId(first_id));
        self.head.next_sector = SectorId(first_id);
        self.head.next_round = RoundId(first_id);
        self.head.next_inspection = first_id;
        // This expires every transaction and every lease of the lost history.
        self.head.tick = Tick(first_id);
        self.head.next_committee = None;
        let delayed = self.tables.arrears.iter().map(|(node, arrears)| (node, arrears.from));
        let delayed = delayed.collect();
        self.head.unjudged.push(Unjudged { history: number, from: self.head.window, delayed });

        for sector in self.tables.open.keys().collect::<Vec<_>>() {
            self.tables.open_at_backup.insert(sector, ());
            self.close_sector(sector);
        }
        for new in self.tables.repairs.keys().collect::<Vec<_>>() {
            self.call_off_repair(new);
            self.queue_repairs(new.sector);
        }
        self.revoke_leases();
        self.return_all_suspended();
        self.discard_revealed_challenges();
        self.restart_tails();
        self.update_digest(&before);
    }

    /// A lease that has lapsed can still be kept, and its holder takes that as proof that nobody has
    /// had the key since. The lost history may have passed it on, so each gets an id that nobody
    /// holds. Its leeway stays, for the next holder to wait out.
    fn revoke_leases(&mut self) {
        let id = LeaseId(self.first_id_of_history());
        for (key, &lease) in self.tables.leases.clone().iter() {
            self.tables.leases.insert(key, Lease { id, ..lease });
        }
    }

    /// The lost history revealed the beacon of every open round, so each is opened again under a
    /// new id. First challenges are not: appends and repairs have ended, and seals queue anew.
    fn discard_revealed_challenges(&mut self) {
        let rounds = std::mem::take(&mut self.tables.rounds);
        for (_, round) in rounds.iter() {
            if !matches!(round.purpose, Purpose::FirstChallenge(_)) {
                self.open_round(round.purpose.clone());
            }
        }
        let random_reads = self.inspections(Scope::Service, ReplicaId::FIRST);
        for replica in random_reads.map(|read| read.replica).collect::<Vec<_>>() {
            self.tables.inspections.remove((Scope::Service, replica));
        }
    }

    /// In the lost history a node may have sealed its tail, and rightly deleted the masked pages. So
    /// those are no longer drawn, and the node has a whole window to commit the seals again.
    fn restart_tails(&mut self) {
        let overdue_from = self.head.slots.after(self.profile().window_slots);
        let due = self.seal_due(self.head.tick);
        for (sector, tail) in self.tables.tails.clone().iter() {
            self.review_at(overdue_from, sector);
            for (&number, ReplicaTail { node, masked, .. }) in &tail.replicas {
                let replica = ReplicaId { sector, number };
                for &segment in masked.keys() {
                    self.tables.fresh.remove(FreshKey::masked(*node, replica, segment));
                }
                let answered_at = self.node_evidence(*node).answered_at;
                for segment in self.replica_tail_mut(replica).masked.values_mut() {
                    segment.undrawn_since.get_or_insert(answered_at);
                    segment.overdue_from = overdue_from;
                    segment.due = due;
                }
                self.queue_for_challenge(replica);
            }
        }
    }

    /// Where this history's ids and ticks start.
    pub(crate) fn first_id_of_history(&self) -> u64 {
        u64::from(self.head.history) * IDS_PER_HISTORY
    }

    /// Where this history's numbers for a sector's replicas start. A lost history may have given those
    /// below to repairs with other nodes or other contents, which the nodes still have or are making.
    pub(super) fn first_number_of_history(&self, sector: SectorId) -> u32 {
        match self.predates_restore(sector) && !self.has_previous_rules() {
            true => u32::from(self.head.history) * NUMBERS_PER_HISTORY,
            false => 0,
        }
    }

    /// The number that the next repair of this sector gets.
    pub(crate) fn next_number(&self, sector: SectorId) -> u32 {
        self.tables.sectors[sector].next_number.max(self.first_number_of_history(sector))
    }

    /// The number of the restore that began this history, or 0 if there has been none.
    pub fn history(&self) -> u8 {
        self.head.history
    }

    /// The history in which a node's verdict on a window was given.
    pub(crate) fn history_of_verdict(&self, node: NodeId, window: Window) -> u8 {
        let is_since = |it: &&Unjudged| *it.delayed.get(&node).unwrap_or(&it.from) <= window;
        self.head.unjudged.iter().rfind(is_since).map_or(0, |it| it.history)
    }

    /// Whether a lost history may have saved something in this sector's replicas that this ledger
    /// does not know of. It may have opened the sector, appended to it, or moved it to other nodes.
    pub(crate) fn may_hold_lost_data(&self, sector: SectorId) -> bool {
        self.head.lost_sectors.iter().any(|lost| lost.contains(&sector))
            || self.tables.open_at_backup.contains(sector)
            || (self.predates_restore(sector) && self.tables.sectors.contains(sector))
    }

    /// Whether this sector had stopped growing for good before any lost history could add to it.
    pub(crate) fn was_closed_at_backup(&self, sector: SectorId) -> bool {
        self.predates_restore(sector)
            && !self.head.lost_sectors.iter().any(|lost| lost.contains(&sector))
            && !self.tables.open_at_backup.contains(sector)
    }

    /// Whether a missing replica of this sector may be one that a lost history told its node to
    /// delete. The nodes then have `trash_windows` in which such replicas are replaced at no cost.
    pub(super) fn may_have_been_released(&self, sector: SectorId) -> bool {
        self.predates_restore(sector) && self.is_soon_after_restore()
    }

    /// Whether nodes and gateways are still in the time that they have to catch up with a restore.
    pub(super) fn is_soon_after_restore(&self) -> bool {
        !self.head.lost_sectors.is_empty()
            && self.head.window <= self.head.restored_in.after(self.profile().trash_windows)
    }

    fn predates_restore(&self, sector: SectorId) -> bool {
        self.head.lost_sectors.last().is_some_and(|lost| sector < lost.end)
    }

    /// The first id from `sector` on that no lost history could have used.
    pub(crate) fn skip_lost_sectors(&self, sector: SectorId) -> SectorId {
        let skip = |at, lost: &std::ops::Range<_>| if lost.contains(&at) { lost.end } else { at };
        self.head.lost_sectors.iter().fold(sector, skip)
    }
}
