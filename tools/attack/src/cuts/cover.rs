//! Valiant's cut: a few labels that between them touch every short edge past one place.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use crate::Graph;

/// Steps whose labels, if kept, make every path past step `place` jump more than `reach` steps.
pub(super) fn cover(graph: &Graph, place: usize, reach: usize) -> Vec<usize> {
    touch_all(edges_past(graph, place, reach))
}

/// Each parent before `place` with its child from there on, if they are at most `reach` apart.
pub(super) fn edges_past(
    graph: &Graph,
    place: usize,
    reach: usize,
) -> impl Iterator<Item = (usize, usize)> {
    (place..place + reach).flat_map(move |child| {
        let backs = graph.distances(child).iter().map(|&back| back as usize);
        let parents = backs
            .filter(move |&back| back <= reach)
            .filter_map(move |back| child.checked_sub(back));
        parents.filter(move |&parent| parent < place).map(move |parent| (parent, child))
    })
}

/// Few steps, in order, among which every one of these edges has an end.
pub(super) fn touch_all(edges: impl Iterator<Item = (usize, usize)>) -> Vec<usize> {
    let mut neighbours = BTreeMap::<usize, BTreeSet<usize>>::new();
    for (parent, child) in edges {
        neighbours.entry(parent).or_default().insert(child);
        neighbours.entry(child).or_default().insert(parent);
    }
    // Spare the end with the fewest edges, by keeping all its neighbours. On a forest that is exact.
    let by_degree = neighbours.iter().map(|(&end, others)| Reverse((others.len(), end)));
    let mut by_degree: BinaryHeap<_> = by_degree.collect();
    let mut cover = Vec::new();
    while let Some(Reverse((_, spared))) = by_degree.pop() {
        for kept in neighbours.remove(&spared).unwrap_or_default() {
            cover.push(kept);
            for end in neighbours.remove(&kept).unwrap_or_default() {
                if let Some(others) = neighbours.get_mut(&end) {
                    others.remove(&kept);
                    by_degree.push(Reverse((others.len(), end)));
                }
            }
        }
    }
    cover.sort_unstable();
    cover
}
