//! Transactions that wait for a block.
//!
//! Each verifier has one bounded lane for each class, so none can take another's room, and blocks
//! are filled evenly from the lanes. A transaction leaves when its block is delivered and not when
//! it is finalized, because blocks finalized after the end of an era are never delivered.
//!
//! What a peer sends is proposed only once the application has screened it. Whatever is dropped on
//! the way stays with that peer, which proposes it in its own turn.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use blake3::Hash;
use daemon::lock;
use protocol::PublicKey;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::proposal::{MAX_BLOCK_TRANSACTIONS, Proposal, Transaction};
use crate::{MAX_BLOCK_BYTES, MAX_TRANSACTION_BYTES, Refused};

const LANE_BYTES: usize = 16 << 20;
/// What is screened from one lane in a second: at most 8,192 signature checks.
const SCREENED_BYTES_PER_S: usize = 2 << 20;
const MAX_AGE: Duration = Duration::from_secs(60);

/// How long a finalized transaction is remembered, so that late gossip doesn't bring it back.
const MEMORY: Duration = Duration::from_secs(5);
const MAX_REMEMBERED: usize = 1 << 18;

/// Whose transaction this is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Class {
    /// A verifier's own. These go first, and may fill three quarters of a block.
    Verifier,
    /// Anyone else's.
    Client,
}

/// The room that a transaction takes. The least is such that a full block isn't too many.
pub(crate) fn weight(transaction: &Transaction) -> usize {
    transaction.bytes.len().max(MAX_BLOCK_BYTES / MAX_BLOCK_TRANSACTIONS)
}

/// The pool, as its users share it.
#[derive(Default)]
pub(crate) struct SharedPool {
    pool: Mutex<Pool>,
    /// Wakes a leader that has something new to propose.
    pub arrived: Notify,
    /// Wakes the gossip.
    pub submitted: Notify,
    /// Wakes the screening.
    pub heard: Notify,
}

impl SharedPool {
    pub(crate) fn lock(&self) -> MutexGuard<'_, Pool> {
        lock(&self.pool)
    }
}

#[derive(Default)]
pub(crate) struct Pool {
    lanes: BTreeMap<Origin, Lane>,
    /// `None` if the application screens nothing.
    unscreened: Option<BTreeMap<Origin, Unscreened>>,
    /// What the last delivered block took out of the lanes.
    last_delivered: Vec<(Origin, Entry)>,
    /// The era in which each recent transaction was finalized.
    finalized: HashMap<Hash, u64>,
    remembered: VecDeque<(Instant, Hash)>,
}

type Origin = (Class, PublicKey);

#[derive(Default)]
struct Unscreened {
    queue: VecDeque<Transaction>,
    weight_this_second: usize,
}

#[derive(Default)]
struct Lane {
    queue: VecDeque<Entry>,
    ids: HashSet<Hash>,
    weight: usize,
}

#[derive(Clone)]
struct Entry {
    transaction: Transaction,
    arrived: Instant,
    gossiped: bool,
}

impl Lane {
    fn remove(&mut self, leaves: impl Fn(&Entry) -> bool) {
        self.queue.retain(|entry| {
            let leaves = leaves(entry);
            if leaves {
                self.ids.remove(&entry.transaction.id);
                self.weight -= weight(&entry.transaction);
            }
            !leaves
        });
    }
}

impl Pool {
    /// Takes a transaction from a peer.
    pub(crate) fn hear(&mut self, origin: Origin, transaction: Transaction, now: Instant) {
        let Some(unscreened) = &mut self.unscreened else {
            return self.admit(origin, transaction, now);
        };
        let is_known = self.lanes.get(&origin).is_some_and(|it| it.ids.contains(&transaction.id));
        let waiting = unscreened.entry(origin).or_default();
        if !is_known && waiting.weight_this_second + weight(&transaction) <= SCREENED_BYTES_PER_S {
            waiting.weight_this_second += weight(&transaction);
            waiting.queue.push_back(transaction);
        }
    }

    /// The next few from each peer, so that one's flood does not hold up another's. From the first
    /// call on, peers' transactions wait for this.
    pub(crate) fn take_unscreened(&mut self) -> Vec<(Origin, Transaction)> {
        let mut taken = Vec::new();
        for (&origin, Unscreened { queue, .. }) in self.unscreened.get_or_insert_default() {
            taken.extend(queue.drain(..queue.len().min(16)).map(|it| (origin, it)));
        }
        taken
    }

    /// Lets a peer's transaction be proposed, unless it has just been finalized.
    pub(crate) fn admit(&mut self, origin: Origin, transaction: Transaction, now: Instant) {
        if !self.finalized.contains_key(&transaction.id) {
            let _ = self.submit(origin, transaction, now);
        }
    }

    pub(crate) fn submit(
        &mut self,
        lane: (Class, PublicKey),
        transaction: Transaction,
        now: Instant,
    ) -> Result<(), Refused> {
        if transaction.bytes.len() > MAX_TRANSACTION_BYTES {
            return Err(Refused::TooLarge);
        }
        let lane = self.lanes.entry(lane).or_default();
        if lane.ids.contains(&transaction.id) {
            return Ok(());
        }
        if lane.weight + weight(&transaction) > LANE_BYTES {
            return Err(Refused::Full);
        }
        self.finalized.remove(&transaction.id);
        lane.ids.insert(transaction.id);
        lane.weight += weight(&transaction);
        lane.queue.push_back(Entry { transaction, arrived: now, gossiped: false });
        Ok(())
    }

    /// Fills a block of `room` bytes, at least one transaction's worth, leaving out those `taken`.
    pub(crate) fn fill(&self, era: u64, room: usize, mut taken: HashSet<Hash>) -> Vec<Transaction> {
        let mut block = Vec::new();
        let mut used = 0;
        for (class, limit) in [(Class::Verifier, room / 4 * 3), (Class::Client, room)] {
            let lanes = self.lanes.iter().filter(|((of, _), _)| *of == class);
            let mut turns: Vec<_> = lanes.map(|(_, lane)| (0, lane.queue.iter())).collect();
            let before = block.len();
            // The lane that has had least goes next, and of equals the one that has waited longest.
            while let Some(turn) = (0..turns.len()).min_by_key(|&turn| {
                (turns[turn].0, turns[turn].1.clone().next().map(|entry| entry.arrived))
            }) {
                let (had, queue) = &mut turns[turn];
                let next = queue.map(|entry| &entry.transaction).find(|transaction| {
                    !taken.contains(&transaction.id)
                        && self.finalized.get(&transaction.id) != Some(&era)
                });
                match next.filter(|next| block.len() == before || used + weight(next) <= limit) {
                    Some(next) => {
                        (*had, used) = (*had + weight(next), used + weight(next));
                        taken.insert(next.id);
                        block.push(next.clone());
                    }
                    None => drop(turns.swap_remove(turn)),
                }
            }
        }
        block
    }

    /// About one transaction's limit of what `me` submitted and has not yet gossiped.
    pub(crate) fn news(&mut self, me: PublicKey) -> Vec<(Class, bytes::Bytes)> {
        let mut news = Vec::new();
        let mut used = 0;
        for class in [Class::Verifier, Class::Client] {
            let Some(lane) = self.lanes.get_mut(&(class, me)) else { continue };
            for entry in lane.queue.iter_mut().filter(|entry| !entry.gossiped) {
                if used >= MAX_TRANSACTION_BYTES {
                    return news;
                }
                used += weight(&entry.transaction);
                entry.gossiped = true;
                news.push((class, entry.transaction.bytes.clone()));
            }
        }
        news
    }

    /// Makes news again of the first transaction's worth in each of `me`'s lanes, if it has been
    /// there since `before`: the gossip may have been lost.
    pub(crate) fn repeat(&mut self, me: PublicKey, before: Instant) {
        for (_, lane) in self.lanes.iter_mut().filter(|((_, origin), _)| *origin == me) {
            let mut used = 0;
            for entry in lane.queue.iter_mut().take_while(|entry| entry.arrived <= before) {
                used += weight(&entry.transaction);
                entry.gossiped &= used > MAX_TRANSACTION_BYTES;
            }
        }
    }

    pub(crate) fn finalized(&mut self, era: u64, block: &Proposal, now: Instant) {
        for id in block.ids() {
            self.finalized.insert(id, era);
            self.remembered.push_back((now, id));
        }
        while let Some((_, id)) = self.remembered.pop_front_if(|(at, _)| now - *at > MEMORY) {
            self.finalized.remove(&id);
        }
        let excess = self.remembered.len().saturating_sub(MAX_REMEMBERED);
        for (_, id) in self.remembered.drain(..excess) {
            self.finalized.remove(&id);
        }
    }

    pub(crate) fn delivered(&mut self, block: &Proposal) {
        let ids: HashSet<_> = block.ids().collect();
        self.last_delivered.clear();
        for (&origin, lane) in self.lanes.iter_mut().filter(|(_, it)| !it.ids.is_disjoint(&ids)) {
            let is_in_block = |entry: &Entry| ids.contains(&entry.transaction.id);
            let leaving = lane.queue.iter().filter(|entry| is_in_block(entry));
            self.last_delivered.extend(leaving.map(|entry| (origin, entry.clone())));
            lane.remove(is_in_block);
        }
    }

    /// Returns to the lanes whatever the last delivered block took out of them.
    pub(crate) fn put_back(&mut self) {
        for (origin, entry) in std::mem::take(&mut self.last_delivered) {
            let _ = self.submit(origin, entry.transaction, entry.arrived);
        }
    }

    /// To be called once a second.
    pub(crate) fn age(&mut self, now: Instant) {
        for waiting in self.unscreened.iter_mut().flat_map(BTreeMap::values_mut) {
            waiting.weight_this_second = waiting.queue.iter().map(weight).sum();
        }
        for lane in self.lanes.values_mut() {
            lane.remove(|entry| now - entry.arrived > MAX_AGE);
        }
        self.lanes.retain(|_, lane| !lane.queue.is_empty());
    }

    pub(crate) fn len(&self) -> usize {
        self.lanes.values().map(|lane| lane.queue.len()).sum()
    }
}

#[cfg(test)]
mod tests;
