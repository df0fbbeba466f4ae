//! A gateway: the real planner, with its commands carried out on virtual time.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use archive::planner::{
    AttemptId, BatchId, Command, Content, Destination, Event, MaskFailure, Planner, Upload,
};
use ledger::{Answers, Ledger};
use protocol::calls::lanes::{EndOfLane, LaneEnd};
use protocol::calls::node::NodeError;
use protocol::calls::question::{BalanceOf, Locate, Outcome, OutcomeOf, SectorsOf};
use protocol::{
    Action, Chain as LaneChain, Effect, LaneId, PublicKey, Rejection, SecretKey, SectorId,
    SectorInfo, Signed, Transaction,
};

use crate::Millis;
use crate::attempt::{Attempt, Replies};
use crate::batches::{Draft, MaskedBatch};
use crate::chain::Chain;
use crate::conduct::Conduct;
use crate::founding::key;
use crate::maskers::Maskers;
use crate::scene::Scene;
use crate::surroundings::Surroundings;

const TERM_WINDOWS: u32 = 1000;
const PAUSE_MS: std::ops::Range<Millis> = 100..900;
const CALL_MS: std::ops::Range<Millis> = 10..150;

static OWNER: LazyLock<PublicKey> = LazyLock::new(|| key("gateway", 0).public());

/// Every sector that has been placed and is not gone.
pub(crate) fn sectors(ledger: &Ledger) -> impl Iterator<Item = SectorInfo> {
    let asked = SectorsOf { owner: *OWNER, from: SectorId(0) };
    let listed = ledger.answer(&asked).expect("a listing").sectors;
    listed.into_iter().filter_map(|id| ledger.answer(&Locate(id))?)
}

pub(crate) struct Gateway {
    planner: Planner,
    key: SecretKey,
    pub(crate) attempts: Vec<Attempt>,
    /// The batches for which the planner has told its clients that nothing was saved.
    pub(crate) refused: Vec<BatchId>,
    pages: BTreeMap<BatchId, u32>,
    openings: Vec<OutcomeOf>,
    opening_lanes: Vec<(LaneId, OutcomeOf)>,
    open_lanes: Vec<LaneId>,
    /// Answers on their way, and when each is due.
    answers: Vec<(Millis, Event)>,
    next_upload_at: Millis,
    next_salt: u64,
}

impl Gateway {
    pub(crate) fn new(ledger: &Ledger) -> Self {
        Self {
            planner: Planner::new(ledger.profile()),
            key: key("gateway", 0),
            attempts: Vec::new(),
            opening_lanes: Vec::new(),
            open_lanes: Vec::new(),
            refused: Vec::new(),
            pages: BTreeMap::new(),
            openings: Vec::new(),
            answers: vec![(0, Event::MayOpenSectors)],
            // So that no transaction or batch is the same as one of the run that stocked the ledger.
            next_salt: ledger.height() << 32,
            next_upload_at: 0,
        }
    }

    pub(crate) fn has_saved_since(&self, time: Millis) -> bool {
        self.attempts.iter().any(|it| it.began >= time && it.is_saved)
    }

    /// Whether each batch that was made has been saved or refused.
    pub(crate) fn has_answered_all(&self) -> bool {
        let is_saved = |batch| self.attempts.iter().any(|it| it.batch == batch && it.is_saved);
        self.pages.keys().all(|batch| self.refused.contains(batch) || is_saved(*batch))
    }

    /// Moves the messages between nodes and verifiers.
    pub(crate) fn step_attempts(&mut self, scene: &mut Scene) {
        for index in 0..self.attempts.len() {
            let (earlier, rest) = self.attempts.split_at_mut(index);
            rest[0].step(earlier, scene);
        }
    }

    pub(crate) fn step(&mut self, maskers: &Maskers, replies: &Replies, around: &mut Surroundings) {
        let ledger = around.chain.tip().clone();
        let now = Duration::from_millis(around.now);
        if self.next_upload_at <= around.now && !self.has_saved_since(around.plan.calm_from) {
            self.next_upload_at = around.now + around.luck.within(PAUSE_MS);
            let segment_bytes = ledger.profile().segment_bytes();
            let size_bytes = segment_bytes / around.luck.pick(&[1, 3, 50, 50, 1000]);
            let content = Content::Piece(size_bytes);
            self.planner.add(Upload { tenant: "lab".into(), content, is_bulk: false }, now);
            self.interfere(around);
        }
        let balance = ledger.answer(&BalanceOf(self.key.public())).unwrap_or_default();
        let mut events = vec![Event::Ledger { balance, tick: ledger.time().tick }];
        events.extend(self.answers.extract_if(.., |(due, _)| *due <= around.now).map(|it| it.1));
        self.openings
            .retain(|opening| opened(&ledger, opening).map(|it| events.push(it)).is_none());
        self.hear_of_lanes(&ledger, replies, &mut events);
        events.into_iter().for_each(|event| self.planner.handle(event, now));
        for command in self.planner.poll(now) {
            self.carry_out(command, maskers, around);
        }
    }

    fn hear_of_lanes(&mut self, ledger: &Ledger, replies: &Replies, events: &mut Vec<Event>) {
        for attempt in self.attempts.iter_mut().filter(|it| !it.is_saved && !it.is_cancelled) {
            let is_sealed = matches!(ledger.saved_batch(&attempt.masked.place()), Some(Ok(_)));
            attempt.is_saved = is_sealed || attempt.has_receipt(replies);
            events.extend(attempt.is_saved.then_some(Event::Saved(attempt.id)));
        }
        self.opening_lanes.retain(|&(lane, ref opening)| {
            let Some(outcome) = ledger.answer(opening) else { return true };
            let result = if let Outcome::Rejected(reason) = outcome { Err(reason) } else { Ok(()) };
            self.open_lanes.extend(result.is_ok().then_some(lane));
            events.push(Event::LaneOpened(lane, result));
            false
        });
        self.open_lanes.retain(|&lane| {
            let kept = match ledger.answer(&EndOfLane(lane)) {
                Some(LaneEnd::Kept(batches)) => batches.len() as u32,
                Some(LaneEnd::Forgotten) => u32::MAX,
                None => return true,
            };
            events.push(Event::LaneClosed { lane, kept });
            false
        });
    }

    /// Now and then, in the storm, races the latest batch behind the planner's back.
    fn interfere(&mut self, around: &mut Surroundings) {
        let Some(lane) = self.attempts.last().map(|it| it.masked.locked.lane) else { return };
        let LaneId { sector, segment } = lane;
        let action = match around.luck.below(30) {
            _ if around.now >= around.plan.calm_from => return,
            0 => Action::CloseSector(sector),
            1 | 2 => Action::Freeze(lane),
            3 => Action::Demand { sector, segment },
            4 => Action::Renew {
                sector,
                ends: protocol::Window(2 * TERM_WINDOWS + around.now as u32),
            },
            _ => return,
        };
        self.submit(action, around.chain);
    }

    fn carry_out(&mut self, command: Command, maskers: &Maskers, around: &mut Surroundings) {
        match command {
            Command::Probe(node) => {
                let seal = around.chain.tip().profile().seal;
                let free_pads = maskers.free_pads(node.key, around).map(|pads| vec![(seal, pads)]);
                self.answer_soon(Event::Probed { node: node.key, free_pads }, around);
            }
            Command::OpenSector => {
                let opening = Action::OpenSector { term_windows: TERM_WINDOWS };
                let opening = self.submit(opening, around.chain);
                self.openings.push(opening);
            }
            Command::CloseSector(sector) => {
                _ = self.submit(Action::CloseSector(sector), around.chain)
            }
            Command::OpenLane { lane, .. } => {
                let opening = self.submit(Action::OpenLane { lane, lease: None }, around.chain);
                self.opening_lanes.push((lane, opening));
            }
            Command::AwaitPads(sector) => _ = self.submit(Action::AwaitPads(sector), around.chain),
            Command::PayRent(lane) => {
                _ = self.submit(Action::OpenLane { lane, lease: None }, around.chain)
            }
            Command::Freeze(lane) => _ = self.submit(Action::Freeze(lane), around.chain),
            Command::Pack { batch, pages, .. } => _ = self.pages.insert(batch, pages),
            Command::Send { attempt, batch, to, .. } => {
                self.send((attempt, batch), &to, maskers, around)
            }
            Command::RefuseBatch(batch, _) => self.refused.push(batch),
            Command::Cancel(id) => {
                self.attempts
                    .iter_mut()
                    .filter(|it| it.id == id)
                    .for_each(|it| it.is_cancelled = true);
            }
            Command::RefuseUpload(..) => {}
        }
    }

    /// Nodes take a batch only in an unclosed lane, and after all its predecessors.
    fn send(
        &mut self,
        ids @ (attempt, batch): (AttemptId, BatchId),
        to: &Destination,
        maskers: &Maskers,
        around: &mut Surroundings,
    ) {
        let last = self.attempts.iter().map(|it| it.masked.locked).rfind(|it| it.lane == to.lane);
        let after = last.map_or(LaneChain::EMPTY, |last| last.chain);
        let lane = around.chain.tip().lane(to.lane).filter(|_| after.batches == to.index);
        let terms =
            lane.map(|lane| lane.terms.clone()).ok_or(MaskFailure::Declined(NodeError::Invalid));
        let nodes = to.nodes.each_ref().map(|node| maskers.mask(node.key, around));
        for (seat, node) in nodes.into_iter().enumerate() {
            let answer = node.and(terms.clone()).map(drop);
            self.answer_soon(Event::Masked { attempt, seat, answer }, around);
        }
        let (Ok(terms), [Ok(first), Ok(second), Ok(third)]) = (terms, nodes) else { return };
        assert_eq!(after.end_page, to.first_page, "the planner left a gap");
        let nodes = [first, second, third];
        // A forger masks honestly in half of its sectors, or it would never have a seal to forge.
        let forges = |node: usize| {
            around.plan.conduct[node] == Conduct::Forges && to.lane.sector.0.is_multiple_of(2)
        };
        let draft = Draft {
            pages: self.pages[&batch],
            label: self.next_salt >> 32 << 32 | batch.0,
            is_last: to.is_last,
            false_pages: nodes.map(|node| if forges(node) { u32::MAX } else { 0 }),
        };
        let masked = MaskedBatch::new(&terms, after, &draft);
        self.attempts.push(Attempt::new(ids, masked, (terms, nodes), around.now));
    }

    fn answer_soon(&mut self, event: Event, around: &mut Surroundings) {
        self.answers.push((around.now + around.luck.within(CALL_MS), event));
    }

    fn submit(&mut self, action: Action, chain: &mut Chain) -> OutcomeOf {
        self.next_salt += 1;
        let expires = chain.tip().time().tick.after(Transaction::MAX_LIFE_TICKS / 2);
        let transaction = Transaction { expires, salt: self.next_salt, action };
        let signed = Signed::new(transaction, &chain.tip().genesis().key, &self.key);
        chain.submit(None, codec::encode(&signed).into());
        OutcomeOf { id: signed.id(), expires }
    }
}

/// What came of a request for a sector, once that is known.
fn opened(ledger: &Ledger, opening: &OutcomeOf) -> Option<Event> {
    let located = |sector: SectorId| {
        Some(match ledger.answer(&Locate(sector))? {
            Some(info) => Event::Opened {
                sector,
                nodes: info.seats.map(|seat| seat.node).into(),
                seal: info.seal,
            },
            None => Event::NotOpened { too_few_nodes: false },
        })
    };
    match ledger.answer(opening)? {
        Outcome::Applied(Effect::Opening(sector)) => located(sector),
        other => Some(Event::NotOpened {
            too_few_nodes: other == Outcome::Rejected(Rejection::TooFewNodes),
        }),
    }
}
