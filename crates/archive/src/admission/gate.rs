//! Runs [`Admission`] on real time, and wakes the puts that wait for its decisions.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use daemon::{Jobs, lock};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep};

use super::{Admission, Decision, POLL_INTERVAL, Put, Reason, Ticket};
use crate::metrics::Metrics;

/// Where puts and parts wait to be let in.
pub struct Gate {
    state: Mutex<State>,
    metrics: Arc<Metrics>,
    started: Instant,
    became_crowded: Notify,
}

struct State {
    admission: Admission,
    undecided: HashMap<Ticket, oneshot::Sender<Decision>>,
}

/// A place in its sender's window, which is given back when this is dropped.
pub struct Pass {
    gate: Arc<Gate>,
    ticket: Ticket,
    is_saved: bool,
}

impl Gate {
    pub(crate) fn start(queue_bytes: u64, metrics: Arc<Metrics>, jobs: &mut Jobs) -> Arc<Self> {
        let state = State { admission: Admission::new(queue_bytes), undecided: HashMap::new() };
        let (started, became_crowded) = (Instant::now(), Notify::new());
        let gate = Arc::new(Self { state: Mutex::new(state), metrics, started, became_crowded });
        jobs.spawn("admit_uploads", gate.clone().run());
        gate
    }

    /// Waits until a put's body may be read, or says why the put is refused.
    pub async fn admit_put(self: &Arc<Self>, put: Put<'_>) -> Result<Pass, Reason> {
        self.admit(|admission, now| admission.add_put(put, now)).await
    }

    /// Waits until a part may leave the spool for the nodes.
    pub async fn admit_part(self: &Arc<Self>, tenant: &str, size_bytes: u64) -> Pass {
        let admitted = self.admit(|admission, now| admission.add_part(tenant, size_bytes, now));
        admitted.await.expect("a part is never refused")
    }

    /// Notes a tenant's request of any kind, so that others' floods leave it room.
    pub fn note_request(&self, tenant: &str) {
        lock(&self.state).admission.note_request(tenant, self.started.elapsed());
    }

    async fn admit(
        self: &Arc<Self>,
        add: impl FnOnce(&mut Admission, Duration) -> Ticket,
    ) -> Result<Pass, Reason> {
        let (began, (decide, decision)) = (Instant::now(), oneshot::channel());
        let ticket = self.change(|state, now| {
            let ticket = add(&mut state.admission, now);
            state.undecided.insert(ticket, decide);
            ticket
        });
        let pass = Pass { gate: self.clone(), ticket, is_saved: false };
        let decision = decision.await.expect("its sender lasts as long as the pass");
        self.metrics.admission(decision, began.elapsed());
        match decision {
            Decision::Go(_) => Ok(pass),
            Decision::Refuse(reason) => Err(reason),
        }
    }

    fn change<T>(&self, change: impl FnOnce(&mut State, Duration) -> T) -> T {
        let state = &mut *lock(&self.state);
        let (now, was_crowded) = (self.started.elapsed(), state.admission.is_crowded());
        if self.metrics.is_short_of_pads() {
            state.admission.note_short_of_pads(now);
        }
        let outcome = change(state, now);
        for (ticket, decision) in state.admission.poll(now) {
            state.undecided.remove(&ticket).map(|decide| decide.send(decision));
        }
        self.metrics.admission_waiting.set(state.undecided.len() as i64);
        if state.admission.is_crowded() && !was_crowded {
            self.became_crowded.notify_one();
        }
        outcome
    }

    async fn run(self: Arc<Self>) {
        loop {
            self.became_crowded.notified().await;
            while lock(&self.state).admission.is_crowded() {
                let began = Instant::now();
                daemon::blocking(|| ()).await;
                let lag = began.elapsed();
                self.change(|state, _| state.admission.note_lag(lag));
                sleep(POLL_INTERVAL).await;
            }
        }
    }
}

impl Pass {
    /// Notes that the put's body has arrived.
    pub fn note_whole(&self) {
        self.gate.change(|state, _| state.admission.note_whole(self.ticket));
    }

    /// Gives the place back after a receipt, which widens the window.
    pub fn end_saved(mut self) {
        self.is_saved = true;
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        self.gate.change(|state, now| {
            state.undecided.remove(&self.ticket);
            state.admission.leave(self.ticket, self.is_saved, now);
        });
    }
}
