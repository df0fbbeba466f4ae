//! Picking nodes by a beacon: always three operators, and three regions whenever three have room.

use std::sync::Arc;

use proof::Dice;
use protocol::{NodeId, Profile, PublicKey, REPLICAS};

use crate::Ledger;
use crate::state::{Avoided, Node, PoolOf};

/// An operator with nodes in several regions can lead a draw into a corner that another avoids.
const DRAWS_FOR_THREE_REGIONS: usize = 16;
/// The fee for opening a sector doubles `FEE_DOUBLINGS` times over this many percent of all nodes'
/// replicas, which end at the fill limit.
const CROWDED_SPAN_PERCENT: u64 = 20;
const FEE_DOUBLINGS: u64 = 8;
/// After a change of seal, nodes have this window and the next to make pads with the new one.
const WINDOWS_TO_MAKE_PADS: u32 = 2;
/// However short windows are, a new node has this long to offer its first pad.
const LEAST_MS_TO_MAKE_PADS: u128 = 30_000;
/// A payer may have one in this many of the nodes left out of a draw, and so cannot choose its own.
/// One region may be larger, since two of a sector's three nodes are outside it anyway.
const AVOIDABLE_PARTS: usize = 3;
/// Random tries, before a draw looks at every choice.
const QUICK_DRAWS: usize = 8;

/// What placement needs to know of a node.
#[derive(Clone)]
pub(super) struct Host {
    pub(super) id: NodeId,
    operator: PublicKey,
    region: Arc<str>,
    room_segments: u64,
    pub(super) dealt: u64,
    pub(super) pledged: u64,
    pub(super) is_resting: bool,
}

/// How far apart from a sector's other nodes a new one is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Apart {
    InRegionToo,
    ByOperator,
}

impl Host {
    pub(super) fn suits(&self, segments: u32, others: &[Host], apart: Apart) -> bool {
        self.room_segments >= segments.into()
            && others.iter().all(|other| {
                other.operator != self.operator
                    && (apart == Apart::ByOperator || other.region != self.region)
            })
    }
}

impl Apart {
    /// The furthest apart that any of `hosts` is.
    pub(super) fn best<'a>(
        hosts: impl Iterator<Item = &'a Host> + Clone,
        segments: u32,
        others: &[Host],
    ) -> Option<Self> {
        let possible =
            |&apart: &Self| hosts.clone().any(|host| host.suits(segments, others, apart));
        [Self::InRegionToo, Self::ByOperator].into_iter().find(possible)
    }
}

/// One of the `choices` that suit, each as likely as any other.
pub(super) fn draw<'a, T>(
    dice: &mut Dice,
    choices: &'a [T],
    suits: impl Fn(&T) -> bool,
) -> Option<&'a T> {
    let mut any = |count: usize| dice.below(count.max(1) as u64) as usize;
    let quick = (0..QUICK_DRAWS).find_map(|_| choices.get(any(choices.len())).filter(|c| suits(c)));
    quick.or_else(|| {
        let suited: Vec<_> = choices.iter().filter(|choice| suits(choice)).collect();
        suited.get(any(suited.len())).copied()
    })
}

impl Ledger {
    pub(super) fn host(&self, id: NodeId) -> Host {
        self.host_after_freeing(id, 0)
    }

    /// The same, if that node could use the room of so many segments that it has.
    pub(super) fn host_after_freeing(&self, id: NodeId, segments: u64) -> Host {
        let node = &self.tables.nodes[id];
        let room_segments = match self.is_outdated(id) {
            true => 0,
            false => node.room_after_freeing(segments, self.profile()),
        };
        Host {
            id,
            operator: node.operator,
            region: node.region.clone(),
            room_segments,
            dealt: node.dealt,
            pledged: node.pledged,
            is_resting: self.head.tick < node.rests_until,
        }
    }

    /// Every such node that may be given anything.
    pub(super) fn hosts(&self, wanted: impl Fn(&Node) -> bool) -> Vec<Host> {
        let nodes = self.tables.nodes.iter().filter(|(_, node)| wanted(node));
        nodes.map(|(id, _)| self.host(id)).filter(|host| host.room_segments > 0).collect()
    }

    /// How many times the fee a new sector costs. Otherwise short sectors would be a cheap way to
    /// use up every node's replicas. Absent nodes count too, so that an outage raises no price.
    pub(super) fn crowding(&self) -> u64 {
        let (used, nodes) = self.replicas_and_nodes();
        let all = nodes * u64::from(self.profile().node_replicas);
        let limit = self.head.fill_limits.registered_percent;
        let left = limit.saturating_sub(100 * used / all.max(1));
        1 << (FEE_DOUBLINGS * CROWDED_SPAN_PERCENT.saturating_sub(left) / CROWDED_SPAN_PERCENT)
    }

    /// How many replicas have been promised, and how many nodes have not left.
    pub(super) fn replicas_and_nodes(&self) -> (u64, u64) {
        let staying = self.tables.nodes.iter().filter(|(_, node)| !node.has_left());
        staying.fold((0, 0), |(replicas, nodes), (_, node)| {
            (replicas + u64::from(node.promised_replicas), nodes + 1)
        })
    }

    /// Whether a new sector would leave this node's repair reserve free.
    pub(super) fn is_below_fill_limit(&self, node: &Node) -> bool {
        let Profile { node_replicas, sector_segments: segments, .. } = *self.profile();
        let limit = u128::from(self.head.fill_limits.present_percent);
        let fits = |used: u64, all: u64| 100 * u128::from(used) <= limit * u128::from(all);
        fits(u64::from(node.promised_replicas) + 1, node_replicas.into())
            && fits(node.promised_segments + u64::from(segments), node.usable(self.profile()))
    }

    /// The nodes for a new sector, and the index of its seal. Just after a change of seal, it gets
    /// the previous one if only that can be written to at once.
    pub(super) fn pick_nodes_and_seal(
        &self,
        dice: &mut Dice,
        avoided: &Avoided,
    ) -> Option<([NodeId; REPLICAS], u32)> {
        let seals = &self.head.seals;
        let mut pick =
            |seal: usize| Some((self.pick_nodes(dice, &seals[seal], avoided)?, seal as u32));
        let have_pads = |(nodes, seal): &([NodeId; REPLICAS], u32)| {
            nodes.iter().all(|&node| self.has_free_pad(node, &seals[*seal as usize]))
        };
        let latest = pick(seals.len() - 1)?;
        let is_changing = self.head.window < self.head.seal_changed.after(WINDOWS_TO_MAKE_PADS);
        let previous = seals.len().checked_sub(2).filter(|_| is_changing && !have_pads(&latest));
        previous.and_then(pick).filter(have_pads).or(Some(latest))
    }

    /// The nodes for a new sector, if three operators have room outside the repair reserve. A node
    /// that lends no pads could take no upload, so it is drawn only if there is no place without it.
    /// The same goes for those that are `avoided`.
    fn pick_nodes(
        &self,
        dice: &mut Dice,
        seal: &seal::Params,
        avoided: &Avoided,
    ) -> Option<[NodeId; REPLICAS]> {
        let hosts = self.hosts(|node| self.is_below_fill_limit(node));
        let mut usable = hosts.clone();
        usable.retain(|host| !self.has_rules_11() || !self.lends_no_pads(host.id));
        let fewest = usable.len() - usable.len().div_ceil(AVOIDABLE_PARTS);
        usable.retain(|host| avoided.region.as_ref() != Some(&host.region));
        let named = avoided.nodes.iter().filter(|&&id| usable.iter().any(|host| host.id == id));
        let heeded = Vec::from_iter(named.take(usable.len().saturating_sub(fewest)));
        usable.retain(|host| !heeded.contains(&&host.id));
        let picked = self.pick_among(&usable, dice, seal);
        picked.or_else(|| {
            (usable.len() < hosts.len()).then(|| self.pick_among(&hosts, dice, seal))?
        })
    }

    /// Whether a node has taken back all its pads, or has had time to offer one and has not.
    fn lends_no_pads(&self, id: NodeId) -> bool {
        let least = LEAST_MS_TO_MAKE_PADS.div_ceil(self.profile().window().as_millis()) as u32;
        let due = self.tables.nodes[id].joined.after(WINDOWS_TO_MAKE_PADS.max(least));
        self.tables.pads.get(PoolOf(id)).map_or(due <= self.head.window, |it| it.pads.is_empty())
    }

    /// Nodes with a free pad come first, but never at the cost of a third region.
    fn pick_among(
        &self,
        hosts: &[Host],
        dice: &mut Dice,
        seal: &seal::Params,
    ) -> Option<[NodeId; REPLICAS]> {
        let segments = self.profile().sector_segments;
        let with_pads: Vec<_> =
            hosts.iter().filter(|host| self.has_free_pad(host.id, seal)).cloned().collect();
        let mut picked = Vec::new();
        for _ in 0..DRAWS_FOR_THREE_REGIONS {
            picked.clear();
            let mut three_regions = true;
            for _ in 0..REPLICAS {
                let apart = Apart::best(hosts.iter(), segments, &picked)?;
                let suits = |host: &Host| host.suits(segments, &picked, apart);
                let choices = if with_pads.iter().any(suits) { &with_pads } else { hosts };
                let host = draw(dice, choices, suits)?;
                picked.push(host.clone());
                three_regions &= apart == Apart::InRegionToo;
            }
            if three_regions {
                break;
            }
        }
        Some(std::array::from_fn(|seat| picked[seat].id))
    }
}
