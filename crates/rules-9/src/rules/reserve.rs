//! The capacity that new sectors must leave free, so that repair always has somewhere to go.
//!
//! If the largest failure domain (a region or an operator) has a share `s` of the capacity and
//! every node keeps the share `s` of its own capacity free, the other nodes can take over all that
//! the domain held. The reserve is kept on every node, and not only in total, because a
//! replacement cannot go to a node whose operator already holds the sector.

use std::collections::BTreeMap;

use crate::Ledger;
use crate::state::{FillLimits, Node};

/// Replicas cannot be split or placed freely, so the reserve is larger than the bare share.
const SLACK_PERCENT: u64 = 5;
const MIN_RESERVE_PERCENT: u64 = 10;

/// Sums `amount` over the nodes of each failure domain.
fn totals_by<'a, K: Ord>(
    nodes: &[&'a Node],
    domain: impl Fn(&'a Node) -> K,
    amount: impl Fn(&Node) -> u64,
) -> BTreeMap<K, u128> {
    let mut totals = BTreeMap::new();
    for node in nodes {
        *totals.entry(domain(node)).or_default() += u128::from(amount(node));
    }
    totals
}

/// The share of `amount` that the largest failure domain has. A network that lies in one
/// region cannot survive its loss, and keeps a reserve for its largest operator only.
fn largest_share_percent(nodes: &[&Node], amount: impl Fn(&Node) -> u64) -> u64 {
    let regions = totals_by(nodes, |node| &*node.region, &amount);
    let operators = totals_by(nodes, |node| node.operator, &amount);
    let survivable = regions.values().filter(|_| regions.len() > 1).chain(operators.values());
    let all: u128 = regions.values().sum();
    (100 * survivable.max().unwrap_or(&0)).div_ceil(all.max(1)) as u64
}

impl Ledger {
    /// This takes several passes over the nodes, so a transaction that anyone may send never does it.
    pub(crate) fn update_fill_limits(&mut self) {
        self.head.fill_limits = FillLimits {
            present_percent: self.fill_limit_percent(Node::is_present),
            registered_percent: self.fill_limit_percent(|node| !node.has_left()),
        };
    }

    /// How full new sectors may make a node, in percent, if only the `counted` nodes exist.
    fn fill_limit_percent(&self, counted: impl Fn(&Node) -> bool) -> u64 {
        let nodes = self.nodes_that(counted);
        let segments = largest_share_percent(&nodes, |node| node.usable(self.profile()));
        // Every node may hold the same number of replicas, whatever its size.
        let replicas = largest_share_percent(&nodes, |_| 1);
        let reserve = (segments.max(replicas) + SLACK_PERCENT).max(MIN_RESERVE_PERCENT);
        100 - reserve.min(self.profile().max_reserve_percent.into())
    }

    fn nodes_that(&self, wanted: impl Fn(&Node) -> bool) -> Vec<&Node> {
        self.tables.nodes.iter().map(|(_, node)| node).filter(|node| wanted(node)).collect()
    }
}
