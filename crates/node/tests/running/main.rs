//! Whole nodes, on real sockets and disks, around one sector and a scripted ledger.

mod deleting;
mod lanes;
mod ledger;
mod owner;
mod power_cut;
mod precedence;
mod reads;
mod recall;
mod rot;
mod tails;
mod unsealed;
mod upkeep;
mod uploads;

use std::collections::HashMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use commonware_cryptography::bls12381::dkg::feldman_desmedt::deal_anonymous;
use commonware_cryptography::bls12381::primitives::{group::Share, sharing::Mode, variant::MinSig};
use commonware_utils::N3f1;
use daemon::lock;
use futures::future::join_all;
use ledger::Book;
use node::{Config, GetVitals};
use owner::{Masked, Upload};
use proof::{Commitment, DataRoot, Layout, PAGE_BYTES, SectorRoot};
use protocol::calls::node::*;
use protocol::calls::tails::*;
use protocol::*;
use tempfile::TempDir;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

const SEGMENT_BYTES: usize = 32 << 10;
const SECTOR: SectorId = SectorId(7);
const PADS: u32 = 4;
const PATIENCE: Duration = Duration::from_secs(120);

/// Nodes 0 to 2 hold the sector, under replicas of the same numbers. Node 3 is spare.
struct Rig {
    folder: TempDir,
    book: Arc<Mutex<Book>>,
    genesis: Genesis,
    verifier: SecretKey,
    /// It signs for the whole network.
    share: Share,
    owner: SecretKey,
    /// The headers that the owner has signed, by their segment and end page.
    headers: Mutex<HashMap<(u32, u32), BatchHeader>>,
    nodes: Vec<Member>,
}

struct Member {
    config: Config,
    key: SecretKey,
    peer: Peer,
    running: Option<JoinHandle<()>>,
}

impl Rig {
    async fn start() -> Self {
        Self::with_verifiers(1).await
    }

    /// All the verifiers answer from one book. Only a lone one can certify anything.
    async fn with_verifiers(count: usize) -> Self {
        Self::with_profile(count, |_| ()).await
    }

    async fn with_profile(count: usize, adjust: fn(&mut Profile)) -> Self {
        let book = Arc::<Mutex<Book>>::default();
        let one = std::num::NonZero::<u32>::MIN;
        let (sharing, shares) =
            deal_anonymous::<MinSig, N3f1>(rand::rng(), Mode::NonZeroCounter, one);
        let network = sharing.public().into();
        let mut keys = Vec::from_iter((0..count).map(|_| SecretKey::generate()));
        let mut peers = Vec::new();
        for (seat, key) in keys.iter().enumerate() {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap().to_string();
            peers.push(Peer { key: key.public(), address });
            let router = ledger::router(book.clone(), seat, network, shares[0].clone());
            tokio::spawn(net::serve(listener, key, router, <_>::default()));
        }
        let mut genesis = genesis(network, peers);
        adjust(&mut genesis.profile);
        let verifier = keys.remove(0);

        let folder = tempfile::tempdir().unwrap();
        let json = serde_json::to_vec(&genesis).unwrap();
        std::fs::write(folder.path().join("network.json"), json).unwrap();
        let nodes = (0..4).map(|number| Member::new(&folder, number)).collect();
        let (owner, share) = (SecretKey::generate(), shares[0].clone());
        let mut rig = Self {
            folder,
            book,
            genesis,
            verifier,
            share,
            owner,
            nodes,
            headers: Mutex::default(),
        };
        rig.open_sector();
        for node in 0..4 {
            rig.edit_tails(node, |tails| tails.seal = Some(rig.genesis.profile.seal));
            rig.restart(node).await;
        }
        for node in 0..4 {
            until(async || rig.free_pads(node).await == PADS).await;
        }
        rig
    }

    /// A rig whose sector has three segments saved.
    async fn with_data() -> Self {
        let rig = Self::start().await;
        rig.save(0..3).await;
        rig
    }

    fn open_sector(&self) {
        let seat = |node: usize| SeatInfo {
            replica: replica(node),
            node: self.nodes[node].peer.clone(),
            commitment: Commitment::of(&[]),
            unsealed: 0,
            passing: true,
            unreadable: SegmentSet::EMPTY,
            placeholders: SegmentSet::EMPTY,
        };
        let sector = SectorInfo {
            id: SECTOR,
            owner: self.owner.public(),
            seal: self.genesis.profile.seal,
            segments: 0,
            sealed_segments: 0,
            data_root: SectorRoot::of(&[]),
            open: true,
            ends: Window(99),
            seats: [0, 1, 2].map(seat),
            retired: Vec::new(),
        };
        self.book().sectors.insert(SECTOR, sector);
    }

    fn book(&self) -> MutexGuard<'_, Book> {
        lock(&self.book)
    }

    fn edit_sector(&self, edit: impl FnOnce(&mut SectorInfo)) {
        edit(self.book().sectors.get_mut(&SECTOR).unwrap());
    }

    async fn stop(&mut self, node: usize) {
        if let Some(running) = self.nodes[node].running.take() {
            running.abort();
            running.await.unwrap_err();
        }
    }

    /// Stops a node, and waits until it has let go of its folder.
    async fn stop_and_wait(&mut self, node: usize) {
        self.stop(node).await;
        let folder = std::fs::File::open(&self.nodes[node].config.data_dir).unwrap();
        until(async || folder.try_lock().is_ok()).await;
    }

    async fn restart(&mut self, node: usize) {
        self.stop(node).await;
        let config = self.nodes[node].config.clone();
        self.nodes[node].running = Some(tokio::spawn(async move {
            // The last run lets go of its folder a moment after it is stopped.
            while node::run(config.clone()).await.is_err() {
                sleep(Duration::from_millis(10)).await;
            }
        }));
        until(async || self.try_call(&self.owner, node, FreePads).await.is_ok()).await;
    }

    async fn try_call<C: Call>(
        &self,
        caller: &SecretKey,
        node: usize,
        call: C,
    ) -> Result<C::Reply, net::Error> {
        net::Client::new(caller).call(&self.nodes[node].peer, &call, PATIENCE).await
    }

    async fn call<C: Call>(&self, caller: &SecretKey, node: usize, call: C) -> C::Reply {
        self.try_call(caller, node, call).await.unwrap()
    }

    async fn free_pads(&self, node: usize) -> u32 {
        self.call(&self.owner, node, FreePads).await
    }

    async fn masked_pages(&self, node: usize) -> u64 {
        let vitals = self.call(&self.nodes[node].key, node, GetVitals).await;
        vitals.tails.masked_bytes / PAGE_BYTES as u64
    }

    fn edit_tails<T>(&self, node: usize, edit: impl FnOnce(&mut Tails) -> T) -> T {
        self.book().edit_tails(self.nodes[node].peer.key, edit)
    }

    /// Has the ledger ask a node to make a replica of the sector.
    fn assign_repair(&self, node: usize) {
        let mut book = self.book();
        let SectorInfo { owner, seal, data_root, segments, .. } = book.sectors[&SECTOR];
        let terms = RepairTerms {
            replica: replica(node),
            owner,
            seal,
            data_root,
            segments,
            placeholders: SegmentSet::EMPTY,
            expires: Tick(99),
        };
        book.terms.push((self.nodes[node].peer.key, terms));
    }

    /// Has the ledger list one segment, made of these batches, as the node's whole tail.
    fn list(&self, node: usize, batches: &[Masked], stage: Stage) {
        let tail = TailSegment { replica: replica(node), ..self.tail(batches, stage) };
        self.edit_tails(node, |tails| tails.segments = vec![tail]);
    }

    /// Has the ledger record these batches as one segment, and returns it as their node would be told.
    fn tail(&self, batches: &[Masked], stage: Stage) -> TailSegment {
        let segment = batches[0].placed.segment;
        let listed = SegmentBatches {
            batches: batches.iter().map(|masked| masked.placed.batch).collect(),
            is_complete: stage != Stage::Filling,
        };
        self.book().batches.insert(segment, listed);
        TailSegment {
            replica: batches[0].replica,
            segment,
            owner: self.owner.public(),
            seal: self.genesis.profile.seal,
            pad: batches[0].pad,
            due: ledger::NOW.after(20),
            stage,
        }
    }

    /// Completes a segment with these batches, and waits until the node commits its seal once more.
    async fn complete(&self, node: usize, batches: &[Masked]) {
        let commits = || self.seal_commits(node, batches[0].placed.segment).len();
        let before = commits();
        self.list(node, batches, Stage::Complete(data_root(batches)));
        until(async || commits() > before).await;
    }

    fn seal_commits(&self, node: usize, segment: u32) -> Vec<proof::SealedRoot> {
        self.book().seal_commits(replica(node), segment)
    }

    /// Takes each segment from a full batch to its seal on three nodes, until none has a tail left.
    async fn save(&self, segments: Range<u32>) {
        for index in segments {
            let masked = join_all([0, 1, 2].map(|node| self.mask(node, full_batch(index)))).await;
            self.edit_sector(|sector| {
                sector.segments = index + 1;
                sector.data_root = SectorRoot::of(&roots(index + 1));
                sector.seats.iter_mut().for_each(|seat| seat.unsealed = 1);
            });
            let seal = async |node: usize| {
                self.complete(node, &[masked[node].unwrap()]).await;
                let sealed = Vec::from_iter((0..=index).map(|it| self.seal_commits(node, it)[0]));
                self.edit_sector(|sector| {
                    sector.seats[node].commitment = Commitment::of(&sealed);
                    sector.seats[node].unsealed = 0;
                });
                self.edit_tails(node, |tails| tails.segments.clear());
                until(async || self.masked_pages(node).await == 0).await;
            };
            join_all([0, 1, 2].map(seal)).await;
        }
    }

    fn commits(&self, node: usize, id: ReplicaId) -> Vec<Commitment> {
        self.book().commits(self.nodes[node].peer.key, id)
    }

    fn has_sent(&self, node: usize, action: Action) -> bool {
        self.book().actions.contains(&(self.nodes[node].peer.key, action))
    }

    /// Whether the node opens a leaf in every block of what the ledger says it holds.
    async fn proves(&self, node: usize) -> bool {
        let sector = self.book().sectors[&SECTOR].clone();
        let seat = sector.seats.iter().find(|seat| seat.replica == replica(node)).unwrap();
        let (layout, segments) = (Layout::new(SEGMENT_BYTES).unwrap(), sector.segments);
        let leaves = (0..layout.leaves(segments)).step_by(200);
        let targets = leaves.clone().map(|leaf| Target::sealed(seat.replica, segments, leaf));
        let challenge = Challenge { round: RoundId(rand::random()), targets: targets.collect() };
        let mut openings = self.call(&self.verifier, node, challenge).await.openings.into_iter();
        leaves.into_iter().all(|leaf| {
            let opening = openings.next().unwrap();
            opening
                .map(|it| it.verify(&seat.commitment, &layout, segments, leaf).unwrap())
                .is_some()
        })
    }

    async fn holds(&self, node: usize, segments: u32) -> bool {
        self.call(&self.owner, node, ListRoots { replica: replica(node), segments }).await.is_ok()
    }

    fn shelf(&self, node: usize) -> PathBuf {
        self.nodes[node].config.data_dir.join("shelf-0")
    }

    /// Flips a bit in the middle of a node's data.
    fn rot(&self, node: usize) {
        let mut shelf = std::fs::read(self.shelf(node)).unwrap();
        let middle = shelf.len() / 2 + 999;
        shelf[middle] ^= 1;
        std::fs::write(self.shelf(node), shelf).unwrap();
    }
}

impl Member {
    fn new(folder: &TempDir, number: usize) -> Self {
        let key_file = folder.path().join(format!("{number}.key"));
        let key = daemon::create_key(&key_file).unwrap();
        // An address of its own, so that the port is still free when the node comes to want it.
        let host = std::net::Ipv4Addr::new(127, rand::random(), rand::random(), 2);
        let listen = std::net::TcpListener::bind((host, 0)).unwrap().local_addr().unwrap();
        let config = Config {
            key_file,
            network_file: folder.path().join("network.json"),
            data_dir: folder.path().join(number.to_string()),
            capacity_bytes: 15 << 20,
            listen,
            public_address: None,
            metrics_listen: None,
            seal_cores: 2.0.try_into().ok(),
            pads: None,
            extra_disks: Vec::new(),
        };
        let peer = Peer { key: key.public(), address: listen.to_string() };
        Self { config, key, peer, running: None }
    }
}

fn genesis(key: NetworkKey, peers: Vec<Peer>) -> Genesis {
    let profile = Profile {
        insecure: true,
        seal: seal::Params::new(SEGMENT_BYTES, 1).unwrap(),
        slot_ms: 50,
        window_slots: 20,
        deadline_ms: 60_000,
        trash_windows: 3,
        max_pads: PADS,
        ..Profile::rig()
    };
    let treasury = peers[0].key;
    let verifier = |peer| Verifier { peer, consensus_address: String::new() };
    let committee = Committee { epoch: 0, verifiers: peers.into_iter().map(verifier).collect() };
    Genesis { key, treasury, profile, committee }
}

fn replica(node: usize) -> ReplicaId {
    ReplicaId { sector: SECTOR, number: node as u32 }
}

fn plaintext(index: u32) -> Bytes {
    let words = format!("segment {index} in the clear. ").into_bytes();
    words.into_iter().cycle().take(SEGMENT_BYTES).collect()
}

fn roots(segments: u32) -> Vec<DataRoot> {
    (0..segments).map(|index| DataRoot::of(&plaintext(index))).collect()
}

fn first_batch(segment: u32, bytes: Bytes) -> Upload {
    Upload { segment, first_page: 0, bytes }
}

fn full_batch(segment: u32) -> Upload {
    first_batch(segment, plaintext(segment))
}

fn data_root(batches: &[Masked]) -> DataRoot {
    let batches = Vec::from_iter(batches.iter().map(|masked| masked.placed.batch));
    Layout::new(SEGMENT_BYTES).unwrap().data_root(&batches)
}

async fn until(mut holds: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !holds().await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(PATIENCE, wait).await.expect("the condition never came to hold");
}
