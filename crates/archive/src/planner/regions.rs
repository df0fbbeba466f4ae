//! Keeping a spare lane outside each region, so that losing one makes no upload wait for new sectors.
//!
//! That takes more sectors and pads, so it is done only while small files keep coming.

use std::collections::BTreeSet;
use std::time::Duration;

use protocol::REPLICAS;

use super::lanes::Lane;
use super::sectors::Sectors;

/// So many batches of small files in one lane show that they keep coming.
pub(super) const STEADY_BATCHES: u32 = 32;
/// Placement is random, and may hardly ever leave out a large region. So the search ends here.
pub(super) const MAX_SECTORS_TO_SEARCH: usize = 16;

impl Sectors {
    /// The regions of the nodes that have just held up a batch. Their neighbours may have failed too.
    pub(super) fn suspect_regions(&self, now: Duration) -> BTreeSet<&String> {
        let seats = self.open.values().flat_map(|it| it.nodes.chunks(1).zip(&it.regions));
        seats.filter(|(node, _)| self.nodes.strikes(node, now) > 0).map(|it| it.1).collect()
    }

    /// The regions that all sound sectors with such a lane have a node in, if that can be helped.
    pub(super) fn vital_regions(
        &self,
        counts: fn(Lane) -> bool,
        now: Duration,
    ) -> BTreeSet<&String> {
        if now >= self.steady_until {
            return BTreeSet::new();
        }
        let sound = Vec::from_iter(self.open.values().filter(|it| self.is_sound(it, now)));
        let mut regions = BTreeSet::from_iter(sound.iter().flat_map(|it| &it.regions));
        let has_choice = regions.len() > REPLICAS;
        regions.retain(|region| {
            has_choice && sound.iter().all(|it| !counts(it.lane) || it.regions.contains(region))
        });
        regions
    }
}
