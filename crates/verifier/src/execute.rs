//! Applying finalized blocks to the ledger, from the best checkpoint that can be had.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use consensus::{Anchor, Block, Blocks, Handle};
use daemon::blocking;
use futures::FutureExt;
use ledger::{Applied, Ledger, Precheck};
use protocol::Committee;
use protocol::calls::question::Now;
use rayon::prelude::*;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::config::members;
use crate::publish::{Due, Publisher};
use crate::retention::Retention;
use crate::shared::Shared;
use crate::starting_point::starting_point;
use crate::state::{Checkpoint, Log, Recovery, Store, StoreError, scrub};
use crate::{Config, Error, upgrade, witnesses};

/// Most signatures in a block have been checked before, and looking a few up costs less than waking
/// a thread. The certificates that have not share one pairing check.
const PRECHECKS_PER_THREAD: usize = 64;
/// A halted ledger has no block to tell us that we have caught up.
const STATUS_PAUSE: Duration = Duration::from_millis(50);
const PEERS_TIMEOUT: Duration = Duration::from_secs(30);
/// A finished ceremony answers from disk. A founder who has lost its secrets would wait for ever.
pub(crate) const CEREMONY_TIMEOUT: Duration = Duration::from_secs(10);
/// How long we stand still before we look for a checkpoint on another chain, and again before we take it.
const STRANDED_AFTER: Duration = Duration::from_secs(3);
/// A verifier that has diverged stays this long, so that its last attestation reaches its peers.
const DIVERGED_LINGER: Duration = Duration::from_millis(300);

/// Keeps the head up with consensus, and returns only when that needs an operator.
pub(crate) async fn run(shared: &Shared, config: &Config) -> Error {
    if let Err(error) = upgrade::run(shared, config).await {
        return error;
    }
    let (mut at_least, mut has_discarded) = (0, false);
    loop {
        let ended = resume(shared, config, at_least).await;
        shared.shelf.clear();
        match ended {
            Ok(reached) => {
                at_least = reached + 1;
                tracing::warn!(at_least, "the next block is no longer kept; fetching a checkpoint");
            }
            Err(
                error @ Error::Consensus(consensus::Error::Disk(_) | consensus::Error::Stopped),
            ) if !has_discarded => {
                tracing::error!(%error, "our blocks may be damaged");
                has_discarded = discard_blocks(shared, config).await;
                if !has_discarded {
                    return error;
                }
                tracing::warn!("discarded our blocks, to fetch them again");
            }
            Err(error @ Error::Unread) => {
                tracing::error!(%error, "checking the checkpoint, to fetch what is damaged");
            }
            Err(error @ Error::Store(StoreError::Incompatible(_))) => {
                let is_new = shared.watermark.get().is_none();
                if !is_new || !upgrade::has_previous_checkpoint(config).await.unwrap_or(false) {
                    return error;
                }
                if let Err(error) = upgrade::run(shared, config).await {
                    return error;
                }
            }
            Err(error) => return error,
        }
    }
}

/// Discarding is losing a disk, which only f may do at once. So 2f+1 others must be seen to be well.
/// And a disk that takes no writes is reason enough for the failure, with the blocks most likely sound.
async fn discard_blocks(shared: &Shared, config: &Config) -> bool {
    let (folder, probe) = (config.blocks_dir(), config.secrets_dir.join("probe"));
    let takes_writes = move || {
        daemon::write_atomically(&probe, &vec![1; consensus::MAX_BLOCK_BYTES])?;
        std::fs::remove_file(probe)
    };
    blocking(takes_writes).await.is_ok()
        && shared.network.ask_until(Committee::quorum, &Now, PEERS_TIMEOUT).await.is_ok()
        && blocking(|| std::fs::remove_dir_all(folder)).await.is_ok()
}

/// Executes from a checkpoint of at least this height until we fall behind, and says where.
async fn resume(shared: &Shared, config: &Config, at_least: u64) -> Result<u64, Error> {
    let began = Instant::now();
    let mut retention = Retention::open(config, shared).await?;
    let ((store, ledger, anchor, saved), ()) = tokio::try_join!(
        starting_point(shared, config, &mut retention, at_least),
        witnesses::consult(shared).map(Ok),
    )?;
    retention.resume_from(saved.as_ref(), shared.watermark.height()).await?;
    shared.metrics.time("recover", began);
    tracing::info!(height = ledger.height(), took = ?began.elapsed(), "resuming");

    let settings = config.consensus(shared.network.key(), &ledger.committee().verifiers);
    let settings = consensus::Config { min_height: shared.known_height(), ..settings };
    let (handle, mut blocks) = consensus::start(settings, anchor).await?;
    let (due, due_checkpoints) = watch::channel(None);
    let executed = watch::Sender::new(blocks.anchor().clone());
    shared.log.send_replace(Some(Log(handle.clone(), executed.subscribe())));
    let (saved, disk) = (watch::Sender::new(saved), store.disk());
    let checkpoints = (due, saved.subscribe());
    let (Err(error), ()) = tokio::join!(
        async {
            let ended = tokio::select! {
                ended = execute(shared, ledger, &handle, &mut blocks, checkpoints, &executed) => ended,
                () = disk.failed() => Err(Error::Unread),
                never = scrub(disk.clone()) => match never {},
                never = screen(shared, &handle) => match never {},
                () = until_stranded(shared, config, &executed) => {
                    Err(consensus::Error::Behind.into())
                }
            };
            shared.head.send_replace(None);
            shared.log.send_replace(None);
            ended
        },
        keep_checkpoints(shared, store, saved, retention, &handle, due_checkpoints),
    );
    let reached = blocks.anchor().height();
    if matches!(error, Error::Diverged(_)) {
        sleep(DIVERGED_LINGER).await;
    }
    blocks.stop().await;
    match error {
        Error::Consensus(consensus::Error::Behind) => Ok(reached),
        error => Err(error),
    }
}

/// Keeps a lying peer's junk out of the blocks that we propose.
async fn screen(shared: &Shared, handle: &Handle) -> Infallible {
    let heads = shared.head.subscribe();
    let is_fit = move |bytes: &[u8]| {
        let Some(head) = heads.borrow().clone() else { return false };
        codec::decode(bytes).is_ok_and(|it| head.ledger.screen(&it).is_ok())
            || head.ledger.wants_ready(bytes)
    };
    handle.screen(is_fit).await
}

/// Returns once we stand still on a chain that the others have left by a handover.
/// Consensus cannot tell, since it believes only that chain's committee, which may be gone.
async fn until_stranded(shared: &Shared, config: &Config, executed: &watch::Sender<Anchor>) {
    let recovery = Recovery { network: &shared.network, folder: &config.data_dir };
    let mut executed = executed.subscribe();
    let mut was_stranded = false;
    loop {
        let ours = executed.borrow_and_update().clone();
        sleep(STRANDED_AFTER).await;
        let stands_still = || executed.has_changed().is_ok_and(|has_changed| !has_changed);
        // The members of a committee that our ledger has seen leave are not to be believed.
        let epoch = shared.head().map_or(0, |head| head.ledger.committee().epoch);
        let may_ask = stands_still() && shared.network.committee().borrow().epoch >= epoch;
        let offered = if may_ask { recovery.offered().await } else { None };
        let theirs = offered.and_then(|summary| codec::decode::<Anchor>(&summary.anchor).ok());
        let is_stranded = stands_still()
            && theirs
                .is_some_and(|it| it.height() > ours.height() && !it.is_on_one_chain_with(&ours));
        if std::mem::replace(&mut was_stranded, is_stranded) && is_stranded {
            return;
        }
    }
}

async fn execute(
    shared: &Shared,
    mut ledger: Ledger,
    handle: &Handle,
    blocks: &mut Blocks,
    (due, mut saved): (watch::Sender<Due>, watch::Receiver<Option<Arc<Checkpoint>>>),
    executed: &watch::Sender<Anchor>,
) -> Result<Infallible, Error> {
    let mut publisher = Publisher::new(shared, handle, &ledger, blocks, due)?;
    let mut announcements = handle.announcements();
    let note = |block: &Anchor| shared.fingerprints.set(block.height(), &block.digest());
    note(blocks.anchor())?;
    blocks.hold_handover(ledger.needs_committee());
    loop {
        for (&peer, &theirs) in announcements.borrow_and_update().iter() {
            publisher.agreement.hear(peer, theirs);
        }
        shared.witnesses.check(handle, blocks.anchor(), shared).await?;
        publisher.publish(&ledger)?;
        shared.metrics.height.set(ledger.height() as i64);
        shared.metrics.double_votes.set(handle.status().double_votes as i64);

        let block = tokio::select! {
            biased;
            block = blocks.next() => block?,
            Ok(()) = announcements.changed() => continue,
            () = shared.witnesses.added() => continue,
            () = sleep(STATUS_PAUSE), if !publisher.is_serving() => continue,
        };
        if let Some((leader, state)) = block.attestation {
            publisher.agreement.hear(leader, state);
        }
        let began = Instant::now();
        if saved.has_changed().unwrap_or(false)
            && let Some(checkpoint) = &*saved.borrow_and_update()
        {
            ledger.drop_stored_roots(&checkpoint.ledger);
        }
        ledger = apply(shared, ledger, block, blocks).await;
        shared.metrics.time("block", began);
        note(blocks.anchor())?;
        publisher.executed(&ledger, blocks)?;
        executed.send_replace(blocks.anchor().clone());
    }
}

/// Applies a block, and keeps the ledger and consensus of one mind about the committee.
pub(crate) async fn apply(
    shared: &Shared,
    mut ledger: Ledger,
    block: Block,
    blocks: &mut Blocks,
) -> Ledger {
    let named_before = ledger.next_committee().filter(|_| !block.handover).cloned();
    // Parallel iterators run on the pool that they are started in.
    let execute = move || {
        let before = ledger.clone();
        let Block { height, digest, transactions, .. } = &block;
        if block.is_handover_due {
            ledger.expect_handover();
        }
        let applied = if block.handover {
            let applied = ledger.hand_over(*height, *digest, transactions);
            tracing::info!(epoch = ledger.committee().epoch, "a new committee has taken over");
            applied
        } else {
            let check = |ledger: &Ledger, all: &[Precheck]| {
                all.par_chunks(PRECHECKS_PER_THREAD).for_each(|some| ledger.precheck(some));
            };
            ledger.apply_prechecked(*height, *digest, transactions, check)
        };
        ledger.update_digest(&before);
        (ledger, applied)
    };
    let (ledger, applied) = shared.workers.blocks.run(execute).await;
    if applied == Applied::CutShort {
        blocks.offer_again();
    }
    follow_committee(named_before.as_ref(), ledger.next_committee(), blocks);
    blocks.hold_handover(ledger.needs_committee());
    ledger
}

/// Tells consensus if a block has changed the committee that is named to take over.
pub(crate) fn follow_committee(
    before: Option<&Committee>,
    now: Option<&Committee>,
    blocks: &mut Blocks,
) {
    match now {
        named if named == before => {}
        None => blocks.keep_committee(),
        Some(next) => {
            if let Err(error) = blocks.change_committee(members(&next.verifiers)) {
                tracing::error!(%error, "the committee that the treasury named cannot take over");
                // Or an earlier change could still end, and the ledger would seat these instead.
                blocks.keep_committee();
            }
        }
    }
}

/// Writes the latest state that is due, and skips any that came while the disk was busy.
async fn keep_checkpoints(
    shared: &Shared,
    mut store: Store,
    saved: watch::Sender<Option<Arc<Checkpoint>>>,
    mut retention: Retention,
    handle: &Handle,
    mut due: watch::Receiver<Due>,
) {
    while due.changed().await.is_ok() {
        let Some((ledger, anchor)) = due.borrow_and_update().clone() else { continue };
        let (began, earlier) = (Instant::now(), saved.borrow().clone());
        let written;
        (written, store) =
            blocking(move || (store.save(ledger, anchor.into(), earlier.as_deref()), store)).await;
        match written.map(Arc::new) {
            Ok(checkpoint) => {
                shared.metrics.checkpoint_height.set(checkpoint.ledger.height() as i64);
                shared.metrics.time("checkpoint", began);
                shared.shelf.add(checkpoint.clone());
                match retention.advance(&checkpoint).await {
                    Ok(height) => handle.discard_blocks_below(height),
                    Err(error) => {
                        tracing::error!(%error, "no local backup, so no block is deleted")
                    }
                }
                saved.send_replace(Some(checkpoint));
            }
            Err(error) => tracing::error!(%error, "a restart will have more blocks to replay"),
        }
    }
}
