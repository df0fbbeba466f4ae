//! An upload: check, seal, sync, commit.
//!
//! Until the ledger has confirmed an append, it lives only in its caller's request, which the
//! transport bounds. From then on it has a task of its own, which duplicates join.

use std::collections::HashMap;
use std::future::pending;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use daemon::{blocking, lock};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use proof::{DataRoot, SectorRoot};
use protocol::calls::node::{NodeError, Room, Store};
use protocol::calls::question::{Locate, TermsOf};
use protocol::{AdmissionId, Profile, PublicKey, SectorId, Terms};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

use crate::Node;
use crate::head_start::{HeadStart, HeadStarts};
use crate::sealer::{Aim, Means, Plain, Sealing};
use crate::store::Replica;

/// How long a seal goes on without the ledger's word.
const HEAD_START_SLOTS: u32 = 2;

type Joined = Shared<BoxFuture<'static, Result<(), NodeError>>>;

/// The appends under way.
pub(crate) struct Appends {
    running: Mutex<HashMap<AdmissionId, Joined>>,
    /// Segments that wait, are being sealed, or are sealed and wait for a slow disk.
    in_memory: Arc<Semaphore>,
    head_starts: HeadStarts,
}

/// A [`Store`] whose bytes match its roots.
struct Append {
    sector: SectorId,
    first: u32,
    data_root: SectorRoot,
    segments: Vec<Plain>,
    aim: Aim,
}

/// An append's seals, and its room in memory.
struct Work {
    replica: Replica,
    sealing: Sealing,
    room: OwnedSemaphorePermit,
}

impl Appends {
    pub(crate) fn new(means: &Means, profile: &Profile) -> Self {
        Self {
            running: Mutex::default(),
            in_memory: Arc::new(Semaphore::new(
                3 * means.queue_segments() + means.surplus_segments(),
            )),
            head_starts: HeadStarts::new(profile.window()),
        }
    }
}

impl Node {
    /// How much of this owner's the node could take now.
    pub fn room(&self, owner: &PublicKey) -> Room {
        let on_disk = if self.is_caught_up() { lock(&self.space).free_segments } else { 0 };
        let most = on_disk.min(self.appends.in_memory.available_permits() as u64) as u32;
        let Room { prompt_segments, segments } = self.sealer.room(owner);
        Room { prompt_segments: prompt_segments.min(most), segments: segments.min(most) }
    }

    /// Takes an append from its sector's owner, and replies once the ledger has the commitment.
    pub async fn append(
        self: Arc<Self>,
        caller: PublicKey,
        call: Store,
        aim: Aim,
    ) -> Result<(), NodeError> {
        let mut lap = self.stopwatch();
        let known = self.store.replica_of(call.sector);
        if known.is_some_and(|replica| replica.owner != caller) {
            return Err(NodeError::Unauthorised);
        }
        let node = self.clone();
        let append = blocking(move || Append::check(call, aim, node.profile())).await?;
        let is_held = known.is_some_and(|replica| self.holds(&replica, &append));
        let is_new = !is_held && !lock(&self.appends.running).contains_key(&append.id());
        if is_new {
            self.check_room(&caller, &append)?;
        }
        lap("check");

        let Some((terms, begun)) = self.await_terms(caller, known, &append, is_new).await? else {
            return is_held.then_some(()).ok_or(NodeError::NotAdmitted);
        };
        lap("terms");
        self.join_or_admit(terms, &append, begun)?.await
    }

    /// The ledger's terms unless the append is over, and any seals that were begun meanwhile.
    async fn await_terms(
        &self,
        caller: PublicKey,
        known: Option<Replica>,
        append: &Append,
        is_new: bool,
    ) -> Result<Option<(Terms, Option<Work>)>, NodeError> {
        let mut head_start = None;
        let asked = TermsOf { admission: append.id(), node: self.key() };
        let terms = tokio::select! {
            terms = self.network.ask(&asked, self.profile().receipt_target()) => terms,
            error = self.start_early(caller, known, append, &mut head_start), if is_new => {
                return Err(error);
            }
        };
        let Some(terms) = terms.map_err(|_| NodeError::NotAdmitted)? else { return Ok(None) };
        Ok(Some((append.agreed(terms, &caller)?, head_start.and_then(HeadStart::confirm))))
    }

    fn check_room(&self, owner: &PublicKey, append: &Append) -> Result<(), NodeError> {
        let segments = append.segments.len();
        if self.is_caught_up() && lock(&self.space).free_segments < segments as u64 {
            return Err(NodeError::Full);
        }
        let fits = self.is_caught_up() && self.appends.in_memory.available_permits() >= segments;
        (fits && self.sealer.takes(owner, segments, append.aim))
            .then_some(())
            .ok_or(NodeError::Busy)
    }

    fn holds(&self, replica: &Replica, append: &Append) -> bool {
        let held = |plain: &Plain| self.store.segment(replica.id, plain.index);
        append.segments.iter().all(|plain| held(plain).is_some_and(|(_, it)| it.data == plain.root))
    }

    /// Seals on the owner's word for a short while, on cores that nobody else wants. It returns
    /// only if the caller turns out not to be the owner.
    async fn start_early<'a>(
        &'a self,
        caller: PublicKey,
        known: Option<Replica>,
        append: &Append,
        head_start: &mut Option<HeadStart<'a, Work>>,
    ) -> NodeError {
        let replica = if known.is_some() { known } else { self.seat_in(append.sector).await };
        if replica.is_some_and(|replica| replica.owner != caller) {
            return NodeError::Unauthorised;
        }
        let prompt = self.room(&caller).prompt_segments as usize >= append.segments.len();
        if let Some(replica) = replica.filter(|_| prompt) {
            let begin = || self.begin(replica, append).ok();
            *head_start = self.appends.head_starts.begin(caller, begin);
            sleep(self.profile().slot() * HEAD_START_SLOTS).await;
            *head_start = None;
        }
        pending().await
    }

    async fn seat_in(&self, sector: SectorId) -> Option<Replica> {
        let info = self.ask(Locate(sector)).await.ok()??;
        let seat = info.seats.iter().find(|seat| seat.node.key == self.key())?;
        Some(Replica { id: seat.replica, owner: info.owner, seal: info.seal })
    }

    fn begin(&self, replica: Replica, append: &Append) -> Result<Work, NodeError> {
        // After a restart, the segments may be on the disk already.
        let segments = if self.holds(&replica, append) { &[] } else { &append.segments[..] };
        let room = self.appends.in_memory.clone().try_acquire_many_owned(segments.len() as u32);
        let room = room.map_err(|_| NodeError::Busy)?;
        let sealing = self.sealer.upload(&replica, segments.to_vec(), append.aim)?;
        Ok(Work { replica, sealing, room })
    }

    fn join_or_admit(
        self: &Arc<Self>,
        terms: Terms,
        append: &Append,
        begun: Option<Work>,
    ) -> Result<Joined, NodeError> {
        let (id, replica) = (terms.admission, Replica::from(&terms));
        let mut running = lock(&self.appends.running);
        if let Some(joined) = running.get(&id) {
            return Ok(joined.clone());
        }
        let begun = begun.filter(|work| work.replica == replica);
        let work = begun.map_or_else(|| self.begin(replica, append), Ok)?;
        let node = self.clone();
        let task = tokio::spawn(async move {
            let outcome = node.admit(&terms, work).await;
            lock(&node.appends.running).remove(&id);
            node.note_term_if_saved(terms);
            outcome
        });
        let joined = task.map(|ended| ended.unwrap_or(Err(NodeError::Busy))).boxed().shared();
        running.insert(id, joined.clone());
        Ok(joined)
    }

    async fn admit(&self, terms: &Terms, work: Work) -> Result<(), NodeError> {
        let mut lap = self.stopwatch();
        let kept = tokio::select! {
            () = self.end_of(terms.admission) => return Err(NodeError::NotAdmitted),
            kept = self.seal_and_sync(terms, work, &mut lap) => kept,
        };
        let committed = match kept {
            Ok(()) => self.commit(terms).await.ok_or(NodeError::Disk),
            Err(error) => Err(error),
        };
        lap("commit");
        match committed {
            Ok(outcome) => outcome.map_err(|_| NodeError::NotAdmitted),
            Err(error) => {
                self.decline(terms.admission, error).await;
                Err(error)
            }
        }
    }

    async fn seal_and_sync(
        &self,
        terms: &Terms,
        Work { replica, sealing, room: _room }: Work,
        lap: &mut impl FnMut(&str),
    ) -> Result<(), NodeError> {
        // The commitment covers the old segments too.
        self.store.segments(replica.id, terms.segments.start).ok_or(NodeError::NotFound)?;
        let sealed = sealing.await.map_err(|_| NodeError::Busy)?;
        lap("seal");
        let synced = self.put(replica, sealed).await;
        lap("sync");
        Ok(synced.inspect_err(|error| tracing::error!(%error, "cannot keep an append"))?)
    }

    /// Each call records the time since the last, as a stage of an append.
    fn stopwatch(&self) -> impl FnMut(&str) + use<> {
        let (metrics, mut last) = (self.metrics.clone(), Instant::now());
        move |stage| {
            metrics.append_stage(stage, std::mem::replace(&mut last, Instant::now()).elapsed())
        }
    }
}

impl Append {
    /// Without this check, a gateway could have a node commit to a seal of the wrong bytes.
    fn check(call: Store, aim: Aim, profile: &Profile) -> Result<Self, NodeError> {
        let Store { sector, roots, segments } = call;
        let in_range = !segments.is_empty() && roots.len() <= profile.sector_segments as usize;
        let first = roots.len().checked_sub(segments.len()).filter(|_| in_range);
        let first = first.ok_or(NodeError::Invalid)?;
        let plain = |((index, &root), bytes): ((u32, &DataRoot), bytes::Bytes)| {
            let sound = bytes.len() == profile.segment_bytes() && DataRoot::of(&bytes) == root;
            sound.then_some(Plain { index, root, bytes }).ok_or(NodeError::Invalid)
        };
        let segments = (0..).zip(&roots).skip(first).zip(segments).map(plain);
        let segments = segments.collect::<Result<_, _>>()?;
        Ok(Self { sector, first: first as u32, data_root: SectorRoot::of(&roots), segments, aim })
    }

    fn id(&self) -> AdmissionId {
        AdmissionId::Append { sector: self.sector, first: self.first }
    }

    /// The terms, if they are for this caller and these bytes. The root fixes their number too.
    fn agreed(&self, terms: Terms, caller: &PublicKey) -> Result<Terms, NodeError> {
        if terms.owner != *caller {
            return Err(NodeError::Unauthorised);
        }
        (terms.data_root == self.data_root).then_some(terms).ok_or(NodeError::Invalid)
    }
}
