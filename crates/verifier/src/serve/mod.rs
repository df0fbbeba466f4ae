//! Every call that a verifier answers.

mod call_back;
mod history;
mod lanes;
mod ration;
mod room;
mod stamps;
mod uplink;
mod watchlist;
mod witness;

use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use consensus::Class;
use daemon::{Jobs, lock};
use fair::Weight;
use ledger::{Answers, Directory, Ledger};
use net::Router;
use proof::PAGE_BYTES;
use protocol::calls::directory::DirectoryChanges;
use protocol::calls::faults::FaultsOf;
use protocol::calls::lanes::{EndOfLane, StrandedAt, TermsOf};
use protocol::calls::question::{
    BalanceOf, ConfirmLease, Currency, EndOfRepair, FateOf, IsDecoded, Keeps, LeaseConfirmation,
    LeaseOf, Leeway, Locate, LossesOf, Now, OutcomeOf, Question, RedeemableBy, RepairsFor, RolesOf,
    RosterOf, SectorsOf, UnheededBefore, WantedFrom,
};
use protocol::calls::release::{GetRelease, NodeReleases, ReleaseOf, RulesInForce};
use protocol::calls::report::{
    CustodyOf, GetStatus, HistoryOf, RecentWindows, Status, StatusOf, VerdictsOf,
};
use protocol::calls::tails::{BatchesOf, DataRootsOf, TailsOf};
use protocol::calls::verifier::{
    Certify, CertifyCommittee, CertifyFates, Collect, Dial, Endorsed, Fates, HasLostHistory,
    LacksShare, Parcel, ReadClock, ReadHeight, Refused, Submit,
};
use protocol::calls::witness::ListAwaited;
use protocol::{
    Call, Committee, PublicKey, REPLICAS, Rejection, Release, Saved, SectorId, Statement,
};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::resume::NotRestored;
use crate::rounds::{Health, Pulse};
use crate::shared::{Head, Shared};
use crate::state::{AncestorOf, FetchParts, ListCheckpoints};
use ration::{Ration, Rations};
use room::PromptCalls;
pub(crate) use stamps::Stamps;
use watchlist::Watchlist;

/// How long a call waits for an answer before it is told to ask again.
const LONG_POLL: Duration = Duration::from_secs(5);
/// Each call that waits for the next block makes all of them look less often, so that looking takes a bounded share of a core.
const PAUSE_PER_PROMPT_CALL: Duration = Duration::from_micros(10);
/// Between looks at a question that is costly and in no hurry.
const BULKY_PAUSE: Duration = Duration::from_millis(250);
/// Transactions cost nothing, so a long one counts as many against its sender's rate.
const BYTES_PER_SUBMIT: usize = 1024;
/// Becoming level need not come with a block.
const LEVEL_PAUSE: Duration = Duration::from_millis(50);
/// The longest that a verifier that may have been left behind holds back an answer.
const LONGEST_DEFERENCE: Duration = Duration::from_secs(1);
/// How long a status waits for the ledger to hear of a lane's first batch.
const LONGEST_REPORT: Duration = Duration::from_secs(2);
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct Desk {
    shared: Arc<Shared>,
    rations: Rations,
    prompt_calls: PromptCalls,
    directory: Mutex<Directory>,
    watchlist: Arc<Watchlist>,
    /// Every node asks for it every few slots, and oftener while a verifier is down.
    committee: Mutex<Option<Endorsed<Committee>>>,
    lanes: lanes::Caches,
    stamps: Arc<Stamps>,
}

pub(crate) fn router(
    shared: Arc<Shared>,
    stamps: Arc<Stamps>,
    jobs: &mut Jobs,
) -> Router<Arc<Desk>> {
    stamps.start(jobs);
    let watchlist = Arc::<Watchlist>::default();
    jobs.spawn("watchlist", watch(shared.clone(), watchlist.clone()));
    jobs.spawn("weights", crate::weights::keep_counting(shared.clone()));
    let desk = Desk {
        shared: shared.clone(),
        rations: Rations::default(),
        prompt_calls: PromptCalls::default(),
        directory: Mutex::default(),
        watchlist,
        committee: Mutex::default(),
        lanes: <_>::default(),
        stamps,
    };
    let is_verifier = |desk: &Arc<Desk>, key: &PublicKey| desk.shared.is_verifier(key);
    let desk = Arc::new(desk);
    let (nodes, counted) = tokio::sync::watch::channel(0);
    jobs.spawn("room", room::follow_the_ledger(desk.clone(), nodes));
    Router::new(desk.clone())
        .size_for(counted)
        .pace(uplink::shares(desk.clone()))
        .cookies(desk.clone())
        .trust(move |key| shared.is_verifier(key))
        .know(move |key| desk.weight_of(*key))
        .route(submit)
        .route(certify)
        .route(lanes::commit)
        .route(lanes::open)
        .route(lanes::open_and_certify)
        .route(lanes::certify_batch)
        .route(certify_committee)
        .route(certify_fates)
        .route(collect)
        .route::<HasLostHistory>(|desk: Arc<Desk>, _, _| async move {
            desk.shared.has_lost_history.load(Ordering::Relaxed)
        })
        .route(|desk: Arc<Desk>, _, _: LacksShare| async move { desk.shared.lacks_share() })
        .route(|desk: Arc<Desk>, _, _: ListAwaited| async move {
            lock(&desk.shared.witnesses.awaited).clone()
        })
        .route(|desk: Arc<Desk>, _, _: ReadHeight| async move {
            desk.shared.level_head().map(|head| head.ledger.height())
        })
        .route(|_, _, _: ReadClock| async { Some(SystemTime::now().into()) })
        .route(|_, _, _: GetRelease| async { Release::current() })
        .route(confirm_lease)
        .route(history::has_block)
        .route(history::show_stamp)
        .route(prompt::<Now>)
        .route(prompt::<OutcomeOf>)
        .route(prompt::<BalanceOf>)
        .route(prompt::<LeaseOf>)
        .route(prompt::<UnheededBefore>)
        .route(|desk: Arc<Desk>, caller, asked @ Locate(id)| {
            unless_ended(desk.clone(), caller, id, prompt(desk, caller, asked))
        })
        .route(prompt::<EndOfRepair>)
        .route(prompt::<Keeps>)
        .route(prompt::<StatusOf>)
        .route(prompt::<ReleaseOf>)
        .route(prompt::<RulesInForce>)
        .route(|desk: Arc<Desk>, caller, asked @ CustodyOf(id)| {
            unless_ended(desk.clone(), caller, id, after_receipts(desk, caller, asked, id))
        })
        .route(prompt::<IsDecoded>)
        .route(prompt::<TermsOf>)
        .route(prompt::<EndOfLane>)
        .route(prompt::<StrandedAt>)
        .route(|desk, caller, asked @ BatchesOf { sector, .. }| {
            after_receipts(desk, caller, asked, sector)
        })
        .route(data_roots)
        .route(|desk, caller, asked @ TailsOf { node, known }| {
            standing(desk, caller, asked, move |ledger| known != Some(ledger.tails_version(node)))
        })
        .route(|desk, caller, asked @ RepairsFor { node, .. }| {
            standing(desk, caller, asked, move |ledger| ledger.has_repairs(node))
        })
        .route(directory)
        .route(bulky::<SectorsOf>)
        .route(bulky::<LossesOf>)
        .route(bulky::<RosterOf>)
        .route(bulky::<RedeemableBy>)
        .route(bulky::<FateOf>)
        .route(bulky::<RolesOf>)
        .route(bulky::<WantedFrom>)
        .route(status)
        .route(bulky::<NodeReleases>)
        .route(bulky::<VerdictsOf>)
        .route(bulky::<RecentWindows>)
        .route(bulky::<HistoryOf>)
        .route(bulky::<FaultsOf>)
        .route_from(|_, _| true, call_back::call_back)
        .route_if::<Dial>(is_treasury, |_, _, Dial(address)| async move {
            matches!(timeout(DIAL_TIMEOUT, TcpStream::connect(address)).await, Ok(Ok(_)))
        })
        .route_if::<NotRestored>(is_operator, |desk: Arc<Desk>, _, said: NotRestored| async move {
            said.answer(&desk.shared)
        })
        .route_if::<Pulse>(may_pulse, |desk: Arc<Desk>, from, pulse| async move {
            let _may_be_lost = desk.shared.pulses.try_send((from, pulse));
        })
        .route_if::<ListCheckpoints>(is_verifier, |desk: Arc<Desk>, _, _| async move {
            desk.shared.shelf.list()
        })
        .route_if::<AncestorOf>(is_verifier, |desk: Arc<Desk>, _, asked: AncestorOf| async move {
            asked.answer(&desk.shared).await
        })
        .route_if::<FetchParts>(is_verifier, |desk: Arc<Desk>, _, parts| async move {
            desk.shared.shelf.fetch(parts).await
        })
}

fn is_treasury(desk: &Arc<Desk>, key: &PublicKey) -> bool {
    desk.shared.head().is_some_and(|head| head.ledger.treasury() == *key)
}

fn is_operator(desk: &Arc<Desk>, key: &PublicKey) -> bool {
    desk.shared.network.key().public() == *key
}

/// A liar's flood is turned away unread, or it would stall the proof runtime.
fn may_pulse(desk: &Arc<Desk>, key: &PublicKey) -> bool {
    desk.shared.is_verifier(key) && desk.ration(*key).pulses.allows(Instant::now())
}

/// A successor's wait rests on how old our answer can be. Being level is no measure of that, since
/// f liars can keep us so, and it takes the word of 2f+1 of our own committee. Even they may all have
/// missed the end of a handover, but not its start, which every verifier that stays must have seen.
async fn confirm_lease(
    desk: Arc<Desk>,
    _: PublicKey,
    question: ConfirmLease,
) -> Option<LeaseConfirmation> {
    let Health { epoch, confirmed_until, .. } = *desk.shared.health.borrow();
    let head = desk.shared.seated_head()?;
    let said = head.ledger.answer(&question).filter(|said| said.epoch == epoch)?;
    let Some(age) = Instant::now().checked_duration_since(confirmed_until?) else {
        return Some(said);
    };
    let is_of_use =
        said.currency == Currency::Current && age < head.ledger.profile().slot() * Leeway::SLOTS;
    is_of_use.then_some(LeaseConfirmation { currency: Currency::Aged, ..said })
}

async fn submit(
    desk: Arc<Desk>,
    caller: PublicKey,
    Submit(signed): Submit,
) -> Result<(), Rejection> {
    let ration = desk.ration(caller);
    let transaction = codec::encode(&signed);
    let submits = transaction.len().div_ceil(BYTES_PER_SUBMIT) as u32;
    if !ration.submits.allows_many(submits, Instant::now()) {
        desk.shared.metrics.turned_away.count("submits");
        return Err(Rejection::Busy);
    }
    let head = desk.wait_for(&ration, |head| Some(head.clone())).await.ok_or(Rejection::Busy)?;
    let offer = move || {
        head.ledger.screen(&signed)?;
        let offered = head.consensus.submit(Class::Client, transaction.into());
        offered.map_err(|_| Rejection::Busy)
    };
    desk.work(&ration, offer).await
}

async fn certify(
    desk: Arc<Desk>,
    caller: PublicKey,
    call: Certify,
) -> Option<Result<Endorsed<Saved>, Refused>> {
    let ration = desk.ration(caller);
    match desk.wait_with_roots(&ration, call.sector, |ledger| ledger.saved(&call)).await? {
        (Ok(saved), head) => desk.endorse(&ration, head, saved).await.map(Ok),
        (Err(refused), _) => Some(Err(refused)),
    }
}

async fn data_roots(
    desk: Arc<Desk>,
    caller: PublicKey,
    asked: DataRootsOf,
) -> <DataRootsOf as Call>::Reply {
    desk.defer_if_unsure().await;
    let look = |ledger: &Ledger| ledger.answer(&asked);
    Some(desk.wait_with_roots(&desk.ration(caller), asked.0, look).await?.0)
}

async fn certify_committee(
    desk: Arc<Desk>,
    caller: PublicKey,
    _: CertifyCommittee,
) -> Option<Endorsed<Committee>> {
    let head = desk.shared.level_head()?;
    let committee = head.ledger.committee().clone();
    let known = lock(&desk.committee).clone().filter(|known| known.statement == committee);
    if known.is_some() {
        return known;
    }
    let endorsed = desk.endorse(&desk.ration(caller), head, committee).await;
    lock(&desk.committee).clone_from(&endorsed);
    endorsed
}

async fn certify_fates(
    desk: Arc<Desk>,
    caller: PublicKey,
    CertifyFates { question, nonce }: CertifyFates,
) -> Option<Endorsed<Fates>> {
    let ration = desk.ration(caller);
    let _waiting = desk.take_place(&ration.waiting)?;
    let head = desk.shared.level_head()?;
    let ledger_head = head.clone();
    let look_up = move || {
        let ledger = &ledger_head.ledger;
        let fates = ledger.answer(&question)?;
        Some(Fates {
            nonce,
            epoch: ledger.committee().epoch,
            window: ledger.answer(&Now)?.window,
            fates: question.0.into_iter().zip(fates).collect(),
        })
    };
    let fates = desk.work(&ration, look_up).await?;
    desk.endorse(&ration, head, fates).await
}

async fn collect(desk: Arc<Desk>, caller: PublicKey, call: Collect) -> Option<Parcel> {
    desk.wait_for(&desk.ration(caller), |_| desk.shared.parcels.take((caller, call))).await
}

/// Receipts run ahead of the ledger, but a status with no masked bytes must mean that all are sealed.
/// Any f+1 verifiers include a signer of each receipt, who gives no such answer. A lane's first batch
/// is reported at once, so it waits for that. If the ledger has halted, it counts one page.
async fn status(desk: Arc<Desk>, caller: PublicKey, question: GetStatus) -> Option<Status> {
    let is_ahead = |head: &Arc<Head>| {
        desk.shared.lanes.step(|voter| voter.is_ahead_of_empty_lanes(&head.ledger))
    };
    let mut least_bytes = 0;
    if desk.shared.head().is_some_and(|head| is_ahead(&head)) {
        let ration = desk.ration(caller);
        let heard = desk.wait_for(&ration, |head| (!is_ahead(head)).then_some(()));
        if timeout(LONGEST_REPORT, heard).await != Ok(Some(())) {
            least_bytes = (REPLICAS * PAGE_BYTES) as u64;
        }
    }
    let status = bulky(desk, caller, question).await?;
    Some(Status { masked_bytes: status.masked_bytes.max(least_bytes), ..status })
}

/// Says that a sector is gone, if it [has ended](Ledger::has_ended_for) for this caller.
async fn unless_ended<T>(
    desk: Arc<Desk>,
    caller: PublicKey,
    sector: SectorId,
    reply: impl Future<Output = Option<Option<T>>>,
) -> Option<Option<T>> {
    let found = reply.await?;
    let has_ended = desk.shared.head()?.ledger.has_ended_for(caller, sector);
    Some(found.filter(|_| !has_ended))
}

/// A question with which a lab checks its receipt. It waits until the ledger has heard of those that we
/// have signed in this sector, which we then report at once. Nodes and gateways follow lanes themselves.
async fn after_receipts<Q: Question>(
    desk: Arc<Desk>,
    caller: PublicKey,
    question: Q,
    sector: SectorId,
) -> Q::Reply
where
    Ledger: Answers<Q>,
{
    let lane = desk.shared.level_head().and_then(|head| head.ledger.lane_in(sector));
    if let Some(id) = lane.filter(|_| !desk.is_known(caller))
        && let Some(end_page) = desk.shared.lanes.step(|voter| voter.hurry_advance(id))
    {
        desk.shared.lanes.vote_soon();
        let has_heard = |head: &Arc<Head>| {
            head.ledger.lane(id).is_none_or(|it| it.chain.end_page >= end_page).then_some(())
        };
        let patience = desk.shared.network.genesis().profile.slot() + LONGEST_REPORT;
        _ = timeout(patience, desk.wait_for(&desk.ration(caller), has_heard)).await;
    }
    prompt(desk, caller, question).await
}

/// A question that takes a look-up or two, and is looked at again after each block.
async fn prompt<Q: Question>(desk: Arc<Desk>, caller: PublicKey, question: Q) -> Q::Reply
where
    Ledger: Answers<Q>,
{
    desk.defer_if_unsure().await;
    desk.wait_for(&desk.ration(caller), |head| head.ledger.answer(&question)).await
}

/// A question that takes a pass over many records.
async fn bulky<Q: Question>(desk: Arc<Desk>, caller: PublicKey, question: Q) -> Q::Reply
where
    Ledger: Answers<Q>,
{
    standing(desk, caller, question, |_| true).await
}

/// A bulky question that every node keeps open. It costs next to nothing until `may_answer`.
async fn standing<Q: Question>(
    desk: Arc<Desk>,
    caller: PublicKey,
    question: Q,
    may_answer: impl Fn(&Ledger) -> bool + Copy + Send + Sync + 'static,
) -> Q::Reply
where
    Ledger: Answers<Q>,
{
    answer_at_length(desk, caller, may_answer, move |ledger| ledger.answer(&question)).await
}

async fn directory(
    desk: Arc<Desk>,
    caller: PublicKey,
    asked: DirectoryChanges,
) -> <DirectoryChanges as Call>::Reply {
    let kept = desk.clone();
    let answer = move |ledger: &Ledger| Some(lock(&kept.directory).answer(ledger, &asked));
    answer_at_length(desk, caller, |_| true, answer).await
}

async fn answer_at_length<T: Send + 'static>(
    desk: Arc<Desk>,
    caller: PublicKey,
    may_answer: impl Fn(&Ledger) -> bool + Copy + Send + Sync + 'static,
    answer: impl Fn(&Ledger) -> Option<T> + Send + Sync + 'static,
) -> Option<T> {
    let (ration, answer) = (desk.ration(caller), Arc::new(answer));
    let _waiting = desk.take_place(&ration.waiting)?;
    desk.defer_if_unsure().await;
    let answered = async {
        if !desk.shared.level_head().is_some_and(|head| may_answer(&head.ledger)) {
            desk.watchlist.until(may_answer).await;
        }
        loop {
            let (shared, answer) = (desk.shared.clone(), answer.clone());
            match desk.work(&ration, move || answer(&shared.level_head()?.ledger)).await {
                Some(answer) => return answer,
                None => desk.watchlist.until(may_answer).await,
            }
        }
    };
    timeout(LONG_POLL, answered).await.ok()
}

async fn watch(shared: Arc<Shared>, watchlist: Arc<Watchlist>) {
    loop {
        sleep(BULKY_PAUSE).await;
        let head = shared.level_head();
        let watchlist = watchlist.clone();
        let review = move || watchlist.review(head.as_ref().map(|head| &head.ledger));
        shared.workers.answers.run(review).await;
    }
}

impl Desk {
    /// The stake is checked at each call, or one balance could be passed from key to key.
    fn ration(&self, caller: PublicKey) -> Arc<Ration> {
        self.rations.of(caller, self.is_known(caller))
    }

    /// A ration of one's own takes the price of a whole sector, or a few credits would buy them all.
    fn is_known(&self, caller: PublicKey) -> bool {
        let has_a_stake = |ledger: &Ledger| {
            let profile = ledger.profile();
            let least = profile.price(profile.sector_segments, profile.term_windows);
            ledger.answer(&BalanceOf(caller)).is_some_and(|balance| balance >= least)
                || ledger.answer(&StatusOf(caller)).flatten().is_some()
                || ledger.treasury() == caller
        };
        self.shared.is_verifier(&caller)
            || self.shared.head().is_some_and(|head| has_a_stake(&head.ledger))
    }

    /// What this caller's address counts for on a busy machine.
    fn weight_of(&self, caller: PublicKey) -> Weight {
        let counted = self.shared.weights.borrow().of(&caller);
        counted.max(self.vouches_for(caller).into())
    }

    /// Whether this caller has any stake. The answer holds for minutes, so it is no guess:
    /// until there is a ledger to ask, the nodes are those that we remember.
    fn vouches_for(&self, caller: PublicKey) -> bool {
        self.is_known(caller)
            || (self.shared.head().is_none() && self.shared.directory.contains(&caller))
    }

    /// Callers believe the first f+1 answers that agree, and ours and the liars' would be that many.
    /// If the ledger has gone on without us, f+1 honest verifiers have newer answers, so those get a
    /// head start. If it has only halted, it can still be read.
    async fn defer_if_unsure(&self) {
        let is_unsure = self.shared.health.borrow().may_be_left_behind(Instant::now());
        if is_unsure {
            sleep(self.shared.network.genesis().profile.slot().min(LONGEST_DEFERENCE)).await;
        }
    }

    /// The first thing that `look` finds in a head that is level. With no room to wait, it looks once.
    async fn wait_for<T>(
        &self,
        ration: &Ration,
        look: impl Fn(&Arc<Head>) -> Option<T>,
    ) -> Option<T> {
        let mut heads = self.shared.head.subscribe();
        if let Some(found) = self.shared.level_head().and_then(|head| look(&head)) {
            return Some(found);
        }
        let _places = (self.take_place(&ration.waiting)?, self.take_place(&self.prompt_calls)?);
        let found = async {
            loop {
                sleep(PAUSE_PER_PROMPT_CALL * self.prompt_calls.waiting() as u32).await;
                heads.mark_unchanged();
                match self.shared.level_head().map(|head| look(&head)) {
                    Some(Some(found)) => return found,
                    Some(None) => drop(heads.changed().await),
                    None => sleep(LEVEL_PAUSE).await,
                }
            }
        };
        timeout(LONG_POLL, found).await.ok()
    }

    /// The same, for a look that may need a sector's data roots from the disk. If that does not
    /// have them, the caller is told to ask again, and never that there are none.
    async fn wait_with_roots<T>(
        &self,
        ration: &Ration,
        sector: SectorId,
        look: impl Fn(&Ledger) -> Option<T>,
    ) -> Option<(T, Arc<Head>)> {
        let in_memory = |head: &Arc<Head>| {
            let found = look(&head.ledger);
            let need_not_wait = found.is_some() || head.ledger.page_needed_for(sector).is_some();
            need_not_wait.then(|| (found, head.clone()))
        };
        let (mut found, head) = self.wait_for(ration, in_memory).await?;
        if found.is_none() {
            let _waiting = self.take_place(&ration.waiting)?;
            let turn = ration.working.acquire().await;
            found = self.shared.with_roots(&head, sector).await.as_ref().and_then(look);
            drop(turn);
            if found.is_none() {
                sleep(BULKY_PAUSE).await;
            }
        }
        Some((found?, head))
    }

    fn take_place<'a>(&self, places: &'a Semaphore) -> Option<impl Drop + use<'a>> {
        places.try_acquire().inspect_err(|_| self.shared.metrics.turned_away.count("waits")).ok()
    }

    async fn work<T: Send + 'static>(
        &self,
        ration: &Ration,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let _turn = ration.working.acquire().await;
        self.shared.workers.answers.run(work).await
    }

    async fn endorse<T: Statement + Send + 'static>(
        &self,
        ration: &Ration,
        head: Arc<Head>,
        statement: T,
    ) -> Option<Endorsed<T>> {
        self.work(ration, move || Some(Endorsed { share: head.sign(&statement)?, statement })).await
    }
}

#[cfg(test)]
mod tests;
