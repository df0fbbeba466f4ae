//! Which pads to seal, offer, withdraw and delete. There is no I/O here.

use std::collections::{HashMap, HashSet};

use proof::DataRoot;
use protocol::{PadId, PadInfo, PadState};

use crate::Cores;
use crate::masked::PadKey;

/// How many pads a node starts with, unless that is more than twice its ration. A small ration needs
/// the surplus, because a pad stays lent while its segment is being sealed and checked.
const FIRST_PADS: usize = 8;
/// Pads are made without waiting for a shortage, because by then the cores are sealing uploads. A
/// busy core holds those of the batch that it seals, and those of the next.
const PADS_PER_CORE: f64 = 32.0;
/// This many more are for the segments that are being filled or checked.
const PADS_BESIDE_THE_CORES: usize = 16;
/// The stock is not urgent until uploads take pads, so each that they hold brings so many forward.
const STOCK_PER_USED_PAD: usize = 4;
/// Pads are short when fewer than this many are not lent.
const FEWEST_SPARE: usize = 4;
/// They are also short when no more than one in this many is. Seals then stop waiting for each other,
/// and new pads take the lanes that this leaves empty.
pub(super) const SHORTAGE_PARTS: usize = 3;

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
    /// Those of them that have no spare copy.
    pub(super) without_spare: HashSet<PadKey>,
    /// The pads that batches on the disk are masked with.
    pub(super) in_use: HashSet<PadKey>,
    pub(super) under_way: HashMap<PadKey, Chore>,
    /// The most pads that the profile and the operator allow, or fewer while healing needs their room.
    pub(super) limit: usize,
    /// How many are lent to replicas that have been replaced, and so stand for no seal that is owed.
    pub(super) retired: usize,
    /// How many segments the node could seal in time if it began now.
    pub(super) ration: usize,
    /// How many more pads the disk has room for.
    pub(super) room: usize,
    pub(super) cores: Cores,
    /// The most pads that have been lent at once since the node started.
    pub(super) most_lent: usize,
    /// Whether the node has no batch of seals under way, and has lately taken no upload.
    pub(super) is_idle: bool,
    /// Whether a pad is made so soon that no upload would notice the wait, and a stock is wasted room.
    pub(super) is_seal_quick: bool,
    /// How many segments an idle thread lacks for a full batch.
    pub(super) spare_lanes: usize,
    /// How many segments a full batch has.
    pub(super) batch_lanes: usize,
    /// How much of the stock is due by now, if no upload needs it.
    pub(super) stock_due: usize,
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

    /// How many pads must come back before the node can be within its limit.
    pub(super) fn lent_beyond_the_limit(&self) -> usize {
        let listed = self.ledger.iter().flat_map(|(listed, _)| listed);
        listed.filter(|pad| pad.state == PadState::Lent).count().saturating_sub(self.limit)
    }

    fn for_listed(&self, listed: &[PadInfo], seal: &seal::Params) -> Vec<(PadKey, Chore)> {
        let mut withdrawals = 0..self.outdated_to_withdraw(listed, seal);
        let lent = listed.iter().filter(|pad| pad.state == PadState::Lent).count();
        let mut places = 0..self.limit.saturating_sub(lent);
        let chore = |pad: &PadInfo| {
            let is_surplus = pad.state != PadState::Lent
                && (places.next().is_none() || (pad.seal != *seal && withdrawals.next().is_some()));
            let chore = match self.sound.get(&pad.into()) {
                _ if is_surplus => Chore::Withdraw,
                None if pad.state == PadState::Lent => Chore::SealUrgently,
                None => Chore::Seal,
                Some(_) => return None,
            };
            Some((pad.into(), chore))
        };
        listed.iter().filter_map(chore).collect()
    }

    /// New sectors keep the old seal for a while after a change. Until then, old pads are withdrawn
    /// only to make room for the first new ones, and never more than half of them.
    fn outdated_to_withdraw(&self, listed: &[PadInfo], seal: &seal::Params) -> usize {
        let outdated = listed.iter().filter(|pad| pad.seal != *seal).count();
        if self.is_seal_settled {
            return outdated;
        }
        (outdated + self.first_pads().min(self.limit.div_ceil(2))).saturating_sub(self.limit)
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
                    (!self.without_spare.contains(key)).then_some((*key, Chore::Offer(root)))
                }
                _ => (!self.in_use.contains(key)).then_some((*key, Chore::Delete)),
            }
        };
        unlisted.into_iter().filter_map(chore).collect()
    }

    /// How many pads verifiers have checked and the node can use.
    pub(super) fn ready(&self) -> usize {
        let is_ready = |pad: &&PadInfo| {
            pad.state != PadState::Unchecked && self.sound.contains_key(&(*pad).into())
        };
        self.ledger.iter().flat_map(|(listed, _)| listed).filter(is_ready).count()
    }

    /// How many pads the node will have if it is left idle.
    pub(super) fn wanted(&self) -> usize {
        self.stock().min(self.useful()).min(self.limit).min(self.held.len() + self.room)
    }

    /// What keeps the cores busy, or what would have avoided every shortage so far if that is more.
    fn stock(&self) -> usize {
        let needed = self.most_lent + self.most_lent / (SHORTAGE_PARTS - 1);
        self.stock_for_cores().max(if self.is_seal_quick { 0 } else { needed })
    }

    fn stock_for_cores(&self) -> usize {
        let for_cores = (PADS_PER_CORE * self.cores.get().max(1.0)) as usize;
        if self.is_seal_quick { FIRST_PADS } else { for_cores + PADS_BESIDE_THE_CORES }
    }

    /// The batches of the other cores are full and end later, so a new node is ready as soon as if it
    /// made only the first few.
    fn first_pads(&self) -> usize {
        let other_lanes = (self.cores.get() as usize).saturating_sub(1) * self.batch_lanes;
        (FIRST_PADS + other_lanes).min(self.stock_for_cores()).min(2 * self.ration)
    }

    fn useful(&self) -> usize {
        self.ration.max(self.first_pads()) + self.retired
    }

    /// Pads compete with receipts for the disk, the uplink and the verifiers. So an idle node begins
    /// only one batch for each thread, and any other makes its stock slowly.
    fn stock_by_now(&self, current: usize) -> usize {
        let due = self.stock_due + STOCK_PER_USED_PAD * self.in_use.len();
        let paced = self.stock_for_cores().min(self.first_pads() + due - due % self.batch_lanes);
        let at_once = if self.is_idle { self.cores.threads() * self.batch_lanes } else { 0 };
        paced.max(self.stock().min(current + at_once))
    }

    /// A few at first, and then a stock. If those run short, more are made only in lanes that would be
    /// empty, since a node whose cores are all sealing could take no more with more pads.
    fn new_pads(&self, listed: &[PadInfo], seal: &seal::Params) -> Vec<(PadKey, Chore)> {
        if self.under_way.values().any(|chore| *chore == Chore::Seal) {
            return Vec::new();
        }
        let all: HashSet<_> = listed.iter().map(PadKey::from).chain(self.held.clone()).collect();
        let current = all.iter().filter(|key| key.seal == *seal).count();
        let lent =
            listed.iter().filter(|it| it.seal == *seal && it.state == PadState::Lent).count();
        let wanted = match current {
            0 => self.first_pads(),
            _ if current < self.stock_by_now(current) => self.stock_by_now(current) - current,
            _ if current - lent < FEWEST_SPARE.max(current / SHORTAGE_PARTS + 1) => {
                self.spare_lanes
            }
            _ => 0,
        };
        let outdated = listed.iter().filter(|pad| pad.seal != *seal).count();
        let allowed =
            self.useful().min(self.limit.saturating_sub(outdated)).saturating_sub(current);
        let taken: HashSet<_> = all.iter().chain(&self.in_use).map(|key| key.id).collect();
        let ids = (0..).map(PadId).filter(|id| !taken.contains(id));
        let count = wanted.min(allowed).min(self.room);
        ids.take(count).map(|id| (PadKey { id, seal: *seal }, Chore::Seal)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROOT: DataRoot = DataRoot([1; 32]);
    const OLD: seal::Params = seal::Params::RIG;
    const NEW: seal::Params = seal::Params::PRODUCTION;

    fn key(id: u32) -> PadKey {
        PadKey { id: PadId(id), seal: OLD }
    }

    fn cores(count: f64) -> Cores {
        count.try_into().unwrap()
    }

    /// A node with so many sound pads on the ledger, of which the first few are lent.
    fn with_pads(pads: u32, lent: u32) -> Stocktake {
        let state = |id| if id < lent { PadState::Lent } else { PadState::Free };
        let info = |id| PadInfo { id: PadId(id), seal: OLD, root: ROOT, state: state(id) };
        Stocktake {
            ledger: Some(((0..pads).map(info).collect(), OLD)),
            is_seal_settled: false,
            held: (0..pads).map(key).collect(),
            sound: (0..pads).map(|id| (key(id), ROOT)).collect(),
            without_spare: HashSet::new(),
            in_use: (0..lent).map(key).collect(),
            under_way: HashMap::new(),
            limit: 64,
            retired: 0,
            ration: 64,
            room: 64,
            cores: cores(1.0),
            most_lent: lent as usize,
            is_idle: false,
            is_seal_quick: false,
            spare_lanes: 5,
            batch_lanes: 16,
            stock_due: 48,
        }
    }

    fn count(stocktake: &Stocktake, wanted: Chore) -> usize {
        stocktake.chores().iter().filter(|(_, chore)| *chore == wanted).count()
    }

    #[test]
    fn a_stock_of_pads_is_made_in_advance_and_more_only_when_they_run_short() {
        let made = |(pads, lent)| count(&with_pads(pads, lent), Chore::Seal);
        assert_eq!([(0, 0), (8, 0), (48, 31), (48, 32)].map(made), [8, 40, 0, 5]);
        assert_eq!(count(&Stocktake { spare_lanes: 0, ..with_pads(48, 48) }, Chore::Seal), 0);
        let first = |it| count(&Stocktake { cores: cores(it), ..with_pads(0, 0) }, Chore::Seal);
        assert_eq!([2.0, 3.0, 4.0].map(first), [24, 40, 56]);
    }

    /// The pads that each round of seals begins, on a node that nothing else bounds.
    fn rounds(mut pads: u32, change: impl Fn(Stocktake) -> Stocktake) -> Vec<usize> {
        let next = || {
            let free = Stocktake { limit: 256, ration: 256, stock_due: 0, ..with_pads(pads, 0) };
            let stocktake = change(free);
            let begun = count(&stocktake, Chore::Seal);
            assert!(!stocktake.is_idle || (begun > 0) == (stocktake.ready() < stocktake.wanted()));
            pads += begun as u32;
            (begun > 0).then_some(begun)
        };
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn an_idle_node_makes_a_stock_for_its_cores_on_all_of_them() {
        let idle = |count| rounds(0, |it| Stocktake { cores: cores(count), is_idle: true, ..it });
        assert_eq!(idle(0.5), [8, 16, 16, 8]);
        assert_eq!(idle(2.0), [24, 32, 24]);
        assert_eq!(idle(4.0), [56, 64, 24]);
    }

    #[test]
    fn the_pads_that_a_surge_lacked_are_made_once_the_node_is_idle() {
        let after = |is_idle| rounds(48, |it| Stocktake { most_lent: 48, is_idle, ..it });
        assert_eq!([true, false].map(after), [vec![16, 8], vec![]]);
    }

    #[test]
    fn the_stock_is_made_in_whole_batches_as_time_passes_or_uploads_take_pads() {
        let begun =
            |(stock_due, lent)| count(&Stocktake { stock_due, ..with_pads(8, lent) }, Chore::Seal);
        assert_eq!([(15, 0), (16, 0), (40, 0), (11, 1), (0, 4)].map(begun), [0, 16, 32, 0, 16]);
    }

    #[test]
    fn no_stock_is_made_of_pads_that_are_quick_to_make() {
        let quick = |(pads, lent)| Stocktake {
            is_seal_quick: true,
            cores: cores(4.0),
            is_idle: true,
            ..with_pads(pads, lent)
        };
        assert_eq!([(0, 0), (8, 4), (8, 5)].map(|it| count(&quick(it), Chore::Seal)), [8, 0, 5]);
    }

    #[test]
    fn the_ration_the_limit_and_the_disk_each_bound_new_pads() {
        assert_eq!(count(&Stocktake { ration: 11, ..with_pads(8, 8) }, Chore::Seal), 3);
        assert_eq!(count(&Stocktake { ration: 3, ..with_pads(0, 0) }, Chore::Seal), 6);
        assert_eq!(count(&Stocktake { ration: 3, ..with_pads(6, 6) }, Chore::Seal), 0);
        assert_eq!(count(&Stocktake { limit: 10, ..with_pads(8, 8) }, Chore::Seal), 2);
        assert_eq!(count(&Stocktake { room: 1, ..with_pads(8, 8) }, Chore::Seal), 1);
        assert_eq!(count(&Stocktake { limit: 2, ..with_pads(8, 3) }, Chore::Withdraw), 5);
    }

    #[test]
    fn pads_that_retired_tails_hold_are_made_up_for() {
        let all_lent = Stocktake { ration: 3, ..with_pads(6, 6) };
        assert_eq!(count(&Stocktake { retired: 4, ..all_lent }, Chore::Seal), 4);
    }

    #[test]
    fn a_pad_that_batches_need_is_sealed_again_without_the_ledger_and_is_never_deleted() {
        let lost = Stocktake { ledger: None, sound: HashMap::new(), ..with_pads(8, 1) };
        assert_eq!(lost.chores(), [(key(0), Chore::SealUrgently)]);
        let unlisted = Stocktake { ledger: Some((Vec::new(), NEW)), ..with_pads(8, 3) };
        assert_eq!(count(&unlisted, Chore::Delete), 5);
    }

    #[test]
    fn pads_that_the_ledger_has_forgotten_are_offered_again() {
        let forgotten = Stocktake { ledger: Some((Vec::new(), OLD)), ration: 8, ..with_pads(8, 3) };
        assert_eq!((count(&forgotten, Chore::Offer(ROOT)), forgotten.chores().len()), (8, 8));
    }

    #[test]
    fn a_pad_without_its_spare_is_kept_but_not_offered() {
        let (ledger, without_spare) = (Some((Vec::new(), OLD)), [key(7)].into());
        let stocktake = Stocktake { ledger, without_spare, ration: 8, ..with_pads(8, 0) };
        assert_eq!((count(&stocktake, Chore::Offer(ROOT)), stocktake.chores().len()), (7, 7));
    }

    #[test]
    fn old_pads_outlast_a_change_of_seal_unless_new_ones_need_their_places() {
        let withdrawn = |pads, is_seal_settled| {
            let mut stocktake = Stocktake { is_seal_settled, ..with_pads(pads, 2) };
            stocktake.ledger.as_mut().unwrap().1 = NEW;
            count(&stocktake, Chore::Withdraw)
        };
        assert_eq!([withdrawn(24, false), withdrawn(64, false), withdrawn(24, true)], [0, 8, 22]);
    }
}
