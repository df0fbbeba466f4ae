//! How uploads and repairs share the cores, on the `rig` seal. Confine it with `taskset`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use node::sealer::{Aim, Means, Metrics, Plain, Sealer};
use node::store::Replica;
use proof::{DataRoot, Layout};
use protocol::{PublicKey, ReplicaId};
use seal::Params;

const NOBODY: PublicKey = PublicKey([0; 32]);
const REPLICA: Replica = Replica { id: ReplicaId::FIRST, owner: NOBODY, seal: Params::RIG };

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (threads, lanes) = (std::thread::available_parallelism()?.get(), seal::lanes());
    let means = Means { threads, lanes, append_segments: 1, linger: Duration::ZERO };
    let layout = Layout::new(Params::RIG.segment_bytes())?;
    let sealer = Arc::new(Sealer::new(NOBODY, layout, means, Metrics::new(&mut <_>::default())));
    tokio::spawn(sealer.clone().run());

    println!("an upload on every core, alone: {:.2?}", upload(&sealer, threads).await);
    let began = Instant::now();
    sealer.restore(&REPLICA, segments(threads * lanes)).await?;
    println!("{lanes} segments to repair on every core, alone: {:.2?}", began.elapsed());

    let _flood = sealer.restore(&REPLICA, segments(threads * lanes * 4));
    tokio::time::sleep(Duration::from_millis(500)).await;
    for uploads in [1, threads] {
        println!("{uploads} uploads amid repairs: {:.2?}", upload(&sealer, uploads).await);
    }
    Ok(())
}

/// How long the last of so many one-segment uploads takes.
async fn upload(sealer: &Sealer, count: usize) -> Duration {
    let began = Instant::now();
    join_all((0..count).flat_map(|_| sealer.upload(&REPLICA, segments(1), Aim::Soonest))).await;
    began.elapsed()
}

fn segments(count: usize) -> Vec<Plain> {
    let bytes = vec![7; Params::RIG.segment_bytes()].into();
    vec![Plain { index: 0, root: DataRoot([0; 32]), bytes }; count]
}
