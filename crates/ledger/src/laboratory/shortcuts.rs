//! Ways to a state that would take too long to reach.

use proof::{Dice, Seed};
use protocol::{Action, NodeId, Signed, Transaction, Vote};

use crate::Ledger;
use crate::state::Place;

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

    /// Puts a new roster in random order, as years of sectors ending would. Its order decides how
    /// many pages are written when replicas leave it.
    pub fn age_roster(&mut self, node: NodeId) {
        let mut dice = Dice::new(&Seed::of(&[]), "age", &node.0.to_le_bytes());
        let place = |position| Place { node, position };
        let positions = self.tables.nodes[node].positions;
        let mut holdings: Vec<_> =
            (0..positions).map(|at| self.tables.holdings[place(at)]).collect();
        for position in 0..positions {
            let holding = holdings.swap_remove(dice.below(holdings.len() as u64) as usize);
            self.tables.holdings[place(position)] = holding;
            let seats = self.tables.sectors[holding.sector].seats.iter_mut();
            seats.filter(|seat| seat.node() == node).for_each(|seat| seat.place = place(position));
        }
    }
}
