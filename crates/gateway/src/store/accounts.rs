//! What files cost. The catalogue sets the price aside while a write is in flight.

use proof::CHUNK_BYTES;
use protocol::{Credits, Profile};

use super::{Failure, Store};

/// The price of a file for the term: its bytes' share of a segment, and a chunk for its entry.
pub(super) fn price(profile: &Profile, size_bytes: u64) -> Credits {
    let segment = u128::from(profile.price(1, profile.term_windows).0);
    let bytes = u128::from(size_bytes.saturating_add(CHUNK_BYTES as u64));
    let price = (segment * bytes).div_ceil(profile.segment_bytes() as u128);
    Credits(price.try_into().unwrap_or(u64::MAX))
}

impl Store {
    /// Whether a tenant could pay for a file of this size now.
    pub(super) async fn can_pay(&self, tenant: &str, size_bytes: u64) -> Result<bool, Failure> {
        let (charge, credit) =
            (price(&self.profile, size_bytes), self.roster.now()?.credit_of(tenant));
        Ok(self.catalogue.can_pay(tenant.into(), charge, credit).await?)
    }
}
