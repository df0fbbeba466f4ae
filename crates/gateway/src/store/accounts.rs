//! What files cost. The catalogue sets the price aside while a write is in flight.

use proof::CHUNK_BYTES;
use protocol::{Credits, Quote};

use super::{Failure, Store};

impl Store {
    /// The price of a file for the term: its bytes' share of a segment, and a chunk for its entry.
    pub(super) fn file_price(&self, size_bytes: u64) -> Credits {
        self.price_of_bytes(size_bytes.saturating_add(CHUNK_BYTES as u64))
    }

    pub(super) fn price_of_bytes(&self, size_bytes: u64) -> Credits {
        let segment = u128::from(self.profile.price(1, self.profile.term_windows).0);
        let bytes = u128::from(size_bytes.max(self.least_billed_bytes));
        let price = (segment * bytes).div_ceil(self.profile.segment_bytes() as u128);
        Credits(price.try_into().unwrap_or(u64::MAX))
    }

    /// What files of these sizes would cost a tenant, and what it has.
    pub(crate) async fn quote(&self, tenant: &str, sizes: &[u64]) -> Result<Quote, Failure> {
        let prices = sizes.iter().map(|&size_bytes| self.file_price(size_bytes).0);
        let used = self.catalogue.usage(tenant.into()).await?;
        Ok(Quote {
            price: Credits(prices.fold(0, u64::saturating_add)),
            balance: Credits(self.roster.now()?.credit_of(tenant).0.saturating_sub(used.spent.0)),
            spent: used.spent,
            stored_bytes: used.bytes,
            network: self.network.genesis().key,
        })
    }

    /// Whether a tenant could pay for a file of this size now.
    pub(super) async fn can_pay(&self, tenant: &str, size_bytes: u64) -> Result<bool, Failure> {
        let (charge, credit) = (self.file_price(size_bytes), self.roster.now()?.credit_of(tenant));
        Ok(self.catalogue.can_pay(tenant.into(), charge, credit).await?)
    }
}
