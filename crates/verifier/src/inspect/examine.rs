//! Fetching whole segments and pads from a node, and checking them.

use std::ops::Range;
use std::sync::Weak;

use futures::future::OptionFuture;
use futures::{StreamExt, stream};
use ledger::{Inspection, Subject};
use proof::{CHUNK_BYTES, Commitment, DataRoot, SectorRoot};
use protocol::calls::node::{FetchSealed, ListRoots, NodeError, Read, Roots, Warrant};
use protocol::calls::tails::FetchPad;
use protocol::calls::verifier::{Collect, Parcel};
use protocol::{Call, PadId, Peer, Scope, Signed, Statement};
use tokio::sync::Semaphore;

use super::Examined;
use super::decoders::Delegation;
use super::order::{Decode, Order, Timeouts, Undelivered, fetch};
use super::pad::{DecodePad, PadOrder};
use crate::shared::Shared;
use crate::workers::Pool;

/// One segment is fetched while another is decoded.
const SEGMENTS_AT_ONCE: usize = 2;
/// Longer than we wait for a decoder. If one lapses all the same, we fetch the segment ourselves.
const WARRANT_TICKS: u32 = 60;

pub(super) struct Examiner<'a> {
    pub(super) shared: &'a Shared,
    pub(super) workers: &'a Pool,
    pub(super) room: Option<&'a Semaphore>,
    pub(super) decoders: Option<Delegation<'a>>,
    /// Upgraded during each call to the node, so that the schedule can tell its delays from ours.
    pub(super) open_calls: Weak<()>,
    pub(super) node: Peer,
    pub(super) inspection: &'a Inspection,
    pub(super) timeouts: Timeouts,
}

impl Examiner<'_> {
    pub(super) async fn examine(&self, segments: Range<u32>) -> Examined {
        let checked = match self.inspection.subject {
            Subject::Pad { pad, root } => self.check_pad(pad, root).await,
            _ if Scope::READS.contains(&self.inspection.scope) => {
                let held = segments.filter(|&it| !self.inspection.placeholders.contains(it));
                return self.read_each(held).await;
            }
            Subject::Unsealed { ref data, ref sealed } => {
                let roots = Roots { data: data.clone(), sealed: sealed.clone() };
                return self.decode_and_read_tail(&roots, segments).await;
            }
            Subject::Sealed | Subject::Retired => match self.roots().await {
                Ok(roots) => return self.decode(&roots, segments).await,
                Err(why) => Err(why),
            },
        };
        match checked {
            Ok(true) => Examined::Sound,
            Ok(false) => Examined::Forged,
            Err(why) => self.stuck(segments.start, &why),
        }
    }

    async fn check_pad(&self, pad: PadId, root: DataRoot) -> Result<bool, Undelivered> {
        let (network, seal) = (self.shared.network.genesis().key, self.inspection.seal);
        let (order, wanted) =
            (PadOrder { network, node: self.node.clone(), seal, root }, FetchPad(pad));
        let call = |warrant| DecodePad { order: order.clone(), warrant };
        if self.a_decoder_vouches(wanted, call).await {
            self.shared.metrics.decoded.count("pad_by_a_decoder");
            return Ok(true);
        }
        let _place = OptionFuture::from(self.room.map(Semaphore::acquire)).await;
        let bytes = self.ask(&wanted).await?;
        self.shared.metrics.decoded.count("pad_here");
        self.workers.run(move || order.decodes(wanted, bytes)).await
    }

    /// Decodes sealed segments in order, up to the first that is wrong or does not come.
    async fn decode(&self, roots: &Roots, segments: Range<u32>) -> Examined {
        let checks = stream::iter(segments.clone()).map(|segment| self.is_sound(roots, segment));
        let mut checks = stream::iter(segments).zip(checks.buffered(SEGMENTS_AT_ONCE));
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
        let &Inspection { replica, seal, placeholders, .. } = self.inspection;
        let both = roots.data.get(segment as usize).zip(roots.sealed.get(segment as usize));
        let (&data_root, &sealed_root) = both.ok_or(Undelivered::Uncommitted)?;
        let is_placeholder = placeholders.contains(segment);
        let order = Order { node: self.node.clone(), seal, sealed_root, data_root, is_placeholder };
        let wanted = FetchSealed { replica, segment };
        let is_urgent = self.inspection.scope != Scope::Backlog;
        let call = |warrant| Decode { order: order.clone(), warrant, is_urgent };
        if self.a_decoder_vouches(wanted, call).await {
            self.shared.metrics.decoded.count("by_a_decoder");
            return Ok(true);
        }
        let _place = OptionFuture::from(self.room.map(Semaphore::acquire)).await;
        let sealed = self.ask(&wanted).await?;
        self.shared.metrics.decoded.count("here");
        self.workers.run(move || order.decodes(wanted, sealed)).await
    }

    /// Decodes the segments that have a sealed root, and then reads the rest, up to the first that
    /// is wrong or does not come.
    async fn decode_and_read_tail(&self, roots: &Roots, segments: Range<u32>) -> Examined {
        let tail_start = (roots.sealed.len() as u32).clamp(segments.start, segments.end);
        let prefix = self.decode(roots, segments.start..tail_start).await;
        if prefix != Examined::Sound {
            return prefix;
        }
        self.read_each(tail_start..segments.end).await
    }

    async fn read_each(&self, segments: impl Iterator<Item = u32>) -> Examined {
        for segment in segments {
            if let Err(why) = self.read(segment).await {
                return self.stuck(segment, &why);
            }
        }
        Examined::Sound
    }

    /// Reads a segment as a lab would. If it was demanded, it waits here for collection.
    async fn read(&self, segment: u32) -> Result<(), Undelivered> {
        let &Inspection { replica, seal, requester, .. } = self.inspection;
        let roots = self.data_roots().await?;
        let root = *roots.get(segment as usize).ok_or(Undelivered::Uncommitted)?;
        let chunks = 0..(seal.segment_bytes() / CHUNK_BYTES) as u32;
        let bytes =
            self.ask(&Read { replica, segment, batch: None, chunks, grant: None }).await?.bytes;
        let exact = self.workers.run(move || root.matches(&bytes).then_some(bytes));
        let bytes = exact.await.ok_or(Undelivered::Uncommitted)?;
        if let Some(requester) = requester {
            let address = (requester.key, Collect { sector: replica.sector, segment });
            self.shared.parcels.leave(
                address,
                Parcel { bytes, roots },
                &self.shared.weights.borrow(),
            );
        }
        Ok(())
    }

    /// A node that lacks one segment cannot list the roots, but may well serve its other segments.
    /// An offered copy has no commitment for its list to match.
    async fn data_roots(&self) -> Result<Vec<DataRoot>, Undelivered> {
        let Inspection { replica, sector_segments, data_root, subject, .. } = self.inspection;
        if let Subject::Unsealed { data, .. } = subject {
            return Ok(data.clone());
        }
        match self.roots().await {
            Err(
                why @ (Undelivered::Node(NodeError::Disk | NodeError::NotFound)
                | Undelivered::Uncommitted),
            ) => {
                let all = self.shared.data_roots(replica.sector).await;
                let roots = all.as_ref().and_then(|all| all.get(..*sector_segments as usize));
                roots.filter(|it| SectorRoot::of(it) == *data_root).map(<[_]>::to_vec).ok_or(why)
            }
            listed => listed.map(|roots| roots.data),
        }
    }

    /// A decoder can only spare us work. Whatever counts against a node, we have seen ourselves.
    async fn a_decoder_vouches<W, C: Call<Reply = bool>>(
        &self,
        wanted: W,
        call: impl FnOnce(Signed<Warrant<W>>) -> C,
    ) -> bool
    where
        Warrant<W>: Statement,
    {
        let now = self.shared.head().map(|head| head.ledger.time().tick);
        let (Some(decoders), Some(now)) = (&self.decoders, now) else { return false };
        let (network, expires) = (&self.shared.network, now.after(WARRANT_TICKS));
        let sign =
            || Signed::new(Warrant { wanted, expires }, &network.genesis().key, network.key());
        decoders.vouch(|| call(sign()), self.timeouts.silence).await
    }

    async fn ask<T>(
        &self,
        call: &impl Call<Reply = Result<T, NodeError>>,
    ) -> Result<T, Undelivered> {
        let most_bytes = self.inspection.seal.segment_bytes();
        let _open = self.open_calls.upgrade();
        fetch(self.shared.network.client(), &self.node, most_bytes, call, self.timeouts).await
    }
}
