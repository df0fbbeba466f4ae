//! One lane in the hands of an adversary, on the real ledger and the verifiers' real `Voter`.
//!
//! The adversary is the owner, all three nodes, f verifiers and the network. It signs forks, commits to
//! false pages, and delivers any message at any time or never. It also restarts the honest verifiers, and
//! may destroy a journal. `judge` checks the outcome after every move.

mod adversary;
mod honest;
mod interruptions;
mod judge;

use std::time::{Duration, Instant};

use ledger::Ledger;
use protocol::{Action, Credits, LaneId, LaneTerms, NodeOffer, Profile, SecretKey, SectorId, Vote};

use crate::Outcome;
use crate::batches::PAD_ROOT;
use crate::founding::{genesis, key, sign};
use crate::luck::Luck;
use adversary::Fork;
use honest::Honest;

const LANE: LaneId = LaneId { sector: SectorId(0), segment: 0 };
const MOVES: usize = 150;

struct Attack {
    luck: Luck,
    /// For `interruptions`, which begin when the adversary may freeze the lane.
    events: Luck,
    is_interruptible: bool,
    now: Instant,
    /// The state after each block. Verifiers learn of them at different times.
    blocks: Vec<Ledger>,
    terms: LaneTerms,
    /// The verifiers in the first 2f+1 seats. The others give their shares for anything.
    honest: Vec<Honest>,
    /// Every batch that has been signed.
    forks: Vec<Fork>,
    /// Honest votes that have been sent, with their seats. Any may be ordered at any time, or again.
    votes: Vec<(usize, Vote)>,
    has_lost_a_journal: bool,
    outcome: Outcome,
}

pub(crate) fn run(seed: u64) -> Outcome {
    let mut attack = Attack::new(seed);
    let freezes_from = attack.luck.below(MOVES);
    for count in 0..MOVES {
        attack.is_interruptible = count >= freezes_from;
        attack.make_a_move();
        attack.outcome.lasted_ms += 1;
        attack.judge();
    }
    attack.calm();
    attack.judge_the_end();
    attack.outcome
}

impl Attack {
    fn new(seed: u64) -> Self {
        let mut luck = Luck::new(seed, "lane");
        let (owner, verifiers) = (key("gateway", 0), luck.pick(&[4, 4, 4, 7]));
        let mut builder = ledger::synthetic::Builder::new(genesis(Profile::rig(), verifiers));
        builder.account(owner.public(), Credits(1 << 40));
        let nodes = std::array::from_fn(|seat| {
            let offer = NodeOffer { address: "there:1".into(), capacity_segments: 1000 };
            let node = builder.node(key("node", seat).public(), &seat.to_string(), offer);
            builder.pads(node, 1, *PAD_ROOT);
            node
        });
        builder.open_sector(owner.public(), nodes);
        let mut ledger = builder.finish();
        let quorum = ledger.committee().quorum();
        let journal = Action::Vote(Vote::Journal { id: 0, replaces: None });
        let announce = |seat| sign(&ledger, &key("verifier", seat), journal.clone());
        let opening = sign(&ledger, &owner, Action::OpenLane { lane: LANE, lease: None });
        let block = Vec::from_iter((0..quorum).map(announce).chain([opening]));
        ledger.apply(1, [1; 32], &block);
        Self {
            luck,
            events: Luck::new(seed, "interruptions"),
            is_interruptible: false,
            now: Instant::now(),
            terms: LaneTerms::clone(&ledger.lane(LANE).expect("it was opened").terms),
            blocks: vec![ledger],
            honest: (0..quorum).map(Honest::new).collect(),
            forks: Vec::new(),
            votes: Vec::new(),
            has_lost_a_journal: false,
            outcome: Outcome::default(),
        }
    }

    fn ledger(&self) -> &Ledger {
        &self.blocks[self.blocks.len() - 1]
    }

    /// How many honest shares the liars need for a certificate.
    fn needed(&self) -> usize {
        self.terms.committee.one_honest()
    }

    fn order(&mut self, author: &SecretKey, action: Action) {
        let mut ledger = self.ledger().clone();
        let transaction = sign(&ledger, author, action);
        self.outcome.history =
            proof::Seed::of(&codec::encode(&(self.outcome.history, &transaction))).0;
        let is_due = ledger.next_committee().is_some();
        if is_due && !ledger.needs_committee() {
            self.outcome.note(true, "a new committee");
            ledger.hand_over(ledger.height() + 1, self.outcome.history, &[transaction]);
        } else {
            if is_due {
                ledger.expect_handover();
            }
            ledger.apply(ledger.height() + 1, self.outcome.history, &[transaction]);
        }
        ledger.assert_invariants();
        self.blocks.push(ledger);
    }

    fn order_vote(&mut self, seat: usize, vote: Vote) {
        self.order(&key("verifier", seat), Action::Vote(vote));
    }

    /// The lane is frozen and all messages arrive. The liars withhold their tips, unless a journal was
    /// lost, which makes more than f faults. Then the adversary tries for every receipt once more.
    fn calm(&mut self) {
        self.order(&key("gateway", 0), Action::Freeze(LANE));
        for seat in self.honest.len()..self.terms.committee.verifiers.len() {
            if self.has_lost_a_journal {
                self.order_vote(seat, Vote::Tip(LANE, None));
            }
        }
        for _ in 0..3 {
            for seat in 0..self.honest.len() {
                self.honest[seat].block = self.blocks.len() - 1;
                self.poll(seat, false);
            }
            for (seat, vote) in std::mem::take(&mut self.votes) {
                self.order_vote(seat, vote);
            }
            if self.ledger().is_lane_closed(LANE) {
                break;
            }
            self.now += Duration::from_secs(2);
        }
        let everyone = Vec::from_iter(0..self.honest.len());
        (0..self.forks.len()).for_each(|fork| self.certify(fork, &everyone, &everyone));
    }
}
