//! One batch on its way through a lane: trips 2 to 5, directly at first and then through the relay.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use archive::planner::{AttemptId, BatchId};
use protocol::calls::lanes::Commit;
use protocol::{ChainHash, LaneId, LaneTerms, PlacedBatch, REPLICAS, SectorId};
use verifier::lanes::{Commits, GenuineLock};

use crate::Millis;
use crate::batches::MaskedBatch;
use crate::conduct::Conduct;
use crate::faults::Fault;
use crate::founding::network;
use crate::nodes::is_around;
use crate::scene::{Input, Scene};

const RELAY_EVERY_MS: Millis = 250;
const RELAY_FOR_MS: Millis = 2000;
const ASK_AGAIN_MS: Millis = 1000;

/// What verifiers have replied, by their seats.
#[derive(Default)]
pub(crate) struct Replies {
    /// The index from which one wants a lane's batches again.
    pub(crate) behind: BTreeMap<(LaneId, usize), u32>,
    /// By the hash of the batch's header.
    pub(crate) lock_shares: BTreeMap<ChainHash, BTreeSet<usize>>,
    pub(crate) receipt_shares: BTreeMap<(SectorId, PlacedBatch), BTreeSet<usize>>,
}

/// A batch that all three nodes have masked.
pub(crate) struct Attempt {
    pub(crate) id: AttemptId,
    pub(crate) batch: BatchId,
    pub(crate) masked: MaskedBatch,
    pub(crate) began: Millis,
    /// Whether the planner was told of a receipt.
    pub(crate) is_saved: bool,
    pub(crate) is_cancelled: bool,
    terms: Arc<LaneTerms>,
    /// The nodes' numbers.
    nodes: [usize; REPLICAS],
    send_at: Millis,
    ask_at: Millis,
    is_locked: bool,
}

impl Attempt {
    pub(crate) fn new(
        (id, batch): (AttemptId, BatchId),
        masked: MaskedBatch,
        (terms, nodes): (Arc<LaneTerms>, [usize; REPLICAS]),
        began: Millis,
    ) -> Self {
        let (is_saved, is_cancelled, is_locked) = Default::default();
        Self {
            id,
            batch,
            masked,
            began,
            is_saved,
            is_cancelled,
            terms,
            nodes,
            send_at: began,
            ask_at: began,
            is_locked,
        }
    }

    pub(crate) fn has_receipt(&self, replies: &Replies) -> bool {
        let place = self.masked.place();
        self.is_quorum(replies.receipt_shares.get(&(place.sector, place.placed)))
    }

    fn is_quorum(&self, seats: Option<&BTreeSet<usize>>) -> bool {
        seats.is_some_and(|seats| seats.len() >= self.terms.committee.quorum())
    }

    pub(crate) fn step(&mut self, earlier: &[Self], scene: &mut Scene) {
        if self.has_receipt(&scene.replies) {
            return;
        }
        if self.ask_at <= scene.now && !self.is_cancelled && !self.is_saved {
            self.ask_at = scene.now + ASK_AGAIN_MS;
            self.send(scene, || Input::Certify(self.masked.place()));
        }
        let shares = scene.replies.lock_shares.get(&self.masked.locked.chain.headers);
        let is_newly_locked = !self.is_locked && self.is_quorum(shares);
        self.is_locked |= is_newly_locked;
        if scene.now > self.began + RELAY_FOR_MS || !is_newly_locked && scene.now < self.send_at {
            return;
        }
        if !is_newly_locked {
            self.send_at = scene.now + RELAY_EVERY_MS;
            self.commit(earlier, scene);
        }
        if self.is_locked {
            self.open(scene);
        }
    }

    fn commit(&self, earlier: &[Self], scene: &mut Scene) {
        let lane = self.terms.id;
        let wanted = scene.replies.behind.extract_if((lane, 0)..(lane, usize::MAX), |_, _| true);
        let first = wanted.map(|(_, index)| index).min().unwrap_or(u32::MAX);
        let earlier = earlier
            .iter()
            .filter(|it| it.terms.id == lane && it.masked.locked.chain.batches > first);
        let commit = Commit(earlier.chain([self]).map(|it| it.masked.signed.clone()).collect());
        if let Ok(commits) = Commits::check(scene.chain.tip(), &commit) {
            self.send(scene, || Input::Commit(lane, commits.clone()));
        }
    }

    fn open(&self, scene: &mut Scene) {
        let lock = self.masked.certificate();
        let genuine = GenuineLock::check(network(), lock.clone()).expect("it was just signed");
        for (seat, node) in self.nodes.into_iter().enumerate() {
            let (plan, conduct) = (&scene.plan, scene.plan.conduct[node]);
            let is_able = is_around(plan, scene.now, node)
                && !plan.faults.has(scene.now, Fault::NodeWiped(node));
            if is_able && !conduct.cannot_prove() && conduct != Conduct::Dawdles {
                let open = self.masked.answer(&self.terms, seat, &lock);
                self.send(scene, || Input::Open(Box::new((genuine.clone(), open.clone()))));
            }
        }
    }

    /// The relay gets round a node's broken link to a verifier, but not round the verifier's own.
    fn send(&self, scene: &mut Scene, input: impl Fn() -> Input) {
        let (now, faults) = (scene.now, &scene.plan.faults);
        for (seat, mail) in scene.mail.iter_mut().enumerate() {
            let is_direct = self.nodes.iter().all(|&node| faults.reaches_node(now, seat, node));
            let is_relayed =
                now >= self.began + RELAY_EVERY_MS && !faults.has(now, Fault::Deaf(seat));
            if is_direct || is_relayed {
                mail.push((now + scene.luck.within(1..80), input()));
            }
        }
    }
}
