//! Ways to a state that would take too long to reach, and a look inside for an observer.

use proof::{DataRoot, Dice, Seed};
use protocol::{Action, NodeId, PadId, Profile, ReplicaId, RoundId, Signed, Transaction, Vote};

use crate::Ledger;
use crate::state::{Pad, PadPool, PadUsage, Place, PoolOf, Purpose};

impl Ledger {
    /// Like [`Ledger::apply`], but takes every signature and beacon on trust.
    pub fn apply_unchecked(&mut self, height: u64, transactions: Vec<Signed<Transaction>>) {
        for transaction in transactions {
            if let Action::Vote(Vote::Report { round, beacon, .. }) = transaction.statement.action
                && let Some(round) = self.tables.rounds.get_mut(round)
            {
                round.beacon = Some(beacon);
            }
            self.execute(transaction);
        }
        self.apply(height, Seed::of(&height.to_le_bytes()).0, &[]);
    }

    /// Sets how many segments an old copy's replacement is on record as having confirmed.
    pub fn assume_confirmed(&mut self, copy: ReplicaId, segments: u32) {
        self.tables.retired[copy].confirmed_segments = segments;
    }

    /// Whether an open round asks a node for a part of its roster, and not only for fresh bytes.
    pub fn sweeps(&self, round: RoundId, node: NodeId) -> bool {
        match self.tables.rounds[round].purpose {
            Purpose::Slot { turn, .. } => self.part_of(&self.tables.nodes[node], turn).is_some(),
            Purpose::FirstChallenge(_) | Purpose::Placement { .. } => false,
        }
    }

    /// Gives a node all the pads that it may have, with made-up roots, as if they had been decoded.
    pub fn stock_pads(&mut self, node: NodeId) {
        let Profile { seal, max_pads, .. } = *self.profile();
        let pad = Pad { seal, root: DataRoot([0; 32]), usage: PadUsage::Free };
        let pads = (0..max_pads).map(|number| (PadId(number), pad)).collect();
        self.tables.pads.insert(PoolOf(node), PadPool { pads, ..PadPool::default() });
    }

    /// Puts a new roster in random order, as years of sectors ending would. Its order decides how
    /// many pages are written when replicas leave it.
    pub fn age_roster(&mut self, node: NodeId) {
        let mut dice = Dice::new(&Seed::of(&[]), "age", &node.0.to_le_bytes());
        let place = |position| Place { node, position };
        let positions = self.tables.nodes[node].positions;
        let mut holdings: Vec<_> =
            (0..positions).map(|at| self.tables.holdings.at(place(at))).collect();
        for position in 0..positions {
            let holding = holdings.swap_remove(dice.below(holdings.len() as u64) as usize);
            self.tables.holdings.insert(place(position), holding);
            self.tables.sectors.update(holding.sector, |sector| {
                let seats = sector.seats.iter_mut();
                seats
                    .filter(|seat| seat.node() == node)
                    .for_each(|seat| seat.place = place(position));
            });
        }
    }
}
