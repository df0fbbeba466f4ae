//! Checks our log against the marks that nodes and gateways hold.
//!
//! If 2f+1 verifiers are put back to older copies of `secrets_dir`, nothing of their own tells them. So
//! each signs a mark on every block that it answers from, for those whom it answers to hold. A verifier
//! answers nothing below a mark of its own, and stops if it has another block at that height.

use std::collections::{HashSet, VecDeque};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use client::Network;
use consensus::{Anchor, Handle};
use daemon::{FileError, blocking, lock};
use futures::StreamExt;
use futures::future::join_all;
use protocol::calls::verifier::CertifyCommittee;
use protocol::calls::witness::{Awaited, LogMark, RecallMark};
use protocol::{NetworkKey, Peer, PublicKey, Signed};
use tokio::sync::Notify;

use crate::Error;
use crate::last_run::LastRun;
use crate::shared::Shared;

const FILE: &str = "witnesses.json";
/// How many nodes a starting verifier asks at once.
pub(crate) const NODES_AT_ONCE: usize = 256;
/// How many of those that are silent it names.
const NAMED_NODES: usize = 8;
pub(crate) const ASK_TIMEOUT: Duration = Duration::from_secs(3);
pub(crate) const ASK_PAUSE: Duration = Duration::from_millis(500);
/// A running gateway calls each verifier at least this often while it gets no answer.
const GATEWAYS_CALL_WITHIN: Duration = Duration::from_secs(2);
/// How long a verifier that may be on a fork looks for others that are not.
const DOUBT_PATIENCE: Duration = Duration::from_secs(30);
pub(crate) const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// The lowest are kept, since those are checked first, and the highest, which shows the shortest
/// rollback. Witnesses show the others again.
const MAX_UNCHECKED: usize = 64;
/// So many of our latest marks are recognized without a look at the signature or the log.
const RECENT_MARKS: usize = 4096;

type Mark = Signed<LogMark>;

pub(crate) struct Witnesses {
    file: PathBuf,
    /// Genuine marks that have not been found in our log, lowest first. They are on disk too, so
    /// that a restart forgets neither a rollback nor a fork.
    unchecked: Mutex<Vec<Mark>>,
    writing: tokio::sync::Mutex<()>,
    added: Notify,
    height: AtomicU64,
    is_in_doubt: AtomicBool,
    pub(crate) run: u64,
    last_run: LastRun,
    /// For `status`.
    pub(crate) awaited: Mutex<Option<Awaited>>,
    /// The last marks that we have signed, lowest first.
    recent: Mutex<VecDeque<Mark>>,
}

impl Witnesses {
    pub(crate) fn open(secrets_dir: &Path, network: &NetworkKey) -> Result<Self, FileError> {
        let file = secrets_dir.join(FILE);
        let mut marks: Vec<Mark> = match std::fs::read(&file) {
            // Witnesses show their marks again, so a damaged file is no reason to stay down.
            Ok(json) => serde_json::from_slice(&json).unwrap_or_default(),
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            Err(error) => return Err(FileError::new(&file, error)),
        };
        marks.retain(|mark| mark.is_genuine(network));
        Ok(Self {
            file,
            height: marks.last().map_or(0, |mark| mark.statement.height).into(),
            is_in_doubt: false.into(),
            unchecked: marks.into(),
            writing: <_>::default(),
            added: Notify::new(),
            run: rand::random(),
            last_run: LastRun::open(secrets_dir),
            awaited: Mutex::default(),
            recent: Mutex::default(),
        })
    }

    /// Returns once later runs will know that this one has served. It gives no tip before.
    pub(crate) async fn note_serving(&self) {
        while let Err(error) = self.last_run.note(self.run).await {
            tracing::error!(%error, "cannot write to `secrets_dir`, and so helps to close no lane");
            tokio::time::sleep(WARNING_INTERVAL).await;
        }
    }

    fn has_served(&self) -> bool {
        self.last_run.exists() || self.latest().is_some()
    }

    /// Whether any run after that one may have served, this one included.
    fn has_served_since(&self, run: u64) -> bool {
        !self.last_run.is(run) || self.latest().is_some()
    }

    /// The height below which nothing may be answered.
    pub(crate) fn height(&self) -> u64 {
        self.height.load(Ordering::Relaxed)
    }

    /// Takes in that we have once answered from this height.
    pub(crate) fn raise_height(&self, height: u64) {
        self.height.fetch_max(height, Ordering::Relaxed);
    }

    /// Whether we may answer from the block at this height.
    pub(crate) fn allow(&self, height: u64) -> bool {
        height >= self.height() && !self.is_in_doubt.load(Ordering::Relaxed)
    }

    /// Whether every mark that we have been shown is dealt with.
    pub(crate) fn are_all_checked(&self) -> bool {
        lock(&self.unchecked).is_empty()
    }

    /// Signs a mark on a block that we are about to answer from.
    pub(crate) fn sign(&self, block: &Anchor, network: &Network) {
        let (height, block) = (block.height(), block.digest());
        self.advance(network, |last| LogMark { height, block, ..last });
    }

    /// Signs a mark on a write to the journal of lanes, before any vote that rests on it leaves.
    pub(crate) fn mark_journal(&self, journal: u64, writes: u64, network: &Network) {
        self.advance(network, |last| LogMark { journal, writes, ..last });
    }

    fn advance(&self, network: &Network, next: impl FnOnce(LogMark) -> LogMark) {
        let mut recent = lock(&self.recent);
        let first = LogMark { run: self.run, ..LogMark::default() };
        let mark = next(recent.back().map_or(first, |last| last.statement));
        let mark = Signed::new(mark, &network.genesis().key, network.key());
        if recent.len() == RECENT_MARKS {
            recent.pop_front();
        }
        recent.push_back(mark);
    }

    /// A mark that covers every answer so far.
    pub(crate) fn latest(&self) -> Option<Mark> {
        lock(&self.recent).back().cloned()
    }

    /// Whether this is one of our latest marks.
    pub(crate) fn is_recent(&self, mark: &Mark) -> bool {
        let recent = lock(&self.recent);
        let place =
            recent.binary_search_by_key(&mark.statement.position(), |it| it.statement.position());
        place.is_ok_and(|place| recent[place] == *mark)
    }

    /// Whether this run must have signed a mark of its own in a past that it no longer has. Counting
    /// writes is not enough, since it may have made as many others since.
    pub(crate) fn has_forgotten(&self, mark: &LogMark) -> bool {
        let recent = lock(&self.recent);
        let is_too_old = recent.len() == RECENT_MARKS
            && mark.position() <= recent[0].statement.position()
            && mark.writes <= recent[0].statement.writes;
        !is_too_old && recent.iter().all(|it| it.statement != *mark)
    }

    /// Waits until there may be more to check. Safe to cancel.
    pub(crate) async fn added(&self) {
        self.added.notified().await;
    }

    /// Compares the marks up to `executed` with the log, and then with the journal of lanes.
    pub(crate) async fn check(
        &self,
        consensus: &Handle,
        executed: &Anchor,
        shared: &Shared,
    ) -> Result<(), Error> {
        let lowest = || lock(&self.unchecked).first().map(|mark| mark.statement);
        while let Some(mark) = lowest().filter(|mark| mark.height <= executed.height()) {
            let ours = consensus.block_digest(executed, mark.height).await;
            if ours.is_some_and(|ours| ours != mark.block) {
                self.save().await?;
                return Err(Error::Forked(mark.height));
            }
            // The block comes first, or a mark from a fork would cost every verifier its true journal.
            if shared.lanes.lacks_writes_of(&mark, self) {
                let has_gone_on = executed.height().max(shared.watermark.height()) > mark.height;
                // The mark's own run had all those writes, however many blocks it went on for.
                if has_gone_on && self.has_served_since(mark.run) {
                    self.rule_out_a_fork(shared).await?;
                }
                shared.lanes.give_up_journal().await;
                self.is_in_doubt.store(false, Ordering::Relaxed);
            }
            lock(&self.unchecked).retain(|other| other.statement != mark);
        }
        Ok(())
    }

    /// The ledger has gone on without some of our votes in lanes. If 2f+1 verifiers have forgotten
    /// theirs, it may have closed a lane without a receipt's batch. The same witness silences all of
    /// those, so f+1 others that still answer rule that out.
    async fn rule_out_a_fork(&self, shared: &Shared) -> Result<(), Error> {
        self.is_in_doubt.store(true, Ordering::Relaxed);
        self.save().await?;
        tokio::time::sleep(GATEWAYS_CALL_WITHIN).await;
        let others_go_on = until_peers_answer(shared);
        tokio::time::timeout(DOUBT_PATIENCE, others_go_on).await.map_err(|_| Error::LanesForked)
    }

    /// Takes in a genuine mark, and says whether it is new.
    fn add(&self, witness: PublicKey, mark: Mark) -> bool {
        let (mut unchecked, height) = (lock(&self.unchecked), mark.statement.height);
        let place =
            unchecked.partition_point(|it| it.statement.position() < mark.statement.position());
        let has_room = place < MAX_UNCHECKED - 1 || place == unchecked.len();
        let is_new = has_room && !unchecked.contains(&mark);
        if is_new {
            tracing::info!(%witness, height, "a witness has shown a mark that is yet to be checked");
            unchecked.insert(place, mark);
            if unchecked.len() > MAX_UNCHECKED {
                unchecked.remove(MAX_UNCHECKED - 1);
            }
            self.added.notify_one();
        }
        is_new
    }

    async fn save(&self) -> Result<(), FileError> {
        let _turn = self.writing.lock().await;
        let json = serde_json::to_vec(&*lock(&self.unchecked)).expect("marks are plain data");
        let file = self.file.clone();
        let written = blocking(move || daemon::write_atomically(&file, &json)).await;
        written.map_err(|error| FileError::new(&self.file, error))
    }
}

/// Returns once we have heard from enough witnesses, or from verifiers who have. Until then we could
/// have been rolled back, and must neither vote nor answer. If we know that we were not, the witnesses
/// in reach are still asked, since this machine knows nothing of a run on another.
pub(crate) async fn consult(shared: &Shared) {
    let is_new = shared.watermark.get().is_none() && shared.directory.listing().nodes.is_empty();
    if !is_new {
        tokio::join!(consult_nodes(shared), await_gateways(shared));
    }
}

/// Gateways have the latest marks, and no address at which to ask them.
async fn await_gateways(shared: &Shared) {
    _ = tokio::time::timeout(GATEWAYS_CALL_WITHIN, until_peers_answer(shared)).await;
}

/// Nodes that were rolled back with us reply like any other, so it takes most of them. A mark
/// that is ahead of us ends no wait, since a node that has yet to reply may hold a later one.
async fn consult_nodes(shared: &Shared) {
    let nodes = &shared.directory.listing().nodes;
    let mut heard = HashSet::new();
    let enough_have_replied = async {
        let mut warned = Instant::now();
        loop {
            ask_nodes(shared, nodes, &mut heard).await;
            let is_behind = shared.witnesses.height() > shared.watermark.height();
            let lacking = shared.absentees.lacking(nodes, &heard, is_behind) as u32;
            if lacking == 0 || shared.continuity.is_unbroken() {
                return;
            }
            let mut unheard = Vec::from_iter(nodes.iter().map(|node| node.key));
            unheard.retain(|node| !heard.contains(node));
            let silent = unheard.len() as u32;
            unheard.truncate(NAMED_NODES);
            *lock(&shared.witnesses.awaited) =
                Some(Awaited::Start { lacking, silent, nodes: unheard });
            if warned.elapsed() > WARNING_INTERVAL {
                warned = Instant::now();
                let who = if heard.is_empty() { "no node is" } else { "too few nodes are" };
                tracing::error!(
                    heard = heard.len(),
                    listed = nodes.len(),
                    "{who} in reach to show that the ledger has not been rolled back, so this \
                     verifier answers nothing: start more nodes. Or, if no older copy of its \
                     `secrets_dir` has been put back, run `lanternvault verifier resume \
                     --not-restored`"
                );
            }
            tokio::time::sleep(ASK_PAUSE).await;
        }
    };
    // Neither peers nor the note can show that we alone were rolled back, so the nodes in reach are
    // heard first.
    let peers_have_asked =
        async { tokio::join!(tokio::time::sleep(ASK_TIMEOUT), until_peers_answer(shared)) };
    let nothing_was_lost = async {
        tokio::time::sleep(ASK_TIMEOUT).await;
        while !shared.continuity.is_unbroken() {
            tokio::time::sleep(ASK_PAUSE).await;
        }
    };
    tokio::select! {
        () = enough_have_replied => {}
        _ = peers_have_asked => {}
        () = nothing_was_lost => {}
    }
    *lock(&shared.witnesses.awaited) = None;
}

/// Collects the marks of the nodes that have yet to be heard.
pub(crate) async fn ask_nodes(shared: &Shared, nodes: &[Peer], heard: &mut HashSet<PublicKey>) {
    let client = shared.network.client();
    let ask = async |node: &Peer| (node.key, client.call(node, &RecallMark, ASK_TIMEOUT).await);
    let calls = Vec::from_iter(nodes.iter().filter(|node| !heard.contains(&node.key)).map(ask));
    let mut replies = futures::stream::iter(calls).buffer_unordered(NODES_AT_ONCE);
    while let Some((witness, reply)) = replies.next().await {
        match reply {
            Ok(Some(mark)) => _ = hear(shared, witness, mark).await,
            Ok(None) if shared.witnesses.has_served() => shared.absentees.note_blank(witness),
            Ok(None) => {}
            Err(_) => continue,
        }
        heard.insert(witness);
    }
}

async fn until_peers_answer(shared: &Shared) {
    while !peers_are_answering(shared).await {
        tokio::time::sleep(ASK_PAUSE).await;
    }
}

/// Whether f+1 verifiers answer, and so an honest one has consulted the witnesses since it started.
async fn peers_are_answering(shared: &Shared) -> bool {
    let committee = shared.network.committee().borrow().clone();
    let ask = |it| shared.network.client().call(it, &CertifyCommittee, ASK_TIMEOUT);
    let replies = join_all(committee.verifiers.iter().map(|it| ask(&it.peer))).await;
    replies.into_iter().flatten().flatten().count() >= committee.one_honest()
}

/// Takes a mark that anyone has shown us, and says whether we may answer them: it is on our log, too old
/// to tell, or no mark of ours.
pub(crate) async fn hear(shared: &Shared, witness: PublicKey, mark: Mark) -> bool {
    let (witnesses, LogMark { height, block, .. }) = (&shared.witnesses, mark.statement);
    if !is_ours(shared, &mark) {
        return true;
    }
    if let Some(head) = shared.head().filter(|head| head.ledger.height() >= height)
        && head.block_digest(height).await.is_none_or(|ours| ours == block)
        && !shared.lanes.lacks_writes_of(&mark.statement, witnesses)
    {
        // The witness then drops this mark, so a journal that was given up for it must be gone.
        shared.lanes.synced().await;
        return true;
    }
    if height > shared.watermark.height() {
        shared.continuity.saw_a_later_mark();
    }
    witnesses.raise_height(height);
    shared.metrics.witnessed_height.set(witnesses.height() as i64);
    if witnesses.add(witness, mark)
        && height > shared.watermark.height()
        && let Err(error) = witnesses.save().await
    {
        tracing::warn!(%error, "cannot keep a witness's mark");
    }
    false
}

fn is_ours(Shared { network, .. }: &Shared, mark: &Mark) -> bool {
    mark.author == network.key().public() && mark.is_genuine(&network.genesis().key)
}
