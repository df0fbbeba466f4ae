//! Draws among fresh bytes.
//!
//! A window's roster covers what was sealed when the window opened. All else is *fresh*: masked
//! batches, segments sealed in this window, and new repairs. Every slot draws among those too, so
//! that no byte goes unchallenged between its receipt and the next window.

use std::ops::Range;

use proof::{Commitment, Dice, Layout, Seed};
use protocol::calls::node::Target;
use protocol::{NodeId, PadId, PlacedBatch, ReplicaId, RoundId};

use crate::Ledger;
use crate::state::{BatchKey, Fresh, FreshBytes, FreshKey, PadUsage};

/// A node short of one fresh segment escapes a window of this many draws with probability e^-20.
const DRAWS_PER_FRESH_SEGMENT: u64 = 20;
/// Bounds a node's disk reads, and a verifier's work, in one slot.
const MAX_FRESH_DRAWS: u64 = 256;

/// A leaf to open, and the commitment that its opening must lead to.
pub(crate) type Draw = (Target, Commitment);

/// The entries that one round may draw, laid end to end so that each segment is as likely as any.
#[derive(Default)]
struct Urn {
    /// Each entry, after the number of segments up to its end.
    entries: Vec<(u64, FreshKey, FreshBytes)>,
}

impl Urn {
    fn segments(&self) -> u64 {
        self.entries.last().map_or(0, |(end, ..)| *end)
    }

    fn add(&mut self, key: FreshKey, bytes: FreshBytes) {
        let segments = match bytes {
            FreshBytes::Masked(_) => 1,
            FreshBytes::Sealed { end, .. } => end - key.first_segment,
        };
        self.entries.push((self.segments() + u64::from(segments), key, bytes));
    }

    fn draw(&self, dice: &mut Dice) -> Option<(FreshKey, FreshBytes)> {
        let segment = dice.below(self.segments().max(1));
        let index = self.entries.partition_point(|(end, ..)| *end <= segment);
        self.entries.get(index).map(|&(_, key, bytes)| (key, bytes))
    }
}

impl Ledger {
    pub(super) fn add_fresh_sealed(
        &mut self,
        node: NodeId,
        replica: ReplicaId,
        segments: Range<u32>,
        commitment: Commitment,
    ) {
        let bytes = FreshBytes::Sealed { end: segments.end, commitment };
        self.add_fresh(FreshKey::sealed(node, replica, segments.start), bytes);
    }

    pub(super) fn add_fresh_masked(
        &mut self,
        node: NodeId,
        replica: ReplicaId,
        segment: u32,
        pad: PadId,
    ) {
        self.add_fresh(FreshKey::masked(node, replica, segment), FreshBytes::Masked(pad));
    }

    fn add_fresh(&mut self, key: FreshKey, bytes: FreshBytes) {
        self.tables.fresh.insert(key, Fresh { from: self.head.next_round, until: None, bytes });
    }

    /// The segment now rests on its seal, so its pad may mask another. The open rounds still draw its
    /// masked pages, because their targets must not change.
    pub(super) fn stop_drawing_masked(&mut self, node: NodeId, replica: ReplicaId, segment: u32) {
        if let Some(entry) = self.tables.fresh.get_mut(FreshKey::masked(node, replica, segment)) {
            entry.until = Some(self.head.next_round);
            if let FreshBytes::Masked(pad) = entry.bytes
                && self.has_rules_12()
            {
                self.return_pad(node, pad, replica, segment);
            }
        }
    }

    /// A node's sealed segments that have returned their pads, and that open rounds may draw masked.
    pub(crate) fn drawn_after_their_loans(
        &self,
        node: NodeId,
    ) -> impl Iterator<Item = (ReplicaId, u32, PadId)> {
        self.fresh_from(node, ReplicaId::FIRST).filter_map(move |(key, entry)| {
            let (FreshBytes::Masked(pad), Some(_)) = (entry.bytes, entry.until) else {
                return None;
            };
            let FreshKey { replica, first_segment: segment, .. } = key;
            let has_returned = self.pad(node, pad)?.usage != PadUsage::Lent { replica, segment };
            has_returned.then_some((replica, segment, pad))
        })
    }

    /// A replica that loses its seat is drawn until the window closes, like those in the roster.
    pub(super) fn unseat_fresh(&mut self, node: NodeId, replica: ReplicaId) {
        if self.fresh_from(node, replica).next().is_some_and(|(key, _)| key.replica == replica) {
            self.tables.fresh_departed.insert(replica, ());
        }
    }

    /// As a window closes, no slot is open, and the next roster covers all that is sealed.
    pub(super) fn keep_only_masked_fresh(&mut self) {
        let departed = std::mem::take(&mut self.tables.fresh_departed);
        for (key, entry) in std::mem::take(&mut self.tables.fresh).iter() {
            if key.is_masked && entry.until.is_none() && !departed.contains(key.replica) {
                self.tables.fresh.insert(key, *entry);
            } else if key.is_masked && self.has_rules_12() {
                self.change_pool(key.node);
            }
        }
    }

    /// A node's entries, from this replica on.
    fn fresh_from(
        &self,
        node: NodeId,
        replica: ReplicaId,
    ) -> impl Iterator<Item = (FreshKey, &Fresh)> {
        let from = self.tables.fresh.starting_at(FreshKey::sealed(node, replica, 0));
        from.take_while(move |(key, _)| key.node == node)
    }

    pub(super) fn has_fresh_bytes(&self, node: NodeId, round: RoundId) -> bool {
        self.fresh_from(node, ReplicaId::FIRST).any(|(_, entry)| entry.is_drawn_in(round))
    }

    /// What a slot asks of a node besides its roster.
    pub(crate) fn fresh_draws(&self, node: NodeId, round: RoundId, seed: &Seed) -> Vec<Draw> {
        let urn = urn_of(self.fresh_from(node, ReplicaId::FIRST), round);
        let draws = (DRAWS_PER_FRESH_SEGMENT * urn.segments())
            .div_ceil(self.profile().window_slots.into())
            .min(MAX_FRESH_DRAWS);
        if draws == 0 {
            return Vec::new();
        }
        let mut dice = Dice::new(seed, "fresh", &self.tables.nodes[node].key.0);
        (0..draws).filter_map(|_| self.draw_leaf(&urn, round, &mut dice)).collect()
    }

    /// A leaf of one replica's fresh bytes. It stands in for the roster's pick of a replica that had
    /// nothing sealed when the window opened.
    pub(crate) fn fresh_draw_of(
        &self,
        node: NodeId,
        replica: ReplicaId,
        round: RoundId,
        dice: &mut Dice,
    ) -> Option<Draw> {
        let own = self.fresh_from(node, replica).take_while(|(key, _)| key.replica == replica);
        self.draw_leaf(&urn_of(own, round), round, dice)
    }

    fn draw_leaf(&self, urn: &Urn, round: RoundId, dice: &mut Dice) -> Option<Draw> {
        let (FreshKey { replica, first_segment, .. }, bytes) = urn.draw(dice)?;
        match bytes {
            FreshBytes::Masked(pad) => self.draw_masked(replica, first_segment, pad, round, dice),
            FreshBytes::Sealed { end, commitment } => {
                let layout = self.layout();
                let leaf =
                    layout.leaves(first_segment) + dice.below(layout.leaves(end - first_segment));
                Some((Target::sealed(replica, end, leaf), commitment))
            }
        }
    }

    /// Draws evenly among the pages that were filled when the round opened.
    fn draw_masked(
        &self,
        replica: ReplicaId,
        segment: u32,
        pad: PadId,
        round: RoundId,
        dice: &mut Dice,
    ) -> Option<Draw> {
        let batches_up_to = |first_page| {
            let last = BatchKey { sector: replica.sector, segment, first_page };
            self.tables.batches.back_from(last).map(|(_, saved)| saved)
        };
        let last = batches_up_to(u32::MAX).find(|saved| saved.from <= round)?;
        let leaf = dice.below(Layout::PAGE.leaves(last.batch.end_page()));
        let saved = batches_up_to((leaf / Layout::PAGE.leaves_per_segment()) as u32).next()?;
        let placed = PlacedBatch { segment, batch: saved.batch };
        let leaf = leaf - Layout::PAGE.leaves(saved.batch.first_page);
        Some((
            Target::masked(replica, placed, pad, leaf),
            saved.commitments[replica.number as usize],
        ))
    }
}

fn urn_of<'a>(entries: impl Iterator<Item = (FreshKey, &'a Fresh)>, round: RoundId) -> Urn {
    let mut urn = Urn::default();
    for (key, entry) in entries.filter(|(_, entry)| entry.is_drawn_in(round)) {
        urn.add(key, entry.bytes);
    }
    urn
}
