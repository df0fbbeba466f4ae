//! The nodes' part in saving: offering pads, signing for batches, and sealing tails.

use std::collections::BTreeMap;

use archive::planner::MaskFailure;
use ledger::{Answers, Ledger};
use protocol::calls::node::NodeError;
use protocol::calls::tails::{Tails, TailsOf};
use protocol::{Action, PadId, PadState, PublicKey, ReplicaId, SealCommit, SecretKey, Stage};

use crate::Millis;
use crate::batches::PAD_ROOT;
use crate::conduct::Conduct;
use crate::faults::Fault;
use crate::founding::{NODES, key, sign};
use crate::nodes::{SEAL_MS, is_around, sealed_root};
use crate::surroundings::Surroundings;

/// How long a node waits for a transaction to show before it sends it again.
const RESEND_MS: Millis = 500;

pub(crate) struct Maskers {
    keys: Vec<(SecretKey, PublicKey)>,
    /// When each complete segment is next committed. The first time is when its seal ends.
    commits: BTreeMap<(ReplicaId, u32), Millis>,
    next_offers: Vec<Millis>,
}

pub(crate) fn tails_of(ledger: &Ledger, node: PublicKey) -> Tails {
    ledger.answer(&TailsOf { node, known: None }).unwrap_or_default()
}

fn free_pads(ledger: &Ledger, node: PublicKey) -> Vec<PadId> {
    let pads = tails_of(ledger, node).pads.into_iter();
    pads.filter(|pad| pad.state == PadState::Free).map(|pad| pad.id).collect()
}

impl Maskers {
    pub(crate) fn new() -> Self {
        let keys = (0..NODES).map(|node| key("node", node)).map(|key| (key.clone(), key.public()));
        let next_offers = vec![0; NODES];
        Self { keys: keys.collect(), commits: BTreeMap::new(), next_offers }
    }

    /// The node's number, if it answers.
    fn reach(&self, node: PublicKey, around: &Surroundings) -> Option<usize> {
        let number = self.keys.iter().position(|(_, public)| *public == node)?;
        is_around(around.plan, around.now, number).then_some(number)
    }

    pub(crate) fn free_pads(&self, node: PublicKey, around: &Surroundings) -> Option<u32> {
        self.reach(node, around).map(|_| free_pads(around.chain.tip(), node).len() as u32)
    }

    /// The node's number, if it masks a batch now.
    pub(crate) fn mask(
        &self,
        node: PublicKey,
        around: &Surroundings,
    ) -> Result<usize, MaskFailure> {
        let number = self.reach(node, around).ok_or(MaskFailure::NoAnswer)?;
        match around.plan.faults.has(around.now, Fault::NodeWiped(number)) {
            true => Err(MaskFailure::Declined(NodeError::Disk)),
            false => Ok(number),
        }
    }

    pub(crate) fn step(&mut self, around: &mut Surroundings) {
        let (now, ledger) = (around.now, around.chain.tip().clone());
        for (node, (secret, public)) in self.keys.iter().enumerate() {
            let is_wiped = around.plan.faults.has(now, Fault::NodeWiped(node));
            if !is_around(around.plan, now, node) || is_wiped {
                continue;
            }
            let tails = tails_of(&ledger, *public);
            let mut actions = Vec::new();
            if self.next_offers[node] <= now {
                self.next_offers[node] = now + RESEND_MS;
                let pads = (0..ledger.profile().max_pads).map(PadId);
                let missing = pads.filter(|&pad| tails.pads.iter().all(|known| known.id != pad));
                actions.extend(missing.map(|pad| Action::OfferPad {
                    pad,
                    seal: ledger.profile().seal,
                    root: *PAD_ROOT,
                }));
            }
            let complete =
                tails.segments.iter().filter(|it| matches!(it.stage, Stage::Complete(_)));
            for tail in complete.filter(|_| around.plan.conduct[node] != Conduct::NeverSeals) {
                let (replica, segment) = (tail.replica, tail.segment);
                let due = self.commits.entry((replica, segment));
                let due = due.or_insert_with(|| now + around.luck.within(SEAL_MS));
                if *due <= now {
                    *due = now + RESEND_MS;
                    let root = sealed_root(replica, segment);
                    actions.push(Action::CommitSeals(vec![SealCommit { replica, segment, root }]));
                }
            }
            for action in actions {
                around.chain.submit(None, sign(&ledger, secret, action));
            }
        }
    }
}
