//! What the ledger wants of its verifiers: rounds to run and inspections to make.

use proof::{Commitment, Pick, Seed, challenge};
use protocol::calls::node::{Challenge, Target};
use protocol::{NodeId, Peer, ReplicaId, RoundId, Scope};

use crate::state::{Debut, Place, Purpose, Sector};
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
            round.purpose.nodes().into_iter().filter(|&node| !self.tables.nodes[node].has_left());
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
                let picks = self.picks(node, *turn, seed);
                let place = |pick: &Pick| Place { node: id, position: pick.position };
                let places: Vec<_> = picks.iter().map(place).collect();
                let target = |(pick, (replica, segments, commitment)): (&Pick, _)| {
                    let leaf = pick.leaf(layout.leaves(segments));
                    (Target::sealed(replica, segments, leaf), commitment)
                };
                picks.iter().zip(self.replicas_at(&places)).map(target).collect()
            }
            Purpose::FirstChallenge(debuts) => {
                let Debut { replica, segments, commitment, .. } = &debuts[&id];
                let leaves = challenge::first(
                    seed,
                    &node.key.0,
                    replica.sector.0,
                    segments.clone(),
                    &layout,
                );
                let target = |leaf| Target::sealed(*replica, segments.end, leaf);
                leaves.into_iter().map(|leaf| (target(leaf), *commitment)).collect()
            }
            Purpose::Placement { .. } => Vec::new(),
        }
    }

    /// The replicas at these places in a roster, with their lengths, as the window opened.
    fn replicas_at(&self, places: &[Place]) -> Vec<(ReplicaId, u32, Commitment)> {
        const LISTED: &str = "a roster lists its window's seats";
        let holdings = self.tables.holdings.get_each(places).into_iter();
        let ids: Vec<_> = holdings.map(|holding| holding.expect(LISTED).sector).collect();
        let sectors =
            self.tables.frozen.get_each(&ids).into_iter().zip(self.tables.sectors.get_each(&ids));
        let replica = |(((frozen, now), &id), &place): (((Option<&Sector>, _), _), _)| {
            let sector = frozen.or(now).expect(LISTED);
            let seat = sector.seat_at(place).expect(LISTED);
            (seat.replica(id), sector.segments, seat.commitment)
        };
        sectors.zip(&ids).zip(places).map(replica).collect()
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
