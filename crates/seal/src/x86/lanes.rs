//! Sealing one step of many segments at once, and unsealing many steps of one.

use std::mem::swap;
use std::ops::Range;

use super::masks::{States, masked};
use super::roots;
use super::vector::Vector;
use super::window::{STEPS, Window, prefetch};
use crate::lanes::Lanes;
use crate::mix::mix;
use crate::{Graph, Key, Label};

/// Seals these lanes, which are whole [`States`], taking each step's roots with `forward`.
#[inline(always)]
pub(super) fn seal<S: States>(
    graph: &Graph,
    lanes: &mut Lanes,
    steps: Range<u64>,
    forward: impl Fn(&mut [Label]) -> bool,
) {
    for step in steps {
        let position = graph.position(step);
        for first in (0..lanes.width()).step_by(S::LABELS) {
            let masked = masked::<S>(graph, step, lanes, first);
            let labels = &mut lanes.row_mut(position)[first..][..S::LABELS];
            for (index, label) in labels.iter_mut().enumerate() {
                *label = masked.label(index);
            }
        }
        prefetch(graph, step + 1, lanes);
        forward(lanes.row_mut(position));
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
