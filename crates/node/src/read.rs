//! Serving what is kept. Reads decode the sealed copy, and no plaintext outlives their replies.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use bytes::Bytes;
use daemon::{Priority, blocking, lock};
use net::Principal;
use proof::{CHUNK_BYTES, DataRoot, DataTree, SealedRoot};
use protocol::calls::node::{
    Chunks, FetchOnBehalf, FetchSealed, ListHeldRoots, ListRoots, NodeError, Read, Roots,
};
use protocol::calls::question::Keeps;
use protocol::{Grant, NetworkKey, PublicKey, ReplicaId, SectorId, Signed};
use tokio::sync::oneshot;

use crate::decode::{Flights, Reserve};
use crate::ration::{Ration, Turn};
use crate::store::{Replica, Segment, StoreError};
use crate::{Node, spawn_behind};

const WAITING_PLACES: usize = 256;
/// How many unknown callers the ledger is asked about at once.
const INQUIRIES: usize = 8;
const KEEPERS_REMEMBERED: usize = 4096;

/// Labs, verifiers and peers each have turns of their own, so none can starve another.
pub(crate) struct Reads {
    labs: Ration<Party>,
    verifiers: Ration<Party>,
    peers: Ration<Party>,
    inquiries: Ration<Option<PublicKey>>,
    /// Parties share no decode, so that none waits in another's line.
    decodes: Flights<(Party, ReplicaId, u32), Result<Arc<Decoded>, NodeError>>,
    reserve: Reserve,
    /// Nodes that the ledger has said keep a sector, and until when that is believed.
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
}

impl Party {
    /// Takes the reply out of this party's share of the uplink.
    fn claim_uplink(self) -> Result<(), NodeError> {
        let principal = match self {
            Self::Verifier(key) => Principal::Verifier(key),
            Self::Peer(key) | Self::Owner(key) => Principal::Member(key),
            Self::GuestsOf(owner) => Principal::GuestsOf(owner),
        };
        net::send_as(principal).map_err(|_| NodeError::Busy)
    }
}

/// A segment's plaintext, checked against its root.
struct Decoded {
    bytes: Bytes,
    tree: DataTree,
}

impl Reads {
    /// Labs may take half of the cores. Reads that wait for a turn come to share their decodes.
    pub(crate) fn new(cores: usize) -> Self {
        let ration = |part: usize| Ration::new((cores / part).max(2), WAITING_PLACES);
        Self {
            labs: ration(2),
            verifiers: ration(4),
            peers: ration(8),
            inquiries: Ration::new(INQUIRIES, WAITING_PLACES),
            decodes: Flights::new(),
            reserve: Reserve::new(cores, Instant::now()),
            keepers: Mutex::default(),
        }
    }

    async fn turn(&self, party: Party) -> Result<Turn<Party>, NodeError> {
        let ration = match party {
            Party::Verifier(_) => &self.verifiers,
            Party::Peer(_) => &self.peers,
            Party::Owner(_) | Party::GuestsOf(_) => &self.labs,
        };
        ration.turn(party).await
    }
}

impl Node {
    /// Decodes a segment, and returns part of it with its proof.
    pub async fn read(self: Arc<Self>, caller: PublicKey, call: Read) -> Result<Chunks, NodeError> {
        let (replica, segment) = self.find(call.replica, call.segment)?;
        let chunks = call.chunks.clone();
        if chunks.is_empty() || chunks.end as usize > replica.seal.segment_bytes() / CHUNK_BYTES {
            return Err(NodeError::Invalid);
        }
        let party = self.authorise(caller, &call, &replica, &segment).await?;
        party.claim_uplink()?;
        let decode = self.clone().decode(party, replica, segment);
        let range = chunks.start as usize * CHUNK_BYTES..chunks.end as usize * CHUNK_BYTES;
        let copies = range.len() as f64 / replica.seal.segment_bytes() as f64;
        let decoded =
            self.reads.decodes.join((party, replica.id, segment.index), copies, decode).await?;
        let proof = decoded.tree.prove(chunks).map_err(|_| NodeError::Invalid)?;
        Ok(Chunks { bytes: decoded.bytes.slice(range), proof })
    }

    /// Labs' reads beyond their reserve give way to uploads. Then they take longer, so more of
    /// them share each decode, and they come to fit the cores that are left.
    async fn decode(
        self: Arc<Self>,
        party: Party,
        replica: Replica,
        segment: Segment,
    ) -> Result<Arc<Decoded>, NodeError> {
        let turn = self.reads.turn(party).await?;
        let is_lab = matches!(party, Party::Owner(_) | Party::GuestsOf(_));
        self.serve(turn, replica.id, move |node| {
            let sealed = node.store.read(replica.id, segment.index)?;
            let key = replica.key(&node.key(), segment.index, &segment.data);
            let unseal = move || Decoded::of(sealed, &replica.seal, &key, &segment);
            if is_lab { node.within_reserve(unseal) } else { Some(unseal()) }.transpose()
        })
        .await?
        .ok_or(NodeError::Busy)
    }

    /// Blocks until the work is done. `None` if no thread could be had for it.
    fn within_reserve<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let (reserve, began) = (&self.reads.reserve, Instant::now());
        if reserve.is_spent(began) {
            let (done, result) = oneshot::channel();
            spawn_behind("decode", Priority::Lowest, || drop(done.send(work())));
            return result.blocking_recv().ok();
        }
        let result = work();
        reserve.spend(began.elapsed(), began);
        Some(result)
    }

    /// Gives a verifier a segment as it is sealed.
    pub async fn fetch_sealed(
        self: Arc<Self>,
        verifier: PublicKey,
        call: FetchSealed,
    ) -> Result<Bytes, NodeError> {
        let (replica, segment) = self.find(call.replica, call.segment)?;
        Party::Verifier(verifier).claim_uplink()?;
        let turn = self.reads.turn(Party::Verifier(verifier)).await?;
        self.serve(turn, replica.id, move |node| {
            let sealed = node.store.read(replica.id, segment.index)?;
            let sound = SealedRoot::of(&sealed) == Ok(segment.sealed);
            sound.then(|| sealed.into()).ok_or(StoreError::Rotten)
        })
        .await
    }

    /// Gives the same to whoever brings a verifier's warrant in time.
    pub async fn fetch_on_behalf(
        self: Arc<Self>,
        FetchOnBehalf(signed): FetchOnBehalf,
    ) -> Result<Bytes, NodeError> {
        if !self.is_verifier(&signed.author) || !signed.is_genuine(&self.network.genesis().key) {
            return Err(NodeError::Unauthorised);
        }
        let now = self.network.time().await.map_err(|_| NodeError::Busy)?;
        if signed.statement.expires < now.tick {
            return Err(NodeError::Unauthorised);
        }
        self.fetch_sealed(signed.author, signed.statement.wanted).await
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
        call: &Read,
        replica: &Replica,
        segment: &Segment,
    ) -> Result<Party, NodeError> {
        if self.is_verifier(&caller) {
            Ok(Party::Verifier(caller))
        } else if caller == replica.owner {
            Ok(Party::Owner(caller))
        } else if let Some(grant) = &call.grant {
            let granted = grant.author == replica.owner
                && covers(grant, segment, call, &self.network.genesis().key);
            granted.then_some(Party::GuestsOf(replica.owner)).ok_or(NodeError::Unauthorised)
        } else {
            self.check_keeps(caller, replica.id.sector).await?;
            Ok(Party::Peer(caller))
        }
    }

    async fn check_keeps(&self, node: PublicKey, sector: SectorId) -> Result<(), NodeError> {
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
        let mut keepers = lock(&self.reads.keepers);
        if keepers.len() >= KEEPERS_REMEMBERED {
            keepers.clear();
        }
        keepers.insert((node, sector), now + self.profile().window());
        Ok(())
    }

    /// The turn goes with the work, or a caller could hang up and ask again to have more of them.
    async fn serve<T: Send + 'static>(
        self: Arc<Self>,
        turn: Turn<Party>,
        replica: ReplicaId,
        work: impl FnOnce(&Self) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, NodeError> {
        blocking(move || {
            let _turn = turn;
            let done = work(&self);
            if let Err(error @ (StoreError::Rotten | StoreError::Io(_))) = &done {
                self.found_damage(replica, error);
            }
            Ok(done?)
        })
        .await
    }
}

impl Decoded {
    fn of(
        mut bytes: Vec<u8>,
        params: &seal::Params,
        key: &seal::Key,
        segment: &Segment,
    ) -> Result<Arc<Self>, StoreError> {
        seal::unseal(params, key, &mut bytes).map_err(|_| StoreError::Rotten)?;
        match DataTree::build(&bytes).ok().filter(|tree| tree.root() == segment.data) {
            Some(tree) => Ok(Arc::new(Self { tree, bytes: bytes.into() })),
            // A placeholder for a lost segment. Corruption never decodes to zeros.
            None if bytes.iter().all(|&byte| byte == 0) => Err(StoreError::NotHeld),
            None => Err(StoreError::Rotten),
        }
    }
}

fn covers(grant: &Signed<Grant>, segment: &Segment, call: &Read, network: &NetworkKey) -> bool {
    let Grant { segment: root, chunks } = &grant.statement;
    *root == segment.data
        && chunks.start <= call.chunks.start
        && call.chunks.end <= chunks.end
        && grant.is_genuine(network)
}
