//! Fetching from peers the pages in which our store differs from a summary.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use daemon::{blocking, lock};
use futures::future::join_all;
use protocol::Peer;
use tokio::sync::mpsc;

use super::manifest::Listing;
use super::shelf::{BATCH_PARTS, FULL_REPLY_BYTES};
use super::{Digest, FetchParts, Manifest, Part, Store, StoreError, Summary};

const FETCHES_PER_PEER: usize = 3;
const FETCH_TIMEOUT: Duration = Duration::from_secs(15);
/// Batches that wait for the disk, and go into one transaction.
const QUEUED_BATCHES: usize = 8;

type Fetched = Vec<(Part, Bytes)>;

/// Brings the store nearer to `target`, and all the way unless peers drop that checkpoint first.
/// Whatever was fetched stays, so each pass has only what changed during the one before to fetch.
pub(super) async fn pass(
    client: &net::Client,
    peers: &[Peer],
    target: &Summary,
    mut store: Store,
    mut manifest: Manifest,
) -> Result<(Store, Manifest), StoreError> {
    let (mut wanted, mut gone) = (Vec::new(), Vec::new());
    for (bucket, theirs) in fetch_listings(client, peers, target, &manifest).await {
        let ours = manifest.listing(bucket);
        gone.extend(ours.keys().filter(|id| !theirs.contains_key(id)).map(|&id| (id, None)));
        wanted.extend(theirs.into_iter().filter(|(id, digest)| ours.get(id) != Some(digest)));
    }
    tracing::info!(height = target.height, pages = wanted.len(), "fetching a checkpoint");
    let wanted = wanted.into_iter().map(|(id, digest)| (Part::Page(id), digest)).collect();

    let (deliver, mut delivered) = mpsc::channel::<Fetched>(QUEUED_BATCHES);
    let write = blocking(move || {
        store.patch(&mut manifest, gone)?;
        let mut batches = Vec::new();
        while delivered.blocking_recv_many(&mut batches, QUEUED_BATCHES) > 0 {
            let pages = batches.drain(..).flatten().filter_map(|(part, bytes)| match part {
                Part::Page(id) => Some((id, Some(bytes))),
                Part::Bucket(_) => None,
            });
            store.patch(&mut manifest, pages.collect())?;
        }
        Ok((store, manifest))
    });
    tokio::join!(write, fetch(client, peers, wanted, deliver)).0
}

async fn fetch_listings(
    client: &net::Client,
    peers: &[Peer],
    target: &Summary,
    ours: &Manifest,
) -> Vec<(u8, Listing)> {
    let differing = (0..=u8::MAX).zip(&target.buckets).filter(|(i, it)| ours.bucket(*i) != **it);
    let wanted = differing.map(|(index, digest)| (Part::Bucket(index), *digest)).collect();
    let (deliver, mut delivered) = mpsc::channel::<Fetched>(1);
    let collect = async {
        let mut listings = Vec::new();
        while let Some(parts) = delivered.recv().await {
            listings.extend(parts.into_iter().filter_map(|(part, bytes)| match part {
                Part::Bucket(index) => Some((index, codec::decode(&bytes).ok()?)),
                Part::Page(_) => None,
            }));
        }
        listings
    };
    tokio::join!(collect, fetch(client, peers, wanted, deliver)).0
}

struct Batch {
    parts: Vec<(Part, Digest)>,
    /// The peers, by their place in the list, that did not have them.
    tried: Vec<usize>,
}

/// Delivers those of the parts that any peer has. Peers take batches as fast as they can serve
/// them, so a slow one holds up little, and one that fails is asked for no more.
async fn fetch(
    client: &net::Client,
    peers: &[Peer],
    wanted: Vec<(Part, Digest)>,
    deliver: mpsc::Sender<Fetched>,
) {
    let batch = |parts: &[_]| Batch { parts: parts.to_vec(), tried: Vec::new() };
    let queue = Mutex::new(wanted.chunks(BATCH_PARTS).map(batch).collect::<VecDeque<_>>());
    let mut alive: Vec<usize> = (0..peers.len()).collect();
    let can_help = |peer: &usize| lock(&queue).iter().any(|batch| !batch.tried.contains(peer));
    while alive.iter().any(can_help) {
        let fetchers = alive.iter().cycle().take(alive.len() * FETCHES_PER_PEER).map(|&place| {
            let work = fetch_from(client, &peers[place], place, &queue, &deliver);
            async move { work.await.is_none().then_some(place) }
        });
        let failed: Vec<_> = join_all(fetchers).await.into_iter().flatten().collect();
        alive.retain(|peer| !failed.contains(peer));
    }
}

/// `None` if the peer failed, or nobody takes the parts any more.
async fn fetch_from(
    client: &net::Client,
    peer: &Peer,
    place: usize,
    queue: &Mutex<VecDeque<Batch>>,
    deliver: &mpsc::Sender<Fetched>,
) -> Option<()> {
    let take = || {
        let mut queue = lock(queue);
        let untried = queue.iter().position(|batch| !batch.tried.contains(&place))?;
        queue.remove(untried)
    };
    while let Some(Batch { parts, mut tried }) = take() {
        let reply = client.call(peer, &FetchParts(parts.clone()), FETCH_TIMEOUT).await;
        let failed = reply.as_ref().err().cloned();
        let reply = reply.map(|reply| reply.0).unwrap_or_default();
        let (fetched, missing) = blocking(move || check(parts, reply)).await;
        // Only a full reply is a reason to stop short. A liar could drag a batch out for ever.
        if fetched.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() < FULL_REPLY_BYTES {
            tried.push(place);
        }
        if !missing.is_empty() {
            lock(queue).push_back(Batch { parts: missing, tried });
        }
        if let Some(error) = failed {
            tracing::warn!(peer = peer.address, %error, "fetching from the other verifiers");
            return None;
        }
        deliver.send(fetched).await.ok()?;
    }
    Some(())
}

/// The parts that came with the right digest, and those still wanted.
fn check(wanted: Vec<(Part, Digest)>, reply: Vec<Option<Bytes>>) -> (Fetched, Vec<(Part, Digest)>) {
    let (mut fetched, mut missing, mut reply) = (Vec::new(), Vec::new(), reply.into_iter());
    for (part, digest) in wanted {
        match reply.next().flatten().filter(|bytes| Digest::of(bytes) == digest) {
            Some(bytes) => fetched.push((part, bytes)),
            None => missing.push((part, digest)),
        }
    }
    (fetched, missing)
}
