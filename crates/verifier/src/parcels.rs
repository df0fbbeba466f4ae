//! Segments that were demanded, and wait for those who asked. Each is handed over once, so nobody
//! can take more of our link than they have paid for.

use std::collections::VecDeque;
use std::sync::Mutex;

use daemon::lock;
use protocol::PublicKey;
use protocol::calls::verifier::{Collect, Parcel};

use crate::weights::Weights;

/// Beyond so many the oldest of whoever has the most for its weight is dropped, and must be
/// demanded again.
const MAX_PARCELS: usize = 32;

type Address = (PublicKey, Collect);

#[derive(Default)]
pub(crate) struct Parcels(Mutex<VecDeque<(Address, Parcel)>>);

impl Parcels {
    pub(crate) fn leave(&self, address: Address, parcel: Parcel, weights: &Weights) {
        let mut parcels = lock(&self.0);
        parcels.retain(|(other, _)| *other != address);
        parcels.push_front((address, parcel));
        if parcels.len() > MAX_PARCELS {
            let held_for = |owner| parcels.iter().filter(|((key, _), _)| *key == owner).count();
            let cost = |owner| held_for(owner) as u64 * weights.of(&owner).cost();
            let oldest = (0..parcels.len()).max_by_key(|&position| cost(parcels[position].0.0));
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
        let (parcels, equal) = (Parcels::default(), Weights::default());
        parcels.leave(to(3, 0), Parcel::default(), &equal);
        (0..MAX_PARCELS as u32)
            .for_each(|segment| parcels.leave(to(1, segment), Parcel::default(), &equal));
        let taken = [to(1, 0), to(2, 1), to(1, 1), to(1, 1)].map(|it| parcels.take(it).is_some());
        assert_eq!(taken, [false, false, true, false]);
        assert!(parcels.take(to(3, 0)).is_some(), "one owner's parcels crowded out another's");
    }

    #[test]
    fn many_light_keys_do_not_crowd_out_a_heavier_owners_parcel() {
        let to = |key| (PublicKey([key; 32]), Collect { sector: SectorId(0), segment: 0 });
        let weight = |key| (to(key).0, fair::Weight::part(if key == 0 { 2 } else { 1 }, 102));
        let (parcels, weights) = (Parcels::default(), (0..=100).map(weight).collect());
        (0..=100).for_each(|key| parcels.leave(to(key), Parcel::default(), &weights));
        assert!(parcels.take(to(0)).is_some());
    }
}
