//! A ledger with the keys of everyone around it, who play their parts on request.

use std::collections::BTreeMap;

use commonware_cryptography::bls12381::dkg::feldman_desmedt::deal_anonymous;
use commonware_cryptography::bls12381::primitives::{group::Share, sharing::Mode, variant::MinSig};
use commonware_utils::{N3f1, NZU32};
use ledger::{Answers, Ledger, Summons};
use proof::{DataRoot, SealedRoot};
use protocol::calls::node::Target;
use protocol::calls::question::{
    BalanceOf, Locate, Outcome, OutcomeOf, Question, RedeemableBy, RepairsFor, WantedFrom,
};
use protocol::calls::report::{GetStatus, NodeStatus, Status, StatusOf};
use protocol::threshold::{NetworkSignature, SignatureShare};
use protocol::*;
use rand::{SeedableRng, rngs::StdRng};

pub(crate) const SECTOR_SEGMENTS: u32 = 4;
pub(crate) const TERM_WINDOWS: u32 = 100;
pub(crate) const STAKE: Credits = Credits(10_000_000);
pub(crate) const FUNDS: Credits = Credits(100_000_000);

const HEAD_TABLE: u8 = 0;
pub(crate) const ROUNDS_TABLE: u8 = 12;
const OUTCOMES_TABLE: u8 = 15;

/// How a node answers challenges.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Conduct {
    Honest,
    Dead,
    /// It has everything, and is late by no more than the verifiers' stalls.
    JustLate,
    Lacks(SectorId),
    /// It has dropped this percentage of its sectors.
    DropsSectors(u64),
    /// It has dropped this percentage of every replica's leaves.
    DropsLeaves(u64),
}

#[derive(Clone)]
pub(crate) struct World {
    pub(crate) ledger: Ledger,
    pub(crate) conduct: Vec<Conduct>,
    /// The verifiers that vote, by their seats.
    pub(crate) voters: Vec<u32>,
    /// Whether they answer each freeze at once, with nothing beyond the ledger.
    pub(crate) gives_tips: bool,
    /// What their wall clocks show. Each [`World::slot`] advances it.
    pub(crate) clock: UnixTime,
    /// A node that does all that it owes after each slot, and that verifiers always find sound.
    pub(crate) unharmed: Option<u32>,
    /// Is shown the ledger before and after each block.
    pub(crate) watcher: Option<fn(&Ledger, &Ledger)>,
    whole_key: Share,
    salt: u64,
}

pub(crate) fn key(role: &str, index: u32) -> SecretKey {
    SecretKey::from_seed(proof::Seed::of(format!("{role} {index}").as_bytes()).0)
}

pub(crate) fn treasury() -> SecretKey {
    key("treasury", 0)
}

pub(crate) fn payer() -> SecretKey {
    key("payer", 0)
}

pub(crate) fn verifier(index: u32) -> Verifier {
    let peer = Peer { key: key("verifier", index).public(), address: "here:1".into() };
    Verifier { peer, consensus_address: "here:2".into() }
}

pub(crate) fn admission(operator: PublicKey, region: u32, nodes: u32) -> Action {
    Action::AdmitOperator {
        operator,
        name: "someone".into(),
        region: format!("region {region}"),
        nodes,
    }
}

pub(crate) fn data_roots(segments: u32) -> Vec<DataRoot> {
    (0..segments).map(|index| DataRoot([index as u8; 32])).collect()
}

pub(crate) fn sealed_roots(segments: u32) -> Vec<SealedRoot> {
    (0..segments).map(|index| SealedRoot([index as u8; 32])).collect()
}

pub(crate) fn profile() -> Profile {
    let rig = Profile::rig();
    Profile {
        insecure: true,
        sector_segments: SECTOR_SEGMENTS,
        // Some tests save hundreds of sectors in one slot, and only a later slot frees a pad.
        max_pads: 1024,
        window_slots: 4,
        open_windows: 2,
        append_ticks: 6,
        hedge_ticks: 20,
        repair_ticks: 12,
        redeem_windows: 10,
        prices: Prices { segment_window: Credits(100), ..rig.prices },
        ..rig
    }
}

impl World {
    /// So many nodes, each with an operator of its own, dealt over so many regions.
    pub(crate) fn new(nodes: u32, regions: u32) -> Self {
        Self::on(profile(), nodes, regions)
    }

    pub(crate) fn on(profile: Profile, nodes: u32, regions: u32) -> Self {
        Self::starting(Ledger::new, profile, nodes, regions)
    }

    pub(crate) fn starting(
        ledger: fn(Genesis) -> Ledger,
        profile: Profile,
        nodes: u32,
        regions: u32,
    ) -> Self {
        let dealer = StdRng::seed_from_u64(1);
        let (sharing, mut shares) =
            deal_anonymous::<MinSig, N3f1>(dealer, Mode::NonZeroCounter, NZU32!(1));
        let genesis = Genesis {
            key: sharing.public().into(),
            treasury: treasury().public(),
            profile,
            committee: Committee { epoch: 0, verifiers: (0..4).map(verifier).collect() },
        };
        let (ledger, whole_key) = (ledger(genesis), shares.remove(0));
        let mut world = Self {
            ledger,
            conduct: vec![],
            voters: vec![0, 1, 2, 3],
            gives_tips: true,
            clock: UnixTime(1 << 40),
            unharmed: None,
            watcher: None,
            whole_key,
            salt: 0,
        };
        world.must(&treasury(), Action::Issue { to: payer().public(), amount: FUNDS });
        (0..nodes).for_each(|node| world.add_node(node, node % regions));
        world
    }

    pub(crate) fn add_node(&mut self, operator: u32, region: u32) {
        let to = key("operator", operator).public();
        self.must(&treasury(), Action::Issue { to, amount: STAKE });
        self.must(&treasury(), admission(to, region, 10));
        let registration = self.registration(&key("node", self.conduct.len() as u32), to, region);
        self.must(&key("operator", operator), registration);
        self.conduct.push(Conduct::Honest);
    }

    pub(crate) fn registration(
        &self,
        node: &SecretKey,
        operator: PublicKey,
        region: u32,
    ) -> Action {
        Action::RegisterNode {
            consent: Signed::new(Consent { operator }, &self.ledger.genesis().key, node),
            region: format!("region {region}"),
            offer: NodeOffer { address: "there:1".into(), capacity_segments: 1000 },
            stake: STAKE,
        }
    }

    pub(crate) fn sign(&mut self, author: &SecretKey, action: Action) -> Signed<Transaction> {
        self.salt += 1;
        let expires = self.ledger.time().tick.after(10);
        Signed::new(
            Transaction { expires, salt: self.salt, action },
            &self.ledger.genesis().key,
            author,
        )
    }

    pub(crate) fn block(&mut self, transactions: &[Signed<Transaction>]) {
        let encoded: Vec<_> = transactions.iter().map(|t| codec::encode(t).into()).collect();
        let height = self.ledger.height() + 1;
        let digest = proof::Seed::of(&height.to_le_bytes()).0;
        let watched = self.watcher.map(|watcher| (watcher, self.ledger.clone()));
        self.ledger.apply_prechecked(height, digest, &encoded, Ledger::precheck);
        if let Some((watcher, before)) = watched {
            watcher(&before, &self.ledger);
        }
        if std::mem::take(&mut self.gives_tips) {
            self.give_tips();
            self.gives_tips = true;
        }
    }

    pub(crate) fn send(&mut self, author: &SecretKey, action: Action) -> Result<Effect, Rejection> {
        let transaction = self.sign(author, action);
        self.ledger.screen(&transaction)?;
        let asked = OutcomeOf { id: transaction.id(), expires: transaction.statement.expires };
        self.block(&[transaction]);
        match self.ask(asked) {
            Outcome::Applied(effect) => Ok(effect),
            Outcome::Rejected(rejection) => Err(rejection),
            Outcome::Forgotten => panic!("an outcome was forgotten at once"),
        }
    }

    #[track_caller]
    pub(crate) fn must(&mut self, author: &SecretKey, action: Action) -> Effect {
        self.send(author, action).expect("the transaction applies")
    }

    /// Checks that the transaction is rejected for this reason, and changes nothing.
    #[track_caller]
    pub(crate) fn rejects(&mut self, author: &SecretKey, action: Action, reason: Rejection) {
        let before = self.records();
        assert_eq!(self.send(author, action), Err(reason));
        assert!(self.records() == before, "a rejected transaction changed the ledger");
    }

    /// Every page but those that change with any block: the head and the outcomes.
    pub(crate) fn records(&self) -> (Status, BTreeMap<ledger::PageId, Option<Vec<u8>>>) {
        let pages = self
            .ledger
            .changed_pages(None)
            .filter(|(id, _)| ![HEAD_TABLE, OUTCOMES_TABLE].contains(&id.table));
        (self.status(), pages.collect())
    }

    #[track_caller]
    pub(crate) fn ask<Q: Question>(&self, question: Q) -> Q::Answer
    where
        Ledger: Answers<Q>,
    {
        self.ledger.answer(&question).expect("the ledger has an answer")
    }

    pub(crate) fn status(&self) -> Status {
        self.ask(GetStatus)
    }

    pub(crate) fn node(&self, index: u32) -> NodeStatus {
        self.ask(StatusOf(key("node", index).public())).expect("the node is registered")
    }

    pub(crate) fn balance(&self, of: &SecretKey) -> Credits {
        self.ask(BalanceOf(of.public()))
    }

    pub(crate) fn sector(&self, id: SectorId) -> SectorInfo {
        self.ask(Locate(id)).expect("the sector exists")
    }

    pub(crate) fn holders(&self, id: SectorId) -> [u32; REPLICAS] {
        self.sector(id).seats.map(|seat| self.ask(StatusOf(seat.node.key)).unwrap().index.0)
    }

    pub(crate) fn vote(&mut self, verifier: u32, vote: Vote) {
        let transaction = self.sign(&key("verifier", verifier), Action::Vote(vote));
        self.block(&[transaction]);
    }

    pub(crate) fn beacon(&self, round: RoundId) -> NetworkSignature {
        let opened = self.ledger.round(round).expect("the round is open").opened;
        self.network_signature(&opened)
    }

    pub(crate) fn network_signature(&self, statement: &impl Statement) -> NetworkSignature {
        SignatureShare::new(statement, &self.ledger.genesis().key, &self.whole_key).signature
    }

    pub(crate) fn summonses(&self, round: RoundId) -> Vec<Summons> {
        let seed = self.beacon(round).seed();
        self.ledger.summonses(self.ledger.round(round).unwrap(), &seed).collect()
    }

    /// What an honest verifier would report.
    pub(crate) fn misses(&self, round: RoundId) -> Vec<(NodeId, Miss)> {
        let miss = |summons: Summons| {
            let is_harmed = self.unharmed != Some(summons.node.0);
            let conduct =
                if is_harmed { self.conduct[summons.node.0 as usize] } else { Conduct::Honest };
            let lacks = |target: &Target| match conduct {
                Conduct::Lacks(sector) => target.replica.sector == sector,
                Conduct::DropsSectors(percent) => target.replica.sector.0 * 37 % 100 < percent,
                Conduct::DropsLeaves(percent) => target.leaf % 100 < percent,
                Conduct::Honest | Conduct::Dead | Conduct::JustLate => false,
            };
            let missed = (0..).zip(&summons.challenge.targets).filter(|(_, target)| lacks(target));
            let missed: Vec<u32> = missed.map(|(index, _)| index).collect();
            match conduct {
                Conduct::Dead => Some((summons.node, Miss::Silent)),
                Conduct::JustLate => Some((summons.node, Miss::Excused(missed))),
                _ => (!missed.is_empty()).then_some((summons.node, Miss::Openings(missed))),
            }
        };
        self.summonses(round).into_iter().filter_map(miss).collect()
    }

    /// Every voter reports the same.
    pub(crate) fn report(&mut self, round: RoundId, misses: Option<Vec<(NodeId, Miss)>>) {
        let report = Vote::Report { round, beacon: self.beacon(round), clock: self.clock, misses };
        self.voters.clone().into_iter().for_each(|voter| self.vote(voter, report.clone()));
    }

    pub(crate) fn next_slot(&self) -> RoundId {
        self.ledger.rounds().find(|round| round.is_slot()).expect("a slot is open").opened.round
    }

    pub(crate) fn slot(&mut self) {
        self.clock.0 += u64::from(self.ledger.profile().slot_ms);
        self.report(self.next_slot(), Some(self.misses(self.next_slot())));
        if let Some(node) = self.unharmed {
            self.commit_seals(node);
            if let offered @ [_, ..] = &self.redeemable(node)[..] {
                self.must(&key("node", node), Action::Redeem(offered.to_vec()));
                self.inspect(Scope::Backlog, Finding::Sound);
            }
        }
    }

    /// Runs slots, and nothing else, until so many windows have closed.
    pub(crate) fn windows(&mut self, count: u32) {
        let until = self.ledger.time().window.after(count);
        while self.ledger.time().window < until {
            self.slot();
        }
        self.ledger.assert_invariants();
    }

    /// Runs the first challenges and placements that are open.
    pub(crate) fn other_rounds(&mut self) {
        let rounds = self.ledger.rounds().filter(|round| !round.is_slot());
        for round in rounds.map(|round| round.opened.round).collect::<Vec<_>>() {
            self.report(round, Some(self.misses(round)));
        }
    }

    /// Every voter finds the same in each inspection of this scope.
    pub(crate) fn inspect(&mut self, scope: Scope, finding: Finding) {
        let asked = self.ledger.inspections(scope, ReplicaId::FIRST);
        for (replica, serial, node) in
            asked.map(|i| (i.replica, i.serial, i.node)).collect::<Vec<_>>()
        {
            let finding = if self.unharmed == Some(node.0) { Finding::Sound } else { finding };
            for voter in self.voters.clone() {
                self.vote(voter, Vote::Inspected { scope, replica, serial, finding });
            }
        }
    }

    pub(crate) fn open_for(&mut self, term_windows: u32) -> SectorId {
        let Effect::Opening(sector) = self.must(&payer(), Action::OpenSector { term_windows })
        else {
            panic!("opening names the sector");
        };
        self.other_rounds();
        sector
    }

    pub(crate) fn open(&mut self) -> SectorId {
        self.open_for(TERM_WINDOWS)
    }

    pub(crate) fn pass_checks(&mut self) {
        // Repairs that found no round free have one by the second time.
        (0..2).for_each(|_| self.other_rounds());
        self.inspect(Scope::Repair, Finding::Sound);
    }

    /// A new sector with so many segments saved and sealed.
    pub(crate) fn save(&mut self, segments: u32) -> SectorId {
        self.top_up_pads();
        let sector = self.open();
        self.grow(sector, segments);
        sector
    }

    pub(crate) fn save_many(&mut self, sectors: usize, segments: u32) -> Vec<SectorId> {
        (0..sectors).map(|_| self.save(segments)).collect()
    }

    pub(crate) fn repairs_for(&self, node: u32) -> Vec<RepairTerms> {
        let asked = RepairsFor { node: key("node", node).public(), known: vec![] };
        self.ledger.answer(&asked).unwrap_or_default()
    }

    /// Every live node commits to the repairs that it has been given.
    pub(crate) fn commit_repairs(&mut self) {
        for node in (0..self.conduct.len() as u32).collect::<Vec<_>>() {
            let is_live = self.conduct[node as usize] != Conduct::Dead;
            for RepairTerms { replica, segments, .. } in
                self.repairs_for(node).into_iter().filter(|_| is_live)
            {
                self.must(
                    &key("node", node),
                    Action::CommitRepair { replica, roots: sealed_roots(segments) },
                );
            }
        }
    }

    pub(crate) fn redeemable(&self, node: u32) -> Vec<ReplicaId> {
        self.redeemable_from(node, ReplicaId::FIRST)
    }

    fn redeemable_from(&self, node: u32, from: ReplicaId) -> Vec<ReplicaId> {
        let asked = RedeemableBy { node: key("node", node).public(), from };
        let listed = self.ledger.answer(&asked).unwrap_or_default().into_iter();
        listed.map(|copy| copy.replica).take(RedeemableBy::AT_ONCE).collect()
    }

    /// The node offers all its replaced copies, and verifiers find the same in each.
    pub(crate) fn redeem_all(&mut self, node: u32, finding: Finding) {
        let mut from = ReplicaId::FIRST;
        while let offered @ [.., last] = &self.redeemable_from(node, from)[..] {
            from = ReplicaId { number: last.number + 1, ..*last };
            self.must(&key("node", node), Action::Redeem(offered.to_vec()));
            self.inspect(Scope::Backlog, finding);
        }
    }

    /// Runs windows until all that is suspended now, and not redeemed, has been forfeited.
    pub(crate) fn outlast_suspensions(&mut self) {
        self.windows(self.ledger.profile().redeem_windows + self.ledger.profile().repair_after + 1);
    }

    /// Like a real node at an audit, this one offers whichever of the `held` segments are wanted.
    pub(crate) fn offer_segments(&mut self, node: u32, sector: SectorId, held: SegmentSet) {
        let author = key("node", node);
        let wanted = self.ledger.answer(&WantedFrom { node: author.public(), sector });
        let segments = held & wanted.unwrap_or_default();
        if !segments.is_empty() {
            self.must(&author, Action::OfferSegments { sector, segments });
        }
    }

    /// Like [`World::windows`], with every repair made as soon as it is given out.
    pub(crate) fn windows_with_repair(&mut self, count: u32) {
        for _ in 0..count * self.ledger.profile().window_slots {
            self.slot();
            self.commit_repairs();
            self.pass_checks();
            self.inspect(Scope::Backlog, Finding::Sound);
        }
        self.ledger.assert_invariants();
    }
}
