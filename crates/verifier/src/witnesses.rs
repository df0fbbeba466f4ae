//! Checks our log against the marks that nodes and gateways hold.
//!
//! If 2f+1 verifiers are put back to older copies of `secrets_dir`, nothing of their own tells them. So
//! they keep signing marks on the log for others to hold. A verifier answers nothing below a mark that
//! it has been shown, and stops if it has another block at that height.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use consensus::{Anchor, Handle};
use daemon::{FileError, blocking, lock};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use protocol::calls::verifier::CertifyCommittee;
use protocol::calls::witness::{LogMark, RecallMark};
use protocol::{Certified, NetworkKey, Peer, PublicKey};
use rand::seq::IndexedRandom;
use tokio::sync::Notify;

use crate::Error;
use crate::shared::Shared;

const FILE: &str = "witnesses.json";
const MARK_INTERVAL: Duration = Duration::from_secs(1);
/// How many nodes a starting verifier asks. It waits for two thirds of them.
const SAMPLE_NODES: usize = 32;
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(3);
const SAMPLE_PAUSE: Duration = Duration::from_millis(500);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// The lowest are kept, since those are checked first. Witnesses show the others again.
const MAX_UNCHECKED: usize = 64;
/// A running verifier holds its answers back for a mark at most this often. Otherwise a liar could
/// silence the slowest honest verifier, by showing it a mark on every newest block.
const HOLD_BACK_INTERVAL: Duration = Duration::from_secs(10);

type Mark = Certified<LogMark>;

pub(crate) struct Witnesses {
    file: PathBuf,
    /// Genuine marks that have not been found in our log, lowest first. They are on disk too, so
    /// that a restart forgets neither a rollback nor a fork.
    unchecked: Mutex<Vec<Mark>>,
    writing: tokio::sync::Mutex<()>,
    added: Notify,
    height: AtomicU64,
    held_back_at: Mutex<Option<Instant>>,
    /// The last mark that we have had certified.
    latest: Mutex<Option<Mark>>,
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
            unchecked: marks.into(),
            writing: <_>::default(),
            added: Notify::new(),
            held_back_at: Mutex::default(),
            latest: Mutex::default(),
        })
    }

    /// The height below which nothing may be answered.
    pub(crate) fn height(&self) -> u64 {
        self.height.load(Ordering::Relaxed)
    }

    /// The mark to give to witnesses.
    pub(crate) fn latest(&self) -> Option<Mark> {
        lock(&self.latest).clone()
    }

    /// Waits until there may be more to check. Safe to cancel.
    pub(crate) async fn added(&self) {
        self.added.notified().await;
    }

    /// Compares the marks up to `executed` with the log.
    pub(crate) async fn check(&self, consensus: &Handle, executed: &Anchor) -> Result<(), Error> {
        let lowest = || lock(&self.unchecked).first().map(|mark| mark.statement);
        while let Some(mark) = lowest().filter(|mark| mark.height <= executed.height()) {
            let ours = consensus.block_digest(executed, mark.height).await;
            if ours.is_some_and(|ours| ours != mark.block) {
                self.save().await?;
                return Err(Error::Forked(mark.height));
            }
            lock(&self.unchecked).retain(|other| other.statement != mark);
        }
        Ok(())
    }

    /// Takes in a genuine mark.
    fn add(&self, witness: PublicKey, mark: Mark) {
        let (mut unchecked, height) = (lock(&self.unchecked), mark.statement.height);
        let place = unchecked.partition_point(|it| it.statement.height < height);
        if place < MAX_UNCHECKED && !unchecked.contains(&mark) {
            tracing::info!(%witness, height, "a witness has shown a mark that is yet to be checked");
            unchecked.insert(place, mark);
            unchecked.truncate(MAX_UNCHECKED);
            self.added.notify_one();
        }
    }

    async fn save(&self) -> Result<(), FileError> {
        let _turn = self.writing.lock().await;
        let json = serde_json::to_vec(&*lock(&self.unchecked)).expect("marks are plain data");
        let file = self.file.clone();
        let written = blocking(move || daemon::write_atomically(&file, &json)).await;
        written.map_err(|error| FileError::new(&self.file, error))
    }
}

/// Returns once we have heard from a witness, or from verifiers who have. Until then we could have
/// been rolled back, and must neither vote nor answer.
pub(crate) async fn consult(shared: &Shared) {
    let mut warned = Instant::now();
    while !(ask_nodes(shared).await
        || shared.witnesses.height() > shared.watermark.height()
        || peers_are_answering(shared).await)
    {
        if warned.elapsed() > WARNING_INTERVAL {
            warned = Instant::now();
            tracing::error!(
                "no node is in reach to show that the ledger has not been rolled back, so this \
                 verifier answers nothing: start a node. If all are gone for good, delete \
                 `nodes.json` in `secrets_dir`, and restart"
            );
        }
        tokio::time::sleep(SAMPLE_PAUSE).await;
    }
}

/// Collects the marks of a sample of nodes. Says whether any replied, or there are none to ask.
async fn ask_nodes(shared: &Shared) -> bool {
    let listing = shared.directory.listing();
    let client = shared.network.client();
    let ask = async |node: &Peer| (node.key, client.call(node, &RecallMark, SAMPLE_TIMEOUT).await);
    let mut replies: FuturesUnordered<_> =
        listing.nodes.sample(&mut rand::rng(), SAMPLE_NODES).map(ask).collect();
    let (mut awaited, mut is_heard) = ((2 * replies.len()).div_ceil(3), replies.is_empty());
    while awaited > 0
        && let Some((witness, reply)) = replies.next().await
    {
        // A node that has yet to be upgraded holds no mark.
        is_heard |= matches!(reply, Ok(_) | Err(net::Error::Refused(net::Refusal::UnknownCall)));
        if let Ok(Some(mark)) = reply
            && is_genuine(shared, &mark).await
        {
            awaited -= 1;
            hold_back_until(shared, mark.statement.height);
            shared.witnesses.add(witness, mark);
        }
    }
    is_heard
}

/// Whether f+1 verifiers answer, and so an honest one has consulted the witnesses since it started.
async fn peers_are_answering(shared: &Shared) -> bool {
    let committee = shared.network.committee().borrow().clone();
    let ask = |it| shared.network.client().call(it, &CertifyCommittee, SAMPLE_TIMEOUT);
    let replies = join_all(committee.verifiers.iter().map(|it| ask(&it.peer))).await;
    replies.into_iter().flatten().flatten().count() >= committee.one_honest()
}

/// Takes a mark that anyone has shown us, and says whether it is on our log or too old to tell.
pub(crate) async fn hear(shared: &Shared, witness: PublicKey, mark: Mark) -> bool {
    let (witnesses, LogMark { height, block }) = (&shared.witnesses, mark.statement);
    if let Some(head) = shared.head().filter(|head| head.ledger.height() >= height)
        && head.block_digest(height).await.is_none_or(|ours| ours == block)
    {
        return true;
    }
    let is_known = lock(&witnesses.unchecked).contains(&mark);
    if !is_known && !is_genuine(shared, &mark).await {
        return false;
    }
    witnesses.add(witness, mark);
    let holds_back = {
        let mut last = lock(&witnesses.held_back_at);
        let is_due = height > witnesses.height()
            && last.is_none_or(|last| last.elapsed() > HOLD_BACK_INTERVAL);
        is_due.then(|| *last = Some(Instant::now())).is_some()
    };
    if holds_back {
        hold_back_until(shared, height);
        if let Err(error) = witnesses.save().await {
            tracing::warn!(%error, "cannot keep a witness's mark");
        }
    }
    false
}

fn hold_back_until(shared: &Shared, height: u64) {
    shared.witnesses.height.fetch_max(height, Ordering::Relaxed);
    shared.metrics.witnessed_height.set(shared.witnesses.height() as i64);
}

async fn is_genuine(shared: &Shared, mark: &Mark) -> bool {
    let (mark, key) = (mark.clone(), shared.network.genesis().key);
    shared.workers.answers.run(move || mark.is_genuine(&key)).await
}

/// Has the latest block certified at intervals, and never returns.
pub(crate) async fn keep_certifying(shared: Arc<Shared>) {
    loop {
        tokio::time::sleep(MARK_INTERVAL).await;
        let certified_height = shared.witnesses.latest().map_or(0, |mark| mark.statement.height);
        if let Some(head) = shared.level_head()
            && let height = head.ledger.height()
            && height > certified_height
            && let Some(block) = head.block_digest(height).await
            && let Ok(mark) = shared.network.certify_mark(LogMark { height, block }).await
        {
            *lock(&shared.witnesses.latest) = Some(mark);
        }
    }
}
