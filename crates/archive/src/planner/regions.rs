//! Keeping a spare lane outside each region, so that losing one makes no upload wait for new sectors.
//!
//! That takes more sectors and pads, so it is done only while small files keep coming. Once a region
//! is lost, new sectors leave it out at once if three others remain.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use protocol::{Peer, PublicKey, REPLICAS};

use super::lanes::Lane;
use super::sectors::{Sector, Sectors};

/// So many batches of small files in one lane show that they keep coming.
pub(super) const STEADY_BATCHES: u32 = 32;
/// Placement is random, and may hardly ever leave out a large region. So the search ends here.
pub(super) const MAX_SECTORS_TO_SEARCH: usize = 16;

/// A region in which none of our sectors' nodes answers, while three other regions do.
pub(super) struct LostRegion {
    name: String,
    /// Any of those nodes.
    pub(super) node: PublicKey,
}

impl Sectors {
    pub(super) fn find_lost_region(&self, now: Duration) -> Option<LostRegion> {
        if !self.nodes.any_is_quiet(now) {
            return None;
        }
        let mut regions = BTreeMap::<&String, Vec<&[Peer]>>::new();
        for (node, region) in self.open.values().flat_map(|it| it.nodes.chunks(1).zip(&it.regions))
        {
            regions.entry(region).or_default().push(node);
        }
        let answers =
            |node: &&[Peer]| self.nodes.are_up(node, now) && !self.nodes.any_is_overdue(node, now);
        let all = regions.len();
        regions.retain(|_, nodes| !nodes.iter().any(answers));
        let quiet = |(name, nodes): (&&String, &Vec<&[Peer]>)| {
            let node = nodes.iter().map(|it| it[0].key).find(|it| self.nodes.is_quiet(it, now))?;
            Some(LostRegion { name: name.to_string(), node })
        };
        regions.iter().find_map(quiet).filter(|_| all - regions.len() >= REPLICAS)
    }

    pub(super) fn is_in_lost_region(&self, sector: &Sector) -> bool {
        self.lost_region.as_ref().is_some_and(|it| sector.regions.contains(&it.name))
    }

    /// Whether one of its nodes holds up a batch or a probe now, which counts for more than old strikes.
    pub(super) fn is_failing(&self, sector: &Sector, now: Duration) -> bool {
        self.is_in_lost_region(sector)
            || sector.nodes.iter().any(|node| self.nodes.is_suspect(&node.key, now))
    }

    /// The regions of the nodes that hold up a batch now.
    pub(super) fn lagging_regions(&self) -> BTreeSet<&String> {
        let seats = self.open.values().flat_map(|it| it.nodes.iter().zip(&it.regions));
        seats.filter(|(node, _)| self.nodes.laggards.contains(&node.key)).map(|it| it.1).collect()
    }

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
