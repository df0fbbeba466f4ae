//! The inside of the mix, for those who attack it. A step's *state* is the input of its final hash.

use crate::field::Words;
use crate::mix::{ABSORBING_ROUNDS, CONSTANTS, State, haraka, permute};
use crate::{Key, Label, PARENTS};

/// The state of a step with these parents.
pub fn of(key: &Key, step: u64, parents: &[Label; PARENTS]) -> Label {
    absorbed(key, step, &parents[..PARENTS - 1]).xor(parents[PARENTS - 1])
}

/// The mask that a state gives.
pub fn mask(state: Label) -> Label {
    haraka(state)
}

/// The parent with this index, from the step's state and its other parents.
pub fn solve_for_parent(
    key: &Key,
    step: u64,
    parents: &[Label; PARENTS],
    index: usize,
    state: Label,
) -> Label {
    let later = parents[index + 1..].iter().rev();
    let after = later.fold(state, |state, &parent| unpermute(state.xor(parent)));
    absorbed(key, step, &parents[..index]).xor(after)
}

fn absorbed(key: &Key, step: u64, parents: &[Label]) -> Label {
    let start = key.bytes().xor(Words([step, 0, 0, 0]).into());
    parents.iter().fold(start, |state, &parent| permute(state.xor(parent), ABSORBING_ROUNDS))
}

fn unpermute(state: Label) -> Label {
    CONSTANTS[..ABSORBING_ROUNDS].iter().rev().fold(state, |state, &[first, second]| {
        // Interleaving three times gives the words their first order back.
        undo_aes_round(undo_aes_round(state.interleave().interleave(), second), first)
    })
}

fn undo_aes_round(mut state: Label, keys: [u128; 2]) -> Label {
    for (half, key) in state.as_chunks_mut::<16>().0.iter_mut().zip(keys) {
        *half = (u128::from_le_bytes(*half) ^ key).to_le_bytes();
        aes::hazmat::inv_mix_columns(half.into());
        // This ends with another inverse column mix, which the next line cancels.
        aes::hazmat::equiv_inv_cipher_round(half.into(), &[0; 16].into());
        aes::hazmat::mix_columns(half.into());
    }
    state
}
