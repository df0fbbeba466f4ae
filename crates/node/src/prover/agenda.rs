//! Which leaf to read next, whatever some verifiers do. There are no disks or clocks here.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use fair::Rate;
use proof::Opening;
use protocol::PublicKey;
use protocol::calls::node::{Challenge, MAX_TARGETS, Target};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::store::Spot;

/// What a challenge costs apart from its targets, so that empty ones are bounded too.
const CHALLENGE_WEIGHT: usize = 64;
/// What one verifier may have open: the largest challenges of more slots than fit in a deadline.
const VERIFIER_WEIGHT: usize = 4 * (MAX_TARGETS + CHALLENGE_WEIGHT);
/// What it may ask for in a second. A proof that is ready costs no read, but must be copied and hashed.
const VERIFIER_WEIGHT_PER_S: u32 = 2 * VERIFIER_WEIGHT as u32;

/// Why an opening is missing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Missing {
    /// The replica is not all here.
    NotHeld,
    /// The block does not match its root.
    Rotten,
    /// The disk refused.
    Unreadable,
    /// The disk had not got to it when the proof had to leave.
    Late,
}

impl Missing {
    pub(crate) const ALL: [Self; 4] = [Self::NotHeld, Self::Rotten, Self::Unreadable, Self::Late];
}

/// Names a challenge while it is on the agenda.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ItemId(u64);

/// One leaf that a thread is to read.
#[derive(Debug, Clone, Copy)]
pub struct Errand {
    item: ItemId,
    position: usize,
    disk: usize,
    /// The leaf.
    pub target: Target,
    /// Whether so many verifiers asked for it that one of them is honest.
    pub backed: bool,
}

struct Item {
    challenge: Challenge,
    /// Until there are f+1, the first of them answers for the room that the item takes.
    senders: Vec<PublicKey>,
    /// For each disk, the positions still to read, the last first.
    unread: Vec<Vec<usize>>,
    openings: Vec<Result<Opening, Missing>>,
    /// How many openings are still to come. Whoever waits for the proof holds a receiver.
    pending: watch::Sender<usize>,
    /// When the latest sender first asked. Asking again does not count, or a liar could keep all.
    last_joined: Instant,
    told: bool,
}

/// The challenges in hand.
pub struct Agenda {
    items: BTreeMap<ItemId, Item>,
    next_id: u64,
    /// f+1.
    one_honest: usize,
    /// How long a proof is kept for verifiers who ask late.
    keep: Duration,
    /// For each disk, whether it is reading for a challenge that may be a lie.
    humouring: Vec<bool>,
    rates: HashMap<PublicKey, Rate>,
}

impl Agenda {
    /// An empty agenda for so many disks.
    pub fn new(disks: usize, one_honest: usize, keep: Duration) -> Self {
        let (humouring, rates) = (vec![false; disks], HashMap::new());
        Self { items: BTreeMap::new(), next_id: 0, one_honest, keep, humouring, rates }
    }

    /// Takes up a challenge, or joins the same one. It is worked on while the receiver, which
    /// counts the openings still to come, is held. `None` if the verifier asks too much.
    pub fn ask(
        &mut self,
        verifier: PublicKey,
        challenge: Challenge,
        spot: impl Fn(&Target) -> Option<Spot>,
        now: Instant,
    ) -> Option<(ItemId, watch::Receiver<usize>)> {
        let rate = self.rates.entry(verifier).or_insert_with(|| Rate::new(VERIFIER_WEIGHT_PER_S));
        rate.allows_many(weight(&challenge) as u32, now).then_some(())?;
        self.items.retain(|_, item| item.is_awaited() || now < item.last_joined + self.keep);
        let known = self.items.iter().find(|(_, item)| item.challenge == challenge);
        let id = match known {
            Some((&id, _)) => id,
            None => self.open(verifier, challenge, spot, now)?,
        };
        let item = self.items.get_mut(&id)?;
        if !item.senders.contains(&verifier) {
            item.senders.push(verifier);
            item.last_joined = now;
        }
        Some((id, item.pending.subscribe()))
    }

    fn open(
        &mut self,
        verifier: PublicKey,
        challenge: Challenge,
        spot: impl Fn(&Target) -> Option<Spot>,
        now: Instant,
    ) -> Option<ItemId> {
        // A liar is often the first to ask, and must not evict a proof that others have yet to ask for.
        let one_honest = self.one_honest;
        let opened_by = |item: &Item| {
            item.senders.first() == Some(&verifier) && item.senders.len() < one_honest.max(2)
        };
        let opened = self.items.values().filter(|item| opened_by(item));
        let mut load = weight(&challenge) + opened.map(|it| weight(&it.challenge)).sum::<usize>();
        self.items.retain(|_, item| {
            let evict = load > VERIFIER_WEIGHT && opened_by(item) && !item.is_awaited();
            load -= if evict { weight(&item.challenge) } else { 0 };
            !evict
        });
        if load > VERIFIER_WEIGHT || challenge.targets.len() > MAX_TARGETS {
            return None;
        }
        self.next_id += 1;
        let id = ItemId(self.next_id);
        self.items.insert(id, Item::new(challenge, self.humouring.len(), spot, now));
        Some(id)
    }

    /// The next read for a disk: from the oldest challenge that f+1 verifiers sent. Failing that,
    /// from the one that most sent, but then only one read at a time.
    pub fn next(&mut self, disk: usize) -> Option<Errand> {
        let one_honest = self.one_honest;
        let open = |item: &Item| item.is_awaited() && !item.unread[disk].is_empty();
        let (&id, item) = (self.items.iter_mut().filter(|(_, item)| open(item)))
            .min_by_key(|(id, item)| (Reverse(item.senders.len().min(one_honest)), **id))?;
        let backed = item.senders.len() >= one_honest;
        if !backed && std::mem::replace(&mut self.humouring[disk], true) {
            return None;
        }
        let position = item.unread[disk].pop()?;
        Some(Errand { item: id, position, disk, target: item.challenge.targets[position], backed })
    }

    /// Records what came of a read.
    pub fn finish(&mut self, errand: &Errand, opening: Result<Opening, Missing>) {
        if !errand.backed {
            self.humouring[errand.disk] = false;
        }
        if let Some(item) = self.items.get_mut(&errand.item) {
            item.openings[errand.position] = opening;
            item.pending.send_modify(|pending| *pending -= 1);
        }
    }

    /// The proof as far as it has got.
    pub fn openings(&self, id: ItemId) -> Vec<Option<Opening>> {
        let openings = self.items.get(&id).map_or(&[][..], |item| &item.openings);
        openings.iter().map(|opening| opening.clone().ok()).collect()
    }

    /// What is missing from a proof. It is told once, and only if an honest verifier asked.
    pub fn misses(&mut self, id: ItemId) -> Vec<(Target, Missing)> {
        let Some(item) = self.items.get_mut(&id) else { return Vec::new() };
        if item.senders.len() < self.one_honest || std::mem::replace(&mut item.told, true) {
            return Vec::new();
        }
        let outcomes = item.challenge.targets.iter().zip(&item.openings);
        outcomes.filter_map(|(target, it)| Some((*target, *it.as_ref().err()?))).collect()
    }
}

impl Item {
    fn new(
        challenge: Challenge,
        disks: usize,
        spot: impl Fn(&Target) -> Option<Spot>,
        now: Instant,
    ) -> Self {
        let mut openings = vec![Err(Missing::NotHeld); challenge.targets.len()];
        let located = |(position, target)| Some((spot(target)?, position));
        let mut reads: Vec<_> = challenge.targets.iter().enumerate().filter_map(located).collect();
        reads.sort_by_key(|&(spot, position)| Reverse((spot, challenge.targets[position].leaf)));
        let mut unread = vec![Vec::new(); disks];
        for &(spot, position) in &reads {
            unread[usize::from(spot.disk)].push(position);
            openings[position] = Err(Missing::Late);
        }
        let pending = watch::Sender::new(reads.len());
        let senders = Vec::new();
        Self { challenge, senders, unread, openings, pending, last_joined: now, told: false }
    }

    fn is_awaited(&self) -> bool {
        self.pending.receiver_count() > 0
    }
}

fn weight(challenge: &Challenge) -> usize {
    challenge.targets.len() + CHALLENGE_WEIGHT
}
