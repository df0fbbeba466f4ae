//! The ledger as one party, made out of verifiers of whom f may be down or lying.

mod canvass;
mod certify;
mod committee;
mod demand;
mod floor;
mod history;
mod lanes;
mod submit;
mod tails;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use daemon::lock;
use protocol::calls::question::{Now, Question, Time};
use protocol::calls::verifier::ReadClock;
use protocol::{Committee, Genesis, SecretKey, UnixTime};
use tokio::sync::{OnceCell, watch};
use tokio::time::Instant;

use crate::LogWitness;
use canvass::Whom;

pub use certify::{CertifyBatchError, CertifyError};
pub use submit::SubmitError;

/// How long a transaction lives, and how long a call that takes no timeout waits.
pub const PATIENCE_SLOTS: u32 = 120;
/// Tiny test profiles have slots so short that a busy machine would outlast the above.
const MIN_PATIENCE: Duration = Duration::from_secs(60);
/// A reading of the ledger's time stays good enough to set an expiry for this long.
const CLOCK_LIFE_SLOTS: u32 = 30;
/// How long to wait for the word of 2f+1 verifiers before settling for that of f+1.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(2);

/// One network, as seen by one key. Clones share everything.
#[derive(Clone)]
pub struct Network(
    Arc<Shared>,
    /// Set only in the clone that collects one segment, whose calls last while their bytes move.
    Option<net::Progress>,
);

struct Shared {
    genesis: Genesis,
    key: SecretKey,
    client: net::Client,
    committee: watch::Sender<Committee>,
    /// Whether the committee that we started with has been asked for a later one.
    committee_confirmed: OnceCell<()>,
    committee_checked: Mutex<Option<Instant>>,
    committee_files: Mutex<Vec<PathBuf>>,
    /// What the last check of the committee found.
    is_ledger_lost: AtomicBool,
    clock: Mutex<Option<(Time, Instant)>>,
    witness: OnceLock<Arc<LogWitness>>,
    floor: OnceLock<floor::Floor>,
}

/// Too few verifiers gave the same answer in time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum NoAnswer {
    /// The reason is not known.
    #[error(
        "too few verifiers gave the same answer in time: check that they are up and in reach, or, if \
         all were replaced, copy any member's `*.committee.json` to beside the genesis file"
    )]
    Timeout,
    /// At least f+1 say that they cannot find the ledger that they last answered from.
    #[error(
        "the verifiers are up, but have lost the ledger and refuse to answer from an older one: \
         their operators must bring its data back, as their logs say. Nodes keep the files meanwhile"
    )]
    LedgerLost,
}

impl Network {
    /// Connects to nobody until asked. A long-running role also spawns [`Network::follow`].
    pub fn new(genesis: Genesis, key: &SecretKey) -> Self {
        Self::with_client(genesis, key, net::Client::new(key))
    }

    /// The same, calling through a client that has this key.
    pub fn with_client(genesis: Genesis, key: &SecretKey, client: net::Client) -> Self {
        Self(
            Arc::new(Shared {
                committee: watch::Sender::new(genesis.committee.clone()),
                genesis,
                key: key.clone(),
                client,
                committee_confirmed: OnceCell::new(),
                committee_checked: Mutex::default(),
                committee_files: Mutex::default(),
                is_ledger_lost: false.into(),
                clock: Mutex::default(),
                witness: OnceLock::new(),
                floor: OnceLock::new(),
            }),
            None,
        )
    }

    /// The network of a genesis file. The latest committee is kept beside it, in
    /// `NAME.committee.json`, where it outlives a data disk and serves commands that have none.
    pub fn open(genesis_file: &Path, key: &SecretKey) -> Result<Self, daemon::FileError> {
        let network = Self::new(daemon::read_genesis(genesis_file)?, key);
        network.remember_in(genesis_file.with_extension("committee.json"));
        Ok(network)
    }

    /// Makes us a witness, with its marks in this folder. From now on no honest verifier answers us
    /// from a log that lacks anything it has told us. The role also spawns [`LogWitness::follow`].
    pub fn witness_in(&self, data_dir: &Path) -> Arc<LogWitness> {
        let open = || LogWitness::open(data_dir, &self.genesis().key).into();
        self.0.witness.get_or_init(open).clone()
    }

    /// Gets a certificate, and returns it once the marks that cover it are safe. It asks again if its
    /// signers may all have missed a mark that another gateway holds.
    async fn witnessed<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        certify: impl Fn() -> F,
    ) -> Result<T, E> {
        loop {
            let certificate = certify().await?;
            let Some(witness) = self.0.witness.get() else { return Ok(certificate) };
            let too_many = self.0.committee.borrow().one_honest();
            match tokio::join!(witness.sync(), witness.share()) {
                (true, Some(unshown)) if unshown < too_many => return Ok(certificate),
                (true, Some(_)) => {}
                _ => tokio::time::sleep(self.slots(1)).await,
            }
        }
    }

    /// What the network started from.
    pub fn genesis(&self) -> &Genesis {
        &self.0.genesis
    }

    /// The key that signs our transactions and opens our connections.
    pub fn key(&self) -> &SecretKey {
        &self.0.key
    }

    /// For calling nodes under the same key.
    pub fn client(&self) -> &net::Client {
        &self.0.client
    }

    /// The first answer that f+1 verifiers give.
    pub async fn ask<Q: Question>(
        &self,
        question: &Q,
        timeout: Duration,
    ) -> Result<Q::Answer, NoAnswer> {
        self.ask_until(Committee::one_honest, question, timeout).await
    }

    /// The first answer that so many verifiers give. One from a [`Committee::quorum`] is no older
    /// than any certificate that was made before it was asked for.
    pub async fn ask_until<Q: Question>(
        &self,
        enough: fn(&Committee) -> usize,
        question: &Q,
        timeout: Duration,
    ) -> Result<Q::Answer, NoAnswer> {
        // An answer that 2f+1 share is recent in any case.
        let is_quorum = |committee: &Committee| enough(committee) >= committee.quorum();
        let whom = if is_quorum(&self.0.committee.borrow()) { Whom::All } else { Whom::AboveFloor };
        self.canvass_some(whom, question, timeout, |heard, newest| {
            let agreeing = heard.one_each(|answer| answer == newest).count();
            (agreeing >= enough(&heard.committee)).then(|| newest.clone())
        })
        .await
    }

    /// Like [`Network::ask`], but passes over answers that are not `recent`. A liar and an honest
    /// verifier that is cut off are f+1, and may give an old answer sooner than the others.
    pub async fn ask_for_recent<Q: Question>(
        &self,
        question: &Q,
        timeout: Duration,
        recent: impl Fn(&Q::Answer) -> bool,
    ) -> Result<Q::Answer, NoAnswer> {
        self.canvass_some(Whom::AboveFloor, question, timeout, |heard, newest| {
            let agreeing = heard.one_each(|answer| answer == newest).count();
            (recent(newest) && agreeing >= heard.committee.one_honest()).then(|| newest.clone())
        })
        .await
    }

    /// Like [`Network::ask`], but does not go back behind what f+1 verifiers have said before: one of
    /// those is among any 2f+1, so it waits until that many have made no more `progress`. If too few are
    /// in reach for that, it gives the latest answer that f+1 agree on.
    pub async fn ask_for_latest<Q: Question, P: Ord>(
        &self,
        question: &Q,
        timeout: Duration,
        progress: impl Fn(&Q::Answer) -> P,
    ) -> Result<Q::Answer, NoAnswer> {
        let latest = watch::Sender::new(None::<Q::Answer>);
        let unsurpassed =
            self.canvass_some(Whom::AboveFloor, question, timeout, |heard, newest| {
                let agreeing = heard.one_each(|answer| answer == newest).count();
                if agreeing >= heard.committee.one_honest()
                    && latest.borrow().as_ref().is_none_or(|it| progress(it) <= progress(newest))
                {
                    latest.send_replace(Some(newest.clone()));
                }
                let best = latest.borrow().clone()?;
                let not_ahead =
                    heard.one_each(|answer| progress(answer) <= progress(&best)).count();
                (not_ahead >= heard.committee.quorum()).then_some(best)
            });
        let has_waited = async {
            _ = latest.subscribe().wait_for(Option::is_some).await;
            tokio::time::sleep(QUORUM_TIMEOUT).await;
        };
        let outcome = tokio::select! {
            outcome = unsurpassed => outcome,
            () = has_waited => Err(NoAnswer::Timeout),
        };
        outcome.or_else(|why| latest.send_replace(None).ok_or(why))
    }

    /// The verifiers' wall clock, against which the age of [`protocol::Evidence`] is measured, since
    /// our own clock may be wrong. It is the median of 2f+1, which lies between two honest readings.
    /// If too few answer it is the latest of f+1, which can only make evidence look older.
    pub async fn wall_clock(&self, timeout: Duration) -> Result<UnixTime, NoAnswer> {
        let read_among = async |enough: fn(&Committee) -> usize, timeout| {
            self.canvass(&ReadClock, timeout, |heard, _| {
                let mut clocks: Vec<_> = heard.one_each(|_| true).copied().collect();
                clocks.sort_unstable();
                let committee = &heard.committee;
                (clocks.len() >= enough(committee)).then(|| clocks[committee.one_honest() - 1])
            })
            .await
        };
        match read_among(Committee::quorum, timeout.min(QUORUM_TIMEOUT)).await {
            Err(_) => read_among(Committee::one_honest, timeout).await,
            median => median,
        }
    }

    /// The ledger's time, give or take a few slots. It costs no round trip while
    /// [`Network::follow`] runs.
    pub async fn time(&self) -> Result<Time, NoAnswer> {
        let life = self.slots(CLOCK_LIFE_SLOTS);
        let fresh = lock(&self.0.clock).filter(|(_, read)| read.elapsed() < life);
        match fresh {
            Some((time, _)) => Ok(time),
            None => self.read_clock(self.patience()).await,
        }
    }

    async fn read_clock(&self, timeout: Duration) -> Result<Time, NoAnswer> {
        let time = self.ask(&Now, timeout).await?;
        *lock(&self.0.clock) = Some((time, Instant::now()));
        Ok(time)
    }

    fn why_no_answer(&self) -> NoAnswer {
        match self.0.is_ledger_lost.load(Ordering::Relaxed) {
            true => NoAnswer::LedgerLost,
            false => NoAnswer::Timeout,
        }
    }

    fn patience(&self) -> Duration {
        self.slots(PATIENCE_SLOTS).max(MIN_PATIENCE)
    }

    fn slots(&self, count: u32) -> Duration {
        self.0.genesis.profile.slot() * count
    }
}
