//! Inspections: fetching whole segments from nodes, to see that they are sealed right and served.

mod decoder;
mod decoders;
mod docket;
mod examine;
mod order;
mod pace;
mod pad;
mod policy;
mod schedule;

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use daemon::Jobs;
use protocol::{Finding, Scope, Vote};
use tokio::sync::Semaphore;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;

pub use decoder::{DecoderConfig, run_decoder};
pub use docket::{Docket, Duty};
pub use order::{Decode, Hail};
pub use pad::DecodePad;
pub use schedule::{Examined, Schedule, Task};

use crate::shared::{Head, Shared, Term};
use crate::{Config, votes};
use decoders::Decoders;
use examine::Examiner;
use order::Timeouts;

/// One call may take a quarter of a window. It may be silent for as long, within these bounds.
const SILENCES: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(30)];
/// How many new seals' and repairs' segments we hold in memory. It is all that we start on with no
/// decoders, but when decoders die, everything that they had in hand comes back at once.
const ROOM_SEGMENTS: usize = 96;

struct Inspector {
    shared: Arc<Shared>,
    decoders: Decoders,
    backlog_mb_per_s: Option<NonZeroU32>,
    room: Semaphore,
}

/// An examination that is under way.
struct Examination {
    task: AbortHandle,
    /// The examiner holds a further reference for as long as a call to the node is open.
    open_calls: Arc<()>,
}

pub(crate) fn start(shared: &Arc<Shared>, config: &Config, jobs: &mut Jobs) {
    let inspector = Arc::new(Inspector {
        shared: shared.clone(),
        decoders: Decoders::new(&config.decoders, shared.network.client().clone()),
        backlog_mb_per_s: config.backlog_mb_per_s,
        room: Semaphore::new(ROOM_SEGMENTS),
    });
    let watched = inspector.clone();
    jobs.spawn("decoders", async move { watched.decoders.watch().await });
    jobs.spawn("inspect", async move {
        let mut heads = inspector.shared.head.subscribe();
        while let Some(term) = Term::next(&mut heads).await {
            run_term(&inspector, term).await;
        }
    });
}

async fn run_term(inspector: &Arc<Inspector>, mut term: Term) {
    let Inspector { shared, decoders, backlog_mb_per_s, .. } = &**inspector;
    let (profile, committee) = (term.head.ledger.profile(), term.head.ledger.committee());
    let mut schedule = Schedule::new(profile, committee, term.seat, Instant::now());
    if let Some(mb_per_s) = *backlog_mb_per_s {
        schedule.set_backlog_rate(mb_per_s);
    }
    let (mut examinations, mut running) = (JoinSet::new(), BTreeMap::<u64, Examination>::new());
    loop {
        let health = shared.health.borrow().clone();
        schedule.set_weights(shared.weights.borrow().clone());
        schedule.set_decoders(decoders.count_up());
        shared.metrics.decoders_up.set(decoders.count_up() as i64);
        let awaiting = running.iter().filter(|(_, it)| Arc::strong_count(&it.open_calls) > 1);
        schedule.set_awaiting(awaiting.map(|(&serial, _)| serial));
        for task in schedule.poll_tasks(Instant::now(), &term.head.ledger, &health) {
            match task {
                Task::Examine(duty) => {
                    let serial = duty.serial;
                    let open_calls = Arc::new(());
                    let task = examinations.spawn(examine(
                        inspector.clone(),
                        term.head.clone(),
                        duty,
                        schedule.may_delegate(serial, Instant::now()),
                        Arc::downgrade(&open_calls),
                    ));
                    running.insert(serial, Examination { task, open_calls });
                }
                Task::Vote(vote) => cast(shared, &term.head, vote),
            }
        }
        let unwanted = running.extract_if(.., |&serial, _| !schedule.is_running(serial));
        unwanted.for_each(|(_, examination)| examination.task.abort());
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

async fn examine(
    inspector: Arc<Inspector>,
    head: Arc<Head>,
    duty: Duty,
    may_delegate: bool,
    open_calls: Weak<()>,
) -> (u64, Examined) {
    let (began, ledger) = (Instant::now(), &head.ledger);
    let Inspector { shared, decoders, room, .. } = &*inspector;
    let inspection = ledger.inspection(duty.scope, duty.replica).cloned();
    let inspection = inspection.expect("the duty came from this ledger");
    let (workers, stage) = match duty.scope {
        Scope::Repair => (&shared.workers.decoding, "inspect_repair"),
        Scope::Service => (&shared.workers.decoding, "inspect_service"),
        Scope::Demand => (&shared.workers.decoding, "inspect_demand"),
        Scope::Seal => (&shared.workers.decoding, "inspect_seal"),
        Scope::Pad => (&shared.workers.decoding, "inspect_pad"),
        Scope::Recheck => (&shared.workers.decoding, "inspect_recheck"),
        Scope::Backlog | Scope::Retired => (&shared.workers.backlog, "inspect_backlog"),
    };
    let quarter = ledger.profile().window() / 4;
    let silence = quarter.clamp(SILENCES[0], SILENCES[1]);
    let examiner = Examiner {
        shared,
        workers,
        room: Some(room).filter(|_| duty.scope != Scope::Backlog),
        decoders: may_delegate.then(|| decoders.delegation()),
        open_calls,
        node: ledger.peer(duty.node),
        inspection: &inspection,
        timeouts: Timeouts { silence, whole: quarter.max(silence) },
    };
    drop(head);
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
