//! What a lane's nodes have told a verifier that may have lost its votes in it.

use std::collections::HashSet;

use protocol::calls::lanes::LaneRecord;
use protocol::{Chain, Contents, LaneBatch, LaneTerms, LockedBatches, NetworkKey, PublicKey};

use super::checks::layout;

/// One node's record, with its signatures checked.
pub(super) struct Testimony {
    is_whole: bool,
    /// Where the last batch ends that is shown to have a receipt.
    end_page: u32,
    /// What takes the ledger there, if the node knows every batch on the way.
    advance: Option<LockedBatches>,
}

impl Testimony {
    /// `from` is the ledger's chain at the time of the question. This takes a few milliseconds.
    pub(super) fn check(
        network: &NetworkKey,
        terms: &LaneTerms,
        from: Chain,
        record: LaneRecord,
    ) -> Self {
        let silent = Self { is_whole: record.is_whole, end_page: 0, advance: None };
        let Some(last) = &record.last else { return silent };
        let placed = match last.statement.contents {
            Contents::Batch(placed)
                if (last.statement.sector, placed.segment)
                    == (terms.id.sector, terms.id.segment)
                    && last.is_genuine(network) =>
            {
                placed
            }
            _ => return Self { is_whole: false, ..silent },
        };
        let advance = advance(network, terms, from, &record);
        Self { end_page: placed.batch.end_page(), advance, ..silent }
    }
}

/// The ledger takes the sender of a wrong advance for a forger, so all of it is checked.
fn advance(
    network: &NetworkKey,
    terms: &LaneTerms,
    from: Chain,
    record: &LaneRecord,
) -> Option<LockedBatches> {
    let (lock, layout) = (record.lock.as_ref()?, layout(terms));
    let end = lock.statement.chain;
    let batches = Vec::from_iter(record.batches.iter().map(|&(batch, commitments)| LaneBatch {
        batch,
        is_last: end.is_last && batch.first_page.checked_add(batch.pages) == Some(end.end_page),
        commitments,
    }));
    (1..=protocol::MAX_BATCHES_AHEAD as usize).contains(&batches.len()).then_some(())?;
    let chain = batches.iter().try_fold(from, |chain, next| chain.then(terms.id, &layout, next))?;
    (terms.locked(chain) == lock.statement && lock.is_genuine(network)).then_some(LockedBatches {
        first: from.batches,
        batches,
        lock: lock.signature,
    })
}

#[derive(Default)]
pub(super) struct Inquiry {
    heard: HashSet<PublicKey>,
    has_whole_record: bool,
    end_page: u32,
    advance: Option<LockedBatches>,
}

impl Inquiry {
    pub(super) fn hear(&mut self, node: PublicKey, said: Testimony) {
        self.heard.insert(node);
        self.has_whole_record |= said.is_whole;
        self.end_page = self.end_page.max(said.end_page);
        let both = self.advance.take().into_iter().chain(said.advance);
        self.advance = both.max_by_key(LockedBatches::end);
    }

    pub(super) fn has_heard(&self, node: &PublicKey) -> bool {
        self.heard.contains(node)
    }

    /// Whether we may give a tip, if that or the ledger has the batches up to `kept_page`. A node that
    /// may have lost a receipt cannot speak for the others.
    pub(super) fn allows_tip(
        &self,
        mut awaited: impl Iterator<Item = PublicKey>,
        kept_page: u32,
    ) -> bool {
        self.end_page <= kept_page
            && (self.has_whole_record || awaited.all(|node| self.has_heard(&node)))
    }

    /// The batches with receipts that this chain lacks.
    pub(super) fn advance(&self, ledger: &Chain) -> Option<LockedBatches> {
        self.advance.clone().filter(|it| (it.first..it.end()).contains(&ledger.batches))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODES: [PublicKey; 3] = [PublicKey([0; 32]), PublicKey([1; 32]), PublicKey([2; 32])];

    fn after(replies: &[(bool, u32)]) -> Inquiry {
        let mut inquiry = Inquiry::default();
        for (node, &(is_whole, end_page)) in NODES.into_iter().zip(replies) {
            inquiry.hear(node, Testimony { is_whole, end_page, advance: None });
        }
        inquiry
    }

    #[test]
    fn a_tip_takes_one_whole_record_or_every_node_that_is_awaited() {
        let allows =
            |replies, awaited| after(replies).allows_tip(NODES.into_iter().take(awaited), 0);
        assert!(!allows(&[], 3) && !allows(&[(false, 0); 2], 3));
        assert!(allows(&[(true, 0)], 3) && allows(&[(false, 0); 3], 3));
        assert!(allows(&[(false, 0)], 1) && allows(&[], 0));
    }

    #[test]
    fn no_tip_falls_short_of_a_receipt_that_any_node_has_shown() {
        let inquiry = after(&[(false, 5), (true, 2), (true, 0)]);
        assert!(!inquiry.allows_tip(NODES.into_iter(), 4));
        assert!(inquiry.allows_tip(NODES.into_iter(), 5));
    }
}
