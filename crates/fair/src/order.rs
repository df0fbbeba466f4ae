//! The order of a fair queue, apart from what waits in it.

use std::collections::HashMap;
use std::hash::Hash;

/// Fair queueing by virtual time: the caller whose work has cost the least goes next.
#[derive(Debug)]
pub struct FairOrder<K> {
    places: HashMap<K, u128>,
    /// The latest place that was served. Callers join here, so an idle one saves up no turns.
    served: u128,
}

impl<K> Default for FairOrder<K> {
    fn default() -> Self {
        Self { places: HashMap::new(), served: 0 }
    }
}

impl<K: Eq + Hash> FairOrder<K> {
    /// Gives a caller a place, unless it has one.
    pub fn join(&mut self, caller: K) {
        self.places.entry(caller).or_insert(self.served);
    }

    /// Moves back the place at which callers join, so that a stream of new ones starves nobody.
    pub fn advance(&mut self, cost: u64) {
        self.served += u128::from(cost);
    }

    /// The lowest goes next. `None` for a caller that has not joined.
    pub fn place(&self, caller: &K) -> Option<u128> {
        self.places.get(caller).copied()
    }

    /// Moves a caller back by the cost of the turn that it has been given.
    pub fn serve(&mut self, caller: &K, cost: u64) {
        if let Some(place) = self.places.get_mut(caller) {
            self.served = self.served.max(*place);
            *place += u128::from(cost);
        }
    }

    /// Forgets a caller that has nothing waiting.
    pub fn leave(&mut self, caller: &K) {
        self.places.remove(caller);
    }

    /// Forgets every caller but those that have something waiting.
    pub fn retain(&mut self, is_waiting: impl Fn(&K) -> bool) {
        self.places.retain(|caller, _| is_waiting(caller));
    }
}
