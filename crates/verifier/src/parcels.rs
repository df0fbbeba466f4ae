//! Segments that were demanded, and wait for those who asked. Each is handed over once, so nobody
//! can take more of our link than they have paid for.

use std::collections::VecDeque;
use std::sync::Mutex;

use daemon::lock;
use protocol::PublicKey;
use protocol::calls::verifier::{Collect, Parcel};

/// Beyond so many the oldest of whoever has the most is dropped, and must be demanded again.
const MAX_PARCELS: usize = 32;

type Address = (PublicKey, Collect);

#[derive(Default)]
pub(crate) struct Parcels(Mutex<VecDeque<(Address, Parcel)>>);

impl Parcels {
    pub(crate) fn leave(&self, address: Address, parcel: Parcel) {
        let mut parcels = lock(&self.0);
        parcels.retain(|(other, _)| *other != address);
        parcels.push_front((address, parcel));
        if parcels.len() > MAX_PARCELS {
            let held_for = |owner| parcels.iter().filter(|((key, _), _)| *key == owner).count();
            let oldest = (0..parcels.len()).max_by_key(|&position| held_for(parcels[position].0.0));
            oldest.and_then(|position| parcels.remove(position));
        }
    }

    pub(crate) fn take(&self, address: Address) -> Option<Parcel> {
        let mut parcels = lock(&self.0);
        let position = parcels.iter().position(|(other, _)| *other == address)?;
        parcels.remove(position).map(|(_, parcel)| parcel)
    }
}

#[cfg(test)]
mod tests {
    use protocol::SectorId;

    use super::*;

    #[test]
    fn a_parcel_goes_once_to_its_owner_unless_it_is_crowded_out() {
        let to = |key, segment| (PublicKey([key; 32]), Collect { sector: SectorId(0), segment });
        let parcels = Parcels::default();
        parcels.leave(to(3, 0), Parcel::default());
        (0..MAX_PARCELS as u32)
            .for_each(|segment| parcels.leave(to(1, segment), Parcel::default()));
        let taken = [to(1, 0), to(2, 1), to(1, 1), to(1, 1)].map(|it| parcels.take(it).is_some());
        assert_eq!(taken, [false, false, true, false]);
        assert!(parcels.take(to(3, 0)).is_some(), "one owner's parcels crowded out another's");
    }
}
