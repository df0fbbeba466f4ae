//! Which leaves a node must open: in each slot of a window, and when it first commits to segments.
//!
//! The sweep gives every replica one opening a window, at a time that is known in advance. The
//! draws leave no safe moment: any replica, wherever it is listed, is as likely in any slot.

use crate::proof::{Dice, Seed};

/// A node short of one replica escapes this many draws for each with probability e^-5 = 0.7%.
pub(crate) const DRAWS_PER_REPLICA: u64 = 5;

/// One opening that a node owes in a slot.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Pick {
    /// The replica, by its place in the node's list for this window.
    pub position: u32,
    /// Whether this is the replica's turn in the sweep, and not a draw.
    pub swept: bool,
    luck: [u64; 2],
}

impl Pick {
    /// The leaf to open, if the replica has so many; 0 if it has none.
    ///
    /// It scales 128 random bits, so each leaf's chance is within 2^-128 of its fair share.
    #[inline]
    pub(crate) fn leaf(&self, leaves: u64) -> u64 {
        let [high, low] = self.luck.map(|word| u128::from(word) * u128::from(leaves));
        ((high + (low >> 64)) >> 64) as u64
    }
}

/// What a node with so many replicas owes in slot `part` of a window of `parts` slots: its share
/// of the sweep, and then the draws.
///
/// No argument can empty a challenge by mistake: `part` wraps around, and no `parts` count as one.
pub(crate) fn slot(
    seed: &Seed,
    node: &[u8; 32],
    replicas: u32,
    part: u32,
    parts: u32,
) -> Vec<Pick> {
    if replicas == 0 {
        return Vec::new();
    }
    let parts = parts.max(1);
    let part = part % parts;
    let context = [node, [replicas, part, parts].map(u32::to_le_bytes).as_flattened()].concat();
    let mut dice = Dice::new(seed, "slot", &context);
    let sweep = (part..replicas).step_by(parts as usize).map(Some);
    let draws = (0..draws(replicas, part, parts)).map(|_| None);
    let pick = |turn: Option<u32>| Pick {
        position: turn.unwrap_or_else(|| dice.below(replicas.into()) as u32),
        swept: turn.is_some(),
        luck: [dice.word(), dice.word()],
    };
    sweep.chain(draws).map(pick).collect()
}

/// A slot's even share of the window's draws, and at least one.
fn draws(replicas: u32, part: u32, parts: u32) -> u64 {
    let total = u128::from(DRAWS_PER_REPLICA * u64::from(replicas));
    let before = |part: u32| total * u128::from(part) / u128::from(parts);
    ((before(part + 1) - before(part)) as u64).max(1)
}
