//! What a lane costs. Verifiers sign receipts without asking the ledger, so opening a lane prepays
//! all that its batches could cost, and its close returns what is left.

use protocol::{Credits, PublicKey, Rejection, SectorId};

use crate::state::{Sector, Unused};
use crate::{Lane, Ledger};

impl Ledger {
    /// Returns what is held until the first batch, and what is held for the fees of the others.
    pub(super) fn prepay_lane(&mut self, sector: &Sector) -> Result<(Unused, Credits), Rejection> {
        let price = self.price_from_now(sector);
        let unused = Unused {
            price,
            surcharge: self.scarcity_price(sector).checked_sub(price).unwrap_or_default(),
            rent: self.rent(sector),
            expires: self.head.tick.after(self.profile().lane_rent_ticks()),
        };
        let fees = self.profile().batch_fee().times(self.layout().shared_pages());
        self.put_in_escrow(sector.owner, unused.held() + fees)?;
        Ok((unused, fees))
    }

    /// A new segment is paid for from the next window on.
    fn price_from_now(&self, sector: &Sector) -> Credits {
        self.profile().price(1, sector.ends.0.saturating_sub(self.head.window.0))
    }

    fn rent(&self, sector: &Sector) -> Credits {
        self.profile().lane_rent() + self.scarcity_price(sector)
    }

    /// The part of the rent that is for ticks still to come.
    fn unspent_rent(&self, unused: &Unused) -> Credits {
        let left = unused.expires.0.saturating_sub(self.head.tick.0);
        unused.rent.share(left, self.profile().lane_rent_ticks().into())
    }

    fn settle_rent(&mut self, owner: PublicKey, unused: &Unused) {
        let unspent = self.unspent_rent(unused);
        self.release_escrow(owner, unspent);
        self.release_escrow(self.treasury(), unused.rent - unspent);
    }

    /// A lane that has batches pays no rent, so then this changes nothing.
    pub(super) fn renew_rent(&mut self, id: SectorId) -> Result<(), Rejection> {
        let Some(unused) = self.tables.lanes[id].unused else { return Ok(()) };
        let sector = self.tables.sectors.at(id);
        let rent = self.rent(&sector);
        self.put_in_escrow(sector.owner, rent)?;
        self.settle_rent(sector.owner, &unused);
        let expires = self.head.tick.after(self.profile().lane_rent_ticks());
        self.tables.lanes[id].unused = Some(Unused { rent, expires, ..unused });
        sector.seats.iter().for_each(|seat| _ = self.change_pool(seat.node()));
        Ok(())
    }

    /// The first batch buys the segment, and each of the others pays a fee.
    pub(super) fn charge_for_batches(&mut self, id: SectorId, count: u32) {
        let (sector, unused) = (self.tables.sectors.at(id), self.tables.lanes[id].unused.take());
        if let Some(unused) = &unused {
            self.settle_rent(sector.owner, unused);
            // Windows may have closed since the price was put down.
            self.release_escrow(sector.owner, unused.price - self.price_from_now(&sector));
            self.release_escrow(self.treasury(), unused.surcharge);
        }
        let fees = self.profile().batch_fee().times(count - u32::from(unused.is_some()));
        self.tables.lanes[id].fees -= fees;
        self.release_escrow(self.treasury(), fees);
    }

    pub(super) fn refund_lane(&mut self, lane: &Lane) {
        let owner = lane.terms.owner;
        self.release_escrow(owner, lane.fees);
        if let Some(unused) = &lane.unused {
            self.settle_rent(owner, unused);
            self.release_escrow(owner, unused.price + unused.surcharge);
        }
    }
}
