//! Reading back, as their owner, what every replica of the receipted sectors holds once it is sealed.

use std::collections::BTreeSet;
use std::time::Duration;

use client::{Network, Reader};
use futures::future::join_all;
use futures::{StreamExt, stream};
use proof::{Batch, CHUNK_BYTES, DataRoot};
use protocol::calls::node::Read;
use protocol::calls::question::Locate;
use protocol::{PublicKey, SeatInfo, SectorId};
use tokio::time::sleep;

use crate::Recorder;
use crate::record::{SealedSector, SealedSegment};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const SECTORS_AT_ONCE: usize = 8;

/// Records each sector that a receipt has named. It tries again until all three seats have served all
/// of it, since a node may find rot only now, and must then heal.
pub(crate) async fn read_sealed_sectors(owner: &Network, recorder: &Recorder) {
    let sectors: BTreeSet<_> =
        recorder.with(|record| record.certificates().map(|saved| saved.sector).collect());
    let read = async |sector| loop {
        if let Some(found) = read_sector(owner, sector).await {
            let is_whole = found.segments.iter().all(|it| it.holders.len() == protocol::REPLICAS);
            recorder.with(|record| record.sealed.insert(sector.0, found));
            if is_whole {
                return;
            }
        }
        sleep(RETRY_INTERVAL).await;
    };
    stream::iter(sectors).for_each_concurrent(SECTORS_AT_ONCE, read).await;
}

async fn read_sector(owner: &Network, id: SectorId) -> Option<SealedSector> {
    let sector = owner.ask(&Locate(id), CALL_TIMEOUT).await.ok()??;
    let reader = Reader::new(owner.clone());
    let roots = reader.roots(id, sector.segments, &sector.data_root).await.ok()?;
    let mut segments = Vec::new();
    for (index, root) in (0..).zip(roots) {
        let sealed = sector.seats.iter().filter(|seat| index + seat.unsealed < sector.segments);
        let copies = join_all(sealed.map(|seat| read_copy(owner, seat, index, root))).await;
        let (holders, mut batches): (Vec<_>, Vec<_>) = copies.into_iter().flatten().unzip();
        segments.push(SealedSegment { root, batches: batches.pop().unwrap_or_default(), holders });
    }
    Some(SealedSector { segments })
}

/// The node and the segment's batches, if it serves exactly what the root binds.
async fn read_copy(
    owner: &Network,
    seat: &SeatInfo,
    segment: u32,
    root: DataRoot,
) -> Option<(PublicKey, Vec<Batch>)> {
    let chunks = 0..(owner.genesis().profile.segment_bytes() / CHUNK_BYTES) as u32;
    let read = Read { replica: seat.replica, segment, batch: None, chunks, grant: None };
    let served = owner.client().call(&seat.node, &read, CALL_TIMEOUT).await.ok()?.ok()?;
    Some((seat.node.key, root.batches(&served.bytes)?))
}
