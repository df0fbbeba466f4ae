//! Stands in for a network in the tests of clients and gateways: real sockets, signatures and
//! proofs, but no seal and no consensus, and any party misbehaves when it is told to.

mod lanes;
mod node;
mod reports;
mod tails;
mod verifier;
mod world;

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use commonware_cryptography::bls12381::dkg::feldman_desmedt::deal_anonymous;
use commonware_cryptography::bls12381::primitives::{group::Share, sharing::Mode, variant::MinSig};
use commonware_utils::N3f1;
use net::{Limits, Router};
use protocol::{Committee, Genesis, NetworkKey, Peer, Profile, PublicKey, SecretKey, Verifier};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinHandle;

pub use world::{Conduct, Sector, World};

/// The size of the stand-in's segments.
pub const SEGMENT_BYTES: usize = 64 << 10;
/// How many pads each node has. None is ever used up, unless a test says so.
pub const PADS: u32 = 64;
const VERIFIERS: u32 = 4;
const LIARS_LEAD: Duration = Duration::from_millis(10);

/// A running stand-in. It lasts as long as its runtime.
pub struct StandIn {
    /// How to find it.
    pub genesis: Genesis,
    /// Its state, to look at, to change and to wait on.
    pub world: watch::Sender<World>,
    shares: Vec<Share>,
    servers: Mutex<HashMap<PublicKey, JoinHandle<()>>>,
}

/// One verifier or node.
#[derive(Clone)]
struct Party {
    key: PublicKey,
    secret: SecretKey,
    network: NetworkKey,
    world: watch::Sender<World>,
}

impl StandIn {
    /// Starts four verifiers and so many nodes.
    pub async fn start(nodes: usize) -> Self {
        Self::with_segments(nodes, SEGMENT_BYTES).await
    }

    /// The same, with segments of another size.
    pub async fn with_segments(nodes: usize, segment_bytes: usize) -> Self {
        let (dealer, seats) = (rand::rng(), VERIFIERS.try_into().expect("four is not zero"));
        let (sharing, shares) = deal_anonymous::<MinSig, N3f1>(dealer, Mode::NonZeroCounter, seats);
        let profile = Profile {
            insecure: true,
            seal: seal::Params::new(segment_bytes, 1).expect("the size is a power of two"),
            slot_ms: 200,
            sector_segments: 8,
            max_pads: PADS,
            window_slots: 3000,
            ..Profile::rig()
        };
        let committee = Committee { epoch: 0, verifiers: Vec::new() };
        let (key, treasury) = (NetworkKey::from(sharing.public()), SecretKey::generate().public());
        let genesis = Genesis { key, treasury, profile, committee };
        let world = watch::Sender::new(World::new(&genesis));
        let mut standin = Self { genesis, world, shares, servers: Mutex::default() };

        for seat in 0..VERIFIERS as usize {
            let verifier = standin.start_verifier(seat).await;
            standin.genesis.committee.verifiers.push(verifier);
        }
        standin.change(|world| world.committee = standin.genesis.committee.clone());
        for _ in 0..nodes {
            let node = standin.serve(node::router).await;
            standin.change(|world| world.nodes.push(node));
        }
        standin
    }

    /// Changes the world, and wakes whoever waits on it.
    pub fn change(&self, change: impl FnOnce(&mut World)) {
        self.world.send_modify(change);
    }

    /// Waits until the world is so.
    pub async fn until(&self, holds: impl FnMut(&World) -> bool) {
        _ = self.world.subscribe().wait_for(holds).await;
    }

    /// Tells a verifier or a node how to behave.
    pub fn direct(&self, party: &Peer, conduct: Conduct) {
        self.change(|world| _ = world.conduct.insert(party.key, conduct));
    }

    /// Closes a party's sockets for good.
    pub async fn kill(&self, party: &Peer) {
        let server = self.servers.lock().expect("no holder panics").remove(&party.key);
        if let Some(server) = server {
            server.abort();
            _ = server.await;
        }
    }

    /// Gives a seat to a new verifier, and kills the old one.
    pub async fn replace_verifier(&self, seat: usize) {
        self.kill(&self.unseat_verifier(seat).await).await;
    }

    /// Gives a seat to a new verifier, and returns the old one, which still answers.
    pub async fn unseat_verifier(&self, seat: usize) -> Peer {
        let mut verifier = self.start_verifier(seat).await;
        self.change(|world| {
            std::mem::swap(&mut world.committee.verifiers[seat], &mut verifier);
            world.committee.epoch += 1;
        });
        verifier.peer
    }

    async fn start_verifier(&self, seat: usize) -> Verifier {
        let share = Arc::new(self.shares[seat].clone());
        let peer = self.serve(|party| verifier::router(party, share)).await;
        Verifier { peer, consensus_address: String::new() }
    }

    async fn serve<S: Clone + Send + Sync + 'static>(
        &self,
        router: impl FnOnce(Party) -> Router<S>,
    ) -> Peer {
        let (secret, listener) = (SecretKey::generate(), TcpListener::bind("127.0.0.1:0").await);
        let listener = listener.expect("loopback has a free port");
        let (key, address) = (secret.public(), listener.local_addr().expect("it is bound"));
        let world = self.world.clone();
        let router =
            router(Party { key, secret: secret.clone(), network: self.genesis.key, world });
        let server =
            tokio::spawn(
                async move { net::serve(listener, &secret, router, Limits::default()).await },
            );
        self.servers.lock().expect("no holder panics").insert(key, server);
        Peer { key, address: address.to_string() }
    }
}

impl Party {
    /// Waits until this party is not paused and the world has an answer.
    async fn when<T>(&self, answer: impl Fn(&World) -> Option<T>) -> T {
        let (mut world, mut found) = (self.world.subscribe(), None);
        let has_answer = |world: &World| {
            found = answer(world).filter(|_| world.conduct_of(&self.key) != Conduct::Paused);
            found.is_some()
        };
        drop(world.wait_for(has_answer).await);
        found.expect("this party keeps the world alive")
    }

    async fn honestly<T>(&self, answer: impl Fn(&World) -> T) -> T {
        self.lag_behind_liars().await;
        self.when(|world| Some(answer(world))).await
    }

    /// A lie does most harm when it comes first.
    async fn lag_behind_liars(&self) {
        let misleads = |conduct: &Conduct| matches!(conduct, Conduct::Lying | Conduct::Behind);
        if self.world.borrow().conduct.values().any(misleads) {
            tokio::time::sleep(LIARS_LEAD).await;
        }
    }

    async fn conduct(&self) -> Conduct {
        self.when(|world| Some(world.conduct_of(&self.key))).await
    }
}
