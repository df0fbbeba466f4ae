//! Answers for those who save and read.

use proof::SectorRoot;
use protocol::calls::question::{
    BalanceOf, ConfirmLease, Currency, IsDecoded, LeaseConfirmation, LeaseOf, Locate, LossList,
    LossesOf, Now, Outcome, OutcomeOf, PAGE_ITEMS, SectorList, SectorsOf, Time, Unheeded,
    UnheededBefore,
};
use protocol::calls::verifier::{Certify, Refused};
use protocol::{
    Contents, Credits, Form, LeaseId, PublicKey, REPLICAS, Rejection, Saved, SavedReplica,
    SeatInfo, SectorId, SectorInfo,
};

use super::{Answers, is_forgotten};
use crate::Ledger;
use crate::rules::Holder;
use crate::state::Purpose;

/// How many sector ids one listing looks through. There is no index by owner.
const LISTING_SPAN: u32 = 1 << 18;

impl Ledger {
    /// What the network certifies for a sector's first segments: nothing yet, the prefix that all
    /// three replicas have sealed, or that they are refused for good.
    pub fn saved(&self, asked: &Certify) -> Option<Result<Saved, Refused>> {
        let sector = self.tables.sectors.get(asked.sector);
        let Some(sector) = sector.filter(|sector| sector.segments >= asked.segments.max(1)) else {
            return self.is_closed(asked.sector).then_some(Err(Refused));
        };
        let count = self.certified_segments(asked.sector);
        if count < asked.segments.max(1) {
            return None;
        }
        let data_root = match count == sector.segments {
            true => sector.data_root,
            false => SectorRoot::of(&self.data_roots(asked.sector)?[..count as usize]),
        };
        let copies = self.checked_copies(asked.sector, count)?;
        Some(Ok(self.certify(asked.sector, Contents::Segments { count, data_root }, copies)))
    }

    /// The certificate that these copies have sealed these contents.
    pub(super) fn certify(
        &self,
        id: SectorId,
        contents: Contents,
        copies: [Holder; REPLICAS],
    ) -> Saved {
        let sector = self.tables.sectors.at(id);
        let replica = |copy: Holder| SavedReplica {
            node: self.tables.nodes[copy.node].key,
            number: copy.replica.number,
            commitment: copy.commitment,
            form: Form::Sealed,
        };
        Saved {
            sector: id,
            owner: sector.owner,
            segment_bytes: self.profile().segment_bytes() as u32,
            contents,
            replicas: copies.map(replica),
            ends: sector.ends,
            contacts: self.contacts(id, sector.seats.map(|seat| seat.node())),
        }
    }

    /// A sector that was repaired or has suspensions may be kept for weeks after its term, but only
    /// nodes are told so. Its files cannot be renewed, and may outlast their tombstones.
    pub fn has_ended_for(&self, caller: PublicKey, id: SectorId) -> bool {
        let mut seats = self.tables.sectors.get(id).into_iter().flat_map(|it| it.seats);
        self.has_rules_11()
            && (seats.any(|seat| seat.replica(id).is_repair())
                || self.tables.kept_for_proof.contains(id))
            && !self.is_in_term(id)
            && self.node_id(caller).is_none()
    }

    /// Closed or gone, as opposed to open or not yet heard of.
    pub(super) fn is_closed(&self, sector: SectorId) -> bool {
        sector < self.head.next_sector && !self.tables.open.contains(sector)
    }
}

impl Answers<Now> for Ledger {
    fn answer(&self, _: &Now) -> Option<Time> {
        Some(self.time())
    }
}

impl Answers<OutcomeOf> for Ledger {
    fn answer(&self, &OutcomeOf { id, expires }: &OutcomeOf) -> Option<Outcome> {
        match self.tables.outcomes.get((expires, id)) {
            Some(outcome) => Some(outcome.map_or_else(Outcome::Rejected, Outcome::Applied)),
            None if is_forgotten(expires, self.head.tick) => Some(Outcome::Forgotten),
            None => (expires < self.head.tick).then_some(Outcome::Rejected(Rejection::Expired)),
        }
    }
}

impl Answers<BalanceOf> for Ledger {
    fn answer(&self, BalanceOf(key): &BalanceOf) -> Option<Credits> {
        Some(self.balance(*key))
    }
}

impl Answers<LeaseOf> for Ledger {
    fn answer(&self, LeaseOf(key): &LeaseOf) -> Option<Option<LeaseId>> {
        Some(self.tables.leases.get(*key).map(|lease| lease.id))
    }
}

impl Answers<ConfirmLease> for Ledger {
    fn answer(&self, &ConfirmLease(key): &ConfirmLease) -> Option<LeaseConfirmation> {
        let lease = self.tables.leases.get(key);
        Some(LeaseConfirmation {
            lease: lease.map(|lease| lease.id),
            leeway: lease.and_then(|lease| lease.leeway),
            has_rival: lease.is_some_and(|lease| lease.has_rival(self.head.tick)),
            window: self.head.window,
            epoch: self.committee().epoch,
            currency: self.next_committee().map_or(Currency::Current, |_| Currency::Unknown),
        })
    }
}

impl Answers<UnheededBefore> for Ledger {
    fn answer(&self, &UnheededBefore(key, lease): &UnheededBefore) -> Option<Option<Unheeded>> {
        self.tables.leases.get(key).filter(|held| held.id == lease)?;
        Some(self.tables.unheeded.get(key).and_then(|it| it.before))
    }
}

impl Answers<Locate> for Ledger {
    fn answer(&self, &Locate(id): &Locate) -> Option<Option<SectorInfo>> {
        let Some(sector) = self.tables.sectors.get(id) else {
            return self.is_closed(id).then_some(None);
        };
        let describe = |Holder { replica, node, commitment, place }| SeatInfo {
            replica,
            node: self.peer(node),
            commitment,
            unsealed: self.unsealed_segments(replica),
            passing: self.is_present(node)
                && place.is_some_and(|it| sector.segments == 0 || self.is_healthy(replica, it)),
            unreadable: self.damage_of(replica).unreadable,
            placeholders: self.damage_of(replica).placeholders,
        };
        Some(Some(SectorInfo {
            id,
            owner: sector.owner,
            seal: self.head.seals[sector.seal as usize],
            segments: sector.segments,
            sealed_segments: self.certified_segments(id),
            data_root: sector.data_root,
            open: self.tables.open.contains(id),
            ends: sector.ends,
            seats: sector.seats.map(|seat| describe(Holder::seated(id, seat))),
            retired: self.holders(id).filter(|it| it.place.is_none()).map(describe).collect(),
        }))
    }
}

impl Answers<IsDecoded> for Ledger {
    fn answer(&self, &IsDecoded(replica): &IsDecoded) -> Option<bool> {
        Some(self.seat_of(replica).is_some_and(|seat| self.is_decoded(replica.sector, &seat)))
    }
}

impl Answers<SectorsOf> for Ledger {
    fn answer(&self, &SectorsOf { owner, from }: &SectorsOf) -> Option<SectorList> {
        let end = self.head.past.first_unskipped(from.after(LISTING_SPAN));
        let span = self.tables.sectors.starting_at(from).take_while(|(id, _)| *id < end);
        let mut owned: Vec<_> =
            span.filter(|(_, sector)| sector.owner == owner).map(|(id, _)| id).collect();
        owned.retain(|&id| !self.has_ended_for(owner, id));
        // Placements finish in any order, and a listing that left one out would pass it for good.
        owned.extend(self.rounds().filter_map(|round| match round.purpose {
            Purpose::Placement { sector, owner: opener, .. } => {
                (opener == owner && (from..end).contains(&sector)).then_some(sector)
            }
            _ => None,
        }));
        owned.sort_unstable();
        let mut owned = owned.into_iter();
        let sectors = owned.by_ref().take(PAGE_ITEMS).collect();
        let next = owned.next().or((end < self.head.next_sector).then_some(end));
        Some(SectorList { sectors, next })
    }
}

impl Answers<LossesOf> for Ledger {
    fn answer(&self, &LossesOf { owner, from }: &LossesOf) -> Option<LossList> {
        let mut damaged = self.tables.damage.starting_at(from);
        let is_owned = |id| self.tables.sectors.get(id).is_some_and(|it| it.owner == owner);
        let page = damaged.by_ref().take(PAGE_ITEMS).map(|(id, damage)| (id, damage.lost));
        let sectors = page.filter(|&(id, lost)| !lost.is_empty() && is_owned(id)).collect();
        Some(LossList { sectors, next: damaged.next().map(|(id, _)| id) })
    }
}
