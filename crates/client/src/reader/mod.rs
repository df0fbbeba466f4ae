//! Reading straight from the nodes. No byte is passed on before it is checked against its root.

mod atlas;
mod batches;
mod cache;
mod crawl;
mod departed;
mod file;
mod heat;
mod link;
mod prefix;
mod race;
mod reputation;
mod request;
mod roots;
mod search;

use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use daemon::lock;
use fair::Rate;
use net::{Patience, Progress};
use proof::{Batch, CHUNK_BYTES, DataRoot, DataTree, RangeProof};
use protocol::calls::node::{Chunks, LabRead, Read};
use protocol::calls::verifier::Parcel;
use protocol::{Grant, Peer, PublicKey, SectorId, SectorInfo, Signed};
use tokio::sync::{Notify, Semaphore};
use tokio::time::Instant;

use self::atlas::Atlas;
pub use self::cache::ReadCache;
use self::departed::Departed;
pub use self::file::ReadOptions;
use self::link::Link;
use self::prefix::{Checked, Prefix};
use self::reputation::{Errand, Load, Reputations, Terms};
use self::request::{ChunksRequest, Request};
use self::search::Search;
use crate::{Network, NoAnswer};

/// What all of a reader's streams together may fetch ahead of their consumers.
const READ_AHEAD_BYTES: usize = 256 << 20;
/// A node sends about this much at once. A longer reply may take further round trips.
const ONE_ROUND_TRIP_BYTES: usize = 256 << 10;
/// Demands cost fees, so however many reads fail, only a few are made at once.
const DEMANDS_AT_ONCE: usize = 4;
/// A demand has every verifier read from all three nodes, so it makes an overload worse. But some
/// are still made, or a node could withhold a segment by saying that it is overloaded.
const OVERLOAD_DEMAND_INTERVAL: Duration = Duration::from_secs(10);
/// A read that has lasted this long has been refused, and from then on waits for its turn.
const PATIENT_AFTER: Duration = Duration::from_millis(500);
/// So many reads that may be refused keep asking overloaded nodes all the same. A stock client asks for
/// ten ranges of one file at once, and gives up on the file after three refusals of any of them.
const WAITING_PLACES: usize = 64;
/// A segment that has not begun to arrive by then waits at the verifiers for the next read.
const DEMAND_PATIENCE: Patience =
    Patience { silence: Duration::from_secs(10), least_bytes_per_s: 128 << 10 };
/// An owner whose read falls behind this demands the segment as well, since its nodes may be dribbling.
const LAGGING: Patience = Patience { silence: Duration::from_secs(60), least_bytes_per_s: 4 << 10 };
/// So many calls at once may each lag on a link that is only full.
const CROWD_CALLS: u32 = 64;

/// Reads from whichever replica does best. Clones share what they learn.
#[derive(Clone)]
pub struct Reader(Arc<Shared>);

struct Shared {
    network: Network,
    atlas: Mutex<Atlas>,
    reputations: Mutex<Reputations>,
    link: Mutex<Link>,
    read_ahead_bytes: Arc<Semaphore>,
    demands: Semaphore,
    overload_demands: Rate,
    waiting_places: Semaphore,
    search: Search,
    departed: Departed,
    busy_timeout: Duration,
}

/// Some chunks of a saved batch.
#[derive(Debug, Clone)]
pub struct Span {
    /// The sector.
    pub sector: SectorId,
    /// The segment's index in it.
    pub index: u32,
    /// The batch, whose hash the bytes are checked against.
    pub batch: Batch,
    /// The chunks, counted from the start of the batch.
    pub chunks: Range<u32>,
}

/// Why there are no bytes.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says what it means")]
pub enum ReadError {
    #[error("the range is not within the file, or the receipt is malformed")]
    OutOfRange,
    #[error("sector {0} is not on the ledger: its term is over, or this is another network")]
    Gone(SectorId),
    #[error("cannot learn where the file lives: {0}")]
    Unlocated(#[from] NoAnswer),
    #[error("no replica of sector {sector} gave the right bytes; the last said: {last}")]
    Unavailable { sector: SectorId, last: String },
    #[error("the nodes of sector {0} have more reads than they can decode; try again")]
    Overloaded(SectorId),
    #[error(
        "the verifiers do not answer, and no node says that it holds sector {sector} ({answered} \
         answered): start its nodes, or name any running node, as docs/guides/emergency.md describes"
    )]
    NoHolder { sector: SectorId, answered: usize },
}

impl Reader {
    /// A reader that calls nodes under the network's key, and never calls that key itself.
    pub fn new(network: Network) -> Self {
        Self::with_busy_timeout(network, Duration::MAX)
    }

    /// A reader that stops coming back to busy nodes after this long, if that is sooner than usual.
    pub fn with_busy_timeout(network: Network, busy_timeout: Duration) -> Self {
        let reputations = Reputations::new(network.genesis().profile.segment_bytes());
        Self(Arc::new(Shared {
            departed: Departed::new(&network.genesis().profile),
            network,
            atlas: Mutex::default(),
            reputations: Mutex::new(reputations),
            link: Mutex::default(),
            read_ahead_bytes: Arc::new(Semaphore::new(READ_AHEAD_BYTES)),
            demands: Semaphore::new(DEMANDS_AT_ONCE),
            overload_demands: Rate::with_burst(
                OVERLOAD_DEMAND_INTERVAL.as_secs_f64().recip(),
                OVERLOAD_DEMAND_INTERVAL / 2,
                std::time::Instant::now(),
            ),
            waiting_places: Semaphore::new(WAITING_PLACES),
            search: Search::default(),
            busy_timeout: busy_timeout.min(race::BUSY_PATIENCE),
        }))
    }

    pub(crate) fn network(&self) -> &Network {
        &self.0.network
    }

    /// Whether this node has lately served none of our reads.
    pub fn is_refused_by(&self, node: &PublicKey) -> bool {
        lock(&self.0.reputations).refuses(node, Instant::now())
    }

    /// A whole segment, for the sector's owner or one of its nodes.
    pub async fn segment(
        &self,
        sector: SectorId,
        index: u32,
        root: DataRoot,
    ) -> Result<Bytes, ReadError> {
        let size_bytes = self.segment_bytes();
        let chunks = 0..(size_bytes / CHUNK_BYTES) as u32;
        let call = |_, replica| Read {
            replica,
            segment: index,
            batch: None,
            chunks: chunks.clone(),
            grant: None,
        };
        let exact = |bytes: Bytes| root.matches(&bytes).then_some(bytes);
        let errand = Errand {
            sector,
            segment: Some(index),
            load: Load::Large,
            size_bytes,
            received_bytes: &<_>::default(),
            prefix: None,
            terms: Terms::default(),
        };
        let read = self.race_or_search(errand, call, |got: Chunks| exact(got.bytes));
        self.or_demand(Box::pin(read), errand, exact).await
    }

    /// Part of a batch with its proof, for the sector's owner or one of its nodes.
    pub async fn chunks(&self, span: &Span) -> Result<Chunks, ReadError> {
        self.granted_chunks(span, None, &Checked::default(), Terms::default()).await
    }

    async fn granted_chunks(
        &self,
        span: &Span,
        grant: Option<&(Grant, protocol::Signature)>,
        checked: &Checked,
        terms: Terms,
    ) -> Result<Chunks, ReadError> {
        let &Span { sector, index, batch, ref chunks } = span;
        if chunks.is_empty() || chunks.end as usize > batch.size_bytes() / CHUNK_BYTES {
            return Err(ReadError::OutOfRange);
        }
        let me = self.0.network.key().public();
        let read_of = |author, replica, chunks| Read {
            replica,
            segment: index,
            batch: Some(batch),
            chunks,
            grant: grant.filter(|_| author != me).cloned().map(|(statement, signature)| Signed {
                author,
                statement,
                signature,
            }),
        };
        let (began, may_be_unsealed) = (Instant::now(), terms.may_be_unsealed);
        let request = |author, replica, chunks| {
            let read = read_of(author, replica, chunks);
            let is_patient = !terms.may_be_refused && began.elapsed() >= PATIENT_AFTER;
            match terms.is_for_lab {
                true => ChunksRequest::LabRead(LabRead { read, is_patient, may_be_unsealed }),
                false => ChunksRequest::Read(read),
            }
        };
        let (prefix, owner) = (Prefix::new(span, checked), OnceLock::new());
        let call = |author, replica| request(*owner.get_or_init(|| author), replica, prefix.rest());
        let check = |got| prefix.complete(got);
        let prove = |(node, replica), chunk| {
            let call = owner.get().map(|owner| request(*owner, replica, chunk..chunk + 1));
            async move { self.proof_from(&node, &call?).await }
        };
        let size_bytes = chunks.len() * CHUNK_BYTES;
        let is_large = size_bytes > ONE_ROUND_TRIP_BYTES.min(self.segment_bytes() / 4);
        let load = if is_large { Load::Large } else { Load::Small };
        let errand = Errand {
            sector,
            segment: Some(index),
            load,
            size_bytes,
            received_bytes: &<_>::default(),
            prefix: Some(&prefix),
            terms,
        };
        let read = prefix.grow(|| self.race_or_search(errand, call, check), prove);
        let from_segment = |segment: Bytes| {
            let tree = DataTree::build(segment.get(batch.bytes())?).ok()?;
            let proof = tree.prove(chunks.clone()).ok()?;
            let start = batch.bytes().start + chunks.start as usize * CHUNK_BYTES;
            check(Chunks { bytes: segment.slice(start..start + size_bytes), proof })
        };
        self.or_demand(Box::pin(read), errand, from_segment).await
    }

    async fn proof_from(&self, node: &Peer, read: &ChunksRequest) -> Option<RangeProof> {
        let client = self.0.network.client().reading_at_most(race::SPARE_REPLY_BYTES);
        let reply = read.send(&client, node, &Progress::default()).await;
        Some(reply.ok()?.ok()?.proof)
    }

    /// If a read lags, or no node serves it, the sector's owner has verifiers fetch the whole segment.
    async fn or_demand<T>(
        &self,
        mut read: impl Future<Output = Result<T, ReadError>> + Unpin,
        errand: Errand<'_>,
        extract: impl Fn(Bytes) -> Option<T>,
    ) -> Result<T, ReadError> {
        let has_failed = Notify::new();
        let mut demand = pin!(async {
            tokio::select! {
                () = has_failed.notified() => {}
                () = LAGGING.run_out(|| errand.received_bytes.load(Relaxed)) => {}
            }
            self.demand(errand.sector, errand.segment?, extract).await
        });
        tokio::select! {
            biased;
            read = &mut read => {
                let Err(error @ (ReadError::Unavailable { .. } | ReadError::Overloaded(_))) = read
                else {
                    return read;
                };
                has_failed.notify_one();
                demand.await.ok_or(error)
            }
            demanded = &mut demand => match demanded {
                Some(extracted) => Ok(extracted),
                None => read.await,
            },
        }
    }

    async fn demand<T>(
        &self,
        sector: SectorId,
        index: u32,
        extract: impl Fn(Bytes) -> Option<T>,
    ) -> Option<T> {
        let network = &self.0.network;
        let progress = Progress::default();
        let demand = async {
            let info = self.last_seen(sector).filter(|it| it.owner == network.key().public())?;
            self.may_demand_of(&info).then_some(())?;
            let _turn = self.0.demands.acquire().await;
            (!self.is_link_crowded()).then_some(())?;
            tracing::warn!(%sector, "no node serves us, so verifiers are to fetch");
            let is_exact = |parcel: &Parcel| extract(parcel.bytes.clone()).is_some();
            extract(network.watched_demand(sector, index, is_exact, &progress).await?.bytes)
        };
        tokio::select! {
            biased;
            extracted = Box::pin(demand) => extracted,
            () = DEMAND_PATIENCE.run_out(|| network.parcel_bytes(&progress)) => None,
        }
    }

    fn may_demand_of(&self, sector: &SectorInfo) -> bool {
        let (reputations, now) = (lock(&self.0.reputations), Instant::now());
        !sector.holders().any(|it| reputations.is_overloaded(&it.node.key, now))
            || self.0.overload_demands.allows(now.into_std())
    }

    /// Whether many replies are arriving, and each gets little of the link. Then a read that failed is
    /// no sign that its nodes withhold it, and a whole segment from each verifier would fare worse.
    fn is_link_crowded(&self) -> bool {
        let is_slow = lock(&self.0.link).is_slow(Instant::now());
        is_slow && lock(&self.0.reputations).calls_in_flight() >= CROWD_CALLS
    }

    fn segment_bytes(&self) -> usize {
        self.0.network.genesis().profile.segment_bytes()
    }
}
