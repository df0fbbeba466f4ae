//! The state from which a verifier executes blocks. `secrets_dir` decides which history is ours, so
//! a checkpoint is neither used nor offered to peers until it has been compared with that folder.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use consensus::{Anchor, Placement};
use daemon::blocking;
use ledger::Ledger;
use protocol::NetworkKey;
use tokio::time::{sleep, timeout};

use crate::execute::CEREMONY_TIMEOUT;
use crate::retention::Retention;
use crate::shared::Shared;
use crate::state::{Checkpoint, Descent, Recovery, Store, StoreError, descent_by_peers};
use crate::witnesses::WARNING_INTERVAL;
use crate::{Config, Error};

const RECOVERY_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
enum Source {
    DataDir,
    Peers,
    LocalBackup,
}

/// A checkpoint, ours or the others', or else our local backup. While there is none, a founder replays
/// from the genesis, and the watermark keeps it from answering if the blocks are gone too.
pub(crate) async fn starting_point(
    shared: &Shared,
    config: &Config,
    retention: &mut Retention,
    at_least: u64,
) -> Result<(Store, Ledger, Anchor, Option<Arc<Checkpoint>>), Error> {
    let (genesis, key) = (shared.network.genesis(), shared.network.key());
    let recovery = Recovery { network: &shared.network, folder: &config.data_dir };
    let founding = config.consensus(key, &genesis.committee.verifiers);
    let is_founder = genesis.committee.seat_of(&key.public()).is_some();
    let of_our_network = |anchor: Option<Anchor>| {
        let is_ours = |anchor: &Anchor| NetworkKey::from(anchor.sharing().public()) == genesis.key;
        anchor.filter(is_ours).ok_or(Error::WrongNetwork)
    };
    // The verifiers try this port before the treasury names a newcomer.
    let _port = match is_founder {
        true => None,
        false => Some(daemon::listen(config.consensus_listen, "`consensus_listen`").await?),
    };
    loop {
        let (source, (store, found)) = match recovery.run(at_least).await? {
            (store, None) => {
                let installed = retention.install_local_backup(store, genesis, at_least).await?;
                (Source::LocalBackup, installed)
            }
            found if found.0.was_fetched() => (Source::Peers, found),
            found => (Source::DataDir, found),
        };
        shared.shelf.read_from(store.disk());
        if let Some(checkpoint) = found.map(Arc::new) {
            let anchor = of_our_network(codec::decode(&checkpoint.anchor).ok())?;
            let placement = match (consensus::placement(&founding, &anchor).await?, source) {
                (Placement::Unknown, Source::Peers) => {
                    ask_peers(shared, &recovery, &founding, &anchor).await?
                }
                (placement, _) => placement,
            };
            let is_ours = match (placement, source) {
                (Placement::OffLog, _) | (Placement::Unknown, Source::Peers) => false,
                // Nothing is answered until a replay has reproduced the watermark's state.
                (Placement::Unknown, Source::DataDir) => {
                    anchor.height() <= shared.watermark.height()
                        || retention.has_backed_up(&checkpoint).await?
                }
                (Placement::OnLog | Placement::Unknown, _) => true,
            };
            if is_ours {
                shared.shelf.add(checkpoint.clone());
                return Ok((store, checkpoint.ledger.clone(), anchor, Some(checkpoint)));
            }
            blocking(|| store.start_afresh(StoreError::OffLog)).await?;
            match source {
                Source::DataDir => {}
                Source::LocalBackup => retention.set_local_backup_aside().await?,
                Source::Peers if placement == Placement::Unknown => {}
                Source::Peers => return Err(Error::PeersForked(anchor.height())),
            }
            continue;
        }
        if is_founder
            && at_least == 0
            && let Ok(anchor) = timeout(CEREMONY_TIMEOUT, consensus::ceremony(&founding)).await
        {
            return Ok((
                store,
                Ledger::founding(genesis.clone()),
                of_our_network(Some(anchor?))?,
                None,
            ));
        }
        shared.has_lost_history.store(shared.watermark.get().is_some(), Ordering::Relaxed);
        tracing::info!(
            "waiting for a checkpoint: f+1 verifiers must be up, and have named this one"
        );
        sleep(RECOVERY_PAUSE).await;
    }
}

/// Peers offer a checkpoint before their logs are open, so they are asked for as long as they offer it.
async fn ask_peers(
    shared: &Shared,
    recovery: &Recovery<'_>,
    log: &consensus::Config,
    anchor: &Anchor,
) -> Result<Placement, Error> {
    let (mut is_offered, mut warned) = (true, None::<Instant>);
    loop {
        match descent_by_peers(shared, log, anchor).await? {
            Descent::Shown => return Ok(Placement::OnLog),
            Descent::Refuted => return Ok(Placement::OffLog),
            Descent::Unheard if !is_offered => return Ok(Placement::Unknown),
            Descent::Unheard => {}
            // A later checkpoint would be fetched only to get the same answers.
            Descent::Forgotten if warned.is_some_and(|it| it.elapsed() < WARNING_INTERVAL) => {}
            Descent::Forgotten => {
                warned = Some(Instant::now());
                tracing::error!(
                    height = shared.watermark.height(),
                    "the others cannot show that their ledger goes on from this verifier's last \
                     block, so it does not take their checkpoint. Start any that are down. Or, if \
                     2f+1 are level and none was put back to an older `secrets_dir`, stop this one, \
                     delete `watermark` in its `secrets_dir`, and start it again"
                );
            }
        }
        sleep(RECOVERY_PAUSE).await;
        is_offered = recovery.offered().await.is_some_and(|it| it.height == anchor.height());
    }
}
