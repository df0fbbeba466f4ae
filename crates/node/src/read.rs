//! Serving what is kept. Reads decode the sealed copy or unmask the tail. Only a lab's read that
//! allows it may come from an unsealed copy.

use std::collections::HashMap;
use std::hash::Hash;
use std::net::IpAddr;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Instant;

use bytes::Bytes;
use daemon::{Priority, blocking, lock};
use fair::Turns;
use net::Principal;
use proof::{Batch, CHUNK_BYTES, DataRoot, DataTree, Layout, SealedRoot};
use protocol::calls::node::{
    Chunks, FetchOnBehalf, FetchSealed, LabRead, ListHeldRoots, ListRoots, NodeError, Read, Roots,
    Warrant,
};
use protocol::calls::question::{Keeps, Locate};
use protocol::calls::tails::{BatchList, ListBatches};
use protocol::{Grant, PublicKey, ReplicaId, SectorId, Signed, Stage, Statement};

use crate::allowance::{Allowance, Permit};
use crate::decode::{Flights, Reserve};
use crate::decode_queue::{DecodeQueue, Line, Pressure};
use crate::masked::{BatchKey, MaskedStore};
use crate::seal_queue::cpu_time_of;
use crate::store::{Replica, Room, Segment, StoreError};
use crate::{Cores, Node};

const WAITING_PLACES: usize = 256;
/// A read that needs no decode mostly waits for the disk.
const LEAST_LAB_TURNS: usize = 4;
/// How many unknown callers the ledger is asked about at once.
const INQUIRIES: usize = 8;
/// A check holds its turn only for microseconds, unless it has to give way to a seal.
const SIGNATURE_TURNS: usize = 16;
/// A lab's reads are served from an earlier decode for up to one part in this many of a window.
/// Verifiers and peers always get what is on the disk.
const CACHE_PARTS: u32 = 16;
/// Pads are short when no more than one in this many is left for new segments.
const SHORTAGE_PARTS: usize = 4;
const KEEPERS_REMEMBERED: usize = 4096;

/// Labs, verifiers, peers and strangers each have turns of their own, so none can starve another.
pub(crate) struct Reads {
    /// For labs' reads that need no decode.
    labs: Turns<Party>,
    lab_decodes: Arc<DecodeQueue<Party>>,
    peers: Allowance<Party>,
    strangers: Turns<Party>,
    inquiries: Turns<Option<PublicKey>>,
    /// For checking grants and warrants. Keys cost nothing, so callers take turns by their address.
    signatures: Allowance<IpAddr>,
    /// Parties share no decode, so that none waits in another's line.
    decodes: Flights<(Party, Source), Result<Arc<Decoded>, NodeError>>,
    ample_reserve: Reserve,
    least_reserve: Reserve,
    /// Nodes that the ledger has said may read all of a sector, and until when that is believed.
    keepers: Mutex<HashMap<(PublicKey, SectorId), Instant>>,
}

/// Whose share a read comes out of.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Party {
    Verifier(PublicKey),
    Peer(PublicKey),
    Owner(PublicKey),
    /// Keys cost nothing, so all who hold one owner's grants count as one.
    GuestsOf(PublicKey),
    /// Anyone else, who may learn only which batches a segment has.
    Strangers,
}

impl Party {
    fn is_lab(self) -> bool {
        matches!(self, Self::Owner(_) | Self::GuestsOf(_))
    }

    /// Takes the reply out of this party's share of the uplink.
    fn claim_uplink(self) -> Result<(), NodeError> {
        let principal = match self {
            Self::Verifier(key) => Principal::Verifier(key),
            Self::Peer(key) | Self::Owner(key) => Principal::Member(key),
            Self::GuestsOf(owner) => Principal::GuestsOf(owner),
            Self::Strangers => Principal::Strangers,
        };
        net::send_as(principal).map_err(|_| NodeError::Busy)
    }
}

/// What a whole segment is decoded from.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
enum Source {
    Sealed(ReplicaId, u32),
    MaskedSegment(Vec<BatchKey>),
}

/// Plaintext that has been checked, with the tree over it.
struct Proved {
    bytes: Bytes,
    tree: DataTree,
}

/// What has been decoded from a [`Source`].
struct Decoded {
    batches: HashMap<Batch, Proved>,
    segment: Bytes,
    /// A shared segment's tree, which is built only if it is asked for.
    whole: OnceLock<Option<Proved>>,
    /// Whether it has been offered for an unsealed copy.
    is_offered: AtomicBool,
}

impl Reads {
    pub(crate) fn new(cores: Cores, segment_bytes: usize) -> Self {
        Self {
            labs: Turns::new(cores.threads().max(LEAST_LAB_TURNS), WAITING_PLACES),
            lab_decodes: DecodeQueue::new(cores, segment_bytes),
            peers: Allowance::new((cores.threads() / 8).max(2), cores),
            strangers: Turns::new((cores.threads() / 16).max(2), WAITING_PLACES),
            inquiries: Turns::new(INQUIRIES, WAITING_PLACES),
            signatures: Allowance::new(SIGNATURE_TURNS, cores),
            decodes: Flights::new(),
            ample_reserve: Reserve::ample(cores.get(), Instant::now()),
            least_reserve: Reserve::least(cores.threads() as f64, Instant::now()),
            keepers: Mutex::default(),
        }
    }
}

impl Node {
    /// Decodes a segment or unmasks a batch, and returns part of it with its proof.
    pub async fn read(
        self: Arc<Self>,
        caller: PublicKey,
        from: IpAddr,
        read: Read,
    ) -> Result<Chunks, NodeError> {
        let call = LabRead { read, is_patient: true, may_be_unsealed: false };
        self.lab_read(caller, from, call).await.map_err(overloaded_as_busy)
    }

    /// The same, on a lab's terms.
    pub(crate) async fn lab_read(
        self: Arc<Self>,
        caller: PublicKey,
        from: IpAddr,
        call: LabRead,
    ) -> Result<Chunks, NodeError> {
        let read = |replica| {
            let read = Read { replica, ..call.read.clone() };
            self.clone().read_replica(caller, from, LabRead { read, ..call })
        };
        self.in_any_copy(call.read.replica, call.read.segment, read).await
    }

    /// The ledger lists an offer under a number of its own, and a repair may have taken the segment
    /// over from the copy that is asked for. So the node's other copies of the sector stand in.
    async fn in_any_copy<T, F: Future<Output = Result<T, NodeError>>>(
        &self,
        asked: ReplicaId,
        index: u32,
        answer: impl Fn(ReplicaId) -> F,
    ) -> Result<T, NodeError> {
        let mut failure = match answer(asked).await {
            Ok(reply) => return Ok(reply),
            Err(failure) => failure,
        };
        // Segments move only to later replicas, so one that moves during this search is still ahead.
        let mut tried = None;
        while let Some(copy) = self.next_copy(asked, tried, index) {
            tried = Some(copy);
            match answer(copy).await {
                Ok(reply) => return Ok(reply),
                // A caller who is told that the node is busy asks again.
                Err(error @ (NodeError::Busy | NodeError::Overloaded { .. })) => failure = error,
                Err(error) if failure == NodeError::NotFound => failure = error,
                Err(_) => {}
            }
        }
        Err(failure)
    }

    /// The next of the sector's other replicas that has this segment here, sealed or masked.
    fn next_copy(
        &self,
        asked: ReplicaId,
        after: Option<ReplicaId>,
        index: u32,
    ) -> Option<ReplicaId> {
        let masked = self.masked.batches.segments_of(asked.sector).into_iter();
        let masked = masked.filter(|&(_, held)| held == index).map(|(replica, _)| replica.id);
        let sealed = self.store.replicas_of(asked.sector).into_iter();
        let sealed = sealed.filter(|&it| self.store.segment(it, index).is_some());
        masked.chain(sealed).filter(|&it| it != asked && Some(it) > after).min()
    }

    async fn read_replica(
        self: Arc<Self>,
        caller: PublicKey,
        from: IpAddr,
        LabRead { read: call, is_patient, may_be_unsealed }: LabRead,
    ) -> Result<Chunks, NodeError> {
        // The masked pages go only after the sealed copy has come, so they are looked for first.
        let masked = self.masked.batches.in_segment(call.replica, call.segment);
        let sealed = self.store.segment(call.replica, call.segment);
        let replica = sealed.map(|(replica, _)| replica).or(masked.first().map(|it| it.replica));
        let replica = replica.ok_or_else(|| self.why_not_held(call.replica))?;
        let size_bytes = call.batch.map_or(replica.seal.segment_bytes(), |it| it.size_bytes());
        if call.chunks.is_empty() || call.chunks.end as usize > size_bytes / CHUNK_BYTES {
            return Err(NodeError::Invalid);
        }
        let root = call.batch.map(|batch| batch.hash).or(sealed.map(|(_, segment)| segment.data));
        let party = self.authorise(caller, from, &call, &replica, root).await?;
        party.claim_uplink()?;
        let line = Line { party, is_patient };

        let copies = masked.iter().map(|it| it.key);
        let copies = Vec::from_iter(copies.filter(|key| Some(key.placed.batch) == call.batch));
        let mut failure = NodeError::NotFound;
        for copy in copies.into_iter().map(Some).chain([None]) {
            let outcome = match copy {
                Some(key) => self.clone().read_masked(party, key, call.chunks.clone()).await,
                None => self.clone().read_sealed(line, &call, may_be_unsealed).await,
            };
            match outcome {
                Err(NodeError::NotFound) => {}
                Err(NodeError::Disk) => failure = NodeError::Disk,
                outcome => return outcome,
            }
        }
        if call.batch.is_some() || masked.is_empty() {
            return Err(failure);
        }
        let batches = self.tails.saved_batches(call.replica, call.segment).await?;
        let decoded = self.clone().decoded(line, Source::MaskedSegment(batches), &call).await?;
        self.cut(party, decoded, &call).await
    }

    async fn read_sealed(
        self: Arc<Self>,
        line: Line<Party>,
        call: &Read,
        may_be_unsealed: bool,
    ) -> Result<Chunks, NodeError> {
        let (party, place) = (line.party, (call.replica, call.segment));
        let batch = call.batch.filter(|_| may_be_unsealed && party.is_lab());
        if let Some(batch) = batch.filter(|_| self.store.has_unsealed(place)) {
            let (store, chunks) = (self.store.clone(), call.chunks.clone());
            let read = move || store.read_unsealed(place, batch, chunks);
            if let Some(chunks) = self.clone().in_turn(party, read).await? {
                self.metrics.served_lab("unsealed");
                return Ok(chunks);
            }
        }
        let decoded = self.clone().decoded(line, Source::Sealed(place.0, place.1), call).await?;
        let chunks = self.clone().cut(party, decoded.clone(), call).await?;
        if party.is_lab() {
            self.metrics.served_lab("sealed");
        }
        // The segment has this batch, so its copy is missing or damaged.
        if batch.is_some() && !decoded.is_offered.swap(true, Ordering::Relaxed) {
            let (plaintext, batches) = (decoded.segment.clone(), decoded.batches.keys().copied());
            let offer = self.copier.clone().offer(place, plaintext, batches.collect(), Room::Free);
            self.runtime.spawn(offer);
        }
        Ok(chunks)
    }

    /// Decodes a sealed segment, and lists its batches.
    pub async fn list_batches(
        self: Arc<Self>,
        caller: PublicKey,
        call: ListBatches,
    ) -> Result<BatchList, NodeError> {
        let list = |replica| self.clone().batches_of(caller, ListBatches { replica, ..call });
        self.in_any_copy(call.replica, call.segment, list).await.map_err(overloaded_as_busy)
    }

    async fn batches_of(
        self: Arc<Self>,
        caller: PublicKey,
        call: ListBatches,
    ) -> Result<BatchList, NodeError> {
        let (replica, segment) = self.find(call.replica, call.segment)?;
        let party = if caller == replica.owner { Party::Owner(caller) } else { Party::Strangers };
        party.claim_uplink()?;
        let source = Source::Sealed(call.replica, call.segment);
        let decode = self.clone().decode(Line { party, is_patient: true }, source.clone());
        let decoded = self.reads.decodes.join((party, source), 0.0, Instant::now(), decode).await?;
        let segment_bytes = replica.seal.segment_bytes();
        if let Some(full) = decoded.batches.get(&Batch::full(segment_bytes, segment.data)) {
            let list = Layout::new(segment_bytes).and_then(|it| BatchList::full(&it, &full.tree));
            return list.map_err(|_| NodeError::Invalid);
        }
        let mut batches: Vec<_> = decoded.batches.keys().copied().collect();
        batches.sort_unstable();
        Ok(BatchList::Shared(batches))
    }

    /// Decodes a segment, unless this party has just had that done.
    async fn decoded(
        self: Arc<Self>,
        line: Line<Party>,
        source: Source,
        call: &Read,
    ) -> Result<Arc<Decoded>, NodeError> {
        let (party, segment_bytes) = (line.party, self.profile().segment_bytes());
        let copies = (call.chunks.len() * CHUNK_BYTES) as f64 / segment_bytes as f64;
        let decode = self.clone().decode(line, source.clone());
        let key = (party, source);
        let decoding = self.reads.decodes.join(key.clone(), copies, Instant::now(), decode);
        let decoded = decoding.clone().await?;
        if let (Party::Owner(_) | Party::GuestsOf(_), Source::Sealed(..)) = key {
            let life = self.profile().window() / CACHE_PARTS;
            self.reads.decodes.cache(&key, decoding, life, Instant::now());
        }
        Ok(decoded)
    }

    async fn cut(
        self: Arc<Self>,
        party: Party,
        decoded: Arc<Decoded>,
        call: &Read,
    ) -> Result<Chunks, NodeError> {
        let chunks = call.chunks.clone();
        if let Some(batch) = call.batch {
            return decoded.batches.get(&batch).ok_or(NodeError::NotFound)?.cut(chunks);
        }
        if decoded.proved_segment().is_none() {
            let decoded = decoded.clone();
            self.in_turn(party, move || decoded.build_segment_tree()).await?;
        }
        decoded.proved_segment().ok_or(NodeError::NotFound)?.cut(chunks)
    }

    async fn decode(
        self: Arc<Self>,
        line: Line<Party>,
        source: Source,
    ) -> Result<Arc<Decoded>, NodeError> {
        let keys = match source {
            Source::Sealed(replica, index) => return self.unseal(line, replica, index).await,
            Source::MaskedSegment(keys) => keys,
        };
        let segment = self.unmask(line.party, move |masked| masked.compose(&keys)).await?;
        Ok(Decoded::of_segment((segment.into(), Vec::new())))
    }

    /// This costs in proportion to the bytes that are sent, so readers need not share it.
    async fn read_masked(
        self: Arc<Self>,
        party: Party,
        key: BatchKey,
        chunks: Range<u32>,
    ) -> Result<Chunks, NodeError> {
        let unmask = move |masked: &MaskedStore| masked.unmask_chunks(&key, chunks);
        let chunks = self.clone().unmask(party, unmask).await?;
        if party.is_lab() {
            self.metrics.served_lab("masked");
        }
        Ok(chunks)
    }

    async fn unmask<T: Send + 'static>(
        self: Arc<Self>,
        party: Party,
        work: impl FnOnce(&MaskedStore) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, NodeError> {
        let masked = self.masked.clone();
        Ok(self.in_turn(party, move || work(&masked)).await??)
    }

    /// Does work other than a decode, in this party's turn and at its priority.
    async fn in_turn<T: Send + 'static>(
        self: Arc<Self>,
        party: Party,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, NodeError> {
        let permit = self.permit(party).await?;
        let done = blocking(move || permit.run(|| self.at_priority_of(party, work))).await;
        done.ok_or(NodeError::Busy)
    }

    async fn unseal(
        self: Arc<Self>,
        line: Line<Party>,
        id: ReplicaId,
        index: u32,
    ) -> Result<Arc<Decoded>, NodeError> {
        let (replica, segment) = self.store.segment(id, index).ok_or(NodeError::NotFound)?;
        let key = self.key();
        let unseal = move |sealed| {
            let check = DataRoot::batches_with_trees;
            segment.decode_with(&replica, &key, sealed, check).map(Decoded::of_segment)
        };
        let decoded = if line.party.is_lab() {
            let asked = Instant::now();
            let ticket = self.reads.lab_decodes.admit(line).await?;
            self.metrics.waited_to_read("decode", asked.elapsed());
            self.serve(id, move |node| {
                let (began, pressure) = (Instant::now(), node.pressure());
                let (sealed, reading) = cpu_time_of(|| node.store.read(id, index));
                let sealed = sealed?;
                let timed =
                    at_priority(pressure.priority(), move || cpu_time_of(|| unseal(sealed)));
                let Some((decoded, cpu_time)) = timed else { return Ok(None) };
                ticket.finish(began.elapsed(), reading + cpu_time, pressure);
                decoded.map(Some)
            })
            .await
        } else {
            let permit = self.permit(line.party).await?;
            self.serve(id, move |node| {
                permit.run(|| {
                    let sealed = node.store.read(id, index)?;
                    node.at_priority_of(line.party, move || unseal(sealed)).transpose()
                })
            })
            .await
        };
        decoded?.ok_or(NodeError::Busy)
    }

    fn pressure(&self) -> Pressure {
        let listing = self.tails.listing().unwrap_or_default();
        let unused = listing.segments.iter().filter(|it| it.stage == Stage::Unused).count();
        let left = || unused + self.tails.free_pads() as usize;
        match listing.segments.len() - unused {
            _ if self.seal_queue.is_short_of_time() => Pressure::ShortOfTime,
            0 => Pressure::Idle,
            used if left() * (SHORTAGE_PARTS - 1) <= used => Pressure::ShortOfPads,
            _ => Pressure::Sealing,
        }
    }

    /// Blocks until the work is done. `None` if no thread could be had for it.
    ///
    /// Labs' reads beyond their reserve give way to seals, so that no reader can make one overdue.
    fn at_priority_of<T: Send + 'static>(
        &self,
        party: Party,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let began = Instant::now();
        let reserve = match self.seal_queue.is_short_of_time() {
            true => &self.reads.least_reserve,
            false => &self.reads.ample_reserve,
        };
        match party {
            Party::Verifier(_) | Party::Peer(_) => Some(work()),
            Party::Owner(_) | Party::GuestsOf(_) if !reserve.is_spent(began) => {
                let (result, took) = cpu_time_of(work);
                reserve.spend(took, began);
                Some(result)
            }
            Party::Owner(_) | Party::GuestsOf(_) | Party::Strangers => {
                at_priority(Priority::Lowest, work)
            }
        }
    }

    /// Gives a verifier a segment as it is sealed.
    pub async fn fetch_sealed(
        self: Arc<Self>,
        verifier: PublicKey,
        call: FetchSealed,
    ) -> Result<Bytes, NodeError> {
        let (replica, segment) = self.find(call.replica, call.segment)?;
        Party::Verifier(verifier).claim_uplink()?;
        let permit = self.verifiers.of(verifier).seals.permit((), &self.seal_queue).await?;
        self.serve(replica.id, move |node| {
            permit.run(|| {
                let sealed = node.store.read(replica.id, segment.index)?;
                let sound = SealedRoot::of(&sealed) == Ok(segment.sealed);
                sound.then(|| sealed.into()).ok_or(StoreError::Rotten)
            })
        })
        .await
    }

    /// Gives the same to whoever brings a verifier's warrant in time.
    pub async fn fetch_on_behalf(
        self: Arc<Self>,
        from: IpAddr,
        FetchOnBehalf(signed): FetchOnBehalf,
    ) -> Result<Bytes, NodeError> {
        self.check_warrant(&signed, from).await?;
        self.fetch_sealed(signed.author, signed.statement.wanted).await
    }

    /// Whether a verifier has signed for this, and lately.
    pub(crate) async fn check_warrant<C>(
        &self,
        signed: &Signed<Warrant<C>>,
        from: IpAddr,
    ) -> Result<(), NodeError>
    where
        Warrant<C>: Statement,
    {
        if !self.is_verifier(&signed.author) || !self.is_genuine(signed, from).await? {
            return Err(NodeError::Unauthorised);
        }
        let now = self.network.time().await.map_err(|_| NodeError::Busy)?;
        (now.tick <= signed.statement.expires).then_some(()).ok_or(NodeError::Unauthorised)
    }

    /// Lists a replica's roots, to anyone: they give nothing away, and cost no disk read.
    pub fn list_roots(&self, call: ListRoots) -> Result<Roots, NodeError> {
        let segments = self.store.segments(call.replica, call.segments);
        let segments = segments.ok_or_else(|| self.why_not_held(call.replica))?;
        let (data, sealed) = segments.iter().map(|segment| (segment.data, segment.sealed)).unzip();
        Ok(Roots { data, sealed })
    }

    /// Lists the data roots of whatever part of a replica is held, also to anyone.
    pub fn list_held_roots(&self, call: ListHeldRoots) -> Vec<Option<DataRoot>> {
        let root = |index| Some(self.store.segment(call.replica, index)?.1.data);
        (0..self.profile().sector_segments).map(root).collect()
    }

    /// Roots are listed to anyone, and a list is a hundred times as long as the request for it.
    pub(crate) fn claim_uplink_for_roots(
        &self,
        caller: PublicKey,
        replica: ReplicaId,
    ) -> Result<(), NodeError> {
        let is_owner = self.store.replica_of(replica.sector).is_some_and(|it| it.owner == caller);
        let principal = if self.is_verifier(&caller) {
            Principal::Verifier(caller)
        } else if is_owner || self.discovery.directory.contains(&caller) {
            Principal::Member(caller)
        } else {
            self.discovery.directory.request_refresh();
            Principal::Strangers
        };
        net::send_as(principal).map_err(|_| NodeError::Busy)
    }

    fn find(&self, replica: ReplicaId, index: u32) -> Result<(Replica, Segment), NodeError> {
        self.store.segment(replica, index).ok_or_else(|| self.why_not_held(replica))
    }

    fn why_not_held(&self, replica: ReplicaId) -> NodeError {
        self.note_miss(replica.sector);
        match (self.is_caught_up(), lock(&self.wounds).contains(replica)) {
            (false, _) => NodeError::Busy,
            (true, true) => NodeError::Disk,
            (true, false) => NodeError::NotFound,
        }
    }

    /// Whose share the caller has a right to.
    async fn authorise(
        &self,
        caller: PublicKey,
        from: IpAddr,
        call: &Read,
        replica: &Replica,
        root: Option<DataRoot>,
    ) -> Result<Party, NodeError> {
        if self.is_verifier(&caller) {
            Ok(Party::Verifier(caller))
        } else if caller == replica.owner {
            Ok(Party::Owner(caller))
        } else if let Some(grant) = &call.grant {
            let granted = grant.author == replica.owner
                && covers(&grant.statement, root, call)
                && self.is_genuine(grant, from).await?;
            granted.then_some(Party::GuestsOf(replica.owner)).ok_or(NodeError::Unauthorised)
        } else {
            self.check_peer(caller, replica.id.sector, call.segment).await?;
            Ok(Party::Peer(caller))
        }
    }

    async fn is_genuine<S: Statement>(
        &self,
        signed: &Signed<S>,
        from: IpAddr,
    ) -> Result<bool, NodeError> {
        let permit = self.reads.signatures.permit(net::source(from), &self.seal_queue).await?;
        Ok(permit.run(|| signed.is_genuine(&self.network.genesis().key)))
    }

    /// Waits for this party's turn. Labs' decodes have a queue of their own.
    async fn permit(&self, party: Party) -> Result<Permit, NodeError> {
        let Reads { labs, peers, strangers, .. } = &self.reads;
        match party {
            Party::Verifier(key) => self.verifiers.of(key).reads.permit((), &self.seal_queue).await,
            Party::Peer(_) => peers.permit(party, &self.seal_queue).await,
            Party::Owner(_) | Party::GuestsOf(_) => {
                let asked = Instant::now();
                let turn = labs.turn(party).await?;
                self.metrics.waited_to_read("pages", asked.elapsed());
                Ok(turn.into())
            }
            Party::Strangers => Ok(strangers.turn(party).await?.into()),
        }
    }

    /// A node may read the sectors that it keeps, but not a segment that it has yet to seal, unless
    /// its replica is faulty. Otherwise it could drop its tail and fetch it when it is challenged.
    async fn check_peer(
        &self,
        node: PublicKey,
        sector: SectorId,
        index: u32,
    ) -> Result<(), NodeError> {
        let now = Instant::now();
        if lock(&self.reads.keepers).get(&(node, sector)).is_some_and(|&until| now < until) {
            return Ok(());
        }
        // Keys cost nothing, so all callers who are not known to be nodes share one place in line.
        let directory = &self.discovery.directory;
        let listed = directory.contains(&node).then_some(node);
        if listed.is_none() {
            directory.request_refresh();
        }
        let _turn = self.reads.inquiries.turn(listed).await?;
        if !self.ask(Keeps { node, sector }).await.map_err(|_| NodeError::Busy)? {
            return Err(NodeError::Unauthorised);
        }
        let info = self.ask(Locate(sector)).await.map_err(|_| NodeError::Busy)?;
        let info = info.ok_or(NodeError::Unauthorised)?;
        let seat = info.seats.iter().find(|seat| seat.node.key == node);
        if let Some(seat) = seat.filter(|seat| info.open || seat.unsealed > 0) {
            let is_sealed = index < info.segments.saturating_sub(seat.unsealed);
            let is_faulty = !seat.passing || !seat.unreadable.is_empty();
            return (is_sealed || is_faulty).then_some(()).ok_or(NodeError::Unauthorised);
        }
        let mut keepers = lock(&self.reads.keepers);
        if keepers.len() >= KEEPERS_REMEMBERED {
            keepers.clear();
        }
        keepers.insert((node, sector), now + self.profile().window());
        Ok(())
    }

    /// The work must own its turn, or a caller could hang up and ask again to have more of them.
    async fn serve<T: Send + 'static>(
        self: Arc<Self>,
        replica: ReplicaId,
        work: impl FnOnce(&Self) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, NodeError> {
        blocking(move || {
            let done = work(&self);
            if let Err(error @ (StoreError::Rotten | StoreError::Io(_))) = &done {
                self.found_damage(replica, error);
            }
            Ok(done?)
        })
        .await
    }
}

impl Proved {
    fn of(bytes: Bytes) -> Result<Self, StoreError> {
        Ok(Self { tree: DataTree::build(&bytes).map_err(|_| StoreError::Rotten)?, bytes })
    }

    fn cut(&self, chunks: Range<u32>) -> Result<Chunks, NodeError> {
        let range = chunks.start as usize * CHUNK_BYTES..chunks.end as usize * CHUNK_BYTES;
        let proof = self.tree.prove(chunks).map_err(|_| NodeError::Invalid)?;
        Ok(Chunks { bytes: self.bytes.slice(range), proof })
    }
}

impl Decoded {
    fn of_segment((segment, batches): (Bytes, Vec<(Batch, DataTree)>)) -> Arc<Self> {
        let prove = |(batch, tree): (Batch, _)| {
            (batch, Proved { bytes: segment.slice(batch.bytes()), tree })
        };
        let batches = batches.into_iter().map(prove).collect();
        Arc::new(Self { batches, segment, whole: OnceLock::new(), is_offered: false.into() })
    }

    /// The whole segment, if its tree is at hand.
    fn proved_segment(&self) -> Option<&Proved> {
        let full = self.batches.values().find(|batch| batch.bytes.len() == self.segment.len());
        full.or_else(|| self.whole.get()?.as_ref())
    }

    /// Hashes the whole segment, once for all who share this decode. It blocks.
    fn build_segment_tree(&self) {
        self.whole.get_or_init(|| Proved::of(self.segment.clone()).ok());
    }
}

/// Blocks until the work is done. `None` if no thread could be had for it.
fn at_priority<T: Send + 'static>(
    priority: Priority,
    work: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    let thread = std::thread::Builder::new().name("decode".into()).spawn(move || {
        if let Err(error) = daemon::lower_thread_priority(priority) {
            tracing::debug!(%error, "cannot change a thread's priority");
        }
        work()
    });
    thread.inspect_err(|error| tracing::error!(%error, "cannot start a thread")).ok()?.join().ok()
}

fn overloaded_as_busy(error: NodeError) -> NodeError {
    if matches!(error, NodeError::Overloaded { .. }) { NodeError::Busy } else { error }
}

fn covers(Grant { batch, chunks }: &Grant, root: Option<DataRoot>, call: &Read) -> bool {
    Some(*batch) == root && chunks.start <= call.chunks.start && call.chunks.end <= chunks.end
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shared_segment_is_hashed_once_for_all_who_read_from_one_decode() {
        let decoded = Decoded::of_segment((vec![1; 32 << 10].into(), Vec::new()));
        assert!(decoded.proved_segment().is_none());
        decoded.build_segment_tree();
        assert!(decoded.proved_segment().is_some_and(|whole| whole.cut(0..1).is_ok()));
    }
}
