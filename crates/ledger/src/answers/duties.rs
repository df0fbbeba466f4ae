//! What the ledger wants of its verifiers: rounds to run and inspections to make.

use proof::{Commitment, Seed, challenge};
use protocol::calls::node::{Challenge, Target};
use protocol::{NodeId, Peer, ReplicaId, RoundId, Scope};

use crate::state::{Place, Purpose};
use crate::{Inspection, Ledger, Round};

/// One node's part in a round.
#[derive(Debug, Clone)]
pub struct Summons {
    /// The node.
    pub node: NodeId,
    /// How to call it.
    pub peer: Peer,
    /// Whether it answered the latest slot.
    pub present: bool,
    /// What to send it.
    pub challenge: Challenge,
    /// What each target's opening must lead to.
    pub commitments: Vec<Commitment>,
}

impl Ledger {
    /// The open rounds, oldest first.
    pub fn rounds(&self) -> impl Iterator<Item = &Round> {
        self.tables.rounds.iter().map(|(_, round)| round)
    }

    /// A round, while it is open.
    pub fn round(&self, id: RoundId) -> Option<&Round> {
        self.tables.rounds.get(id)
    }

    /// The number in the latest `Vote::Started` from this seat.
    pub fn run_of(&self, seat: usize) -> Option<u64> {
        self.head.runs.get(&seat).copied()
    }

    /// Whom a round challenges, and on what, in the order of their ids. The targets are the same
    /// at every height at which the round is open, and `round` must be open in this ledger.
    pub fn summonses(&self, round: &Round, seed: &Seed) -> impl Iterator<Item = Summons> {
        let nodes =
            round.purpose.nodes().map(NodeId).filter(|&node| !self.tables.nodes[node].has_left());
        nodes.map(move |node| {
            let (targets, commitments) =
                self.targets(&round.purpose, node, seed).into_iter().unzip();
            let challenge = Challenge { round: round.opened.round, targets };
            Summons {
                node,
                peer: self.peer(node),
                present: self.is_present(node),
                challenge,
                commitments,
            }
        })
    }

    fn targets(&self, purpose: &Purpose, id: NodeId, seed: &Seed) -> Vec<(Target, Commitment)> {
        let (node, layout) = (&self.tables.nodes[id], self.layout());
        match purpose {
            Purpose::Slot { turn, .. } => {
                let targets = self.picks(node, *turn, seed).into_iter().map(|pick| {
                    let place = Place { node: id, position: pick.position };
                    let sector_id = self.tables.holdings[place].sector;
                    let sector = self.as_window_opened(sector_id);
                    let seat = sector.seat_at(place).expect("a roster lists its window's seats");
                    let (segments, replica) = (sector.segments, seat.replica(sector_id));
                    let leaf = pick.leaf(layout.leaves(segments));
                    (Target { replica, segments, leaf }, seat.commitment)
                });
                targets.collect()
            }
            Purpose::FirstChallenge { replica, segments, commitment, .. } => {
                let leaves = challenge::first(
                    seed,
                    &node.key.0,
                    replica.sector.0,
                    segments.clone(),
                    &layout,
                );
                let target = |leaf| Target { replica: *replica, segments: segments.end, leaf };
                leaves.into_iter().map(|leaf| (target(leaf), *commitment)).collect()
            }
            Purpose::Placement { .. } => Vec::new(),
        }
    }

    /// The undecided inspections of one scope, in the order of their replicas, from `from` on.
    pub fn inspections(&self, scope: Scope, from: ReplicaId) -> impl Iterator<Item = &Inspection> {
        let inspections = self.tables.inspections.starting_at((scope, from));
        inspections.map(|(_, inspection)| inspection).take_while(move |asked| asked.scope == scope)
    }

    /// How many repaired replicas have yet to be decoded in full.
    pub fn unchecked_repairs(&self) -> u64 {
        self.head.totals.repairs_unchecked
    }

    /// An inspection, while it is undecided.
    pub fn inspection(&self, scope: Scope, replica: ReplicaId) -> Option<&Inspection> {
        self.tables.inspections.get((scope, replica))
    }

    /// How to call a node that this ledger named.
    pub fn peer(&self, node: NodeId) -> Peer {
        self.tables.nodes[node].peer()
    }

    /// Whether a node that this ledger named answered the latest slot.
    pub fn is_present(&self, node: NodeId) -> bool {
        self.tables.nodes[node].is_present()
    }
}
