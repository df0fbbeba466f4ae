//! Whether the network has recovered.

use ledger::{Answers, Ledger};
use protocol::Window;
use protocol::calls::report::{GetStatus, VerdictsOf};

use super::{Outcome, Promise};
use crate::Millis;
use crate::conduct::Conduct;
use crate::gateway::sectors;
use crate::plan::Plan;

const PATIENCE_MS: Millis = 90_000;

/// What the ledger cannot show.
#[derive(Clone, Copy)]
pub(crate) struct Progress {
    /// Whether every honest verifier has caught up.
    pub(crate) all_level: bool,
    /// Whether an upload that began in the calm is saved.
    pub(crate) has_saved: bool,
    pub(crate) has_answered_all: bool,
}

/// Says whether it has, and holds it against the run once that is overdue.
pub(super) fn check(
    plan: &Plan,
    ledger: &Ledger,
    progress: Progress,
    outcome: &mut Outcome,
) -> bool {
    let lacking = lacking(plan, ledger, progress);
    let in_time = outcome.lasted_ms < plan.calm_from + PATIENCE_MS;
    outcome.require(in_time, Promise::Converges, || lacking.unwrap_or("slow").into());
    lacking.is_none()
}

fn lacking(plan: &Plan, ledger: &Ledger, progress: Progress) -> Option<&'static str> {
    let (status, until) = (ledger.answer(&GetStatus).expect("a status"), ledger.time().window);
    let page = ledger.answer(&VerdictsOf { from: Window(0), until }).expect("they are closed");
    let mut latest = page.verdicts.iter().filter(|verdict| verdict.window.after(1) == until);
    let conduct = |key| {
        status.nodes.iter().find(|it| it.id == key).map(|it| plan.conduct[it.index.0 as usize])
    };
    let is_honest = |key| conduct(key) == Some(Conduct::Honest);
    let mut seats = sectors(ledger).filter(|it| it.segments > 0).flat_map(|it| it.seats);
    let mut redeemers = status.nodes.iter().filter(|_| plan.announcements.is_some());
    let needs = [
        (redeemers.all(|it| it.suspended.0 == 0 || !is_honest(it.id)), "a copy is not redeemed"),
        (progress.all_level, "a verifier is not level"),
        (progress.has_saved, "no upload is saved"),
        (progress.has_answered_all, "an upload is undecided"),
        (status.masked_bytes == 0, "a tail is not sealed"),
        (seats.all(|it| it.passing && is_honest(it.node.key)), "a replica is not rebuilt"),
        (page.delayed.is_empty(), "a verdict is still delayed"),
        (latest.all(|it| it.passed || !is_honest(it.node)), "an honest node is faulty"),
    ];
    needs.into_iter().find(|(is_met, _)| !is_met).map(|(_, need)| need)
}
