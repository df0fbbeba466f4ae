//! The nodes that the ledger goes on drawing, although this gateway cannot upload to them.
//!
//! Verifiers may reach a node that we cannot. If it is alone in its region, it is in every new sector
//! until we ask for sectors without it. That can cost those their third region, so we ask late, and
//! go on probing the node in order to stop at once.
//!
//! A node may also answer every probe and fail every batch. Only another batch can show that it has
//! recovered, so it is left out for a time that grows with that for which it has failed.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::{MAX_AVOIDED_NODES, Peer, Profile, PublicKey};

/// The ledger needs this long, and a few deadlines, to notice by itself that a node has died.
const LEAST_SILENCE: Duration = Duration::from_secs(10);
const SILENT_DEADLINES: u32 = 3;
/// A busy node frees some pad within two windows, and within this long if they are short.
const LEAST_TIME_WITHOUT_PADS: Duration = Duration::from_secs(60);
/// A node that has not been probed for this long may have been well meanwhile.
const MEMORY: Duration = Duration::from_secs(15);
/// A node is useless once it has spoilt so many lanes in a row, over as long as it may be silent.
const SPOILT_LANES: u32 = 3;
/// It stays so for this many times as long as that took.
const PENALTY_FACTOR: u32 = 4;

pub(super) struct Shunned {
    failing: BTreeMap<PublicKey, Failing>,
    spoilers: BTreeMap<PublicKey, Spoiler>,
    /// The useless nodes that have been drawn, with the time at which we stop naming each.
    named: BTreeMap<PublicKey, (Peer, Duration)>,
    /// When the latest probe of any node ended.
    probed: Duration,
    patience: Patience,
}

/// How long a node may be of no use, before an outage or an overload no longer explains it.
#[derive(Clone, Copy)]
pub(super) struct Patience {
    pub(super) silence: Duration,
    /// After this long a shunned node is also drawn again, since it may have a new address.
    pub(super) without_pads: Duration,
}

/// A node whose probes have shown no free pad.
struct Failing {
    since: Duration,
    silent_since: Option<Duration>,
    probed: Duration,
}

/// A node that has spoilt lanes since it last helped to save a batch.
struct Spoiler {
    lanes: u32,
    first: Duration,
    last: Duration,
}

impl Patience {
    pub(super) fn new(profile: &Profile) -> Self {
        Self {
            silence: LEAST_SILENCE.max(profile.deadline() * SILENT_DEADLINES),
            without_pads: LEAST_TIME_WITHOUT_PADS.max(2 * profile.window()),
        }
    }
}

impl Shunned {
    pub(super) fn new(patience: Patience) -> Self {
        let (failing, spoilers, named, probed) = Default::default();
        Self { failing, spoilers, named, probed, patience }
    }

    /// `has_pads` is `None` if the node did not answer.
    pub(super) fn probed(&mut self, key: PublicKey, has_pads: Option<bool>, now: Duration) {
        self.probed = now;
        self.failing.retain(|_, node| now < node.probed + MEMORY);
        self.spoilers.retain(|_, node| now < node.last + 2 * self.patience.without_pads);
        self.named.retain(|_, (_, until)| now < *until);
        if has_pads == Some(true) {
            self.failing.remove(&key);
        } else {
            let new = Failing { since: now, silent_since: None, probed: now };
            let node = self.failing.entry(key).or_insert(new);
            node.probed = now;
            node.silent_since = has_pads.is_none().then(|| node.silent_since.unwrap_or(now));
        }
        if !self.is_useless(&key) {
            self.named.remove(&key);
        }
    }

    /// For a probe that has just failed, perhaps only after a long wait.
    pub(super) fn was_silent_since(&mut self, key: &PublicKey, asked: Duration) {
        if let Some(since) = self.failing.get_mut(key).and_then(|it| it.silent_since.as_mut()) {
            *since = asked.min(*since);
        }
    }

    pub(super) fn spoilt_a_lane(&mut self, key: PublicKey, now: Duration) {
        let node = self.spoilers.entry(key).or_insert(Spoiler { lanes: 0, first: now, last: now });
        (node.lanes, node.last) = (node.lanes.saturating_add(1), now);
    }

    pub(super) fn saved_a_batch(&mut self, key: &PublicKey) {
        self.spoilers.remove(key);
    }

    /// Whether a node has been of no use for longer than an outage or an overload explains.
    pub(super) fn is_useless(&self, key: &PublicKey) -> bool {
        // With no pad it can spoil no more lanes, and it did not run out by being busy.
        let has_spoilt = self.spoilers.get(key).is_some_and(|it| it.lanes >= SPOILT_LANES);
        let patience = if has_spoilt { self.patience.silence } else { self.patience.without_pads };
        let lacks_pads = |node: &Failing| node.since + patience <= node.probed;
        self.failing.get(key).is_some_and(lacks_pads) || self.is_silent(key) || self.spoils(key)
    }

    /// Whether it is useless because it does not answer.
    pub(super) fn is_silent(&self, key: &PublicKey) -> bool {
        self.failing.get(key).is_some_and(|node| {
            node.silent_since.is_some_and(|at| at + self.patience.silence <= node.probed)
        })
    }

    /// The nodes that are useless because they spoil every lane.
    pub(super) fn spoilers(&self) -> impl Iterator<Item = PublicKey> {
        self.spoilers.keys().copied().filter(|key| self.spoils(key))
    }

    fn spoils(&self, key: &PublicKey) -> bool {
        self.spoilers.get(key).is_some_and(|&Spoiler { lanes, first, last }| {
            let penalty = ((last - first) * PENALTY_FACTOR).min(self.patience.without_pads);
            lanes >= SPOILT_LANES
                && first + self.patience.silence <= last
                && self.probed < last + penalty
        })
    }

    /// Notes that the ledger has put a new sector on this node, and says whether it was named already.
    pub(super) fn drawn(&mut self, peer: &Peer, now: Duration) -> bool {
        let until = now + self.patience.without_pads;
        self.is_useless(&peer.key) && self.named.insert(peer.key, (peer.clone(), until)).is_some()
    }

    pub(super) fn nodes(&self) -> impl Iterator<Item = &Peer> {
        let named = self.named.values().map(|(peer, _)| peer);
        named.filter(|peer| self.is_useless(&peer.key)).take(MAX_AVOIDED_NODES)
    }
}

#[cfg(test)]
mod tests {
    use protocol::{Credits, SectorId, Tick};

    use super::*;
    use crate::planner::{Command, Event, Planner};

    const LONE_NODE: PublicKey = PublicKey([9; 32]);

    /// Runs a planner beside a ledger that puts the lone node in every sector, unless it is shunned.
    fn run(planner: &mut Planner, seconds: std::ops::Range<u64>, is_cut: bool) {
        let seal = Profile::rig().seal;
        let peer = |key| Peer { key, address: String::new() };
        for step in 10 * seconds.start..10 * seconds.end {
            let now = Duration::from_millis(100 * step);
            for (id, command) in (1000 * step..).zip(planner.poll(now)) {
                let event = match command {
                    Command::Probe(Peer { key: node, .. }) => {
                        let is_reached = !is_cut || node != LONE_NODE;
                        Event::Probed { node, free_pads: is_reached.then(|| vec![(seal, 8)]) }
                    }
                    Command::OpenSector => {
                        let mut keys = [0, 1, 2].map(|number| PublicKey([number; 32]));
                        if !planner.shunned().contains(&LONE_NODE) {
                            keys[2] = LONE_NODE;
                        }
                        Event::Opened { sector: SectorId(id), nodes: keys.map(peer).into(), seal }
                    }
                    Command::OpenLane { lane, .. } => Event::LaneOpened(lane, Ok(())),
                    _ => continue,
                };
                planner.handle(event, now);
            }
        }
    }

    #[test]
    fn a_node_that_only_the_gateway_cannot_reach_is_left_out_until_it_answers() {
        let mut planner = Planner::new(&Profile::rig());
        planner.handle(Event::MayOpenSectors, Duration::ZERO);
        planner.handle(Event::Ledger { balance: Credits(1 << 60), tick: Tick(0) }, Duration::ZERO);
        run(&mut planner, 0..5, true);
        assert_eq!(planner.shunned(), []);
        run(&mut planner, 5..30, true);
        assert!(planner.is_ready(Duration::from_secs(30)));
        assert_eq!(planner.shunned(), [LONE_NODE]);
        run(&mut planner, 30..31, false);
        assert_eq!(planner.shunned(), []);
    }

    #[test]
    fn a_node_that_has_lost_all_its_pads_by_spoiling_lanes_is_not_waited_for_like_a_busy_one() {
        let patience = Patience::new(&Profile::production());
        let (mut shunned, busy) = (Shunned::new(patience), PublicKey([1; 32]));
        (0..SPOILT_LANES).for_each(|_| shunned.spoilt_a_lane(LONE_NODE, Duration::ZERO));
        for now in (0..=patience.silence.as_secs()).map(Duration::from_secs) {
            assert!(!shunned.is_useless(&LONE_NODE));
            [LONE_NODE, busy].into_iter().for_each(|key| shunned.probed(key, Some(false), now));
        }
        assert!(shunned.is_useless(&LONE_NODE), "uploads wait two windows for its pads");
        assert!(!shunned.is_useless(&busy));
        shunned.probed(LONE_NODE, Some(true), patience.silence);
        assert!(!shunned.is_useless(&LONE_NODE));
    }
}
