//! What taking fingerprints must not cost. Their yeses and noes are held to the same as a reader's,
//! in `verdicts`.

use std::collections::BTreeMap;
use std::ops::Range;

use protocol::{Miss, RoundId};
use verifier::rounds::{Abstention, Heard, Hearing, Judgement};

use super::{Outcome, Promise};
use crate::Millis;
use crate::faults::Fault;
use crate::plan::Plan;

#[derive(Default)]
pub(super) struct Witnesses {
    /// By seat and round.
    sittings: BTreeMap<(usize, RoundId), Sitting>,
    /// When an honest verifier first called each round's cutoff.
    cutoffs: BTreeMap<RoundId, Millis>,
    /// By seat: when it last sat a slot out because a recall went unanswered.
    surprises: BTreeMap<usize, Millis>,
}

struct Sitting {
    during: Range<Millis>,
    /// Most nodes gave their fingerprints, and one then gave no proof.
    was_withheld: bool,
}

impl Witnesses {
    pub(super) fn testified(
        &mut self,
        seat: usize,
        round: RoundId,
        during: Range<Millis>,
        hearings: &[Hearing],
    ) {
        let silent = hearings.iter().filter(|it| it.heard == Heard::Nothing).count();
        let was_withheld = 2 * silent < hearings.len()
            && hearings.iter().any(|it| matches!(it.heard, Heard::Withheld { .. }));
        self.sittings.insert((seat, round), Sitting { during, was_withheld });
    }

    pub(super) fn cut_off(&mut self, round: RoundId, now: Millis) {
        self.cutoffs.entry(round).or_insert(now);
    }

    /// What a verifier knew of its own troubles dies with it.
    pub(super) fn died(&mut self, seat: usize) {
        self.surprises.remove(&seat);
        self.sittings.retain(|&(sitter, _), _| sitter != seat);
    }

    pub(super) fn judged(
        &mut self,
        plan: &Plan,
        seat: usize,
        round: RoundId,
        judgement: &Judgement,
        outcome: &mut Outcome,
    ) {
        let Some(Sitting { during, was_withheld }) = self.sittings.remove(&(seat, round)) else {
            return;
        };
        outcome.note(was_withheld, "a withheld proof");
        let is_surprised = match judgement {
            Ok(misses) => Miss::suspects_outage(misses),
            Err(why) => *why == Abstention::Stalled,
        };
        if judgement.is_ok() && is_undisturbed(plan, seat, &during) {
            let is_heard = self.cutoffs.get(&round).is_none_or(|&at| during.end <= at);
            let how = || format!("round {round} was cut off while seat {seat} was listening");
            outcome.require(is_heard, Promise::NoWitnessCutOff, how);
        }
        // It would have said yes to a node that had the leaves. No run is long enough for two.
        if is_surprised && was_withheld {
            let first = *self.surprises.entry(seat).or_insert(outcome.lasted_ms);
            let how = || format!("seat {seat} was surprised in a recall again, in round {round}");
            outcome.require(during.start <= first, Promise::NoSecondChance, how);
            outcome.note(true, "a surprised witness");
        }
    }
}

/// Whether the witness ran throughout, and no clock has leapt towards the cutoff.
fn is_undisturbed(plan: &Plan, seat: usize, during: &Range<Millis>) -> bool {
    let has_leapt = |other| plan.faults.jumps(during.end, other).next().is_some();
    !plan.faults.touches(during, Fault::Paused(seat)) && !plan.honest().any(has_leapt)
}
