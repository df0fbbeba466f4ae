//! Which release each node has announced, and which rules are in force.

use protocol::calls::release::{NodeReleases, ReleaseOf, RulesInForce};
use protocol::{NodeId, Release};

use crate::{Answers, Ledger};

impl Answers<ReleaseOf> for Ledger {
    fn answer(&self, &ReleaseOf(key): &ReleaseOf) -> Option<Option<Release>> {
        Some(self.node_id(key).and_then(|node| self.tables.releases.get(node)).cloned())
    }
}

impl Answers<NodeReleases> for Ledger {
    fn answer(&self, _: &NodeReleases) -> Option<Vec<(NodeId, Release)>> {
        Some(self.tables.releases.iter().map(|(node, release)| (node, release.clone())).collect())
    }
}

impl Answers<RulesInForce> for Ledger {
    fn answer(&self, _: &RulesInForce) -> Option<u32> {
        Some(self.head.rules)
    }
}
