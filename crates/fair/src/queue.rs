//! A queue that callers share fairly.

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;

/// Serves its callers in turn. None may hold more places than are left free, so one alone gets
/// half of them, and there is room for a newcomer however hard a few others push.
#[derive(Debug)]
pub struct FairQueue<K, T> {
    places: usize,
    len: usize,
    lines: HashMap<K, VecDeque<T>>,
    turns: VecDeque<K>,
}

impl<K: Copy + Eq + Hash, T> FairQueue<K, T> {
    /// A queue with so many places in all.
    pub fn new(places: usize) -> Self {
        Self { places, len: 0, lines: HashMap::new(), turns: VecDeque::new() }
    }

    /// Whether the caller has a place left.
    pub fn has_room_for(&self, caller: &K) -> bool {
        self.len + self.lines.get(caller).map_or(0, VecDeque::len) < self.places
    }

    /// Adds an item if the caller has a place left, and says whether it did.
    #[must_use]
    pub fn push(&mut self, caller: K, item: T) -> bool {
        if !self.has_room_for(&caller) {
            return false;
        }
        if !self.lines.contains_key(&caller) {
            self.turns.push_back(caller);
        }
        self.lines.entry(caller).or_default().push_back(item);
        self.len += 1;
        true
    }

    /// The oldest item of the caller whose turn it is.
    pub fn pop(&mut self) -> Option<T> {
        let caller = self.turns.pop_front()?;
        let mut line = self.lines.remove(&caller)?;
        let item = line.pop_front()?;
        self.len -= 1;
        if !line.is_empty() {
            self.lines.insert(caller, line);
            self.turns.push_back(caller);
        }
        Some(item)
    }

    /// Drops the items that nobody waits for any more.
    pub fn retain(&mut self, wanted: impl Fn(&T) -> bool) {
        self.lines.values_mut().for_each(|line| line.retain(&wanted));
        self.lines.retain(|_, line| !line.is_empty());
        self.turns.retain(|caller| self.lines.contains_key(caller));
        self.len = self.lines.values().map(VecDeque::len).sum();
    }
}
