//! Which segments this node keeps an unsealed copy of, and when it makes one.

use std::sync::Arc;

use bytes::Bytes;
use client::Network;
use daemon::blocking;
use proof::Batch;
use protocol::ReplicaId;
use protocol::calls::question::Locate;

use crate::node::ASK_TIMEOUT;
use crate::store::{Room, Store};

/// Makes copies from decodes that were needed anyway.
#[derive(Clone)]
pub(crate) struct Copier {
    pub(crate) network: Network,
    pub(crate) store: Arc<Store>,
}

impl Copier {
    /// Keeps a copy if this replica's seat is the one that readers ask first for the segment.
    pub(crate) async fn offer(
        self,
        place @ (replica, index): (ReplicaId, u32),
        plaintext: Bytes,
        batches: Vec<Batch>,
        room: Room,
    ) {
        if self.seat_of(replica).await != Some(replica.sector.unsealed_seat(index)) {
            return;
        }
        let keep = move || self.store.keep_unsealed(place, plaintext, &batches, room);
        if let Err(error) = blocking(keep).await {
            tracing::debug!(%replica, index, %error, "cannot keep an unsealed copy");
        }
    }

    async fn seat_of(&self, replica: ReplicaId) -> Option<usize> {
        if !replica.is_repair() {
            return Some(replica.number as usize);
        }
        let sector = self.network.ask(&Locate(replica.sector), ASK_TIMEOUT).await.ok()??;
        sector.seats.iter().position(|seat| seat.replica == replica)
    }
}
