//! Four voters on a real ledger, with an owner and three nodes that sign whatever a test wants.

use std::time::{Duration, Instant};

use commonware_cryptography::bls12381::dkg::feldman_desmedt::deal_anonymous;
use commonware_cryptography::bls12381::primitives::{group::Share, sharing::Mode, variant::MinSig};
use commonware_utils::{N3f1, NZU32};
use ledger::Ledger;
use proof::{Batch, DataRoot, Mask, PAGE_BYTES, PageRoots};
use protocol::calls::lanes::{Commit, LaneError, Open, SignedBatch};
use protocol::calls::tails::CertifyBatch;
use protocol::threshold::SignatureShare;
use protocol::*;

use super::{Change, Commits, GenuineLock, Record, Voter};

const LANE: LaneId = LaneId { sector: SectorId(0), segment: 0 };
const OWNER: usize = 10;
const FIRST_NODE: usize = 20;

fn key(number: usize) -> SecretKey {
    SecretKey::from_seed([number as u8; 32])
}

struct World {
    ledger: Ledger,
    whole_key: Share,
    pad: Vec<u8>,
    now: Instant,
    voters: Vec<Voter>,
    /// The first voter's, which is the one under test.
    journal: Vec<(LaneId, Record)>,
}

/// A batch of one page, as its owner and nodes have signed it.
#[derive(Clone)]
struct Sent {
    bytes: Vec<u8>,
    copies: [Vec<u8>; REPLICAS],
    signed: SignedBatch,
    chain: Chain,
}

impl World {
    fn new() -> Self {
        Self::on(Profile::rig())
    }

    fn on(profile: Profile) -> Self {
        let (sharing, mut shares) =
            deal_anonymous::<MinSig, N3f1>(rand::rng(), Mode::NonZeroCounter, NZU32!(1));
        let verifier = |seat| Verifier {
            peer: Peer { key: key(seat).public(), address: "here:1".into() },
            consensus_address: "here:2".into(),
        };
        let owner = key(OWNER).public();
        let pad = Vec::from_iter((0..profile.seal.segment_bytes()).map(|at| (at % 251) as u8));
        let committee = Committee { epoch: 0, verifiers: (0..4).map(verifier).collect() };
        let genesis = Genesis {
            key: sharing.public().into(),
            treasury: key(99).public(),
            profile,
            committee,
        };
        let mut builder = ledger::synthetic::Builder::new(genesis);
        builder.account(owner, Credits(1 << 40));
        let nodes = std::array::from_fn(|seat| {
            let offer = NodeOffer { address: "here:3".into(), capacity_segments: 1000 };
            let node = builder.node(key(FIRST_NODE + seat).public(), &seat.to_string(), offer);
            builder.pads(node, 2, DataRoot::of(&pad));
            node
        });
        builder.open_sector(owner, nodes);
        let mut world = Self {
            ledger: builder.finish(),
            whole_key: shares.remove(0),
            pad,
            now: Instant::now(),
            voters: (0..4).map(|seat| Voter::new(key(seat).public(), 1, [])).collect(),
            journal: Vec::new(),
        };
        world.vote(0..4);
        world.execute(OWNER, Action::OpenLane { lane: LANE, lease: None });
        world
    }

    fn network(&self) -> NetworkKey {
        self.ledger.genesis().key
    }

    fn terms(&self) -> LaneTerms {
        match self.journal.first() {
            Some((_, Record::Joined(terms))) => LaneTerms::clone(terms),
            _ => LaneTerms::clone(&self.ledger.lane(LANE).unwrap().terms),
        }
    }

    fn execute(&mut self, author: usize, action: Action) {
        let height = self.ledger.height() + 1;
        let transaction =
            Transaction { expires: self.ledger.time().tick.after(9), salt: height, action };
        let signed = Signed::new(transaction, &self.network(), &key(author));
        self.ledger.apply(height, [0; 32], &[codec::encode(&signed).into()]);
    }

    fn poll(&mut self, seat: usize) -> Vec<Vote> {
        self.voters[seat].poll_votes(self.now, &self.ledger, rand::random)
    }

    fn vote(&mut self, seats: std::ops::Range<usize>) {
        for seat in seats {
            self.poll(seat).into_iter().for_each(|vote| self.execute(seat, Action::Vote(vote)));
        }
    }

    fn sync(&mut self) {
        for change in self.voters[0].take_changes() {
            match change {
                Change::Append(lane, record) => self.journal.push((lane, record)),
                Change::Forget(_) | Change::Restart(_) => self.journal.clear(),
            }
        }
    }

    fn restart(&mut self) {
        self.sync();
        self.voters[0] =
            Voter::new(key(0).public(), self.voters[0].journal(), self.journal.clone());
    }

    fn mask(&self, seat: usize, batch: Batch) -> Mask {
        let LaneNode { peer, pad, .. } = &self.terms().nodes[seat];
        pad.mask(&self.network(), &peer.key, LANE.replica(seat), &LANE.place(batch))
    }

    fn batch(&self, after: Chain, byte: u8) -> Sent {
        self.batch_with(after, byte, false, |_| ())
    }

    fn batch_with(
        &self,
        after: Chain,
        byte: u8,
        is_last: bool,
        spoil: fn(&mut [Vec<u8>; REPLICAS]),
    ) -> Sent {
        let bytes = vec![byte; PAGE_BYTES];
        let batch = Batch::of(after.end_page, &bytes).unwrap();
        let mut copies = std::array::from_fn(|seat| {
            let mut copy = bytes.clone();
            self.mask(seat, batch).apply(&self.pad[batch.bytes()], &mut copy).unwrap();
            copy
        });
        spoil(&mut copies);
        let commitments = copies.each_ref().map(|copy| PageRoots::of(copy).commitment());
        let header = after.header(LANE, batch, is_last);
        let commit = |seat: usize| {
            let committed = Committed {
                header: header.hash(),
                parent: after.commitments[seat],
                commitment: commitments[seat],
            };
            Signed::new(committed, &self.network(), &key(FIRST_NODE + seat))
        };
        let signed = SignedBatch {
            header: Signed::new(header, &self.network(), &key(OWNER)),
            commits: (0..REPLICAS).map(commit).collect(),
        };
        let layout = super::checks::layout(&self.terms());
        let chain = after.then(LANE, &layout, &LaneBatch { batch, is_last, commitments }).unwrap();
        Sent { bytes, copies, signed, chain }
    }

    fn commit(&mut self, signed: &SignedBatch) -> Result<Chain, LaneError> {
        let commits = Commits::check(&self.ledger, &Commit(vec![signed.clone()]))?;
        let locked = self.voters[0].handle_commits(self.now, &self.ledger, &commits);
        self.sync();
        Ok(locked?.chain)
    }

    fn locked(&mut self, after: Chain, byte: u8) -> Sent {
        let sent = self.batch(after, byte);
        assert_eq!(self.commit(&sent.signed), Ok(sent.chain));
        sent
    }

    fn certificate(&self, sent: &Sent) -> Certified<Locked> {
        let statement = self.terms().locked(sent.chain);
        let share = SignatureShare::new(&statement, &self.network(), &self.whole_key);
        Certified { statement, signature: share.signature }
    }

    fn answer(&self, sent: &Sent, seat: usize, lock: Certified<Locked>) -> Open {
        let batch = sent.signed.header.statement.batch;
        let leaves = self.terms().first_challenge(seat, batch, &lock.signature).into_iter();
        let open =
            |leaf| self.mask(seat, batch).open(leaf, &sent.copies[seat], &self.pad, &sent.bytes);
        Open { lock, seat: seat as u8, openings: leaves.map(|it| open(it.leaf).unwrap()).collect() }
    }

    fn show(&mut self, open: &Open) -> Result<(), LaneError> {
        let challenge = self.voters[0].first_challenge(&open.lock.statement)?;
        let lock = GenuineLock::check(&self.network(), open.lock.clone())?;
        let passed = challenge.check(&self.network(), lock, open)?;
        self.voters[0].handle_passed(self.now, &self.ledger, &passed).map(drop)
    }

    fn open(&mut self, sent: &Sent, mut seats: std::ops::Range<usize>) -> Result<(), LaneError> {
        seats.try_for_each(|seat| self.show(&self.answer(sent, seat, self.certificate(sent))))
    }

    fn signs_for(&self, sent: &Sent) -> bool {
        let placed = LANE.place(sent.signed.header.statement.batch);
        self.voters[0].saved(&CertifyBatch { sector: LANE.sector, placed }).is_some()
    }

    /// Another verifier brings the ledger this batch.
    fn advance(&mut self, sent: &Sent) {
        let BatchHeader { index, batch, is_last, .. } = sent.signed.header.statement;
        let commitments =
            std::array::from_fn(|seat| sent.signed.commits[seat].statement.commitment);
        let batches = vec![LaneBatch { batch, is_last, commitments }];
        let news = LockedBatches { first: index, batches, lock: self.certificate(sent).signature };
        self.execute(3, Action::Vote(Vote::Advance(LANE, news)));
    }
}

#[test]
fn a_batch_needs_three_commitments_for_a_lock_and_three_answers_for_a_receipt() {
    let mut world = World::new();
    let sent = world.batch(Chain::EMPTY, 1);
    let from = |seat: usize| SignedBatch {
        commits: vec![sent.signed.commits[seat].clone()],
        ..sent.signed.clone()
    };
    for seat in [0, 1, 1] {
        assert_eq!(world.commit(&from(seat)), Err(LaneError::Pending));
    }
    assert_eq!(world.commit(&from(2)), Ok(sent.chain));
    world.open(&sent, 0..2).unwrap();
    world.open(&sent, 0..2).unwrap();
    assert!(!world.signs_for(&sent) && world.poll(0).is_empty());
    world.open(&sent, 2..3).unwrap();
    world.restart();
    assert!(world.signs_for(&sent));
    world.vote(0..1);
    assert_eq!(world.ledger.lane(LANE).unwrap().chain, sent.chain);
}

#[test]
fn it_knows_while_the_ledger_has_heard_of_none_of_its_receipts() {
    let mut world = World::new();
    let is_ahead = |world: &World| world.voters[0].is_ahead_of_empty_lanes(&world.ledger);
    let first = world.locked(Chain::EMPTY, 1);
    assert!(!is_ahead(&world));
    world.open(&first, 0..3).unwrap();
    world.restart();
    assert!(is_ahead(&world));
    world.vote(0..1);
    let second = world.locked(first.chain, 2);
    world.open(&second, 0..3).unwrap();
    assert!(!is_ahead(&world));
}

#[test]
fn only_the_owners_and_the_nodes_own_signatures_count() {
    let mut world = World::new();
    let (network, good) = (world.network(), world.batch(Chain::EMPTY, 1).signed);
    let other = world.batch(Chain::EMPTY, 2).signed;
    let harms: [&dyn Fn(&mut SignedBatch); 6] = [
        &|it| it.header = Signed::new(it.header.statement, &network, &key(7)),
        &|it| it.header.signature = other.header.signature,
        &|it| it.commits[1] = Signed::new(it.commits[1].statement, &network, &key(7)),
        &|it| it.commits[1].signature = other.commits[1].signature,
        &|it| it.commits[1] = other.commits[1].clone(),
        &|it| it.commits.clear(),
    ];
    for harm in harms {
        let mut signed = good.clone();
        harm(&mut signed);
        assert_eq!(world.commit(&signed), Err(LaneError::Invalid));
    }
}

#[test]
fn it_locks_one_chain_also_across_a_restart() {
    let mut world = World::new();
    let (first, fork) = (world.locked(Chain::EMPTY, 1), world.batch(Chain::EMPTY, 2));
    world.restart();
    assert_eq!(world.commit(&fork.signed), Err(LaneError::Abstains));
    assert_eq!(world.commit(&world.batch(fork.chain, 3).signed), Err(LaneError::Abstains));
    assert_eq!(world.commit(&first.signed), Ok(first.chain));
    world.locked(first.chain, 4);
}

#[test]
fn a_gap_is_filled_by_the_sender_or_skipped_with_the_ledger() {
    let mut world = World::new();
    let first = world.batch(Chain::EMPTY, 1);
    let second = world.batch(first.chain, 2);
    assert_eq!(world.commit(&second.signed), Err(LaneError::Behind { next: 0 }));
    world.commit(&first.signed).unwrap();
    world.open(&second, 0..3).unwrap();

    let third = world.batch(second.chain, 3);
    let fourth = world.batch(third.chain, 4);
    assert_eq!(world.commit(&fourth.signed), Err(LaneError::Behind { next: 2 }));
    [&first, &second, &third].into_iter().for_each(|sent| world.advance(sent));
    assert_eq!(world.commit(&fourth.signed), Ok(fourth.chain));
    assert_eq!(world.open(&third, 0..1), Err(LaneError::Abstains));
}

#[test]
fn asking_again_gains_no_time_and_a_restart_ends_the_deadline() {
    let mut world = World::new();
    let first = world.locked(Chain::EMPTY, 1);
    world.now += world.ledger.profile().deadline();
    world.open(&first, 0..2).unwrap();
    world.now += Duration::from_millis(1);
    world.commit(&first.signed).unwrap();
    assert_eq!(world.open(&first, 2..3), Err(LaneError::Late));

    let second = world.locked(first.chain, 2);
    world.restart();
    world.commit(&second.signed).unwrap();
    assert_eq!(world.open(&second, 0..3), Err(LaneError::Late));
    assert!(!world.signs_for(&first) && !world.signs_for(&second));
}

#[test]
fn only_a_batchs_own_certificate_picks_its_openings_and_no_receipt_implies_another() {
    let mut world = World::new();
    let first = world.locked(Chain::EMPTY, 1);
    let second = world.locked(first.chain, 2);
    let (own, later) = (world.certificate(&first), world.certificate(&second));
    let forged = Certified { signature: later.signature, ..own.clone() };
    let honest = world.answer(&first, 0, own);
    let wrong = [
        world.answer(&first, 0, later),
        world.answer(&first, 0, forged),
        Open { openings: Vec::new(), ..honest.clone() },
        Open { seat: 1, ..honest.clone() },
        Open { seat: 3, ..honest },
    ];
    wrong.iter().for_each(|open| assert_eq!(world.show(open), Err(LaneError::Invalid)));
    world.open(&second, 0..3).unwrap();
    assert!(world.signs_for(&second) && !world.signs_for(&first));
}

#[test]
fn a_commitment_to_false_pages_fails_its_first_challenge() {
    let mut world = World::new();
    let sent = world.batch_with(Chain::EMPTY, 1, false, |copies| copies[2].fill(0));
    world.commit(&sent.signed).unwrap();
    world.open(&sent, 0..2).unwrap();
    assert_eq!(world.open(&sent, 2..3), Err(LaneError::Invalid));
}

#[test]
fn a_node_is_accused_only_when_it_opens_a_false_copy_itself() {
    let mut world = World::new();
    let mut sent = world.batch_with(Chain::EMPTY, 1, false, |copies| copies[2].fill(0));
    world.commit(&sent.signed).unwrap();
    // This copy has rotted since its commitment.
    sent.copies[1].fill(0);
    let lock = world.certificate(&sent);
    let challenge = world.voters[0].first_challenge(&lock.statement).unwrap();
    let accusation = |seat, sender| {
        let open = world.answer(&sent, seat, lock.clone());
        challenge.accusation(&world.network(), &key(sender).public(), &open)
    };
    let own = [0, 1, 2].map(|seat| accusation(seat, FIRST_NODE + seat));
    assert_eq!(own, [None, None, Some(Vote::FalseCopy(LANE, 2))]);
    assert_eq!([OWNER, FIRST_NODE].map(|sender| accusation(2, sender)), [None, None]);
}

#[test]
fn it_locks_no_more_batches_beyond_the_ledger_than_one_tip_can_carry() {
    let mut world = World::on(Profile { seal: seal::Params::PRODUCTION, ..Profile::rig() });
    let first = world.locked(Chain::EMPTY, 1);
    let last = (1..MAX_BATCHES_AHEAD).fold(first.clone(), |it, _| world.locked(it.chain, 1));
    let beyond = world.batch(last.chain, 2);
    assert_eq!(world.commit(&beyond.signed), Err(LaneError::Pending));
    world.open(&last, 0..3).unwrap();
    let behind = world.ledger.clone();
    world.advance(&first);
    assert_eq!(world.commit(&beyond.signed), Ok(beyond.chain));

    world.ledger = behind;
    world.execute(OWNER, Action::Freeze(LANE));
    world.vote(0..1);
    assert_eq!(world.ledger.lane(LANE).unwrap().chain, last.chain);
}

#[test]
fn on_an_older_ledger_it_casts_no_vote_that_is_too_long_to_be_believed() {
    let mut world = World::on(Profile { seal: seal::Params::PRODUCTION, ..Profile::rig() });
    let first = world.locked(Chain::EMPTY, 1);
    let last = (1..MAX_BATCHES_AHEAD).fold(first.clone(), |it, _| world.locked(it.chain, 1));
    let behind = world.ledger.clone();
    world.advance(&first);
    let beyond = world.locked(last.chain, 2);
    world.open(&beyond, 0..3).unwrap();

    world.restart();
    for vote in world.voters[0].poll_votes(world.now, &behind, rand::random) {
        world.execute(0, Action::Vote(vote));
    }
    world.execute(OWNER, Action::Freeze(LANE));
    world.vote(0..1);
    assert_eq!(world.ledger.lane(LANE).unwrap().chain, beyond.chain);
}

#[test]
fn its_tip_keeps_every_batch_that_it_signed_for() {
    let mut world = World::new();
    let first = world.locked(Chain::EMPTY, 1);
    let second = world.locked(first.chain, 2);
    [&second, &first].into_iter().for_each(|sent| world.open(sent, 0..3).unwrap());
    world.restart();
    world.execute(OWNER, Action::Freeze(LANE));
    let votes = world.poll(0);
    let [Vote::Tip(LANE, Some(tip))] = &votes[..] else { panic!("{votes:?}") };
    world.execute(0, Action::Vote(votes[0].clone()));
    world.vote(1..3);
    assert!(world.ledger.is_lane_closed(LANE) && tip.end() == 2);
    assert!(tip.batches.iter().all(|batch| world.ledger.keeps_batch(LANE, batch)));
}

#[test]
fn after_its_tip_it_locks_nothing_and_signs_only_for_what_the_lane_keeps() {
    let mut world = World::new();
    let kept = world.locked(Chain::EMPTY, 1);
    let dropped = world.locked(kept.chain, 2);
    world.advance(&kept);
    let before_the_freeze = world.ledger.clone();
    world.execute(OWNER, Action::Freeze(LANE));
    world.vote(0..1);
    [&kept, &dropped].into_iter().for_each(|sent| world.open(sent, 0..3).unwrap());
    assert!(!world.signs_for(&kept) && !world.signs_for(&dropped));
    world.vote(1..3);
    world.vote(0..1);
    assert!(world.signs_for(&kept) && !world.signs_for(&dropped));

    world.restart();
    world.ledger = before_the_freeze;
    assert_eq!(world.commit(&world.batch(dropped.chain, 3).signed), Err(LaneError::Frozen));
}

#[test]
fn a_last_batch_is_reported_at_once_and_signed_for_until_it_is_sealed() {
    let mut world = World::new();
    let first = world.locked(Chain::EMPTY, 1);
    world.open(&first, 0..3).unwrap();
    world.vote(0..1);
    let middle = world.locked(first.chain, 2);
    world.open(&middle, 0..3).unwrap();
    assert_eq!(world.poll(0), []);
    let last = world.batch_with(middle.chain, 3, true, |_| ());
    world.commit(&last.signed).unwrap();
    world.open(&last, 0..3).unwrap();
    world.vote(0..1);
    assert!(world.ledger.is_lane_closed(LANE));
    for _ in 0..2 {
        world.now += Duration::from_secs(3600);
        world.vote(0..1);
    }
    assert!(world.signs_for(&last));
}

#[test]
fn batches_that_a_lab_waits_for_are_reported_as_soon_as_the_last_report_is_executed() {
    let mut world = World::new();
    let certified = |world: &mut World, after, byte| {
        let sent = world.locked(after, byte);
        world.open(&sent, 0..3).unwrap();
        sent
    };
    let first = certified(&mut world, Chain::EMPTY, 1);
    assert_eq!(world.poll(0).len(), 1);
    let second = certified(&mut world, first.chain, 2);
    world.voters[0].hurry_advance(LANE);
    assert_eq!(world.poll(0), [], "two reports were on their way");
    world.advance(&first);
    world.vote(0..1);
    assert_eq!(world.ledger.lane(LANE).unwrap().chain, second.chain);
    certified(&mut world, second.chain, 3);
    assert_eq!(world.poll(0), [], "nobody waits for this one");
}

#[test]
fn a_lane_that_closed_empty_leaves_the_journal() {
    let mut world = World::new();
    world.locked(Chain::EMPTY, 1);
    world.execute(OWNER, Action::Freeze(LANE));
    for _ in 0..3 {
        world.vote(0..4);
        world.now += Duration::from_secs(3600);
    }
    world.sync();
    assert_eq!(world.journal, []);
}

#[test]
fn without_its_latest_journal_it_neither_votes_nor_gives_a_tip() {
    let mut world = World::new();
    let (first, fork) = (world.locked(Chain::EMPTY, 1), world.batch(Chain::EMPTY, 2));
    let old_journal = world.journal.clone();
    world.voters[0] = Voter::new(key(0).public(), 2, []);
    assert_eq!(world.commit(&fork.signed), Err(LaneError::Pending));
    world.vote(0..1);
    assert!(world.ledger.lane(LANE).unwrap().is_frozen);
    assert_eq!(world.commit(&first.signed), Err(LaneError::Abstains));
    assert_eq!(world.poll(0), []);

    world.voters[0] = Voter::new(key(0).public(), 1, old_journal);
    assert!(matches!(world.poll(0)[..], [Vote::Journal { id: 3.., replaces: Some(2) }]));
}

#[test]
fn a_batch_waits_while_the_ledger_shows_all_three_of_its_nodes_failing() {
    let mut world = World::new();
    let sent = world.batch(Chain::EMPTY, 1);
    for seat in 0..REPLICAS {
        ledger::synthetic::set_silence(&mut world.ledger, LANE.sector, seat, 1);
    }
    assert_eq!(world.commit(&sent.signed), Err(LaneError::Pending));
    ledger::synthetic::set_silence(&mut world.ledger, LANE.sector, 0, 0);
    assert_eq!(world.commit(&sent.signed), Ok(sent.chain));
}
