//! Sealing one step of many segments at once, and unsealing many steps of one.

use std::mem::swap;
use std::ops::Range;

use super::masks::{States, masked};
use super::roots;
use super::vector::Vector;
use super::window::{STEPS, Window, prefetch};
use crate::backend::Lane;
use crate::mix::mix;
use crate::{Graph, Key, Label};

/// Seals these segments, taking each step's roots with `forward`. It is given whole [`States`] of
/// labels, in which spare ones repeat the last segment's.
#[inline(always)]
pub(super) fn seal<S: States>(
    graph: &Graph,
    lanes: &mut [Lane],
    steps: Range<u64>,
    forward: impl Fn(&mut [Label]) -> bool,
) {
    let mut labels = vec![Label::default(); lanes.len().next_multiple_of(S::LABELS)];
    for step in steps {
        for (labels, lanes) in labels.chunks_exact_mut(S::LABELS).zip(lanes.chunks(S::LABELS)) {
            let masked = masked::<S>(graph, step, lanes);
            for (index, label) in labels.iter_mut().enumerate() {
                *label = masked.label(index);
            }
        }
        lanes.iter().for_each(|lane| prefetch(graph, step + 1, lane.labels));
        forward(&mut labels);
        for (lane, label) in lanes.iter_mut().zip(&labels) {
            lane.labels[graph.position(step)] = *label;
        }
    }
}

/// Undoes a window of steps at a time: first their roots, `N` vectors at once, and then their masks.
#[inline(always)]
pub(super) fn unseal<S: States, V: Vector, const N: usize>(
    graph: &Graph,
    key: &Key,
    labels: &mut [Label],
    steps: u64,
) {
    let keys = S::gather(|_| key.bytes());
    let mut masked = [Label::default(); STEPS];
    let (mut window, mut next) = (&mut Window::default(), &mut Window::default());
    next.move_to(graph, steps - STEPS as u64, labels);
    for first in (0..steps / STEPS as u64).rev().map(|index| index * STEPS as u64) {
        swap(&mut window, &mut next);
        next.move_to(graph, first.wrapping_sub(STEPS as u64), labels);
        let position = graph.position(first);
        let sealed = labels[position..][..STEPS].chunks_exact(N * V::LANES);
        for (sealed, masked) in sealed.zip(masked.chunks_exact_mut(N * V::LANES)) {
            roots::backward::<V, N>(sealed, masked);
        }
        // From the last, since a step reads the sealed labels before it.
        for at in (0..STEPS / S::LABELS).rev().map(|index| index * S::LABELS) {
            let masks = mix(
                keys.numbered(first + at as u64, 1),
                #[inline(always)]
                |parent| {
                    next.prefetch(labels, at..at + S::LABELS, parent);
                    // SAFETY: the window was moved over these labels.
                    S::gather(|step| unsafe { window.parent(labels, at + step, parent) })
                },
            );
            let plain = masks.xor(S::gather(|step| &masked[at + step]));
            for (step, label) in labels[position + at..][..S::LABELS].iter_mut().enumerate() {
                *label = plain.label(step);
            }
        }
    }
}
