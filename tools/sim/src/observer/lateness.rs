//! Which replicas of an honest node may fairly be faulted for an overdue seal.
//!
//! That takes a segment that is still unsealed a window after its first batch, and whose node could
//! not work after the segment was complete, or fell short in a check at enough honest verifiers to
//! fail it. That excuses it for the rest of that window and for the next. A commit stands until its
//! check is decided, so a shortfall excuses nothing before then, and is dated by that decision.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use ledger::Ledger;
use protocol::calls::question::Time;
use protocol::{NodeId, ReplicaId, RoundId, Scope, Stage, Tick, Window};

use super::verdicts::index_of;
use crate::Millis;
use crate::faults::Fault;
use crate::gateway::sectors;
use crate::maskers::tails_of;
use crate::plan::Plan;

/// One replica's copy of a segment that it has yet to seal.
#[derive(Clone, Copy)]
struct Unsealed {
    node: NodeId,
    /// The ledger's time before the block that saved its first batch.
    began: Tick,
    complete_since: Option<Millis>,
    /// The last window in which its node was kept from sealing it.
    hindered_in: Option<Window>,
}

/// One of the two parts of a seal's check.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Check {
    FirstChallenge(RoundId),
    Decode { serial: u64 },
}

impl Check {
    fn is_undecided(self, replica: ReplicaId, ledger: &Ledger) -> bool {
        match self {
            Self::FirstChallenge(round) => ledger.round(round).is_some(),
            Self::Decode { serial } => {
                ledger.inspection(Scope::Seal, replica).is_some_and(|it| it.serial == serial)
            }
        }
    }
}

pub(super) struct Lateness {
    /// The honest verifiers that did not get what they asked for, in checks that are undecided.
    shortfalls: BTreeMap<(ReplicaId, Check), BTreeSet<usize>>,
    unsealed: BTreeMap<(ReplicaId, u32), Unsealed>,
    may_be_overdue: BTreeMap<(NodeId, Window), BTreeSet<ReplicaId>>,
    /// The nodes that had a segment which was unsealed and may have been due, by window.
    past_due: BTreeSet<(NodeId, Window)>,
    /// The ledger's time after the last block.
    time: Time,
    last_block_at: Millis,
}

impl Lateness {
    pub(super) fn new(ledger: &Ledger) -> Self {
        Self {
            shortfalls: BTreeMap::new(),
            unsealed: BTreeMap::new(),
            may_be_overdue: BTreeMap::new(),
            past_due: BTreeSet::new(),
            time: ledger.time(),
            last_block_at: 0,
        }
    }

    /// An honest verifier that could listen did not get what it asked for to check this replica.
    pub(super) fn fell_short(
        &mut self,
        seat: usize,
        replica: ReplicaId,
        check: Check,
        latest: &Ledger,
    ) {
        if check.is_undecided(replica, latest) {
            self.shortfalls.entry((replica, check)).or_default().insert(seat);
        }
    }

    fn date_shortfalls(&mut self, plan: &Plan, ledger: &Ledger) {
        let liars = ledger.committee().verifiers.len() - plan.honest().count();
        let is_decided =
            |&(replica, check): &(_, Check), _: &mut _| !check.is_undecided(replica, ledger);
        for ((replica, _), seats) in self.shortfalls.extract_if(.., is_decided) {
            if seats.len() + liars >= ledger.committee().one_honest() {
                let own = self.unsealed.range_mut((replica, 0)..=(replica, u32::MAX));
                let complete = own.filter(|(_, segment)| segment.complete_since.is_some());
                complete.for_each(|(_, segment)| segment.hindered_in = Some(self.time.window));
            }
        }
    }

    /// Takes in a block. A segment that it sealed may have been faulted earlier in the same block.
    pub(super) fn observe(&mut self, plan: &Plan, now: Millis, ledger: &Ledger) {
        self.date_shortfalls(plan, ledger);
        for (&(replica, _), segment) in &mut self.unsealed {
            let node = segment.node.0 as usize;
            let struck = |fault| {
                segment.complete_since.is_some()
                    && plan.faults.strikes(self.last_block_at..now, &fault)
            };
            if struck(Fault::NodeDown(node)) || struck(Fault::NodeWiped(node)) {
                segment.hindered_in = Some(self.time.window);
            }
            let is_excused = segment.hindered_in.is_some_and(|it| self.time.window <= it.after(1));
            let is_due = segment.began.after(ledger.profile().window_slots) <= ledger.time().tick;
            self.past_due.extend(is_due.then_some((segment.node, self.time.window)));
            if is_excused && is_due {
                let in_window = (segment.node, self.time.window);
                self.may_be_overdue.entry(in_window).or_default().insert(replica);
            }
        }
        self.list_unsealed(now, ledger);
        self.time = ledger.time();
        self.last_block_at = now;
    }

    fn list_unsealed(&mut self, now: Millis, ledger: &Ledger) {
        let before = std::mem::take(&mut self.unsealed);
        for sector in sectors(ledger) {
            for seat in sector.seats.iter().filter(|seat| seat.unsealed > 0) {
                let listed = tails_of(ledger, seat.node.key).segments.into_iter();
                let first = sector.segments - seat.unsealed;
                let is_unsealed = |segment| (first..sector.segments).contains(&segment);
                for tail in
                    listed.filter(|it| it.replica == seat.replica && is_unsealed(it.segment))
                {
                    let place = (tail.replica, tail.segment);
                    let mut segment = before.get(&place).copied().unwrap_or_else(|| Unsealed {
                        node: index_of(ledger, seat.node.key),
                        began: self.time.tick,
                        complete_since: None,
                        hindered_in: None,
                    });
                    if tail.stage != Stage::Filling {
                        segment.complete_since.get_or_insert(now);
                    }
                    self.unsealed.insert(place, segment);
                }
            }
        }
    }

    /// Whether a node's verdict on a window may have to wait for the check of a seal.
    pub(super) fn was_past_due(&self, node: NodeId, window: Window) -> bool {
        self.past_due.contains(&(node, window))
    }

    /// How many of a node's replicas may be faulty for an overdue seal in any of these windows.
    pub(super) fn replicas(&self, node: NodeId, windows: RangeInclusive<Window>) -> u32 {
        let each = self.may_be_overdue.range((node, *windows.start())..=(node, *windows.end()));
        each.flat_map(|(_, replicas)| replicas).collect::<BTreeSet<_>>().len() as u32
    }
}
