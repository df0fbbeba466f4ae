//! Which unreadable segments of the operator's `lost_sectors` may be given up.
//!
//! The setting names whole sectors, and stays for as long as their sound segments are renewed. So a
//! failed read in such a sector may mean only that its nodes are away. Only the ledger can show more:
//! that each holder has left, or is present and has lost the segment.

use std::collections::BTreeSet;

use daemon::lock;
use protocol::SectorId;
use protocol::calls::question::Locate;
use protocol::calls::report::StatusOf;

use super::Recovery;
use crate::context::ASK_TIMEOUT;
use crate::copies::has_departed;
use crate::failure::CatchUpError;

impl Recovery {
    /// The segments of listed sectors that a member of the network may still have.
    pub(super) async fn spared_segments(&self) -> Result<BTreeSet<(SectorId, u32)>, CatchUpError> {
        let mut spared = BTreeSet::new();
        for &id in &self.lost_sectors {
            let Some(sector) = self.network.ask(&Locate(id), ASK_TIMEOUT).await? else { continue };
            for holder in sector.holders() {
                let status = self.network.ask(&StatusOf(holder.node.key), ASK_TIMEOUT).await?;
                if !status.as_ref().is_some_and(has_departed) {
                    // A read that verifiers began just as the node went away is marked as failed too.
                    let lacks = match status.is_some_and(|it| !it.present) {
                        true => holder.placeholders,
                        false => holder.placeholders | holder.unreadable,
                    };
                    let held = (0..sector.segments).filter(|index| !lacks.contains(*index));
                    spared.extend(held.map(|index| (id, index)));
                }
            }
        }
        Ok(spared)
    }

    /// Whether a new write must share no piece in this sector. A rebuild would take a write whose piece
    /// is lost for no file, and a sector raises doubts only when it is first given up.
    pub(crate) fn is_given_up(&self, sector: SectorId) -> bool {
        self.lost_sectors.contains(&sector) || lock(&self.given_up).contains(&sector)
    }
}
