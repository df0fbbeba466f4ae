//! Fetching whole segments from a node, and checking them.

use std::ops::Range;
use std::time::Duration;

use futures::future::OptionFuture;
use futures::{StreamExt, stream};
use ledger::{Answers, Inspection};
use proof::{CHUNK_BYTES, Commitment, DataRoot, SectorRoot};
use protocol::calls::node::{FetchSealed, ListRoots, NodeError, Read, Roots, Warrant};
use protocol::calls::question::Locate;
use protocol::calls::verifier::Collect;
use protocol::{Call, Peer, Scope, Signed};

use super::Examined;
use super::decoders::Decoders;
use super::order::{Decode, Order, Undelivered, fetch};
use super::room::{Room, SEGMENTS_PER_NODE};
use crate::shared::Shared;
use crate::workers::Pool;

/// One segment is fetched while another is decoded.
const SEGMENTS_AT_ONCE: usize = 2;
/// Longer than we wait for a decoder. If one lapses all the same, we fetch the segment ourselves.
const WARRANT_TICKS: u32 = 60;

pub(super) struct Examiner<'a> {
    pub(super) shared: &'a Shared,
    pub(super) workers: &'a Pool,
    pub(super) room: Option<&'a Room>,
    pub(super) decoders: Option<&'a Decoders>,
    pub(super) node: Peer,
    pub(super) inspection: &'a Inspection,
    pub(super) timeout: Duration,
}

impl Examiner<'_> {
    pub(super) async fn examine(&self, segments: Range<u32>) -> Examined {
        let roots = match self.roots().await {
            Ok(roots) => roots,
            Err(why) => return self.stuck(segments.start, &why),
        };
        let checks = stream::iter(segments.clone()).map(|segment| self.is_sound(&roots, segment));
        // A receipt should not wait for a round trip for every two segments.
        let is_admission = self.inspection.scope == Scope::Admission;
        let at_once = if is_admission { SEGMENTS_PER_NODE } else { SEGMENTS_AT_ONCE };
        let mut checks = stream::iter(segments).zip(checks.buffered(at_once));
        while let Some((segment, checked)) = checks.next().await {
            match checked {
                Ok(true) => {}
                Ok(false) => return Examined::Forged,
                Err(why) => return self.stuck(segment, &why),
            }
        }
        Examined::Sound
    }

    fn stuck(&self, segment: u32, why: &Undelivered) -> Examined {
        let Inspection { scope, replica, node, .. } = self.inspection;
        tracing::info!(?scope, %replica, segment, node = node.0, %why, "a segment did not come");
        Examined::StuckAt(segment)
    }

    async fn roots(&self) -> Result<Roots, Undelivered> {
        let &Inspection { replica, sector_segments, data_root, commitment, .. } = self.inspection;
        let roots = self.ask(&ListRoots { replica, segments: sector_segments }).await?;
        let genuine =
            SectorRoot::of(&roots.data) == data_root && Commitment::of(&roots.sealed) == commitment;
        genuine.then_some(roots).ok_or(Undelivered::Uncommitted)
    }

    async fn is_sound(&self, roots: &Roots, segment: u32) -> Result<bool, Undelivered> {
        let &Inspection { scope, replica, seal: params, .. } = self.inspection;
        let both = roots.data.get(segment as usize).zip(roots.sealed.get(segment as usize));
        let (&data_root, &sealed_root) = both.ok_or(Undelivered::Uncommitted)?;
        if matches!(scope, Scope::Service | Scope::Demand) {
            return self.read(segment, data_root).await.map(|()| true);
        }
        let order = Order { node: self.node.clone(), seal: params, sealed_root, data_root };
        let wanted = FetchSealed { replica, segment };
        if self.a_decoder_vouches(&order, wanted).await {
            self.shared.metrics.decoded.count("by_a_decoder");
            return Ok(true);
        }
        let place = self.room.map(|room| room.place_for(self.inspection.node));
        let _place = OptionFuture::from(place).await;
        let sealed = self.ask(&wanted).await?;
        self.shared.metrics.decoded.count("here");
        self.workers.run(move || order.decodes(wanted, sealed)).await
    }

    /// Reads a segment as a lab would. If it was demanded, it waits here for its owner.
    async fn read(&self, segment: u32, root: DataRoot) -> Result<(), Undelivered> {
        let &Inspection { scope, replica, seal, .. } = self.inspection;
        let chunks = 0..(seal.segment_bytes() / CHUNK_BYTES) as u32;
        let bytes = self.ask(&Read { replica, segment, chunks, grant: None }).await?.bytes;
        let exact = self.workers.run(move || (DataRoot::of(&bytes) == root).then_some(bytes));
        let bytes = exact.await.ok_or(Undelivered::Uncommitted)?;
        let sector = replica.sector;
        if scope == Scope::Demand
            && let Some(head) = self.shared.head()
            && let Some(Some(info)) = head.ledger.answer(&Locate(sector))
        {
            self.shared.parcels.leave((info.owner, Collect { sector, segment }), bytes);
        }
        Ok(())
    }

    /// A decoder can only spare us work. Whatever counts against a node, we have seen ourselves.
    async fn a_decoder_vouches(&self, order: &Order, wanted: FetchSealed) -> bool {
        let now = self.shared.head().map(|head| head.ledger.time().tick);
        let (Some(decoders), Some(now)) = (self.decoders, now) else { return false };
        let (network, expires) = (&self.shared.network, now.after(WARRANT_TICKS));
        let call = || Decode {
            order: order.clone(),
            warrant: Signed::new(
                Warrant { wanted, expires },
                &network.genesis().key,
                network.key(),
            ),
            is_urgent: self.inspection.scope == Scope::Admission,
        };
        decoders.vouch(call, self.timeout).await
    }

    async fn ask<T>(
        &self,
        call: &impl Call<Reply = Result<T, NodeError>>,
    ) -> Result<T, Undelivered> {
        let (client, seal) = (self.shared.network.client(), &self.inspection.seal);
        fetch(client, &self.node, seal, call, self.timeout).await
    }
}
