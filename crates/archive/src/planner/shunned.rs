//! The nodes that the ledger goes on drawing, although this gateway cannot upload to them.
//!
//! Verifiers may reach a node that we cannot. If it is alone in its region, it is in every new sector
//! until we ask for sectors without it. That can cost those their third region, so we ask late, and
//! go on probing the node in order to stop at once.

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

pub(super) struct Shunned {
    failing: BTreeMap<PublicKey, Failing>,
    longest_silence: Duration,
    /// After this long a shunned node is also drawn again, since it may have a new address.
    longest_without_pads: Duration,
}

/// A node whose probes have shown no free pad.
struct Failing {
    since: Duration,
    silent_since: Option<Duration>,
    probed: Duration,
    /// With the time at which that ends.
    shunned: Option<(Peer, Duration)>,
}

impl Shunned {
    pub(super) fn new(profile: &Profile) -> Self {
        Self {
            failing: BTreeMap::new(),
            longest_silence: LEAST_SILENCE.max(profile.deadline() * SILENT_DEADLINES),
            longest_without_pads: LEAST_TIME_WITHOUT_PADS.max(2 * profile.window()),
        }
    }

    /// `has_pads` is `None` if the node did not answer.
    pub(super) fn probed(&mut self, key: PublicKey, has_pads: Option<bool>, now: Duration) {
        self.failing.retain(|_, node| {
            node.shunned.take_if(|(_, until)| *until <= now);
            now < node.probed + MEMORY
        });
        if has_pads == Some(true) {
            self.failing.remove(&key);
            return;
        }
        let new = Failing { since: now, silent_since: None, probed: now, shunned: None };
        let node = self.failing.entry(key).or_insert(new);
        node.probed = now;
        node.silent_since = has_pads.is_none().then(|| node.silent_since.unwrap_or(now));
    }

    /// Whether a node has been of no use for longer than an outage or an overload explains.
    pub(super) fn is_useless(&self, key: &PublicKey) -> bool {
        self.failing.get(key).is_some_and(|node| {
            node.since + self.longest_without_pads <= node.probed
                || node.silent_since.is_some_and(|at| at + self.longest_silence <= node.probed)
        })
    }

    /// Notes that the ledger has put a new sector on this node.
    pub(super) fn drawn(&mut self, peer: &Peer, now: Duration) {
        if self.is_useless(&peer.key) {
            let shunned = Some((peer.clone(), now + self.longest_without_pads));
            self.failing.entry(peer.key).and_modify(|node| node.shunned = shunned);
        }
    }

    pub(super) fn nodes(&self) -> impl Iterator<Item = &Peer> {
        let shunned = self.failing.values().filter_map(|node| Some(&node.shunned.as_ref()?.0));
        shunned.filter(|peer| self.is_useless(&peer.key)).take(MAX_AVOIDED_NODES)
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
}
