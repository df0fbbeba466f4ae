//! A copy of the ledger's node directory, kept on disk so that it outlives the verifiers.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use daemon::{FileError, lock};
use protocol::calls::directory::{
    DirectoryChanges, DirectoryDigest, DirectoryPage, MAX_LISTED_NODES,
};
use protocol::{Peer, PublicKey};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::{Network, NoAnswer};

const FILE_NAME: &str = "nodes.json";
const ASK_TIMEOUT: Duration = Duration::from_secs(10);
/// The copy is refreshed once a window, and at least this often.
const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(300);
/// However often a refresh is requested, two are at least this far apart.
const MIN_REFRESH_INTERVAL_SLOTS: u32 = 5;

/// Every node of the network, with its address.
///
/// A node is dropped only when the ledger says that it has left. A ledger that is empty, or was
/// rolled back, therefore cannot make the copy forget anyone.
pub struct NodeDirectory {
    file: PathBuf,
    listing: Mutex<Arc<Listing>>,
    refresh_requested: Notify,
}

/// The directory at one moment.
pub struct Listing {
    /// The nodes, sorted by key.
    pub nodes: Vec<Peer>,
    /// The digest of `nodes`.
    pub digest: DirectoryDigest,
}

#[derive(Debug, thiserror::Error)]
enum RefreshError {
    #[error(transparent)]
    Ledger(#[from] NoAnswer),
    #[error(transparent)]
    File(#[from] FileError),
}

impl NodeDirectory {
    /// Loads the copy in a role's data folder. It starts empty if there is no usable file.
    pub fn open(data_dir: &Path) -> Self {
        let file = data_dir.join(FILE_NAME);
        let json = std::fs::read(&file).unwrap_or_else(|_| b"[]".into());
        let nodes = serde_json::from_slice(&json).unwrap_or_else(|error| {
            tracing::warn!(%error, ?file, "setting a damaged node directory aside");
            // It may be the last list of addresses that there is, and a person can still read it.
            let _ = daemon::rename_durably(&file, &file.with_extension("damaged"));
            Vec::new()
        });
        let listing = Mutex::new(Arc::new(Listing::new(nodes)));
        Self { file, listing, refresh_requested: Notify::new() }
    }

    /// The directory as it is now.
    pub fn listing(&self) -> Arc<Listing> {
        lock(&self.listing).clone()
    }

    /// Whether this is the key of a known node.
    pub fn contains(&self, key: &PublicKey) -> bool {
        self.listing().nodes.binary_search_by_key(key, |node| node.key).is_ok()
    }

    /// Brings the next refresh forward, because a node may be missing.
    pub fn request_refresh(&self) {
        self.refresh_requested.notify_one();
    }

    /// Keeps the copy up to date, and never returns.
    pub async fn follow(self: Arc<Self>, network: Network) {
        let profile = &network.genesis().profile;
        let mut known = Vec::new();
        loop {
            let outcome = self.refresh(&network, &mut known).await;
            sleep(profile.slot() * MIN_REFRESH_INTERVAL_SLOTS).await;
            if let Err(error) = outcome {
                tracing::warn!(%error, "cannot refresh the node directory");
                continue;
            }
            // The jitter keeps nodes that started together from asking together.
            let interval = profile.window().min(MAX_REFRESH_INTERVAL).mul_f64(rand::random());
            _ = timeout(interval, self.refresh_requested.notified()).await;
        }
    }

    /// `known` holds the digests of the ledger's pages that are already in the file.
    async fn refresh(
        &self,
        network: &Network,
        known: &mut Vec<DirectoryDigest>,
    ) -> Result<(), RefreshError> {
        let pages = network.ask(&DirectoryChanges { known: known.clone() }, ASK_TIMEOUT).await?;
        Ok(self.take_in(&pages, known).await?)
    }

    /// Durably applies the ledger's answer to [`DirectoryChanges`], and brings `known` up to date.
    pub async fn take_in(
        &self,
        pages: &[DirectoryPage],
        known: &mut Vec<DirectoryDigest>,
    ) -> Result<(), FileError> {
        if pages.is_empty() && self.file.exists() {
            return Ok(());
        }
        let listing = Arc::new(self.listing().updated(pages));
        *lock(&self.listing) = listing.clone();
        let file = self.file.clone();
        let write = move || {
            let json = serde_json::to_vec_pretty(&listing.nodes).expect("peers are plain data");
            daemon::write_atomically(&file, &json).map_err(|error| FileError::new(&file, error))
        };
        daemon::blocking(write).await?;
        for page in pages {
            match known.get_mut(page.number as usize) {
                Some(digest) => *digest = DirectoryDigest::of(page),
                None => known.push(DirectoryDigest::of(page)),
            }
        }
        Ok(())
    }
}

impl Listing {
    fn new(mut nodes: Vec<Peer>) -> Self {
        nodes.sort_by_key(|node| node.key);
        nodes.truncate(MAX_LISTED_NODES);
        Self { digest: DirectoryDigest::of(&nodes), nodes }
    }

    fn updated(&self, pages: &[DirectoryPage]) -> Self {
        let mut by_key: BTreeMap<_, _> = self.nodes.iter().map(|node| (node.key, node)).collect();
        for key in pages.iter().flat_map(|page| &page.departed) {
            by_key.remove(key);
        }
        // One that has come back with a last copy is in both lists.
        by_key.extend(pages.iter().flat_map(|page| &page.members).map(|node| (node.key, node)));
        Self::new(by_key.into_values().cloned().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_forgotten_only_when_the_ledger_says_that_it_has_left() {
        let node = |id, address: &str| Peer { key: PublicKey([id; 32]), address: address.into() };
        let listing = Listing::new(vec![node(1, "a:1"), node(2, "b:1"), node(3, "c:1")]);
        assert_eq!(listing.updated(&[]).nodes, listing.nodes);

        let members = vec![node(4, "d:1"), node(2, "b:2")];
        let page = DirectoryPage { number: 0, members, departed: vec![PublicKey([3; 32])] };
        let expected = [node(1, "a:1"), node(2, "b:2"), node(4, "d:1")];
        assert_eq!(listing.updated(&[page]).nodes, expected);
    }

    #[test]
    fn a_node_that_has_left_and_is_a_member_again_is_kept() {
        let node = Peer { key: PublicKey([1; 32]), address: "a:1".into() };
        let page =
            DirectoryPage { number: 0, members: vec![node.clone()], departed: vec![node.key] };
        assert_eq!(Listing::new(Vec::new()).updated(&[page]).nodes, [node]);
    }
}
