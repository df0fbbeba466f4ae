//! What the nodes of the open sectors last said of their room, and which have stopped answering.

use std::collections::HashMap;

use protocol::calls::node::{MAX_PROMPT_SEGMENTS, Room};
use protocol::{Peer, PublicKey};

/// One missed probe may be our own fault.
const MISSES_OF_A_LOST_NODE: u32 = 2;
/// No node is believed to have more.
const MAX_NODE_CORES: u32 = 64;

#[derive(Default)]
pub(super) struct Probes(HashMap<PublicKey, Probe>);

#[derive(Default)]
struct Probe {
    /// `None` if the latest probe got no answer.
    room: Option<Room>,
    /// The most that it has said were idle.
    cores: u32,
    misses: u32,
    under_way: bool,
}

impl Probes {
    /// Which of these nodes to probe now. Each answer, or the lack of it, goes to [`Probes::end`].
    /// Other nodes are forgotten, unless a sector that is being opened may have them.
    pub(super) fn begin<'a>(
        &mut self,
        nodes: impl Iterator<Item = &'a Peer>,
        opening: bool,
    ) -> Vec<Peer> {
        let nodes: HashMap<_, _> = nodes.map(|node| (node.key, node)).collect();
        self.0.retain(|key, probe| opening || probe.under_way || nodes.contains_key(key));
        let is_due = |node: &&Peer| {
            !std::mem::replace(&mut self.0.entry(node.key).or_default().under_way, true)
        };
        nodes.into_values().filter(is_due).cloned().collect()
    }

    pub(super) fn end(&mut self, node: PublicKey, room: Option<Room>) {
        let probe = self.0.entry(node).or_default();
        let misses = if room.is_some() { 0 } else { probe.misses.saturating_add(1) };
        let idle_cores = room.map_or(0, |room| room.prompt_segments.min(MAX_NODE_CORES));
        *probe = Probe { room, cores: probe.cores.max(idle_cores), misses, under_way: false };
    }

    /// Guesses at these nodes' room, until the next probe. Bulk has a queue of its own at a node.
    pub(super) fn appended(&mut self, nodes: &[Peer], segments: usize) {
        for node in nodes {
            let Some(Probe { room: Some(room), .. }) = self.0.get_mut(&node.key) else { continue };
            room.segments = room.segments.saturating_sub(segments as u32);
            if segments > MAX_PROMPT_SEGMENTS {
                room.segments = room.segments.max(MAX_PROMPT_SEGMENTS as u32);
            } else {
                room.prompt_segments = room.prompt_segments.saturating_sub(segments as u32);
            }
        }
    }

    /// The least room of these nodes, if they all answer.
    pub(super) fn least_room(&self, nodes: &[Peer]) -> Option<Room> {
        let ample = Room { prompt_segments: u32::MAX, segments: u32::MAX };
        nodes.iter().try_fold(ample, |least, node| {
            let room = self.0.get(&node.key)?.room?;
            let prompt_segments = least.prompt_segments.min(room.prompt_segments);
            Some(Room { prompt_segments, segments: least.segments.min(room.segments) })
        })
    }

    /// The cores of all the nodes that answer.
    pub(super) fn cores(&self) -> usize {
        self.answering().map(|probe| probe.cores as usize).sum()
    }

    /// How many of those they say are idle.
    pub(super) fn idle_cores(&self) -> usize {
        let rooms = self.0.values().filter_map(|probe| probe.room);
        rooms.map(|room| room.prompt_segments.min(MAX_NODE_CORES) as usize).sum()
    }

    /// Whether one of these nodes has stopped answering.
    pub(super) fn has_lost(&self, nodes: &[Peer]) -> bool {
        self.most_misses(nodes) >= MISSES_OF_A_LOST_NODE
    }

    /// Whether one of these nodes missed a probe while most answer, so that the fault is not ours.
    pub(super) fn suspects(&self, nodes: &[Peer]) -> bool {
        self.most_misses(nodes) > 0 && 2 * self.answering().count() > self.0.len()
    }

    fn most_misses(&self, nodes: &[Peer]) -> u32 {
        let probes = nodes.iter().filter_map(|node| self.0.get(&node.key));
        probes.map(|probe| probe.misses).max().unwrap_or(0)
    }

    fn answering(&self) -> impl Iterator<Item = &Probe> {
        self.0.values().filter(|probe| probe.room.is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_miss_is_held_against_a_node_only_while_most_others_answer() {
        let nodes = [1, 2, 3].map(|n| Peer { key: PublicKey([n; 32]), address: String::new() });
        let (mut probes, room) = (Probes::default(), Room { prompt_segments: 4, segments: 9 });
        nodes.iter().for_each(|node| probes.end(node.key, Some(room)));
        probes.end(nodes[0].key, None);
        assert!(probes.suspects(&nodes) && !probes.suspects(&nodes[1..]));
        probes.appended(&nodes, 1);
        assert_eq!((probes.cores(), probes.idle_cores()), (8, 6));
        probes.end(nodes[1].key, None);
        assert!(!probes.suspects(&nodes) && !probes.has_lost(&nodes));
        probes.end(nodes[1].key, None);
        assert!(probes.has_lost(&nodes));
    }
}
