//! The nodes' addresses, for those who may one day have to find them without the ledger.

use protocol::calls::directory::{
    DIRECTORY_PAGE_NODES, DirectoryChanges, DirectoryDigest, DirectoryPage,
};
use protocol::{CONTACTS, NodeId, Peer, REPLICAS, SectorId};

use super::Answers;
use crate::Ledger;

impl Ledger {
    /// The contacts for a sector's certificate: its holders, and then other nodes. Those are spread
    /// evenly over the node ids, because one operator's nodes tend to have consecutive ids.
    pub(crate) fn contacts(&self, sector: SectorId, holders: [NodeId; REPLICAS]) -> Vec<Peer> {
        let nodes = &self.tables.nodes;
        let mut chosen = holders.to_vec();
        let others = (CONTACTS - REPLICAS) as u64;
        for step in 0..others {
            let start = (sector.0 % nodes.len() + step * nodes.len() / others) % nodes.len();
            let mut ring = nodes.starting_at(NodeId(start as u32)).chain(nodes.iter());
            match ring.find(|(id, node)| !node.has_left() && !chosen.contains(id)) {
                Some((id, _)) => chosen.push(id),
                None => break,
            }
        }
        chosen.into_iter().map(|id| self.peer(id)).collect()
    }

    fn directory_page(&self, number: u32) -> DirectoryPage {
        let first = NodeId(number * DIRECTORY_PAGE_NODES as u32);
        let mut page = DirectoryPage { number, members: Vec::new(), departed: Vec::new() };
        for (id, node) in self.tables.nodes.starting_at(first).take(DIRECTORY_PAGE_NODES) {
            // One that was taken back for one sector may have unlisted copies of many more.
            if node.has_left() || self.tables.membership_gaps.contains(id) {
                page.departed.push(node.key);
            }
            if !node.has_left() {
                page.members.push(node.peer());
            }
        }
        page
    }
}

impl Answers<DirectoryChanges> for Ledger {
    fn answer(&self, DirectoryChanges { known }: &DirectoryChanges) -> Option<Vec<DirectoryPage>> {
        let count = self.tables.nodes.len().div_ceil(DIRECTORY_PAGE_NODES as u64) as u32;
        let pages = (0..count).map(|number| self.directory_page(number));
        let differs = |page: &DirectoryPage| {
            known.get(page.number as usize) != Some(&DirectoryDigest::of(page))
        };
        Some(pages.filter(differs).collect())
    }
}
