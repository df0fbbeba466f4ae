//! Accounts. Every credit is in an account, in escrow, or with a node, and only the treasury's
//! issue changes their sum.

use crate::protocol::{Credits, NodeId, PublicKey, Rejection};

use super::require;
use crate::Ledger;

impl Ledger {
    pub(super) fn issue(
        &mut self,
        author: PublicKey,
        to: PublicKey,
        amount: Credits,
    ) -> Result<(), Rejection> {
        self.require_treasury(author)?;
        require(self.head.supply + amount <= Credits::MAX_SUPPLY, Rejection::Malformed)?;
        self.head.supply += amount;
        self.credit(to, amount);
        Ok(())
    }

    pub(super) fn transfer(
        &mut self,
        from: PublicKey,
        to: PublicKey,
        amount: Credits,
    ) -> Result<(), Rejection> {
        let fee = if self.knows(to) { Credits::ZERO } else { self.profile().prices.account_fee };
        self.debit(from, amount + fee)?;
        self.credit(to, amount);
        self.credit_treasury(fee);
        Ok(())
    }

    pub(super) fn stake(
        &mut self,
        operator: PublicKey,
        node: PublicKey,
        amount: Credits,
    ) -> Result<(), Rejection> {
        let node = self.node_run_by(operator, node)?;
        self.debit(operator, amount)?;
        self.tables.nodes[node].collateral += amount;
        Ok(())
    }

    pub(super) fn withdraw(
        &mut self,
        operator: PublicKey,
        node: PublicKey,
    ) -> Result<(), Rejection> {
        let node = self.node_run_by(operator, node)?;
        let earnings = std::mem::take(&mut self.tables.nodes[node].earnings);
        self.credit(operator, earnings);
        Ok(())
    }

    pub(crate) fn balance(&self, key: PublicKey) -> Credits {
        self.tables.accounts.get(key).copied().unwrap_or_default()
    }

    pub(super) fn credit(&mut self, to: PublicKey, amount: Credits) {
        if amount > Credits::ZERO {
            self.tables.accounts.insert(to, self.balance(to) + amount);
        }
    }

    pub(super) fn balance_after(
        &self,
        of: PublicKey,
        price: Credits,
    ) -> Result<Credits, Rejection> {
        let balance = self.balance(of);
        balance.checked_sub(price).ok_or(Rejection::Unaffordable { price, balance })
    }

    pub(super) fn debit(&mut self, from: PublicKey, price: Credits) -> Result<(), Rejection> {
        let left = self.balance_after(from, price)?;
        self.tables.accounts.insert(from, left);
        Ok(())
    }

    pub(super) fn credit_treasury(&mut self, amount: Credits) {
        self.credit(self.treasury(), amount);
    }

    pub(super) fn put_in_escrow(
        &mut self,
        from: PublicKey,
        price: Credits,
    ) -> Result<(), Rejection> {
        self.debit(from, price)?;
        self.head.escrow += price;
        Ok(())
    }

    pub(super) fn release_escrow(&mut self, to: PublicKey, amount: Credits) {
        self.head.escrow -= amount;
        self.credit(to, amount);
    }

    pub(super) fn forfeit_for_forgery(&mut self, node: NodeId, segments: u32) {
        let forfeit = self.take_collateral(node, segments);
        self.tables.nodes[node].faults.forfeit_for_forgery += forfeit;
        self.credit_treasury(forfeit);
    }

    pub(super) fn take_collateral(&mut self, node: NodeId, segments: u32) -> Credits {
        let stake = self.profile().prices.segment_collateral.times(segments);
        let collateral = &mut self.tables.nodes[node].collateral;
        let forfeit = stake.min(*collateral);
        *collateral -= forfeit;
        forfeit
    }
}
