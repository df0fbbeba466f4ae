//! Inspections: fetching whole segments from nodes, to see that they are sealed right and served.

mod docket;
mod examine;
mod pace;
mod policy;
mod schedule;

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

use protocol::{Finding, Scope, Vote};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;

pub use docket::{Docket, Duty};
pub use schedule::{Examined, Schedule, Task};

use crate::shared::{Head, Shared, Term};
use crate::votes;
use examine::Examiner;

/// One call may take a quarter of a window, within these bounds.
const CALL_TIMEOUTS: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(30)];
/// Room for roots and framing. A node is not let fill our memory with more than a segment and this.
const SPARE_REPLY_BYTES: usize = 64 << 10;

pub(crate) async fn run(shared: Arc<Shared>, backlog_mb_per_s: Option<NonZeroU32>) {
    let mut heads = shared.head.subscribe();
    while let Some(term) = Term::next(&mut heads).await {
        run_term(&shared, term, backlog_mb_per_s).await;
    }
}

async fn run_term(shared: &Arc<Shared>, mut term: Term, backlog_mb_per_s: Option<NonZeroU32>) {
    let (profile, committee) = (term.head.ledger.profile(), term.head.ledger.committee());
    let mut schedule = Schedule::new(profile, committee, term.seat, Instant::now());
    if let Some(mb_per_s) = backlog_mb_per_s {
        schedule.set_backlog_rate(mb_per_s);
    }
    let (mut examinations, mut running) = (JoinSet::new(), BTreeMap::<u64, AbortHandle>::new());
    loop {
        let health = shared.health.borrow().clone();
        for task in schedule.poll_tasks(Instant::now(), &term.head.ledger, &health) {
            match task {
                Task::Examine(duty) => {
                    let serial = duty.serial;
                    let examination = examine(shared.clone(), term.head.clone(), duty);
                    running.insert(serial, examinations.spawn(examination));
                }
                Task::Vote(vote) => cast(shared, &term.head, vote),
            }
        }
        let unwanted = running.extract_if(.., |&serial, _| !schedule.is_running(serial));
        unwanted.for_each(|(_, examination)| examination.abort());
        tokio::select! {
            goes_on = term.advance() => if !goes_on { return },
            Some(ended) = examinations.join_next() => match ended {
                Ok((serial, examined)) => schedule.handle_examined(Instant::now(), serial, examined),
                Err(error) => assert!(error.is_cancelled(), "{error}"),
            },
            () = sleep(schedule::SWEEP_PAUSE) => {}
        }
    }
}

async fn examine(shared: Arc<Shared>, head: Arc<Head>, duty: Duty) -> (u64, Examined) {
    let (began, ledger) = (Instant::now(), &head.ledger);
    let inspection = ledger.inspection(duty.scope, duty.replica).cloned();
    let inspection = inspection.expect("the duty came from this ledger");
    let node = ledger.peer(duty.node);
    let (workers, stage) = match duty.scope {
        Scope::Admission => (&shared.workers.decoding, "inspect_admission"),
        Scope::Service => (&shared.workers.decoding, "inspect_service"),
        Scope::Backlog => (&shared.workers.backlog, "inspect_backlog"),
    };
    let timeout = (ledger.profile().window() / 4).clamp(CALL_TIMEOUTS[0], CALL_TIMEOUTS[1]);
    drop(head);
    let client = &shared
        .network
        .client()
        .reading_at_most(inspection.seal.segment_bytes() + SPARE_REPLY_BYTES);
    let examiner = Examiner { client, workers, node, inspection: &inspection, timeout };
    let examined = examiner.examine(duty.segments).await;
    shared.metrics.time(stage, began);
    (duty.serial, examined)
}

fn cast(shared: &Shared, head: &Head, vote: Vote) {
    if let Vote::Inspected { scope, replica, finding, .. } = vote {
        shared.metrics.findings.count(match finding {
            Finding::Sound => "sound",
            Finding::Forged => "forged",
            Finding::Undelivered => "undelivered",
        });
        if finding != Finding::Sound {
            tracing::warn!(?scope, %replica, ?finding, "a replica failed its inspection");
        }
    }
    votes::submit(head, shared.network.key(), vote);
}
