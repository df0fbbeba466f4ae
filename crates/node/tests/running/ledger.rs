//! A ledger that says what a test tells it to, and notes what it is told.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use commonware_cryptography::bls12381::primitives::group::Share;
use daemon::lock;
use futures::future::BoxFuture;
use net::{CookieIssuer, Router};
use protocol::calls::lanes::{
    Commit, EndOfLane, LaneEnd, LaneError, Open, OpenAndCertify, StrandedAt, TermsOf,
};
use protocol::calls::question::*;
use protocol::calls::tails::{
    BatchesOf, CertifyBatch, DataRootsOf, SegmentBatches, Tails, TailsOf,
};
use protocol::calls::verifier::{CertifyFates, Endorsed, Fates, ReadClock, Submit};
use protocol::calls::witness::LogMark;
use protocol::threshold::SignatureShare;
use protocol::*;

pub(crate) const NOW: Tick = Tick(100);
/// From here on, sectors have yet to be opened.
pub(crate) const FUTURE_SECTOR: SectorId = SectorId(1 << 40);

#[derive(Default)]
pub(crate) struct Book {
    pub(crate) halted: bool,
    pub(crate) window: u32,
    /// How far the clock has moved on from [`NOW`].
    pub(crate) ticks_passed: u32,
    tails: HashMap<PublicKey, Tails>,
    /// What verifiers 0 and 1 say of the tails, and sooner than the others, once they are frozen.
    frozen_tails: Option<HashMap<PublicKey, Tails>>,
    pub(crate) lanes: HashMap<LaneId, LaneTerms>,
    pub(crate) lane_ends: HashMap<LaneId, LaneEnd>,
    pub(crate) is_stranded: bool,
    /// Whether it gives lock shares. It does so on one node's word, and only for a whole chain.
    pub(crate) locks: bool,
    pub(crate) opened: Vec<Open>,
    /// By segment.
    pub(crate) batches: HashMap<u32, SegmentBatches>,
    /// What it signs for whoever asks for a batch's certificate.
    pub(crate) saved: Option<Saved>,
    /// The mark that every reply carries once it has answered openings with a share.
    pub(crate) mark_after_share: Option<Signed<LogMark>>,
    has_given_share: bool,
    /// Changes each statement of fates before it is signed.
    pub(crate) tamper: Option<fn(&mut Fates)>,
    pub(crate) sectors: HashMap<SectorId, SectorInfo>,
    pub(crate) data_roots: Option<Vec<proof::DataRoot>>,
    pub(crate) terms: Vec<(PublicKey, RepairTerms)>,
    pub(crate) over: HashSet<ReplicaId>,
    pub(crate) fates: HashMap<ReplicaId, Fate>,
    /// Other copies are in use, unless their fate is to be released.
    pub(crate) roles: HashMap<ReplicaId, Role>,
    /// What any node is asked to offer.
    pub(crate) wanted: SegmentSet,
    pub(crate) redeemable: Vec<Redeemable>,
    asked: HashMap<&'static str, usize>,
    pub(crate) actions: Vec<(PublicKey, Action)>,
    pub(crate) applied: HashSet<TransactionId>,
}

type Shared = Arc<Mutex<Book>>;

struct Marker(Shared);

impl CookieIssuer for Marker {
    fn accepts(&self, _: PublicKey, _: Vec<u8>) -> BoxFuture<'_, bool> {
        Box::pin(async { true })
    }

    fn issue(&self) -> Option<Vec<u8>> {
        let book = lock(&self.0);
        book.mark_after_share.as_ref().filter(|_| book.has_given_share).map(codec::encode)
    }
}

pub(crate) fn router(
    book: Shared,
    seat: usize,
    network: NetworkKey,
    share: Share,
) -> Router<Shared> {
    let router = Router::new(book.clone()).cookies(Arc::new(Marker(book)));
    let router = router.route::<Submit>(|book: Shared, _, Submit(signed)| async move {
        let mut book = lock(&book);
        if !book.halted && book.applied.insert(signed.id()) {
            book.change_pads(signed.author, &signed.statement.action);
            book.actions.push((signed.author, signed.statement.action));
        }
        Ok(())
    });
    let (lock_share, saved_share) = (share.clone(), share.clone());
    let saved = move |book: &Book| {
        let statement = book.saved.clone()?;
        Some(Endorsed { share: SignatureShare::new(&statement, &network, &saved_share), statement })
    };
    let certify = saved.clone();
    let router = router.route::<CertifyBatch>(move |book: Shared, _, _| {
        std::future::ready(certify(&lock(&book)).map(Ok))
    });
    let router = router.route::<CertifyFates>(move |book: Shared, _, call: CertifyFates| {
        let statement = lock(&book).fates_for(call);
        let share = SignatureShare::new(&statement, &network, &share);
        async move { Some(Endorsed { statement, share }) }
    });
    let router = router.route::<Commit>(move |book: Shared, _, commit: Commit| {
        let endorse = |statement| Endorsed {
            share: SignatureShare::new(&statement, &network, &lock_share),
            statement,
        };
        std::future::ready(lock(&book).locked(&commit).map(endorse))
    });
    let router = router.route::<ReadClock>(|_, _, _| async { Some(SystemTime::now().into()) });
    let router = router.route::<OpenAndCertify>(move |book: Shared, _, OpenAndCertify(open)| {
        let mut book = lock(&book);
        book.opened.push(open);
        book.has_given_share |= book.saved.is_some();
        std::future::ready(saved(&book).ok_or(LaneError::Pending))
    });
    let router = answer(router, |book, TermsOf(id)| Some(book.lanes.get(&id).cloned()));
    let router = answer(router, |book, StrandedAt(_)| Some(book.is_stranded.then_some(0)));
    let router = answer(router, |book, EndOfLane(id)| {
        Some(book.lane_ends.get(&id).cloned().unwrap_or(LaneEnd::Forgotten))
    });
    let router = answer(router, |book, Now| {
        Some(Time { tick: NOW.after(book.ticks_passed), window: Window(book.window) })
    });
    let router = answer(router, |book, OutcomeOf { id, .. }| {
        book.applied.contains(&id).then_some(Outcome::Applied(Effect::Done))
    });
    let router = answer(router, |book, Locate(id)| {
        (id < FUTURE_SECTOR).then(|| book.sectors.get(&id).cloned())
    });
    let router = answer(router, |book, RedeemableBy { from, .. }| {
        Some(book.redeemable.iter().copied().filter(|copy| copy.replica >= from).collect())
    });
    let router =
        router.route::<TailsOf>(move |book: Shared, _, TailsOf { node, known }| async move {
            if seat >= 2 {
                tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            }
            let book = lock(&book);
            let all = book.frozen_tails.as_ref().filter(|_| seat < 2).unwrap_or(&book.tails);
            all.get(&node).filter(|tails| !book.halted && Some(tails.version) != known).cloned()
        });
    let router =
        answer(router, |book, BatchesOf { segment, .. }| Some(book.batches.get(&segment).cloned()));
    let router = answer(router, |book, DataRootsOf(_)| Some(book.data_roots.clone()));
    let router = answer(router, |book, EndOfRepair(id)| book.over.contains(&id).then_some(()));
    let router = answer(router, |book, RepairsFor { node, known }| {
        let repairs: Vec<_> = book.work_for(node).cloned().collect();
        repairs.iter().any(|terms| !known.contains(&terms.replica)).then_some(repairs)
    });
    let router = answer(router, |book, Keeps { node, sector }| {
        let mut seats = book.sectors.get(&sector).into_iter().flat_map(|it| &it.seats);
        let seated = seats.any(|seat| seat.node.key == node);
        Some(seated || book.work_for(node).any(|terms| terms.replica.sector == sector))
    });
    let router = answer(router, |book, RosterOf { node, .. }| {
        Some(RosterPage { window: Window(book.window), owed: book.owed_by(node), next: None })
    });
    let router = answer(router, |book, WantedFrom { .. }| Some(book.wanted));
    let router = answer(router, |book, RolesOf(copies)| {
        Some(copies.iter().map(|&id| book.role(id)).collect())
    });
    answer(router, |book, FateOf(replicas)| {
        Some(replicas.iter().map(|&id| book.fate(id)).collect())
    })
}

fn answer<Q: Question>(
    router: Router<Shared>,
    answer: fn(&mut Book, Q) -> Option<Q::Answer>,
) -> Router<Shared> {
    router.route::<Q>(move |book: Shared, _, question| async move {
        let mut book = lock(&book);
        *book.asked.entry(Q::NAME).or_default() += 1;
        if book.halted { None } else { answer(&mut book, question) }
    })
}

impl Book {
    pub(crate) fn freeze_two_verifiers(&mut self) {
        self.frozen_tails = Some(self.tails.clone());
    }

    pub(crate) fn edit_tails<T>(
        &mut self,
        node: PublicKey,
        edit: impl FnOnce(&mut Tails) -> T,
    ) -> T {
        let tails = self.tails.entry(node).or_default();
        tails.version += 1;
        edit(tails)
    }

    fn locked(&self, Commit(batches): &Commit) -> Result<Locked, LaneError> {
        let last = batches.last().filter(|_| self.locks).ok_or(LaneError::Frozen)?.header.statement;
        if batches[0].header.statement.index > 0 {
            return Err(LaneError::Behind { next: 0 });
        }
        let chain = Chain { batches: batches.len() as u32, headers: last.hash(), ..Chain::EMPTY };
        Ok(self.lanes[&last.lane].locked(chain))
    }

    /// Every pad is taken on trust.
    fn change_pads(&mut self, node: PublicKey, action: &Action) {
        match *action {
            Action::OfferPad { pad: id, seal, root } => self.edit_tails(node, |tails| {
                if tails.pads.iter().all(|pad| pad.id != id) {
                    tails.pads.push(PadInfo { id, seal, root, state: PadState::Free });
                }
            }),
            Action::WithdrawPad(id) => {
                self.edit_tails(node, |tails| tails.pads.retain(|pad| pad.id != id))
            }
            _ => {}
        }
    }

    pub(crate) fn times_asked<Q: Call>(&self) -> usize {
        self.asked.get(Q::NAME).copied().unwrap_or(0)
    }

    fn fate(&self, replica: ReplicaId) -> Fate {
        self.fates.get(&replica).copied().unwrap_or(Fate::Keep)
    }

    fn role(&self, copy: ReplicaId) -> Role {
        let by_fate = if self.fate(copy) == Fate::Released { Role::Released } else { Role::InUse };
        self.roles.get(&copy).copied().unwrap_or(by_fate)
    }

    fn fates_for(&mut self, CertifyFates { question, nonce }: CertifyFates) -> Fates {
        *self.asked.entry(CertifyFates::NAME).or_default() += 1;
        let fates = question.0.into_iter().map(|id| (id, self.fate(id))).collect();
        let mut statement = Fates { nonce, epoch: 0, window: Window(self.window), fates };
        self.tamper.inspect(|tamper| tamper(&mut statement));
        statement
    }

    fn work_for(&self, node: PublicKey) -> impl Iterator<Item = &RepairTerms> {
        let theirs = self.terms.iter().filter(move |(key, _)| *key == node);
        theirs.map(|(_, terms)| terms).filter(|terms| !self.over.contains(&terms.replica))
    }

    fn owed_by(&self, node: PublicKey) -> Vec<Owed> {
        let owed = |sector: &SectorInfo| {
            let &SeatInfo { replica, commitment, unsealed, .. } =
                sector.seats.iter().find(|seat| seat.node.key == node)?;
            Some(Owed {
                replica,
                segments: sector.segments - unsealed,
                commitment,
                ends: sector.ends,
            })
        };
        self.sectors.values().filter(|sector| sector.segments > 0).filter_map(owed).collect()
    }

    /// Each root that has been committed as the seal of this segment.
    pub(crate) fn seal_commits(&self, replica: ReplicaId, segment: u32) -> Vec<proof::SealedRoot> {
        let commits = self.actions.iter().flat_map(|(_, action)| match action {
            Action::CommitSeals(commits) => &commits[..],
            _ => &[],
        });
        commits
            .filter(|it| (it.replica, it.segment) == (replica, segment))
            .map(|it| it.root)
            .collect()
    }

    /// The commitments that a node has made to a repair.
    pub(crate) fn commits(&self, node: PublicKey, to: ReplicaId) -> Vec<proof::Commitment> {
        let commit = |(author, action): &(PublicKey, Action)| match action {
            Action::CommitRepair { replica, roots } if (*author, *replica) == (node, to) => {
                Some(proof::Commitment::of(roots))
            }
            _ => None,
        };
        self.actions.iter().filter_map(commit).collect()
    }
}
