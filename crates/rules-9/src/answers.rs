//! What the rules share with the ledger's answers.

use crate::Ledger;
use crate::proof::*;
use crate::protocol::*;
use crate::rules::Draw;
use crate::state::*;

/// Why a slot asks for an opening.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Origin {
    /// It is the roster's pick with this index.
    Roster(usize),
    /// It was drawn among this replica's fresh bytes.
    Fresh(ReplicaId),
}

/// Whether the outcomes of transactions with this expiry have been dropped.
pub(crate) fn is_forgotten(expires: Tick, now: Tick) -> bool {
    expires.after(Transaction::MAX_LIFE_TICKS) < now
}

impl Ledger {
    /// The open rounds, oldest first.
    pub(crate) fn rounds(&self) -> impl Iterator<Item = &Round> {
        self.tables.rounds.iter().map(|(_, round)| round)
    }

    /// A round, while it is open.
    pub(crate) fn round(&self, id: RoundId) -> Option<&Round> {
        self.tables.rounds.get(id)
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
            let sector = frozen.or(now).expect(LISTED);
            let seat = sector.seat_at(place).expect(LISTED);
            (seat.replica(id), sector.sealed_at(place), seat.commitment)
        };
        sectors.zip(&ids).zip(places).map(replica).collect()
    }

    /// The undecided inspections of one scope, in the order of their replicas, from `from` on.
    pub(crate) fn inspections(
        &self,
        scope: Scope,
        from: ReplicaId,
    ) -> impl Iterator<Item = &Inspection> {
        let inspections = self.tables.inspections.starting_at((scope, from));
        inspections.map(|(_, inspection)| inspection).take_while(move |asked| asked.scope == scope)
    }

    /// An inspection, while it is undecided.
    pub(crate) fn inspection(&self, scope: Scope, replica: ReplicaId) -> Option<&Inspection> {
        self.tables.inspections.get((scope, replica))
    }

    /// Whether a node that this ledger named answered the latest slot.
    pub(crate) fn is_present(&self, node: NodeId) -> bool {
        self.tables.nodes[node].is_present()
    }
}
