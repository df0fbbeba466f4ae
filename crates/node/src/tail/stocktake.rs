//! Which pads to seal, offer, withdraw and delete. There is no I/O here.

use std::collections::{HashMap, HashSet};

use proof::DataRoot;
use protocol::{PadId, PadInfo, PadState};

use crate::masked::PadKey;

/// More pads are made when fewer than this many are not lent, or fewer than a quarter.
const FEWEST_SPARE: usize = 4;

/// One thing to do about one pad.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Chore {
    /// Seal a pad that nothing waits for.
    Seal,
    /// Seal a pad again, because masked batches cannot be read without it.
    SealUrgently,
    Offer(DataRoot),
    Withdraw,
    Delete,
}

/// All that is known about a node's pads.
#[derive(Debug)]
pub(super) struct Stocktake {
    /// The ledger's list, and the seal that new pads need. `None` until the ledger has answered.
    pub(super) ledger: Option<(Vec<PadInfo>, seal::Params)>,
    /// Whether that seal has been current for so long that every new sector gets it.
    pub(super) is_seal_settled: bool,
    /// The pads that take up room on the disk.
    pub(super) held: HashSet<PadKey>,
    /// Those of them that are not damaged.
    pub(super) sound: HashMap<PadKey, DataRoot>,
    /// The pads that batches on the disk are masked with.
    pub(super) in_use: HashSet<PadKey>,
    pub(super) under_way: HashMap<PadKey, Chore>,
    /// The most pads that the profile and the operator allow.
    pub(super) limit: usize,
    /// The most pads that the node can seal segments for in time.
    pub(super) ration: usize,
    /// How many more pads the disk has room for.
    pub(super) room: usize,
    /// How many pads are sealed almost as quickly as one.
    pub(super) first_batch: usize,
    pub(super) lanes: usize,
}

impl Stocktake {
    /// What to begin now.
    pub(super) fn chores(&self) -> Vec<(PadKey, Chore)> {
        let lost = self.in_use.iter().filter(|key| !self.sound.contains_key(key));
        let mut chores: HashMap<_, _> = lost.map(|&key| (key, Chore::SealUrgently)).collect();
        if let Some((listed, seal)) = &self.ledger {
            let others = self.for_listed(listed, seal).into_iter();
            let others = others.chain(self.for_unlisted(listed, seal));
            for (key, chore) in others.chain(self.new_pads(listed, seal)) {
                chores.entry(key).or_insert(chore);
            }
        }
        chores.into_iter().filter(|(key, _)| !self.under_way.contains_key(key)).collect()
    }

    fn for_listed(&self, listed: &[PadInfo], seal: &seal::Params) -> Vec<(PadKey, Chore)> {
        let mut withdrawals = 0..self.outdated_to_withdraw(listed, seal);
        let chore = |(position, pad): (usize, &PadInfo)| {
            let is_surplus = pad.state != PadState::Lent
                && (position >= self.limit || (pad.seal != *seal && withdrawals.next().is_some()));
            let chore = match self.sound.get(&pad.into()) {
                _ if is_surplus => Chore::Withdraw,
                None if pad.state == PadState::Lent => Chore::SealUrgently,
                None => Chore::Seal,
                Some(_) => return None,
            };
            Some((pad.into(), chore))
        };
        listed.iter().enumerate().filter_map(chore).collect()
    }

    /// New sectors keep the old seal for a while after a change. Until then, old pads are withdrawn
    /// only to make room for the first new ones, and never more than half of them.
    fn outdated_to_withdraw(&self, listed: &[PadInfo], seal: &seal::Params) -> usize {
        let outdated = listed.iter().filter(|pad| pad.seal != *seal).count();
        if self.is_seal_settled {
            return outdated;
        }
        (outdated + self.first_batch.min(self.limit.div_ceil(2))).saturating_sub(self.limit)
    }

    fn for_unlisted(&self, listed: &[PadInfo], seal: &seal::Params) -> Vec<(PadKey, Chore)> {
        let listed_seals: HashMap<_, _> = listed.iter().map(|pad| (pad.id, pad.seal)).collect();
        let mut unlisted: Vec<_> =
            self.held.iter().filter(|key| listed_seals.get(&key.id) != Some(&key.seal)).collect();
        unlisted.sort_by_key(|key| key.id);
        let mut places = 0..self.limit.saturating_sub(listed.len());
        let chore = |key: &PadKey| {
            let is_useful = key.seal == *seal && !listed_seals.contains_key(&key.id);
            match self.sound.get(key) {
                Some(&root) if is_useful && places.next().is_some() => {
                    Some((*key, Chore::Offer(root)))
                }
                _ => (!self.in_use.contains(key)).then_some((*key, Chore::Delete)),
            }
        };
        unlisted.into_iter().filter_map(chore).collect()
    }

    /// A few at first, and then twice as many each time that they run short.
    fn new_pads(&self, listed: &[PadInfo], seal: &seal::Params) -> Vec<(PadKey, Chore)> {
        if self.under_way.values().any(|chore| *chore == Chore::Seal) {
            return Vec::new();
        }
        let all: HashSet<_> = listed.iter().map(PadKey::from).chain(self.held.clone()).collect();
        let current = all.iter().filter(|key| key.seal == *seal).count();
        let lent =
            listed.iter().filter(|it| it.seal == *seal && it.state == PadState::Lent).count();
        let wanted = match current {
            0 => self.first_batch,
            _ if current - lent < FEWEST_SPARE.max(current / 4) => current.max(self.lanes),
            _ => 0,
        };
        let outdated = listed.iter().filter(|pad| pad.seal != *seal).count();
        let allowed = self.ration.min(self.limit.saturating_sub(outdated)).saturating_sub(current);
        let taken: HashSet<_> = all.iter().chain(&self.in_use).map(|key| key.id).collect();
        let ids = (0..).map(PadId).filter(|id| !taken.contains(id));
        let count = wanted.min(allowed).min(self.room);
        ids.take(count).map(|id| (PadKey { id, seal: *seal }, Chore::Seal)).collect()
    }
}
