//! What the gateway knows of its sectors' nodes: whether they answer, how many pads they have free,
//! and which have lately held up a batch. The ledger cannot punish that, since it cannot tell what
//! they were sent, so their sectors are used last.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use protocol::{Peer, PublicKey};

use super::timing::observe;

const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// A node that leaves a probe unanswered for this long is taken to be down until it answers.
const SILENCE: Duration = Duration::from_millis(750);
/// If all nodes are slow, it has this many times as long as probes typically take.
const SILENCE_FACTOR: u32 = 4;
/// How long a node is avoided after holding up one batch. It doubles with each in a row.
const FIRST_PENALTY: Duration = Duration::from_secs(1);
const MAX_DOUBLINGS: u32 = 8;
/// Large files, bursts and the heaviest tenants leave one in this many of a node's pads to other uploads.
const RESERVE_PARTS: u32 = 4;
/// Under a long load of large files a node never shows all its pads. It is still taken to own this many, if it once did.
const REMEMBERED_PADS: u32 = 16;

pub(super) struct Nodes {
    known: BTreeMap<PublicKey, Node>,
    /// How long the most free pads that a node has had is taken for the number that it owns.
    memory: Duration,
    typical_probe: Duration,
    /// Those that hold up a batch at this moment.
    pub(super) laggards: BTreeSet<PublicKey>,
}

#[derive(Default)]
struct Node {
    health: Health,
    /// A sector can use only the pads of its own seal, and after a change a node has two kinds.
    pads: HashMap<seal::Params, Stock>,
    /// When a large file last took one of its pads.
    loaded_at: Option<Duration>,
    probing_since: Option<Duration>,
    next_probe: Duration,
    strikes: u32,
    avoided_until: Duration,
}

#[derive(Default, Clone, Copy)]
struct Stock {
    free_pads: u32,
    most_pads: u32,
    most_pads_at: Duration,
}

#[derive(Default, PartialEq)]
enum Health {
    #[default]
    Unknown,
    Up,
    Down,
}

/// Which of a node's free pads a new segment may take.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Pads {
    Any,
    Unreserved,
}

/// What a node is suspected of, and how many strikes that counts for.
#[derive(Clone, Copy)]
pub(super) enum Offence {
    /// It cost a batch a fraction of a second, or one more try.
    Delay = 1,
    /// It cost a sector and several seconds.
    Stall = 5,
}

impl Nodes {
    pub(super) fn new(memory: Duration) -> Self {
        Self {
            known: BTreeMap::new(),
            memory,
            typical_probe: Duration::ZERO,
            laggards: BTreeSet::new(),
        }
    }

    /// Returns those of these nodes that are to be probed now. Any other node is forgotten.
    pub(super) fn begin_probes<'a>(
        &mut self,
        in_use: impl Iterator<Item = &'a Peer>,
        now: Duration,
    ) -> Vec<Peer> {
        let in_use: BTreeMap<_, _> = in_use.map(|peer| (peer.key, peer)).collect();
        self.known.retain(|key, node| {
            in_use.contains_key(key) || node.probing_since.is_some() || now < node.avoided_until
        });
        let mut due = Vec::new();
        for (key, peer) in in_use {
            let node = self.known.entry(key).or_default();
            if node.probing_since.is_none() && node.next_probe <= now {
                node.probing_since = Some(now);
                node.next_probe = now + PROBE_INTERVAL;
                due.push(peer.clone());
            }
        }
        due
    }

    pub(super) fn probed(
        &mut self,
        key: PublicKey,
        free_pads: Option<Vec<(seal::Params, u32)>>,
        now: Duration,
    ) {
        let node = self.known.entry(key).or_default();
        if let Some(since) = node.probing_since.take().filter(|_| free_pads.is_some()) {
            observe(&mut self.typical_probe, now - since);
        }
        node.health = if free_pads.is_some() { Health::Up } else { Health::Down };
        let Some(free_pads) = free_pads else {
            return node.pads.values_mut().for_each(|stock| stock.free_pads = 0);
        };
        let is_busy = node.loaded_at.is_some_and(|at| now <= at + self.memory);
        let count = |(seal, free_pads)| {
            let mut stock = Stock { free_pads, ..node.stock(&seal) };
            if free_pads >= stock.most_pads || stock.most_pads_at + self.memory < now {
                let remembered = if is_busy { stock.most_pads.min(REMEMBERED_PADS) } else { 0 };
                stock.most_pads = free_pads.max(remembered);
                stock.most_pads_at = now;
            }
            (seal, stock)
        };
        node.pads = free_pads.into_iter().map(count).collect();
    }

    /// Sends a node nothing until its next probe. If it has just died, a batch would otherwise use up
    /// its tries on that node's other sectors within milliseconds.
    pub(super) fn doubt(&mut self, key: PublicKey) {
        if let Some(node) = self.known.get_mut(&key).filter(|node| node.health == Health::Up) {
            node.health = Health::Unknown;
        }
    }

    /// Counts pads as taken, until the node's next probe.
    pub(super) fn take_pads(&mut self, key: PublicKey, seal: &seal::Params, count: u32) {
        if let Some(stock) = self.known.get_mut(&key).and_then(|node| node.pads.get_mut(seal)) {
            stock.free_pads = stock.free_pads.saturating_sub(count);
        }
    }

    /// Counts all of them as taken.
    pub(super) fn found_no_pad(&mut self, key: PublicKey) {
        let stocks = self.known.get_mut(&key).into_iter().flat_map(|node| node.pads.values_mut());
        stocks.for_each(|stock| stock.free_pads = 0);
    }

    /// Notes that a large file has taken a pad, so that few free ones do not mean that it owns few.
    pub(super) fn note_load(&mut self, key: PublicKey, now: Duration) {
        self.known.entry(key).and_modify(|node| node.loaded_at = Some(now));
    }

    pub(super) fn blame(&mut self, key: PublicKey, offence: Offence, now: Duration) {
        let node = self.known.entry(key).or_default();
        node.strikes = node.strikes.saturating_add(offence as u32);
        node.avoided_until = now + FIRST_PENALTY * (1 << (node.strikes - 1).min(MAX_DOUBLINGS));
    }

    pub(super) fn forgive(&mut self, key: PublicKey) {
        self.known.entry(key).and_modify(|node| {
            node.strikes = 0;
            node.avoided_until = Duration::ZERO;
        });
    }

    pub(super) fn are_up(&self, peers: &[Peer], now: Duration) -> bool {
        self.all(peers, |node| node.health == Health::Up && !self.is_down(node, now))
    }

    /// Unlike the opposite of [`Nodes::are_up`], this is false while first probes are under way.
    pub(super) fn any_is_down(&self, peers: &[Peer], now: Duration) -> bool {
        peers
            .iter()
            .filter_map(|peer| self.known.get(&peer.key))
            .any(|node| self.is_down(node, now))
    }

    /// Whether a probe is out for longer than usual, which is the first sign of a failure.
    pub(super) fn any_is_overdue(&self, peers: &[Peer], now: Duration) -> bool {
        let usual = self.typical_probe + PROBE_INTERVAL / 2;
        !self.all(peers, |node| node.probing_since.is_none_or(|at| now < at + usual))
    }

    /// Whether a node has left a probe unanswered for far longer than usual, which is the second sign.
    pub(super) fn is_quiet(&self, key: &PublicKey, now: Duration) -> bool {
        self.known.get(key).is_some_and(|node| self.is_node_quiet(node, now))
    }

    /// Whether a node holds up a batch or a probe at this moment.
    pub(super) fn is_suspect(&self, key: &PublicKey, now: Duration) -> bool {
        self.laggards.contains(key) || self.is_quiet(key, now)
    }

    pub(super) fn any_is_quiet(&self, now: Duration) -> bool {
        self.known.values().any(|node| self.is_node_quiet(node, now))
    }

    fn is_node_quiet(&self, node: &Node, now: Duration) -> bool {
        let long = self.typical_probe * 2 + PROBE_INTERVAL;
        node.health == Health::Down || node.probing_since.is_some_and(|at| at + long <= now)
    }

    /// When the probe that is under way was sent.
    pub(super) fn probing_since(&self, key: &PublicKey) -> Option<Duration> {
        self.known.get(key)?.probing_since
    }

    /// Whether a node is down, if its probe may have waited so long behind our other traffic.
    pub(super) fn is_down_despite(&self, key: &PublicKey, delay: Duration, now: Duration) -> bool {
        self.known.get(key).is_some_and(|node| self.is_down(node, now.saturating_sub(delay)))
    }

    /// If most nodes seem to be down, the fault is more likely our own.
    pub(super) fn most_are_up(&self, now: Duration) -> bool {
        2 * self.known.values().filter(|node| self.is_down(node, now)).count() < self.known.len()
    }

    /// The most strikes of those of these nodes that are being avoided.
    pub(super) fn strikes(&self, peers: &[Peer], now: Duration) -> u32 {
        let nodes = peers.iter().filter_map(|peer| self.known.get(&peer.key));
        nodes.filter(|it| now < it.avoided_until).map(|it| it.strikes).max().unwrap_or(0)
    }

    pub(super) fn have(&self, peers: &[Peer], seal: &seal::Params, pads: Pads) -> bool {
        self.all(peers, |node| node.stock(seal).has(pads))
    }

    /// Whether their reserves can do without a pad that is lent. A node with too few pads for a
    /// reserve may have lent them all to unused lanes, and would then never show a free one.
    pub(super) fn have_whole_reserves(&self, peers: &[Peer], seal: &seal::Params) -> bool {
        self.all(peers, |node| {
            node.stock(seal).has(Pads::Unreserved) || node.stock(seal).reserve() == 0
        })
    }

    /// The fewest free pads that any of these nodes has.
    pub(super) fn fewest_pads(&self, peers: &[Peer], seal: &seal::Params) -> u32 {
        let nodes = peers.iter().filter_map(|peer| self.known.get(&peer.key));
        nodes.map(|node| node.stock(seal).free_pads).min().unwrap_or(0)
    }

    /// The free pads of all these nodes together.
    pub(super) fn total_pads(&self, peers: &[Peer], seal: &seal::Params) -> u64 {
        let nodes = peers.iter().filter_map(|peer| self.known.get(&peer.key));
        nodes.map(|node| u64::from(node.stock(seal).free_pads)).sum()
    }

    /// How many nodes the open sectors are on.
    pub(super) fn count(&self) -> usize {
        self.known.len()
    }

    fn is_down(&self, node: &Node, now: Duration) -> bool {
        let silence = SILENCE.max(self.typical_probe * SILENCE_FACTOR);
        node.health == Health::Down || node.probing_since.is_some_and(|at| at + silence <= now)
    }

    fn all(&self, peers: &[Peer], test: impl Fn(&Node) -> bool) -> bool {
        peers.iter().all(|peer| self.known.get(&peer.key).is_some_and(&test))
    }
}

impl Stock {
    fn has(&self, pads: Pads) -> bool {
        match pads {
            Pads::Any => self.free_pads > 0,
            Pads::Unreserved => self.free_pads > self.reserve(),
        }
    }

    fn reserve(&self) -> u32 {
        self.most_pads / RESERVE_PARTS
    }
}

impl Node {
    fn stock(&self, seal: &seal::Params) -> Stock {
        self.pads.get(seal).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reserve_outlasts_a_long_load_but_not_the_loss_of_the_pads() {
        let window = Duration::from_secs(60);
        let peers = [Peer { key: PublicKey([0; 32]), address: String::new() }];
        let seal = seal::Params::RIG;
        let mut nodes = Nodes::new(window);
        let mut is_unreserved = |free_pads, second| {
            nodes.probed(peers[0].key, Some(vec![(seal, free_pads)]), Duration::from_secs(second));
            let is_unreserved = nodes.have(&peers, &seal, Pads::Unreserved);
            if is_unreserved {
                nodes.note_load(peers[0].key, Duration::from_secs(second));
            }
            is_unreserved
        };
        // A large file takes each pad that it may, as soon as the node has freed it.
        let mut free_pads = 64;
        for second in 0..1000 {
            while is_unreserved(free_pads, second) {
                free_pads -= 1;
            }
            assert!(free_pads >= REMEMBERED_PADS / RESERVE_PARTS, "after {second} s");
            free_pads += 1;
        }
        assert!((1000..1200).any(|second| is_unreserved(2, second)));
    }
}
