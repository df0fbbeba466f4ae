//! Gives [`Rounds`] a clock, sockets and threads. All of this runs on the proof runtime, whose
//! delays are therefore the stalls that the rounds notice.

mod challenge;
mod stagger;
mod witnesses;

use std::collections::BTreeMap;
use std::iter::from_fn;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use ledger::Round;
use protocol::threshold::{NetworkSignature, SignatureShare};
use protocol::{Miss, PublicKey, RoundId};
use tokio::sync::mpsc;
use tokio::task::{JoinError, JoinSet};
use tokio::time::sleep_until;

use challenge::Listener;
pub use challenge::check_proof;
pub(crate) use challenge::keep_warm;

use self::witnesses::Witnesses;
use crate::rounds::{Hearing, Judgement, OpenRound, Progress, Pulse, Rounds, Task};
use crate::shared::{Shared, Term};
use crate::votes;

const PULSE_TIMEOUT: Duration = Duration::from_secs(1);
const EVENTS_PER_POLL: usize = 64;

enum Done {
    Signed(RoundId, SignatureShare),
    Combined(RoundId, Option<NetworkSignature>),
    Heard { round: RoundId, is_slot: bool, hearings: Vec<Hearing> },
    RollCalled(Instant, Vec<Option<Instant>>),
}

pub(crate) async fn run(shared: Arc<Shared>, mut pulses: mpsc::Receiver<(PublicKey, Pulse)>) {
    let mut heads = shared.head.subscribe();
    while let Some(term) = Term::next(&mut heads).await {
        Driver::new(shared.clone(), term).run(&mut pulses).await;
        shared.health.send_replace(Default::default());
        shared.metrics.level.set(0);
    }
}

/// What a task returned, or `None` if it was cancelled, as every task is when the verifier stops.
fn joined<T>(ended: Result<T, JoinError>) -> Option<T> {
    match ended.map_err(JoinError::try_into_panic) {
        Ok(returned) => Some(returned),
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        Err(Err(_cancelled)) => None,
    }
}

struct Driver {
    shared: Arc<Shared>,
    term: Term,
    rounds: Rounds,
    witnesses: Witnesses,
    tasks: JoinSet<Option<Done>>,
    /// When each open round that a receipt may wait for was first seen.
    opened_at: BTreeMap<RoundId, Instant>,
}

impl Driver {
    fn new(shared: Arc<Shared>, term: Term) -> Self {
        let (profile, committee) = (term.head.ledger.profile(), term.head.ledger.committee());
        let rounds = Rounds::new(profile, committee, term.seat, rand::random(), Instant::now());
        Self {
            shared,
            term,
            rounds,
            witnesses: Witnesses::default(),
            tasks: JoinSet::new(),
            opened_at: BTreeMap::new(),
        }
    }

    async fn run(mut self, pulses: &mut mpsc::Receiver<(PublicKey, Pulse)>) {
        self.read_ledger();
        loop {
            let now = Instant::now();
            for task in self.rounds.poll_tasks(now) {
                self.start(task);
            }
            self.publish_health(now);
            tokio::select! {
                goes_on = self.term.advance() => if goes_on { self.read_ledger() } else { return },
                Some((from, pulse)) = pulses.recv() => self.hear(from, &pulse),
                Some(ended) = self.tasks.join_next() => self.finish(ended),
                () = sleep_until(self.rounds.poll_timeout(now).into()) => {}
            }
            // Each poll looks at every open round, so under load it serves many events at once.
            for (from, pulse) in from_fn(|| pulses.try_recv().ok()).take(EVENTS_PER_POLL) {
                self.hear(from, &pulse);
            }
            for _ in 0..EVENTS_PER_POLL {
                let Some(ended) = self.tasks.try_join_next() else { break };
                self.finish(ended);
            }
            // A peer that has reached the height in our echo must have all that we have answered from.
            if self.term.has_later_head() {
                if !self.term.advance().await {
                    return;
                }
                self.read_ledger();
            }
        }
    }

    fn hear(&mut self, from: PublicKey, pulse: &Pulse) {
        if let Some(seat) = self.term.head.ledger.committee().seat_of(&from) {
            self.rounds.handle_pulse(Instant::now(), seat, pulse);
        }
    }

    fn read_ledger(&mut self) {
        let (now, ledger, seat) = (Instant::now(), &self.term.head.ledger, self.term.seat);
        let open = ledger.rounds().map(|round| OpenRound::of(round, seat));
        self.rounds.handle_ledger(now, Progress::of(ledger, seat), open);
        for round in ledger.rounds().filter(|round| !round.is_slot()) {
            self.opened_at.entry(round.opened.round).or_insert(now);
        }
        for (_, opened_at) in self.opened_at.extract_if(.., |&id, _| ledger.round(id).is_none()) {
            self.shared.metrics.time("round_decided", opened_at);
        }
    }

    fn start(&mut self, task: Task) {
        let (shared, head) = (self.shared.clone(), self.term.head.clone());
        match task {
            Task::Sign(opened) => self.spawn(async move {
                let share = shared.workers.beacons.run(move || head.sign(&opened)).await?;
                Some(Done::Signed(opened.round, share))
            }),
            Task::Send { seat, pulse } => self.spawn(async move {
                let peer = &head.ledger.committee().verifiers[seat].peer;
                let _may_be_lost = shared.network.client().call(peer, &pulse, PULSE_TIMEOUT).await;
                None
            }),
            Task::Combine { opened, shares } => self.spawn(async move {
                let (key, quorum) = (head.ledger.genesis().key, head.ledger.committee().quorum());
                let beacon =
                    shared.workers.beacons.run(move || key.combine(&opened, &shares, quorum));
                Some(Done::Combined(opened.round, beacon.await))
            }),
            Task::Challenge { round, beacon, listen_for } => {
                self.time("round_beacon", round);
                let is_slot = head.ledger.round(round).is_some_and(Round::is_slot);
                let listener = Listener::new(shared, &head, listen_for);
                self.spawn(async move {
                    let summonses = listener.summon(head, round, beacon.seed()).await;
                    let hearings = listener.read_all(summonses).await;
                    Some(Done::Heard { round, is_slot, hearings })
                });
            }
            Task::RollCall { round, called_at, listen_for } => {
                let listener = Listener::new(shared, &head, listen_for);
                let asked = self.witnesses.choose(head.ledger.present_nodes());
                self.spawn(async move {
                    Some(Done::RollCalled(
                        called_at,
                        listener.call_roll(&head, round, &asked).await,
                    ))
                });
            }
            Task::Note { round, judgement } => self.note(round, &judgement),
            Task::Vote(vote) => votes::submit(&head, shared.network.key(), vote),
        }
    }

    fn spawn(&mut self, task: impl Future<Output = Option<Done>> + Send + 'static) {
        self.tasks.spawn(task);
    }

    fn finish(&mut self, ended: Result<Option<Done>, JoinError>) {
        let Some(done) = joined(ended).flatten() else { return };
        match done {
            Done::Signed(round, share) => self.rounds.handle_signed(round, share),
            Done::Combined(round, beacon) => {
                self.rounds.handle_combined(Instant::now(), SystemTime::now().into(), round, beacon)
            }
            Done::Heard { round, is_slot, hearings } => {
                self.rounds.handle_hearings(round, is_slot, hearings);
            }
            Done::RollCalled(called_at, replies) => {
                self.rounds.handle_roll_call(called_at, &replies)
            }
        }
    }

    fn note(&self, OpenRound { opened, is_slot, .. }: OpenRound, judgement: &Judgement) {
        self.time("round_reported", opened.round);
        match judgement {
            Ok(misses) => {
                self.shared.metrics.reports.inc();
                self.shared.metrics.slots.inc_by(is_slot.into());
                if Miss::suspects_outage(misses) {
                    self.shared.metrics.abstentions.count("isolated");
                    tracing::warn!(round = opened.round.0, is_slot, "hardly any node replied");
                }
                for (node, _) in misses.iter().filter(|(_, miss)| matches!(miss, Miss::Excused(_)))
                {
                    self.shared.metrics.excuses.inc();
                    tracing::warn!(round = opened.round.0, node = node.0, "excusing a late proof");
                }
            }
            Err(abstention) => {
                let reason = abstention.name();
                self.shared.metrics.abstentions.count(reason);
                let link_queue_ms = self.shared.metrics.link_queue_ms.get();
                tracing::warn!(
                    round = opened.round.0,
                    is_slot,
                    reason,
                    link_queue_ms,
                    "abstaining"
                );
            }
        }
    }

    fn time(&self, stage: &'static str, round: RoundId) {
        if let Some(&opened_at) = self.opened_at.get(&round) {
            self.shared.metrics.time(stage, opened_at);
        }
    }

    fn publish_health(&self, now: Instant) {
        let health = self.rounds.health(now);
        // Without a share it counts among the f that may fail, and its operator must hear of that.
        let level = health.is_level(now) && self.term.head.share.is_some();
        self.shared.metrics.link_queue_ms.set(health.link_queue.as_millis() as i64);
        self.shared.health.send_replace(health);
        if self.shared.metrics.level.set(level.into()) != i64::from(level) {
            let height = self.term.head.ledger.height();
            tracing::info!(is_level = level, height, "standing with the other verifiers changed");
        }
    }
}
