//! Decides which executed states the rest of the verifier may answer from, vote on and checkpoint.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use consensus::{Attestation, Blocks, Handle};
use ledger::Ledger;
use tokio::sync::watch;

use crate::Error;
use crate::agreement::Agreement;
use crate::shared::{Head, Shared};
use crate::state::attestation;

/// Every verifier checkpoints the same heights, so that f+1 can vouch for one.
const CHECKPOINT_BLOCKS: u64 = 256;
/// How many states may wait for confirmation. Beyond that the oldest is never published.
const MAX_HELD_STATES: usize = 256;

/// A state to checkpoint, with the encoded anchor that goes with it.
pub(crate) type Due = Option<(Ledger, Vec<u8>)>;

pub(crate) struct Publisher<'a> {
    shared: &'a Shared,
    handle: &'a Handle,
    pub(crate) agreement: Agreement,
    phase: Phase,
    /// Executed states that have not been published with a seat, oldest first.
    held: VecDeque<Head>,
    /// The committee of the latest executed state.
    epoch: u32,
    unconfirmed_checkpoint: Due,
    due: watch::Sender<Due>,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// Executing up to one reading of the tip, which moves on meanwhile.
    CatchingUp {
        target: Option<u64>,
    },
    /// Waiting for 2f+1 verifiers to confirm the state in which it caught up.
    Confirming {
        height: u64,
    },
    Serving,
}

impl<'a> Publisher<'a> {
    pub(crate) fn new(
        shared: &'a Shared,
        handle: &'a Handle,
        start: &Ledger,
        blocks: &Blocks,
        due: watch::Sender<Due>,
    ) -> Result<Self, Error> {
        let answered = shared.watermark.get();
        let mut publisher = Self {
            shared,
            handle,
            agreement: Agreement::new(shared.network.key().public(), attestation(start), answered)?,
            phase: Phase::CatchingUp { target: None },
            held: VecDeque::new(),
            epoch: start.committee().epoch,
            unconfirmed_checkpoint: None,
            due,
        };
        publisher.hold(start, blocks);
        Ok(publisher)
    }

    pub(crate) fn is_serving(&self) -> bool {
        self.phase == Phase::Serving
    }

    /// Takes the state after the next block.
    pub(crate) fn executed(&mut self, ledger: &Ledger, blocks: &Blocks) -> Result<(), Error> {
        self.agreement.executed(attestation(ledger))?;
        // A handover erases the shares without which no earlier checkpoint can serve as a backup.
        let epoch = ledger.committee().epoch;
        let is_handover = std::mem::replace(&mut self.epoch, epoch) != epoch;
        if is_handover || ledger.height().is_multiple_of(CHECKPOINT_BLOCKS) {
            self.unconfirmed_checkpoint = Some((ledger.clone(), codec::encode(blocks.anchor())));
        }
        self.hold(ledger, blocks);
        Ok(())
    }

    fn hold(&mut self, ledger: &Ledger, blocks: &Blocks) {
        let head = |seat| Head {
            ledger: ledger.clone(),
            anchor: blocks.anchor().clone(),
            consensus: self.handle.clone(),
            share: blocks.share().cloned(),
            seat,
        };
        if !self.is_serving() {
            // Without a seat, a head only tells who the verifiers and the accounts are.
            self.shared.head.send_replace(Some(Arc::new(head(None))));
        }
        let seated = head(ledger.committee().seat_of(&self.shared.network.key().public()));
        if self.held.len() == MAX_HELD_STATES || matches!(self.phase, Phase::CatchingUp { .. }) {
            self.held.pop_front();
        }
        self.held.push_back(seated);
    }

    /// Acts on everything that has been executed and heard. `ledger` is the latest state.
    pub(crate) fn publish(&mut self, ledger: &Ledger) -> Result<(), Error> {
        self.announce();
        self.agreement.check(ledger.committee())?;
        let confirmed = self.agreement.confirmed(ledger.committee());
        if let Some(state) = confirmed {
            self.confirm(state);
        }
        self.advance_phase(ledger.height(), confirmed);
        // It may have just caught up, on a halted ledger that has no next block.
        self.announce();
        match confirmed {
            Some(state) if self.is_serving() => self.release(state.height),
            _ => Ok(()),
        }
    }

    fn announce(&self) {
        // Blocks are replayed faster than a link's rate limit would let us announce them.
        if !matches!(self.phase, Phase::CatchingUp { .. }) {
            self.agreement.announcement().inspect(|&executed| self.handle.announce(executed));
        }
    }

    fn confirm(&mut self, state: Attestation) {
        self.handle.attest_in_blocks(state);
        self.shared.metrics.confirmed_height.set(state.height as i64);
        let is_confirmed = |(ledger, _): &mut (Ledger, _)| ledger.height() <= state.height;
        if let Some(checkpoint) = self.unconfirmed_checkpoint.take_if(is_confirmed) {
            self.due.send_replace(Some(checkpoint));
        }
    }

    fn advance_phase(&mut self, height: u64, confirmed: Option<Attestation>) {
        if let Phase::CatchingUp { target } = self.phase {
            let tip = self.handle.status().tip;
            let known = self.shared.known_height();
            let is_lost = height < known && tip.is_some_and(|tip| tip < known);
            self.shared.has_lost_history.store(is_lost, Ordering::Relaxed);
            let has_reached = target.is_some_and(|target| target.max(known) <= height);
            self.phase = match tip {
                Some(tip) if has_reached && tip < height + CHECKPOINT_BLOCKS => {
                    Phase::Confirming { height }
                }
                _ => Phase::CatchingUp { target: target.filter(|_| !has_reached).or(tip) },
            };
        }
        if let Phase::Confirming { height } = self.phase
            && confirmed.is_some_and(|state| state.height >= height)
        {
            self.phase = Phase::Serving;
        }
    }

    /// Publishes the latest held state up to this height, once the watermark and a mark cover it.
    fn release(&mut self, height: u64) -> Result<(), Error> {
        let count = self.held.partition_point(|head| head.ledger.height() <= height);
        if let Some(head) = self.held.drain(..count).next_back() {
            let state = attestation(&head.ledger);
            self.shared.continuity.move_watermark(state, || self.shared.watermark.set(state))?;
            self.shared.witnesses.sign(&head.anchor, &self.shared.network);
            self.shared.head.send_replace(Some(Arc::new(head)));
        }
        Ok(())
    }
}
