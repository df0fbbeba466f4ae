//! The addresses at which each key's weight counts. They are few, or one stake would do for any number.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Mutex;
use std::time::Instant;

use daemon::lock;
use protocol::PublicKey;

use crate::meter::KNOWN_FOR;

/// Several gateways can have one key.
const ADDRESSES_PER_KEY: usize = 8;

/// Until when each key counts at each address.
#[derive(Default)]
pub(crate) struct Homes(Mutex<HashMap<PublicKey, Vec<(IpAddr, Instant)>>>);

impl Homes {
    /// Says whether a key that calls from this address counts there.
    pub(crate) fn admits(&self, key: PublicKey, source: IpAddr, now: Instant) -> bool {
        let mut by_key = lock(&self.0);
        if by_key.len() == by_key.capacity() && !by_key.contains_key(&key) {
            by_key.retain(|_, homes| homes.iter().any(|&(_, until)| now < until));
        }
        let homes = by_key.entry(key).or_default();
        homes.retain(|&(address, until)| address != source && now < until);
        let has_room = homes.len() < ADDRESSES_PER_KEY;
        homes.extend(has_room.then_some((source, now + KNOWN_FOR)));
        has_room
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_counts_at_a_few_addresses_until_it_has_left_them() {
        let (homes, now) = (Homes::default(), Instant::now());
        let admits =
            |key, host, at| homes.admits(PublicKey([key; 32]), [10, 0, 0, host].into(), at);
        assert_eq!((0..50).filter(|&host| admits(0, host, now)).count(), ADDRESSES_PER_KEY);
        assert!(admits(0, 0, now) && admits(1, 49, now) && admits(0, 49, now + KNOWN_FOR));
    }
}
