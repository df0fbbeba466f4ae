//! The nodes' addresses, for those who may one day have to find them without the ledger.

use std::collections::BTreeSet;
use std::ops::Range;

use protocol::calls::directory::{
    DIRECTORY_PAGE_NODES, DirectoryChanges, DirectoryDigest, DirectoryPage,
};
use protocol::{CONTACTS, NodeId, Peer, REPLICAS, SectorId, Window};

use super::Answers;
use crate::Ledger;
use crate::state::{Node, Table};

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

/// The directory's pages, kept from one question to the next. Every node asks for them, so making
/// them all each time would cost the square of the number of nodes.
#[derive(Default)]
pub struct Directory {
    /// The records that the pages were made from.
    nodes: Table<NodeId, Node>,
    membership_gaps: Table<NodeId, Vec<Range<Window>>>,
    pages: Vec<(DirectoryDigest, DirectoryPage)>,
}

impl Directory {
    /// This ledger's answer. Only the pages whose nodes differ from the last call's are made again.
    pub fn answer(&mut self, ledger: &Ledger, asked: &DirectoryChanges) -> Vec<DirectoryPage> {
        self.update(ledger);
        let is_new = |(digest, page): &&(_, DirectoryPage)| {
            asked.known.get(page.number as usize) != Some(digest)
        };
        self.pages.iter().filter(is_new).map(|(_, page)| page.clone()).collect()
    }

    fn update(&mut self, ledger: &Ledger) {
        let (tables, mut changed) = (&ledger.tables, BTreeSet::new());
        let mut note = |id: NodeId| _ = changed.insert(id.0 as usize / DIRECTORY_PAGE_NODES);
        tables.nodes.visit_changes(&self.nodes, |id, _| note(id));
        tables.membership_gaps.visit_changes(&self.membership_gaps, |id, _| note(id));
        (self.nodes, self.membership_gaps) = (tables.nodes.clone(), tables.membership_gaps.clone());
        let count = (tables.nodes.len() as usize).div_ceil(DIRECTORY_PAGE_NODES);
        self.pages.truncate(count);
        for &number in changed.range(..count) {
            let page = ledger.directory_page(number as u32);
            let page = (DirectoryDigest::of(&page), page);
            match self.pages.get_mut(number) {
                Some(outdated) => *outdated = page,
                None => self.pages.push(page),
            }
        }
    }
}

impl Answers<DirectoryChanges> for Ledger {
    fn answer(&self, asked: &DirectoryChanges) -> Option<Vec<DirectoryPage>> {
        Some(Directory::default().answer(self, asked))
    }
}
