//! A gateway: the real planner, with its commands carried out on virtual time.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use archive::planner::{
    AttemptId, BatchId, Command, Content, Destination, Event, Planner, Upload, Verdict,
};
use ledger::{Answers, Ledger};
use proof::{Batch, DataRoot};
use protocol::calls::question::{BalanceOf, Locate, Outcome, OutcomeOf, SectorsOf};
use protocol::calls::tails::{CertifyBatch, Uncertified};
use protocol::{
    Action, Effect, Masked, PlacedBatch, PublicKey, Rejection, SecretKey, SectorId, SectorInfo,
    Signed, Transaction,
};

use crate::Millis;
use crate::chain::Chain;
use crate::founding::key;
use crate::maskers::Maskers;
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

/// An `AppendBatch` that was sent.
pub(crate) struct Append {
    pub(crate) batch: BatchId,
    pub(crate) place: CertifyBatch,
    began: Millis,
    attempt: AttemptId,
    transaction: OutcomeOf,
    is_ordered: bool,
    /// What the planner was told.
    pub(crate) verdict: Option<Verdict>,
}

pub(crate) struct Gateway {
    planner: Planner,
    key: SecretKey,
    pub(crate) appends: Vec<Append>,
    /// The batches for which the planner has told its clients that nothing was saved.
    pub(crate) refused: Vec<BatchId>,
    pages: BTreeMap<BatchId, u32>,
    openings: Vec<OutcomeOf>,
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
            appends: Vec::new(),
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
        self.appends.iter().any(|it| it.began >= time && it.verdict == Some(Verdict::Saved))
    }

    /// Whether each batch that was made has been saved or refused.
    pub(crate) fn has_answered_all(&self) -> bool {
        let is_saved = |batch| {
            self.appends.iter().any(|it| it.batch == batch && it.verdict == Some(Verdict::Saved))
        };
        self.appends.iter().all(|append| append.verdict.is_some())
            && self.pages.keys().all(|batch| self.refused.contains(batch) || is_saved(*batch))
    }

    pub(crate) fn step(&mut self, maskers: &mut Maskers, around: &mut Surroundings) {
        let ledger = around.chain.tip().clone();
        let now = Duration::from_millis(around.now);
        if self.next_upload_at <= around.now && !self.has_saved_since(around.plan.calm_from) {
            self.next_upload_at = around.now + around.luck.within(PAUSE_MS);
            let segment_bytes = ledger.profile().segment_bytes();
            let size_bytes = segment_bytes / around.luck.pick(&[1, 3, 50, 50, 1000]);
            let content = Content::Piece(size_bytes);
            self.planner.add(
                Upload { tenant: "lab".into(), content, is_patient: false, is_bulk: false },
                now,
            );
            self.interfere(around);
        }
        let balance = ledger.answer(&BalanceOf(self.key.public())).unwrap_or_default();
        let mut events = vec![Event::Ledger { balance, tick: ledger.time().tick }];
        events.extend(self.answers.extract_if(.., |(due, _)| *due <= around.now).map(|it| it.1));
        self.openings
            .retain(|opening| opened(&ledger, opening).map(|it| events.push(it)).is_none());
        events.extend(self.appends.iter_mut().filter_map(|append| append.news(&ledger)));
        events.into_iter().for_each(|event| self.planner.handle(event, now));
        for command in self.planner.poll(now) {
            self.carry_out(command, maskers, around);
        }
    }

    /// Now and then, in the storm, races the latest append behind the planner's back.
    fn interfere(&mut self, around: &mut Surroundings) {
        let Some(CertifyBatch { sector, placed }) = self.appends.last().map(|it| it.place) else {
            return;
        };
        let segment = placed.segment;
        let action = match around.luck.below(30) {
            _ if around.now >= around.plan.calm_from => return,
            0 => Action::CloseSector(sector),
            1 | 2 => Action::CompleteSegment { sector, segment },
            3 => Action::Demand { sector, segment },
            _ => return,
        };
        self.submit(action, around.chain);
    }

    fn carry_out(&mut self, command: Command, maskers: &mut Maskers, around: &mut Surroundings) {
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
            Command::CompleteSegment { sector, segment } => {
                self.submit(Action::CompleteSegment { sector, segment }, around.chain);
            }
            Command::Pack { batch, pages, .. } => _ = self.pages.insert(batch, pages),
            Command::Mask { attempt, batch, to } => {
                let placed = self.place(batch, &to);
                for seat in 0..to.nodes.len() {
                    let answer = maskers.mask(&to, seat, placed, around).map(Box::new);
                    self.answer_soon(Event::Masked { attempt, seat, answer }, around);
                }
            }
            Command::Append { attempt, batch, masked } => {
                let Masked { replica, placed, .. } = masked[0].statement;
                let transaction = self.submit(Action::AppendBatch(masked), around.chain);
                self.appends.push(Append {
                    batch,
                    place: CertifyBatch { sector: replica.sector, placed },
                    began: around.now,
                    attempt,
                    transaction,
                    is_ordered: false,
                    verdict: None,
                });
            }
            Command::RefuseBatch(batch, _) => self.refused.push(batch),
            Command::Cancel(_) | Command::RefuseUpload(..) => {}
        }
    }

    fn place(&self, batch: BatchId, to: &Destination) -> PlacedBatch {
        let hash = DataRoot::of(&codec::encode(&(self.next_salt >> 32, batch.0)));
        let batch = Batch { first_page: to.first_page, pages: self.pages[&batch], hash };
        PlacedBatch { segment: to.segment, batch }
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

impl Append {
    /// What the ledger now says, if the planner has not heard it yet.
    fn news(&mut self, ledger: &Ledger) -> Option<Event> {
        if self.verdict.is_some() {
            return None;
        }
        let outcome = ledger.answer(&self.transaction);
        self.verdict = match (ledger.saved_batch(&self.place), outcome) {
            (_, Some(Outcome::Rejected(reason))) => Some(Verdict::Rejected(reason)),
            (Some(Ok(_)), _) => Some(Verdict::Saved),
            (Some(Err(Uncertified::Refused)), _) => Some(Verdict::Refused),
            (Some(Err(Uncertified::Forgotten)), _) => Some(Verdict::Forgotten),
            (None, _) => None,
        };
        let is_newly_ordered = outcome.is_some() && !std::mem::replace(&mut self.is_ordered, true);
        let decided = self.verdict.map(|verdict| Event::Decided(self.attempt, verdict));
        decided.or(is_newly_ordered.then_some(Event::Ordered(self.attempt)))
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
