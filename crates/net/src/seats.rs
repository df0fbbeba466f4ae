//! A bound on connections that nobody can fill by coming first.
//!
//! A newcomer always gets a seat. If that is one too many, the oldest holder in the largest group
//! loses theirs, so a flood from one place only displaces itself.

use std::collections::{BTreeMap, HashMap};
use std::hash::Hash;
use std::sync::Mutex;

use daemon::lock;
use tokio_util::sync::CancellationToken;

/// The connections that are seated, in groups such as their addresses.
pub struct Seats<G> {
    per_group: usize,
    holders: Mutex<Holders<G>>,
}

struct Holders<G> {
    /// Each group's holders by their order of arrival, with the means to close each.
    groups: HashMap<G, BTreeMap<u64, CancellationToken>>,
    in_all: usize,
    seated: usize,
    arrivals: u64,
}

/// Given back when dropped.
pub struct Seat<'a, G: Copy + Eq + Hash> {
    seats: &'a Seats<G>,
    group: G,
    arrival: u64,
}

impl<G: Copy + Eq + Hash> Seats<G> {
    /// So many seats in all, and at most so many for one group.
    pub fn new(in_all: usize, per_group: usize) -> Self {
        let holders = Holders { groups: HashMap::new(), in_all, seated: 0, arrivals: 0 };
        Self { per_group, holders: Mutex::new(holders) }
    }

    pub(crate) fn resize(&self, in_all: usize) {
        lock(&self.holders).in_all = in_all;
    }

    /// Seats a connection. `close` is cancelled if it later loses the seat.
    pub fn take(&self, group: G, close: &CancellationToken) -> Seat<'_, G> {
        let mut holders = lock(&self.holders);
        holders.arrivals += 1;
        holders.seated += 1;
        let arrival = holders.arrivals;
        let members = holders.groups.entry(group).or_default();
        members.insert(arrival, close.clone());
        if members.len() > self.per_group {
            holders.close_oldest(group);
        } else if holders.seated > holders.in_all {
            let largest = holders.largest_group().unwrap_or(group);
            holders.close_oldest(largest);
        }
        Seat { seats: self, group, arrival }
    }
}

impl<G: Copy + Eq + Hash> Holders<G> {
    /// Among equals, the group that came first, so that a newcomer does not displace itself.
    fn largest_group(&self) -> Option<G> {
        let rank = |members: &BTreeMap<u64, _>| {
            (members.len(), std::cmp::Reverse(members.keys().next().copied()))
        };
        self.groups.iter().max_by_key(|(_, members)| rank(members)).map(|(&group, _)| group)
    }

    fn close_oldest(&mut self, group: G) {
        let oldest = self.groups.get(&group).and_then(|members| members.keys().next().copied());
        if let Some(close) = oldest.and_then(|arrival| self.remove(group, arrival)) {
            close.cancel();
        }
    }

    fn remove(&mut self, group: G, arrival: u64) -> Option<CancellationToken> {
        let members = self.groups.get_mut(&group)?;
        let close = members.remove(&arrival)?;
        if members.is_empty() {
            self.groups.remove(&group);
        }
        self.seated -= 1;
        Some(close)
    }
}

impl<G: Copy + Eq + Hash> Drop for Seat<'_, G> {
    fn drop(&mut self) {
        lock(&self.seats.holders).remove(self.group, self.arrival);
    }
}
