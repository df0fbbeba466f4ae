//! Which unreadable segments of the operator's `lost_sectors` may be given up.
//!
//! The setting names whole sectors, and stays for as long as their sound segments are renewed. So a
//! failed read in such a sector may mean only that its nodes are away.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalogue::Gap;
use daemon::lock;
use protocol::calls::node::ListRoots;
use protocol::calls::question::Locate;
use protocol::calls::report::StatusOf;
use protocol::{SeatInfo, SectorId, SectorInfo};
use tokio::time::Instant;

use super::Recovery;
use crate::context::ASK_TIMEOUT;
use crate::copies::has_departed;
use crate::failure::CatchUpError;

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// What is known of those who should have a segment, from least hopeful to most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Holders {
    /// Each has lost it, or has left.
    Gone,
    Answering,
    /// One of them is silent, and may come back with it.
    Away,
}

/// What one run knows of the listed sectors.
pub(super) struct Waits {
    patience: Duration,
    has_begun: bool,
    /// An earlier run gave up what was lost of these. Its operator said nothing of the rest.
    pub(super) given_up_before: BTreeSet<SectorId>,
    /// An earlier run waited for these in vain.
    awaited: BTreeSet<SectorId>,
    since: BTreeMap<(SectorId, u32), Instant>,
}

impl Waits {
    pub(super) fn new(patience: Duration) -> Self {
        let (given_up_before, awaited, since) = Default::default();
        Self { patience, has_begun: false, given_up_before, awaited, since }
    }

    fn spares(&mut self, segment @ (sector, _): (SectorId, u32), holders: Holders) -> bool {
        let is_new = !self.given_up_before.contains(&sector);
        if holders == Holders::Gone || (is_new && self.awaited.contains(&sector)) {
            return false;
        }
        if holders == Holders::Away && !is_new {
            self.since.remove(&segment);
            return true;
        }
        self.since.entry(segment).or_insert_with(Instant::now).elapsed() < self.patience
    }
}

impl Recovery {
    /// The segments of listed sectors that stay unread if this attempt at the gaps cannot read them.
    pub(super) async fn spared_segments(
        &self,
        gaps: &[Gap],
        is_intact: bool,
    ) -> Result<BTreeSet<(SectorId, u32)>, CatchUpError> {
        let mut spared = BTreeSet::new();
        let accepted = gaps.iter().filter(|gap| gap.horizon.is_some()).map(|gap| gap.sector);
        let accepted = BTreeSet::from_iter(accepted);
        // An intact catalogue lacks no acknowledged write, except in gaps that it has served without.
        if self.lost_sectors.is_empty() || gaps.is_empty() || (is_intact && accepted.is_empty()) {
            return Ok(spared);
        }
        let given_up = self.statements.read().await?.given_up;
        {
            let mut waits = lock(&self.waits);
            if !std::mem::replace(&mut waits.has_begun, true) {
                waits.given_up_before.extend(given_up.into_keys());
                waits.awaited = accepted;
            }
        }
        for &id in &self.lost_sectors {
            let Some(sector) = self.network.ask(&Locate(id), ASK_TIMEOUT).await? else { continue };
            for (index, holders) in (0..).zip(self.holders_of_segments(&sector).await?) {
                spared
                    .extend(lock(&self.waits).spares((id, index), holders).then_some((id, index)));
            }
        }
        Ok(spared)
    }

    async fn holders_of_segments(&self, sector: &SectorInfo) -> Result<Vec<Holders>, CatchUpError> {
        let mut segments = vec![Holders::Gone; sector.segments as usize];
        for holder in sector.holders() {
            let state = match self.network.ask(&StatusOf(holder.node.key), ASK_TIMEOUT).await? {
                Some(status) if has_departed(&status) => Holders::Gone,
                Some(status) if status.present && self.reaches(holder).await => Holders::Answering,
                _ => Holders::Away,
            };
            for (index, holders) in (0..).zip(&mut segments) {
                if !holder.unreadable.contains(index) && !holder.placeholders.contains(index) {
                    *holders = state.max(*holders);
                }
            }
        }
        Ok(segments)
    }

    /// A node that answers the verifiers may be cut off from us. Even a refusal shows that it is not.
    async fn reaches(&self, holder: &SeatInfo) -> bool {
        let call = ListRoots { replica: holder.replica, segments: 0 };
        self.network.client().call(&holder.node, &call, PROBE_TIMEOUT).await.is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_wait_gives_up_a_silent_nodes_segment_only_if_its_sector_is_newly_named() {
        let (patience, old, new) = (Duration::from_secs(60), (SectorId(1), 0), (SectorId(2), 0));
        let mut waits = Waits::new(patience);
        waits.given_up_before.insert(old.0);
        assert!(waits.spares(old, Holders::Answering) && waits.spares(new, Holders::Away));
        tokio::time::advance(patience).await;
        assert!(waits.spares(old, Holders::Away) && !waits.spares(new, Holders::Away));
        assert!(waits.spares(old, Holders::Answering), "its node has only just come back");
        tokio::time::advance(patience).await;
        assert!(!waits.spares(old, Holders::Answering));
    }
}
