//! Offering what is held of degraded sectors in copies that the ledger does not list.

use std::sync::Arc;

use codec::AtMost;
use net::Principal;
use protocol::calls::directory::MAX_STANDBY_SECTORS;
use protocol::calls::node::NodeError;
use protocol::calls::question::WantedFrom;
use protocol::calls::tails::DataRootsOf;
use protocol::{Action, PublicKey, SectorId, SegmentSet};
use tokio::time::sleep;

use super::Setback;
use crate::Node;

impl Node {
    /// Goes through the sectors that each audit finds on standby.
    pub(super) async fn offer_standby_copies(self: Arc<Self>) {
        let mut standby = self.standby.subscribe();
        standby.mark_changed();
        while standby.changed().await.is_ok() {
            let sectors = standby.borrow_and_update().clone();
            for (_, sector) in sectors {
                if let Err(setback) = self.offer_segments(sector).await {
                    tracing::warn!(%sector, %setback, "cannot offer a copy yet");
                }
            }
        }
    }

    /// Tells an owner which of its sectors are on standby here.
    pub(crate) fn list_standby(
        &self,
        owner: PublicKey,
    ) -> Result<AtMost<SectorId, MAX_STANDBY_SECTORS>, NodeError> {
        let standby = self.standby.borrow();
        let mut own = standby.range((owner, SectorId(0))..=(owner, SectorId(u64::MAX))).peekable();
        if own.peek().is_some() {
            net::send_as(Principal::Member(owner)).map_err(|_| NodeError::Busy)?;
        }
        Ok(AtMost(own.map(|&(_, sector)| sector).take(MAX_STANDBY_SECTORS).collect()))
    }

    /// Verifiers refuse a whole offer for one bad segment, so each is decoded first.
    async fn offer_segments(&self, sector: SectorId) -> Result<(), Setback> {
        let wanted = loop {
            // There is no answer while verifiers have enough of this node's offers to read.
            match self.ask(WantedFrom { node: self.key(), sector }).await {
                Ok(wanted) if wanted.is_empty() => return Ok(()),
                Ok(wanted) => break wanted,
                Err(_) => sleep(self.profile().slot()).await,
            }
        };
        let roots = self.ask(DataRootsOf(sector)).await?.unwrap_or_default();
        let mut segments = SegmentSet::EMPTY;
        for (index, root) in (0..).zip(roots).filter(|&(index, _)| wanted.contains(index)) {
            if self.own_plaintext(sector, index, root).await.is_some() {
                segments = segments | SegmentSet::only(index);
            }
        }
        if !segments.is_empty() {
            tracing::info!(%sector, ?segments, "offering segments of a degraded sector");
            self.network.submit(Action::OfferSegments { sector, segments }).await?;
        }
        Ok(())
    }
}
