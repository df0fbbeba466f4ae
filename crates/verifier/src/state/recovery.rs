//! Choosing between our own checkpoint and the others'.

use std::path::Path;
use std::time::Duration;

use client::Network;
use daemon::blocking;
use futures::{StreamExt, stream::FuturesUnordered};
use protocol::Peer;
use tokio::time::sleep;

use super::{Checkpoint, ListCheckpoints, Loaded, Manifest, Store, StoreError, Summary, sync};

/// Beyond this, fetching pages is quicker than fetching and replaying blocks.
const MAX_REPLAY_BLOCKS: u64 = 4096;
const LIST_TIMEOUT: Duration = Duration::from_secs(2);
const PASS_PAUSE: Duration = Duration::from_millis(100);

/// Finds a checkpoint to resume from.
pub struct Recovery<'a> {
    /// Whom to ask, and under which key.
    pub network: &'a Network,
    /// Where the store is.
    pub folder: &'a Path,
}

/// Which verifiers are asked.
#[derive(Clone, Copy, PartialEq)]
enum Peers {
    Others,
    All,
}

impl Recovery<'_> {
    /// Our own checkpoint if it is whole, recent and at least this high, or else the latest that
    /// f+1 verifiers agree on. `None` if there is neither, for now.
    pub async fn run(&self, at_least: u64) -> Result<(Store, Option<Checkpoint>), StoreError> {
        let folder = self.folder.to_owned();
        let store = blocking(move || Store::open(&folder)).await?;
        let peers = Peers::Others;
        let theirs = self.agreed(peers).await.map_or(0, |summary| summary.height);
        let will_do = |ours: u64| ours >= at_least.max(theirs.saturating_sub(MAX_REPLAY_BLOCKS));
        let restore = store.height().is_some_and(will_do);
        let (store, manifest) = match self.read(store, restore).await? {
            (store, Loaded::Whole(ours)) if ours.ledger.height() >= at_least => {
                return Ok((store, Some(*ours)));
            }
            (store, Loaded::Whole(ours)) => (store, ours.manifest),
            (store, Loaded::Partial(manifest)) => (store, manifest),
        };
        let (store, complete) = self.sync(peers, store, manifest, at_least).await?;
        if !complete {
            return Ok((store, None));
        }
        match self.read(store, true).await? {
            (store, Loaded::Whole(checkpoint)) => Ok((store, Some(*checkpoint))),
            (store, Loaded::Partial(_)) => {
                Ok((blocking(|| store.start_afresh(StoreError::Unreliable)).await?, None))
            }
        }
    }

    /// Fetches the latest checkpoint that f+1 verifiers agree on, our own running one among them,
    /// into a store that is not in use. It goes on from the pages that the store has.
    pub(crate) async fn copy_latest(&self) -> Result<Option<Store>, StoreError> {
        let folder = self.folder.to_owned();
        let store = blocking(move || Store::open(&folder)).await?;
        let (store, manifest) = blocking(|| store.manifest().map(|pages| (store, pages))).await?;
        let (store, is_complete) = self.sync(Peers::All, store, manifest, 0).await?;
        Ok(is_complete.then_some(store))
    }

    /// A checkpoint that f+1 of the other verifiers have now.
    pub(crate) async fn offered(&self) -> Option<Summary> {
        self.agreed(Peers::Others).await
    }

    async fn read(&self, store: Store, restore: bool) -> Result<(Store, Loaded), StoreError> {
        let genesis = self.network.genesis().clone();
        blocking(move || {
            match if restore { store.load(&genesis) } else { store.manifest().map(Loaded::Partial) }
            {
                Ok(loaded) => Ok((store, loaded)),
                Err(error) => {
                    Ok((store.start_afresh(error)?, Loaded::Partial(Manifest::default())))
                }
            }
        })
        .await
    }

    /// Chases the latest checkpoint until a pass gets all of it, and says whether one did.
    async fn sync(
        &self,
        from: Peers,
        mut store: Store,
        mut manifest: Manifest,
        at_least: u64,
    ) -> Result<(Store, bool), StoreError> {
        while let Some(target) = self.agreed(from).await.filter(|target| target.height >= at_least)
        {
            let (client, peers) = (self.network.client(), self.peers(from));
            (store, manifest) = match sync::pass(client, &peers, &target, store, manifest).await {
                Ok(progress) => progress,
                Err(error) => {
                    let folder = self.folder.to_owned();
                    return Ok((blocking(move || Store::replace(&folder, error)).await?, false));
                }
            };
            if manifest.summary(target.height, target.anchor.clone()) == target {
                return blocking(move || store.finish(&target).map(|()| (store, true))).await;
            }
            sleep(PASS_PAUSE).await;
        }
        Ok((store, false))
    }

    /// The latest checkpoint that the first f+1 verifiers to agree on any have in common.
    async fn agreed(&self, among: Peers) -> Option<Summary> {
        let (peers, needed) = (self.peers(among), self.network.committee().borrow().one_honest());
        let list = |peer| self.network.client().call(peer, &ListCheckpoints, LIST_TIMEOUT);
        let mut replies: FuturesUnordered<_> = peers.iter().map(list).collect();
        let mut lists: Vec<Vec<Summary>> = Vec::new();
        while let Some(reply) = replies.next().await {
            lists.extend(reply.ok().filter(|list| list.len() <= super::shelf::CHECKPOINTS_KEPT));
            let is_vouched =
                |it: &&Summary| lists.iter().filter(|l| l.contains(it)).count() >= needed;
            if let Some(latest) =
                lists.iter().flatten().filter(is_vouched).max_by_key(|it| it.height)
            {
                return Some(latest.clone());
            }
        }
        None
    }

    fn peers(&self, which: Peers) -> Vec<Peer> {
        let (committee, me) = (self.network.committee(), self.network.key().public());
        let verifiers = committee.borrow().verifiers.clone();
        verifiers
            .into_iter()
            .map(|verifier| verifier.peer)
            .filter(|peer| which == Peers::All || peer.key != me)
            .collect()
    }
}
