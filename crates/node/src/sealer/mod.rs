//! All of a node's sealing.
//!
//! [`Schedule`] decides, and each batch gets a thread. Its priority does the rest: the kernel puts
//! proofs ahead of short appends, those ahead of bulk, and bulk ahead of restores, yet starves none.

mod courtesy;
mod machine;
mod metrics;
mod roaming;
mod schedule;

use std::sync::{Arc, Mutex};
use std::time::Instant;

use bytes::Bytes;
use daemon::{Priority, lock};
use futures::future::{TryJoinAll, try_join_all};
use proof::{DataRoot, Layout};
use protocol::PublicKey;
use protocol::calls::node::{NodeError, Room};
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout_at;

use courtesy::Courtesy;
pub use metrics::Metrics;
use roaming::Roaming;
pub use schedule::{Aim, Class, Means, Schedule};

use crate::spawn_behind;
use crate::store::{Replica, Sealed, Segment};

/// A segment's plaintext, already checked against its root, or zeros in place of a lost segment.
#[derive(Debug, Clone)]
pub struct Plain {
    /// Its place in the sector.
    pub index: u32,
    /// Its root.
    pub root: DataRoot,
    /// Its bytes.
    pub bytes: Bytes,
}

/// Seals that are under way. Dropping this abandons them.
pub type Sealing = TryJoinAll<oneshot::Receiver<Sealed>>;

struct Task {
    params: seal::Params,
    key: seal::Key,
    plain: Plain,
    queued: Instant,
    done: oneshot::Sender<Sealed>,
}

/// The sealing queue. Nothing is sealed unless [`Sealer::run`] is running.
pub struct Sealer {
    node: PublicKey,
    layout: Layout,
    schedule: Mutex<Schedule<Task>>,
    changed: Notify,
    roaming: Roaming,
    metrics: Metrics,
}

/// Gives its thread's place back, however the thread ends.
struct Running(Arc<Sealer>, Class);

impl Sealer {
    /// A sealer for this node's replicas.
    pub fn new(node: PublicKey, layout: Layout, means: Means, metrics: Metrics) -> Self {
        let schedule = Mutex::new(Schedule::new(means));
        Self {
            node,
            layout,
            schedule,
            changed: Notify::new(),
            roaming: Roaming::new(machine::has_idle_core),
            metrics,
        }
    }

    /// What this owner could add now.
    pub fn room(&self, owner: &PublicKey) -> Room {
        self.schedule().room(owner)
    }

    /// Whether it would take an append of this length now, which may be more than it offers.
    pub fn takes(&self, owner: &PublicKey, segments: usize, aim: Aim) -> bool {
        self.schedule().takes(owner, segments, aim)
    }

    /// Seals an append, or is [`NodeError::Busy`].
    pub fn upload(
        &self,
        replica: &Replica,
        segments: Vec<Plain>,
        aim: Aim,
    ) -> Result<Sealing, NodeError> {
        let (tasks, sealing) = self.tasks(replica, segments);
        let queued = self.schedule().add_upload(replica.owner, tasks, aim);
        self.changed.notify_one();
        queued.then_some(sealing).ok_or(NodeError::Busy)
    }

    /// Seals segments for repair or healing.
    pub fn restore(&self, replica: &Replica, segments: Vec<Plain>) -> Sealing {
        let (tasks, sealing) = self.tasks(replica, segments);
        self.schedule().add_restore(tasks, Instant::now());
        self.changed.notify_one();
        sealing
    }

    /// Starts batches for ever. A thread cannot raise the priority that it inherits, so they are
    /// all started from here.
    pub async fn run(self: Arc<Self>) {
        loop {
            let now = Instant::now();
            while let Some((class, batch)) = self.next_batch(now) {
                let running = Running(self.clone(), class);
                let priority = match class {
                    Class::Prompt => Priority::Low,
                    Class::Bulk => Priority::Lower,
                    Class::Restore => Priority::Lowest,
                };
                spawn_behind("seal", priority, move || running.seal(batch));
            }
            let ripe_at = self.schedule().ripe_at().filter(|&ripe_at| ripe_at > now);
            match ripe_at {
                Some(ripe_at) => drop(timeout_at(ripe_at.into(), self.changed.notified()).await),
                None => self.changed.notified().await,
            }
        }
    }

    fn next_batch(&self, now: Instant) -> Option<(Class, Vec<Task>)> {
        let mut schedule = self.schedule();
        for class in Class::ALL {
            self.metrics.seal_queue(class.name(), schedule.waiting(class));
        }
        schedule.start(now)
    }

    fn schedule(&self) -> std::sync::MutexGuard<'_, Schedule<Task>> {
        let mut schedule = lock(&self.schedule);
        schedule.retain(|task| !task.done.is_closed());
        schedule
    }

    fn tasks(&self, replica: &Replica, segments: Vec<Plain>) -> (Vec<Task>, Sealing) {
        let task = |plain: Plain| {
            let (done, sealed) = oneshot::channel();
            let key = replica.key(&self.node, plain.index, &plain.root);
            (Task { params: replica.seal, key, plain, queued: Instant::now(), done }, sealed)
        };
        let (tasks, sealed): (_, Vec<_>) = segments.into_iter().map(task).unzip();
        (tasks, try_join_all(sealed))
    }
}

impl Running {
    fn seal(self, mut batch: Vec<Task>) {
        // Lanes move in step, so sectors from before a change of seal go in a batch apart.
        while let Some(params) = batch.first().map(|task| task.params) {
            let alike = batch.extract_if(.., |task| task.params == params).collect();
            self.seal_alike(&params, alike);
        }
    }

    fn seal_alike(&self, params: &seal::Params, mut tasks: Vec<Task>) {
        let Self(sealer, class) = self;
        let started = Instant::now();
        let take_bytes = |task: &mut Task| Vec::from(std::mem::take(&mut task.plain.bytes));
        let mut buffers: Vec<_> = tasks.iter_mut().map(take_bytes).collect();
        let mut jobs: Vec<_> = (tasks.iter().zip(&mut buffers))
            .map(|(task, segment)| seal::Job { key: task.key, segment })
            .collect();
        let mut sealing = match seal::begin(params, &mut jobs) {
            Ok(sealing) => sealing,
            Err(error) => return tracing::error!(%error, "a batch cannot be sealed"),
        };
        let mut stride = || {
            sealing.stride();
            !sealing.is_done() && tasks.iter().any(|task| !task.done.is_closed())
        };
        match class {
            Class::Prompt => sealer.roaming.run(stride),
            Class::Bulk => while stride() {},
            Class::Restore => Courtesy::new(tasks.len()).run(stride),
        }
        if !sealing.is_done() {
            return tracing::info!(segments = tasks.len(), "a batch was abandoned");
        }
        let (lanes, took) = (tasks.len(), started.elapsed());
        for (Task { plain, queued, done, .. }, buffer) in tasks.into_iter().zip(buffers) {
            sealer.metrics.sealed(class.name(), lanes, started - queued, took);
            if let Ok((sealed, stored)) = sealer.layout.store(&buffer) {
                let segment = Segment { index: plain.index, data: plain.root, sealed };
                let _ = done.send(Sealed { segment, stored });
            }
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        lock(&self.0.schedule).finish(self.1);
        self.0.changed.notify_one();
    }
}
