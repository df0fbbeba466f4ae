//! Real batches, masked and signed as a lane's owner and nodes would.

use std::sync::LazyLock;

use proof::{
    Batch, DataRoot, DataTree, Layout, Mask, MaskedTrees, PAGE_BYTES, PageRoots, PageTree,
};
use protocol::calls::lanes::{Open, SignedBatch};
use protocol::calls::tails::CertifyBatch;
use protocol::{
    Certified, Chain, Committed, LaneBatch, LaneNode, LaneTerms, Locked, Profile, PublicKey,
    REPLICAS, SecretKey, Signed,
};

use crate::founding::{NODES, key, network, network_signature};

/// Every pad has the same bytes. Masks still differ, since their keys depend on the node.
static PAD: LazyLock<(Vec<u8>, PageTree)> = LazyLock::new(|| {
    let bytes = Vec::from_iter((0..Profile::rig().segment_bytes()).map(|at| (at % 251) as u8));
    let tree = tree_of(&bytes);
    (bytes, tree)
});
pub(crate) static PAD_ROOT: LazyLock<DataRoot> = LazyLock::new(|| DataRoot::of(&PAD.0));

static KEYS: LazyLock<Vec<(PublicKey, SecretKey)>> = LazyLock::new(|| {
    let keys = (0..NODES).map(|node| key("node", node)).chain([key("gateway", 0)]);
    keys.map(|key| (key.public(), key)).collect()
});

fn tree_of(bytes: &[u8]) -> PageTree {
    (&DataTree::build(bytes).expect("whole pages")).into()
}

fn secret_of(public: PublicKey) -> &'static SecretKey {
    &KEYS.iter().find(|(known, _)| *known == public).expect("a node or the gateway").1
}

/// What an owner wants to append.
pub(crate) struct Draft {
    pub(crate) pages: u32,
    /// Drafts with the same size and label have the same bytes.
    pub(crate) label: u64,
    pub(crate) is_last: bool,
    /// By seat: how many of the first pages are false in the copy that the node commits to.
    pub(crate) false_pages: [u32; REPLICAS],
}

/// A batch with all four signatures.
pub(crate) struct MaskedBatch {
    pub(crate) signed: SignedBatch,
    /// What its lock certificate signs.
    pub(crate) locked: Locked,
    bytes: Vec<u8>,
    copies: [(Mask, Vec<u8>, PageRoots); REPLICAS],
}

impl MaskedBatch {
    pub(crate) fn new(terms: &LaneTerms, after: Chain, draft: &Draft) -> Self {
        let mut bytes = vec![0; draft.pages as usize * PAGE_BYTES];
        bytes[..8].copy_from_slice(&draft.label.to_le_bytes());
        let batch = Batch::of(after.end_page, &bytes).expect("whole pages");
        let copies = std::array::from_fn(|seat| {
            let LaneNode { peer, pad, .. } = &terms.nodes[seat];
            let mask =
                pad.mask(network(), &peer.key, terms.id.replica(seat), &terms.id.place(batch));
            let mut copy = bytes.clone();
            mask.apply(&PAD.0[batch.bytes()], &mut copy).expect("the pad is as long");
            let false_bytes = draft.false_pages[seat].min(draft.pages) as usize * PAGE_BYTES;
            copy[..false_bytes].fill(0);
            let roots = PageRoots::of(&copy);
            (mask, copy, roots)
        });
        let commitments = copies.each_ref().map(|(.., roots)| roots.commitment());
        let header = after.header(terms.id, batch, draft.is_last);
        let commit = |seat: usize| {
            let (parent, commitment) = (after.commitments[seat], commitments[seat]);
            let committed = Committed { header: header.hash(), parent, commitment };
            Signed::new(committed, network(), secret_of(terms.nodes[seat].peer.key))
        };
        let signed = SignedBatch {
            header: Signed::new(header, network(), secret_of(terms.owner)),
            commits: (0..REPLICAS).map(commit).collect(),
        };
        let layout = Layout::new(terms.seal.segment_bytes()).expect("a checked seal");
        let next = LaneBatch { batch, is_last: draft.is_last, commitments };
        let chain = after.then(terms.id, &layout, &next).expect("the batch can come next");
        Self { signed, locked: terms.locked(chain), bytes, copies }
    }

    pub(crate) fn has_a_false_copy(&self) -> bool {
        self.copies.iter().any(|(_, copy, _)| copy.iter().all(|&byte| byte == 0))
    }

    pub(crate) fn batch(&self) -> Batch {
        self.signed.header.statement.batch
    }

    pub(crate) fn place(&self) -> CertifyBatch {
        CertifyBatch {
            sector: self.locked.lane.sector,
            placed: self.locked.lane.place(self.batch()),
        }
    }

    /// What 2f+1 lock shares would make.
    pub(crate) fn certificate(&self) -> Certified<Locked> {
        Certified { statement: self.locked, signature: network_signature(&self.locked) }
    }

    /// One node's answer to the challenge that this certificate picks, whichever batch it is for.
    pub(crate) fn answer(&self, terms: &LaneTerms, seat: usize, lock: &Certified<Locked>) -> Open {
        let (mask, copy, roots) = &self.copies[seat];
        let plaintext = &tree_of(&self.bytes);
        let trees = MaskedTrees { mask: *mask, copy: roots, pad: &PAD.1, plaintext };
        let open = |leaf| {
            let start = PageRoots::page_of(leaf) as usize * PAGE_BYTES;
            let page = start..start + PAGE_BYTES;
            let pad = &PAD.0[self.batch().bytes()];
            let honest = trees.open(leaf, &copy[page.clone()], &pad[page]);
            // A false page still has a true path to its commitment.
            honest.or_else(|_| mask.open(leaf, copy, &PAD.0, &self.bytes)).ok()
        };
        let targets = terms.first_challenge(seat, self.batch(), &lock.signature);
        let openings = targets.iter().filter_map(|target| open(target.leaf)).collect();
        Open { lock: lock.clone(), seat: seat as u8, openings }
    }
}
