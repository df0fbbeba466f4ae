//! One verifier's share of a proof storm, with its 3,000 nodes in the same process.
//!
//! `cargo run --release -p net --example storm` prints what the transport costs both ends together.

use std::error::Error;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::try_join_all;
use net::{Client, Limits, Router};
use protocol::{Call, Peer, SecretKey, TrafficClass};
use rustix::time::{ClockId, clock_gettime};
use tokio::net::TcpListener;
use tokio::time::sleep;

const NODES: usize = 3000;
const PROOF_BYTES: usize = 100_000;
const SLOT: Duration = Duration::from_secs(2);
const DEADLINE: Duration = Duration::from_secs(5);

#[derive(serde::Serialize, serde::Deserialize)]
struct Prove;

impl Call for Prove {
    const NAME: &'static str = "prove";
    const CLASS: TrafficClass = TrafficClass::Proof;
    const MAX_REPLY_BYTES: usize = 2 * PROOF_BYTES;
    type Reply = Bytes;
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn Error>> {
    daemon::raise_open_files_limit()?;
    let nodes = try_join_all((0..NODES).map(|_| start_node())).await?;
    let client = Client::new(&SecretKey::generate());

    let warm = nodes.iter().map(|node| client.warm(node, TrafficClass::Proof, DEADLINE));
    measure("connect", try_join_all(warm)).await?;
    for _ in 0..5 {
        let proofs = nodes.iter().map(|node| client.call_stamped(node, &Prove, DEADLINE));
        tokio::join!(measure("slot", try_join_all(proofs)), sleep(SLOT)).0?;
    }
    measure("idle", sleep(5 * SLOT)).await;
    Ok(())
}

async fn start_node() -> std::io::Result<Peer> {
    let (key, listener) = (SecretKey::generate(), TcpListener::bind("127.0.0.1:0").await?);
    let peer = Peer { key: key.public(), address: listener.local_addr()?.to_string() };
    let router = Router::new(()).route::<Prove>(|(), _, _| async { vec![1; PROOF_BYTES].into() });
    tokio::spawn(net::serve(listener, &key, router, Limits::default()));
    Ok(peer)
}

async fn measure<T>(name: &str, work: impl Future<Output = T>) -> T {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let (started, cpu_before) = (Instant::now(), cpu());
    let outcome = work.await;
    println!("{name}: {:.2?}, using {:.2?} of CPU", started.elapsed(), cpu() - cpu_before);
    outcome
}
