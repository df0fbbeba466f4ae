//! A small role to call, and ways to watch it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use net::{Client, Error, Limits, Principal, Router};
use protocol::{Call, Peer, PublicKey, SecretKey, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

/// Longer than anything should take, even on a busy machine.
pub(crate) const PATIENCE: Duration = Duration::from_secs(40);
pub(crate) const MIB: usize = 1 << 20;

macro_rules! call {
    ($call:ident($body:ty) -> $reply:ty, $name:literal, $class:ident, $max_bytes:expr) => {
        #[derive(Serialize, Deserialize)]
        pub(crate) struct $call(pub(crate) $body);

        impl Call for $call {
            const NAME: &'static str = $name;
            const CLASS: TrafficClass = TrafficClass::$class;
            const MAX_REQUEST_BYTES: usize = $max_bytes;
            const MAX_REPLY_BYTES: usize = $max_bytes;
            type Reply = $reply;
        }
    };
}

call!(WhoAmI(()) -> PublicKey, "who-am-i", Control, 32);
call!(ThreadName(()) -> String, "thread-name", Proof, 256);
call!(LeaseThreadName(()) -> String, "lease-thread-name", Lease, 256);
call!(Echo(Bytes) -> Bytes, "echo", Bulk, 9 * MIB);
call!(Fetch(usize) -> Bytes, "fetch", Bulk, 64 * MIB);
call!(PacedFetch(usize) -> Bytes, "paced-fetch", Bulk, 64 * MIB);
call!(Hang(Bytes) -> (), "hang", Bulk, 9 * MIB);
call!(Batch(Bytes) -> usize, "batch", Receipt, 9 * MIB);
call!(Padding(Bytes) -> (), "net/padding/1", Receipt, 9 * MIB);
call!(Work(u64) -> (), "work", Control, 32);
// What a caller who ignores the rules would send.
call!(UnboundedEcho(Bytes) -> Bytes, "echo", Bulk, usize::MAX);
call!(EchoAmongProofs(Bytes) -> Bytes, "echo", Proof, MIB);
call!(Garbage(u8) -> PublicKey, "who-am-i", Control, 32);
call!(Unheard(Bytes) -> (), "unheard", Bulk, MIB);

async fn thread_name() -> String {
    std::thread::current().name().unwrap().into()
}

/// Held by each `Hang` for as long as it runs.
type Hanging = Arc<()>;

#[derive(Clone, Default)]
pub(crate) struct Role {
    hanging: Arc<Hanging>,
    fetches: Arc<AtomicUsize>,
}

impl Role {
    pub(crate) fn hanging(&self) -> usize {
        Arc::strong_count(&*self.hanging) - 1
    }

    pub(crate) fn fetches(&self) -> usize {
        self.fetches.load(SeqCst)
    }

    pub(crate) fn router(&self) -> Router<Role> {
        Router::new(self.clone())
            .route::<WhoAmI>(|_, caller, _| async move { caller })
            .route::<ThreadName>(|_, _, _| thread_name())
            .route::<LeaseThreadName>(|_, _, _| thread_name())
            .route::<Echo>(|_, _, call| async { call.0 })
            .route::<Batch>(|_, _, call| async move { call.0.len() })
            .route::<Fetch>(|role, _, call| async move {
                role.fetches.fetch_add(1, SeqCst);
                zeros(call.0)
            })
            .route::<PacedFetch>(|role, _, call| async move {
                net::send_as(Principal::Strangers).unwrap();
                role.fetches.fetch_add(1, SeqCst);
                zeros(call.0)
            })
            .route::<Work>(|role, _, Work(ms)| async move {
                role.fetches.fetch_add(1, SeqCst);
                std::thread::sleep(Duration::from_millis(ms));
            })
            .route::<Hang>(|role, _, _| async move {
                let _running = Hanging::clone(&role.hanging);
                std::future::pending().await
            })
    }
}

pub(crate) struct Server {
    pub(crate) peer: Peer,
    pub(crate) key: SecretKey,
    pub(crate) task: JoinHandle<()>,
}

impl Server {
    pub(crate) async fn start(router: Router<Role>, limits: Limits) -> Self {
        Self::start_as(SecretKey::generate(), router, limits).await
    }

    pub(crate) async fn start_as(key: SecretKey, router: Router<Role>, limits: Limits) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let peer = Peer { key: key.public(), address: listener.local_addr().unwrap().to_string() };
        Self { task: tokio::spawn(net::serve(listener, &key, router, limits)), peer, key }
    }
}

/// A role served with these limits.
pub(crate) async fn serve(limits: Limits) -> (Role, Peer) {
    let role = Role::default();
    let server = Server::start(role.router(), limits).await;
    (role, server.peer)
}

pub(crate) fn stranger() -> Client {
    Client::new(&SecretKey::generate())
}

pub(crate) fn zeros(bytes: usize) -> Bytes {
    vec![0; bytes].into()
}

pub(crate) fn call<C: Call>(
    client: &Client,
    peer: &Peer,
    call: C,
) -> JoinHandle<Result<C::Reply, Error>> {
    let (client, peer) = (client.clone(), peer.clone());
    tokio::spawn(async move { client.call(&peer, &call, PATIENCE).await })
}

pub(crate) async fn ask<C: Call>(client: &Client, peer: &Peer, ask: C) -> Result<C::Reply, Error> {
    call(client, peer, ask).await.unwrap()
}

pub(crate) async fn until(mut holds: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !holds().await {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(PATIENCE, wait).await.expect("the condition never held");
}
