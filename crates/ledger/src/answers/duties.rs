//! What the ledger wants of its verifiers: rounds to run and inspections to make.

use std::collections::BTreeMap;

use proof::{Commitment, Dice, Pick, Seed, Tie, challenge};
use protocol::calls::node::{Challenge, MaskedTarget, Target};
use protocol::{NodeId, Peer, PublicKey, ReplicaId, RoundId, Scope};

use crate::rules::Draw;
use crate::state::{BatchKey, Debut, Place, Purpose, Sector};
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
    /// What else the openings of masked targets must lead to, by their places in the challenge.
    pub ties: BTreeMap<usize, Tie>,
}

/// Why a slot asks for an opening.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Origin {
    /// It is the roster's pick with this index.
    Roster(usize),
    /// It was drawn among this replica's fresh bytes.
    Fresh(ReplicaId),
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
            let (targets, commitments) = self.targets(round, node, seed).into_iter().unzip();
            let challenge = Challenge { round: round.opened.round, targets };
            let tie = |(place, target)| Some((place, self.tie(node, target)?));
            Summons {
                ties: challenge.targets.iter().enumerate().filter_map(tie).collect(),
                node,
                peer: self.peer(node),
                present: self.is_present(node),
                challenge,
                commitments,
            }
        })
    }

    fn tie(&self, node: NodeId, target: &Target) -> Option<Tie> {
        let MaskedTarget { placed, pad } = target.masked?;
        let (sector, first_page) = (target.replica.sector, placed.batch.first_page);
        let saved =
            self.tables.batches.get(BatchKey { sector, segment: placed.segment, first_page });
        if saved.is_some_and(|saved| saved.from <= self.head.sampled_after) {
            return None;
        }
        let pad_root = self.pad(node, pad)?.root;
        let mask =
            pad.mask(&self.genesis().key, &self.tables.nodes[node].key, target.replica, &placed);
        Some(Tie { mask, pad_root })
    }

    fn targets(&self, round: &Round, id: NodeId, seed: &Seed) -> Vec<Draw> {
        match &round.purpose {
            Purpose::Slot { turn, .. } => {
                let draws = self.slot_draws(id, round.opened.round, *turn, seed);
                draws.into_iter().map(|(_, draw)| draw).collect()
            }
            Purpose::FirstChallenge(debuts) => {
                let debut = &debuts[&id];
                let targets = self.first_targets(id, debut, seed).into_iter();
                targets.map(|target| (target, debut.commitment)).collect()
            }
            Purpose::Placement { .. } => Vec::new(),
        }
    }

    fn first_targets(&self, id: NodeId, debut: &Debut, seed: &Seed) -> Vec<Target> {
        let Debut { replica, ref segments, .. } = *debut;
        let key = &self.tables.nodes[id].key.0;
        let leaves =
            challenge::first(seed, key, replica.sector.0, segments.clone(), &self.layout());
        leaves.into_iter().map(|leaf| Target::sealed(replica, segments.end, leaf)).collect()
    }

    /// A slot's challenge to one node, in order: its roster's picks, and then its fresh draws.
    pub(crate) fn slot_draws(
        &self,
        id: NodeId,
        round: RoundId,
        turn: u32,
        seed: &Seed,
    ) -> Vec<(Origin, Draw)> {
        let node = &self.tables.nodes[id];
        let layout = self.layout();
        let picks = self.picks(node, turn, seed);
        let place = |pick: &Pick| Place { node: id, position: pick.position };
        let replicas = self.replicas_at(&picks.iter().map(place).collect::<Vec<_>>());
        let mut dice = Dice::new(seed, "unsealed pick", &node.key.0);
        let mut draws = Vec::with_capacity(picks.len());
        for (index, (replica, sealed, commitment)) in replicas.into_iter().enumerate() {
            let leaf = picks[index].leaf(layout.leaves(sealed));
            let draw = match sealed {
                0 => self.fresh_draw_of(id, replica, round, &mut dice),
                _ => Some((Target::sealed(replica, sealed, leaf), commitment)),
            };
            draws.extend(draw.map(|draw| (Origin::Roster(index), draw)));
        }
        let fresh = self.fresh_draws(id, round, seed).into_iter();
        draws.extend(fresh.map(|draw| (Origin::Fresh(draw.0.replica), draw)));
        draws
    }

    /// The replicas at these places in a roster, with their sealed lengths, as the window opened.
    fn replicas_at(&self, places: &[Place]) -> Vec<(ReplicaId, u32, Commitment)> {
        const LISTED: &str = "a roster lists its window's seats";
        let holdings = self.tables.holdings.get_each(places).into_iter();
        let ids: Vec<_> = holdings.map(|holding| holding.expect(LISTED).sector).collect();
        let sectors =
            self.tables.frozen.get_each(&ids).into_iter().zip(self.tables.sectors.get_each(&ids));
        let replica = |(((frozen, now), &id), &place): (((Option<&Sector>, _), _), _)| {
            let sector = frozen.copied().or(now).expect(LISTED);
            let seat = sector.seat_at(place).expect(LISTED);
            (seat.replica(id), sector.sealed_at(place), seat.commitment)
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

    /// How many replaced replicas would have to be decoded if their nodes all came back with them.
    pub fn suspended_replicas(&self) -> u64 {
        self.tables.suspensions.len()
    }

    /// How many segments each owner pays for. It reads every sector.
    pub fn segments_by_owner(&self) -> BTreeMap<PublicKey, u64> {
        let mut segments = BTreeMap::new();
        for (_, sector) in self.tables.sectors.iter() {
            *segments.entry(sector.owner).or_default() += u64::from(sector.segments);
        }
        segments
    }

    /// How many nodes have ever registered.
    pub fn node_count(&self) -> usize {
        self.tables.nodes.len() as usize
    }

    /// The keys of the registered nodes.
    pub fn node_keys(&self) -> impl Iterator<Item = PublicKey> {
        self.tables.nodes.iter().map(|(_, node)| node.key)
    }

    /// An inspection, while it is undecided.
    pub fn inspection(&self, scope: Scope, replica: ReplicaId) -> Option<&Inspection> {
        self.tables.inspections.get((scope, replica))
    }

    /// How long after they were due the check of a replica's seals began, if they were committed in time.
    pub fn slots_past_due(&self, replica: ReplicaId) -> u32 {
        self.seal_check(replica).map_or(0, |check| check.slots_past_due)
    }

    /// How to call a node that this ledger named.
    pub fn peer(&self, node: NodeId) -> Peer {
        self.tables.nodes[node].peer()
    }

    /// The nodes that answered the latest slot.
    pub fn present_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.tables.nodes.iter().filter(|(_, node)| node.is_present()).map(|(id, _)| id)
    }

    /// Whether a node that this ledger named answered the latest slot.
    pub fn is_present(&self, node: NodeId) -> bool {
        self.tables.nodes[node].is_present()
    }

    /// Whether verifiers go on with its inspections. No slot asks one that has left, but it may offer a copy.
    pub fn is_inspectable(&self, node: NodeId) -> bool {
        self.is_present(node) || self.has_rules_11() && self.tables.nodes[node].has_left()
    }
}
