//! One receipt's holder reads its own file from one node, over as many connections as it can open.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use protocol::calls::node::Read;
use protocol::{Grant, Peer, SecretKey, Signed};
use rig::PATIENCE;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::scene::Scene;
use crate::harm::{Ailment, Member};
use crate::record::Fact;

/// Several times what the load, the inspections and the proofs need together.
const UPLINK_BYTES_S: u32 = 4_000_000;
const CONNECTIONS: u32 = 4000;
const CONNECT_INTERVAL: Duration = Duration::from_millis(2);
const READ_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// Proofs grow with a node's replicas, and a proof of one packet would pass through any queue.
const MORE_FILES: usize = 96;
const WINDOWS: u32 = 12;

pub(super) async fn fill_an_uplink(mut scene: Scene<'_>) -> Result<()> {
    daemon::raise_open_files_limit()?;
    scene.save_files("more", MORE_FILES).await?;
    let claim = scene.files[0].receipt.claim.clone();
    let placed =
        claim.placed_pieces().max_by_key(|it| it.piece.chunks().len()).context("no pieces")?;
    let place = &placed.proof.place;
    let found = timeout(PATIENCE, scene.stage.watch.locate(place.sector));
    let sector = scene.stage.machines.during(found).await??.context("a sector has vanished")?;
    // A node whose disk the storm damaged may still fail for that.
    let is_undamaged = |node: usize| {
        scene.stage.recorder.with(|record| {
            let mut ailments =
                record.harms.iter().filter_map(|it| it.harm.ailment_of(Member::Node(node)));
            !ailments.any(Ailment::destroys)
        })
    };
    let nodes = scene.rig.nodes();
    let seats = sector
        .seats
        .iter()
        .filter_map(|seat| Some((seat, nodes.iter().position(|it| it.id == seat.node.key)?)));
    let (seat, victim) =
        seats.into_iter().find(|it| is_undamaged(it.1)).context("no sound holder")?;
    let statement = Grant { batch: placed.batch, chunks: placed.piece.chunks() };
    let read = Read {
        replica: seat.replica,
        segment: place.index,
        batch: Some(place.batch(placed.batch, sector.seal.segment_bytes())),
        chunks: placed.piece.chunks(),
        grant: Some(Signed { author: sector.owner, statement, signature: placed.proof.grant }),
    };

    scene.inflict(vec![Member::Node(victim)], Ailment::NarrowUplink(UPLINK_BYTES_S))?;
    // The restart may cost the node a window.
    scene.watch_windows(2, PATIENCE).await?;
    let only_read = scene.assert(Fact::OnlyRead(victim));
    let served = Arc::new(AtomicU64::new(0));
    let mut readers = JoinSet::new();
    for number in 0..CONNECTIONS {
        readers.spawn(keep_reading(
            CONNECT_INTERVAL * number,
            seat.node.clone(),
            read.clone(),
            served.clone(),
        ));
    }
    scene.wait(CONNECT_INTERVAL * CONNECTIONS).await?;
    let closed = scene.watch_windows(WINDOWS, PATIENCE).await?;
    scene.retract(only_read);
    ensure!(closed, "windows stopped closing while a node was read");
    ensure!(served.load(Ordering::Relaxed) > 0, "the node served none of the reads");
    Ok(())
}

/// Each connection has a key of its own, since keys cost nothing.
async fn keep_reading(delay: Duration, node: Peer, read: Read, served: Arc<AtomicU64>) {
    sleep(delay).await;
    let client = net::Client::new(&SecretKey::generate());
    loop {
        match client.call(&node, &read, READ_TIMEOUT).await {
            Ok(Ok(_)) => _ = served.fetch_add(1, Ordering::Relaxed),
            _ => sleep(RETRY_INTERVAL).await,
        }
    }
}
