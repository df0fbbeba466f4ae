//! Starting consensus, and talking to it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use bytes::Bytes;
use commonware_consensus::types::Height;
use commonware_cryptography::Signer as _;
use commonware_runtime::{Spawner, Supervisor};
use futures::FutureExt;
use protocol::PublicKey;
use tokio::sync::watch;

use crate::attestation::{Attestation, Attestations};
use crate::backlog::Backlog;
use crate::chain::Reader;
use crate::engine::Engine;
use crate::links::Links;
use crate::pool::SharedPool;
use crate::runtime::Runtime;
use crate::secrets::Secrets;
use crate::setting::Setting;
use crate::types::to_signer;
use crate::{Anchor, Blocks, Class, Config, Error, Member, Refused, gossip, reshare};

/// Starts consensus, to deliver the blocks after `anchor`.
///
/// The anchor is the [`ceremony`](crate::ceremony)'s, or that of any checkpoint, our own or one
/// that f+1 peers agree on. The data folder may be empty or old. A verifier that is not in the
/// committee follows without voting, from the moment that it has been named for the next one.
pub async fn start(config: Config, anchor: Anchor) -> Result<(Handle, Blocks), Error> {
    config.timing.check()?;
    Member::check_committee(&config.peers)?;
    let (signer, secrets) = (to_signer(&config.identity), Secrets::open(&config.secrets_dir)?);
    let share = reshare::take_up_share(&secrets, &signer, &anchor.membership)?;
    let votes_dir = secrets.votes_dir();
    let ((data_runtime, context), (votes_runtime, votes_context)) = tokio::try_join!(
        Runtime::start(&config.data_dir, &config.timing),
        Runtime::start(&votes_dir, &config.timing),
    )?;
    let (links, transactions) = Links::open(&context, &config)?;

    let (status, status_seen) = watch::channel(Status::default());
    let (me, pool) = (config.identity.public(), Arc::<SharedPool>::default());
    let (discard_below, attestations) = (Arc::<AtomicU64>::default(), Attestations::default());
    let backlog = Backlog::after(&anchor);
    let tasks = context.child("engine");
    let setting = Setting {
        config,
        me: signer.public_key(),
        signer: signer.clone(),
        secrets: secrets.clone(),
        context,
        votes_context,
        pool: pool.clone(),
        backlog: backlog.clone(),
        discard_below: discard_below.clone(),
        dealer_log: watch::Sender::default(),
        attestations: attestations.clone(),
        status,
    };
    // commonware answers a failed disk with a panic, which here would be in the caller's task.
    let opened = AssertUnwindSafe(Engine::open(setting, links, anchor.clone())).catch_unwind();
    let engine = opened.await.map_err(|_| Error::disk("its files cannot be opened"))??;
    let reader = engine.reader.subscribe();
    let handle = Handle {
        me,
        pool,
        discard_below,
        attestations,
        status: status_seen,
        reader: reader.clone(),
    };
    let (membership, followed) = watch::channel(anchor.membership.clone());
    let gossip = gossip::run(handle.me, transactions, handle.pool.clone(), followed.clone());
    tasks.spawn(|_| async move {
        match tokio::try_join!(engine.run(followed), gossip) {
            Ok(_) | Err(Error::Stopped) => {}
            Err(error) => tracing::error!(%error, "consensus failed"),
        }
    });
    let (pool, runtimes) = (handle.pool.clone(), [votes_runtime, data_runtime]);
    Ok((
        handle,
        Blocks {
            anchor,
            share,
            signer,
            secrets,
            pool,
            backlog,
            reader,
            reading: None,
            membership,
            runtimes,
            is_handover_held: false,
        },
    ))
}

/// The way in to a running consensus.
#[derive(Clone)]
pub struct Handle {
    me: PublicKey,
    pool: Arc<SharedPool>,
    discard_below: Arc<AtomicU64>,
    attestations: Attestations,
    status: watch::Receiver<Status>,
    reader: watch::Receiver<Reader>,
}

/// How consensus stood at most a tenth of a second ago.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Status {
    /// The highest height known to be finalized, here or at an honest peer. Unknown until 2f peers
    /// have been heard from. The application has caught up when it has executed this far.
    pub tip: Option<u64>,
    /// Whether this verifier is voting, and not just following.
    pub voting: bool,
    /// How many transactions are waiting, ours and our peers'.
    pub waiting_transactions: usize,
    /// How often a member of this committee has been seen to vote twice since we started.
    pub double_votes: u64,
    /// The members of the next committee that our part of a resharing is waiting for.
    pub awaited_members: Vec<PublicKey>,
}

impl Handle {
    /// Offers a transaction to every verifier. It is kept in memory until it is delivered, or for a
    /// minute. It may be delivered more than once, and after transactions submitted later.
    pub fn submit(&self, class: Class, transaction: Bytes) -> Result<(), Refused> {
        let transaction = transaction.into();
        self.pool.lock().submit((class, self.me), transaction, Instant::now())?;
        self.pool.arrived.notify_waiters();
        self.pool.submitted.notify_one();
        Ok(())
    }

    /// From now on, we propose a peer's transaction only if `is_fit` has passed it. That runs on a
    /// thread of its own, so it may check signatures.
    pub async fn screen(
        &self,
        is_fit: impl Fn(&[u8]) -> bool + Clone + Send + 'static,
    ) -> Infallible {
        loop {
            let heard = self.pool.lock().take_unscreened();
            if heard.is_empty() {
                self.pool.heard.notified().await;
                continue;
            }
            let (pool, is_fit) = (self.pool.clone(), is_fit.clone());
            daemon::blocking(move || {
                for (origin, transaction) in heard.into_iter().filter(|(_, it)| is_fit(&it.bytes)) {
                    pool.lock().admit(origin, transaction, Instant::now());
                }
                pool.arrived.notify_waiters();
            })
            .await;
        }
    }

    /// Lets the blocks below `height` be deleted. Until then every block is kept.
    pub fn discard_blocks_below(&self, height: u64) {
        self.discard_below.fetch_max(height, Ordering::Relaxed);
    }

    /// The digest of a block, if it is still kept and is on `anchor`'s chain, at or below it.
    pub async fn block_digest(&self, anchor: &Anchor, height: u64) -> Option<[u8; 32]> {
        let (era, reader) = (&anchor.membership.era, self.reader.borrow().clone());
        if reader.era != era.number || height <= era.base || height > anchor.height {
            return None;
        }
        let (_, digest) = reader.marshal.get_info(Height::new(height - era.base)).await?;
        Some(digest.0)
    }

    /// Tells every peer our latest state, at once and then at every tick.
    pub fn announce(&self, executed: Attestation) {
        self.attestations.ours.send_if_modified(|ours| ours.replace(executed) != Some(executed));
    }

    /// Sets the attestation for the blocks that we propose from now on.
    pub fn attest_in_blocks(&self, state: Attestation) {
        self.attestations.for_blocks.send_replace(Some(state));
    }

    /// What each peer last announced.
    pub fn announcements(&self) -> watch::Receiver<BTreeMap<PublicKey, Attestation>> {
        self.attestations.theirs.subscribe()
    }

    /// How consensus stands.
    pub fn status(&self) -> Status {
        self.status.borrow().clone()
    }
}
