//! The calls by which a batch in a lane gets its lock certificate and its receipt.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use daemon::lock;
use protocol::calls::lanes::{Commit, LaneError, Open, OpenAndCertify};
use protocol::calls::tails::{CertifyBatch, Uncertified};
use protocol::calls::verifier::Endorsed;
use protocol::threshold::SignatureShare;
use protocol::{Locked, PublicKey, Saved, SectorId, Statement};
use serde::Serialize;
use tokio::sync::OnceCell;
use tokio::time::sleep;

use super::ration::Ration;
use super::{Desk, LONG_POLL};
use crate::lanes::{Commits, GenuineLock, unclosed};
use crate::shared::Head;
use crate::votes;

/// Calls for consecutive batches may overtake each other, so a gap is reported only after this long.
const REORDERING: Duration = Duration::from_millis(200);
const MAX_CACHED: usize = 8192;

/// A batch's three nodes and its owner ask for the same shares, and show one lock certificate.
#[derive(Default)]
pub(super) struct Caches {
    shares: Cache<SignatureShare>,
    locks: Cache<Result<GenuineLock, LaneError>>,
}

type Cache<T> = Mutex<HashMap<blake3::Hash, Arc<OnceCell<T>>>>;

fn cell<T>(cache: &Cache<T>, key: &impl Serialize) -> Arc<OnceCell<T>> {
    let key = blake3::hash(&codec::encode(key));
    let mut cells = lock(cache);
    if cells.len() == MAX_CACHED {
        cells.clear();
    }
    cells.entry(key).or_default().clone()
}

pub(super) async fn commit(
    desk: Arc<Desk>,
    caller: PublicKey,
    call: Commit,
) -> Result<Endorsed<Locked>, LaneError> {
    let (shared, ration, began) = (&desk.shared, desk.ration(caller), Instant::now());
    let lane = call.0.first().ok_or(LaneError::Invalid)?.header.statement.lane;
    let opened = || {
        let head = shared.seated_head()?;
        unless_pending(unclosed(&head.ledger, lane).map(|_| head.clone()))
    };
    let head =
        desk.wait_in_lane(&ration, lane.sector, opened).await.ok_or(LaneError::Pending)??;
    let commits = desk.work_in_lane(&ration, move || Commits::check(&head.ledger, &call)).await?;
    let locked = || match shared
        .step_in_lanes(|voter, head| voter.handle_commits(Instant::now(), &head.ledger, &commits))?
    {
        (Err(LaneError::Behind { .. }), _) if began.elapsed() < REORDERING => None,
        (locked, head) => unless_pending(locked.map(|locked| (locked, head))),
    };
    let (statement, head) =
        desk.wait_in_lane(&ration, lane.sector, locked).await.ok_or(LaneError::Pending)??;
    desk.endorse_once_synced(&ration, head, statement).await.ok_or(LaneError::Abstains)
}

pub(super) async fn open_and_certify(
    desk: Arc<Desk>,
    caller: PublicKey,
    OpenAndCertify(call): OpenAndCertify,
) -> Result<Endorsed<Saved>, LaneError> {
    let asked = count_openings(&desk, caller, call).await?;
    let outcome = certify_batch(desk, caller, asked).await.ok_or(LaneError::Pending)?;
    outcome.map_err(|_| LaneError::Frozen)
}

pub(super) async fn open(desk: Arc<Desk>, caller: PublicKey, call: Open) -> Result<(), LaneError> {
    count_openings(&desk, caller, call).await.map(drop)
}

/// Returns the batch that they are for.
async fn count_openings(
    desk: &Desk,
    caller: PublicKey,
    call: Open,
) -> Result<CertifyBatch, LaneError> {
    let (arrived, shared, ration) = (Instant::now(), &desk.shared, desk.ration(caller));
    let (network, certificate) = (shared.network.genesis().key, call.lock.clone());
    let locked = certificate.statement;
    let challenge = || unless_pending(shared.lanes.step(|voter| voter.first_challenge(&locked)));
    let challenge = desk
        .wait_in_lane(&ration, locked.lane.sector, challenge)
        .await
        .ok_or(LaneError::Pending)??;
    challenge.check_sender(&caller, call.seat)?;
    let asked = challenge.batch();
    // The turn comes first, or a caller with a long queue would hold up the others at the cache.
    let _turn = ration.working.acquire().await;
    let head = shared.head().ok_or(LaneError::Pending)?;
    let check = GenuineLock::check_among(&shared.workers.certificates, &head.ledger, certificate);
    let genuine = cell(&desk.lanes.locks, &call.lock).get_or_init(|| check).await.clone()?;
    let check = move || {
        let passed = challenge.check(&network, genuine, &call);
        passed.map_err(|why| (why, challenge.accusation(&network, &caller, &call).map(Box::new)))
    };
    let passed = shared.workers.lanes.run(check).await.map_err(|(why, accusation)| {
        shared.metrics.misses.count("openings");
        if let Some((vote, head)) = accusation.zip(shared.seated_head()) {
            votes::submit(&head, shared.network.key(), *vote);
        }
        why
    })?;
    let counted =
        shared.step_in_lanes(|voter, head| voter.handle_passed(arrived, &head.ledger, &passed));
    if counted.ok_or(LaneError::Pending)?.0? {
        shared.lanes.vote_soon();
    }
    Ok(asked)
}

pub(super) async fn certify_batch(
    desk: Arc<Desk>,
    caller: PublicKey,
    call: CertifyBatch,
) -> Option<Result<Endorsed<Saved>, Uncertified>> {
    let (shared, ration) = (&desk.shared, desk.ration(caller));
    let outcome = || {
        let head = shared.seated_head()?;
        let outcome = match head.ledger.saved_batch(&call) {
            Some(last_word) => shared.level_head().map(|_| last_word),
            None => shared.lanes.step(|voter| voter.saved(&call)).map(Ok),
        };
        outcome.zip(Some(head))
    };
    let (statement, head) = match desk.wait_in_lane(&ration, call.sector, outcome).await? {
        (Ok(saved), head) => (saved, head),
        (Err(reason), _) => return Some(Err(reason)),
    };
    desk.endorse_once_synced(&ration, head, statement).await.map(Ok)
}

fn unless_pending<T>(outcome: Result<T, LaneError>) -> Option<Result<T, LaneError>> {
    Some(outcome).filter(|it| !matches!(it, Err(LaneError::Pending)))
}

impl Desk {
    /// The first thing that `look` finds, as the ledger and this sector's lane move on.
    async fn wait_in_lane<T>(
        &self,
        ration: &Ration,
        sector: SectorId,
        look: impl Fn() -> Option<T>,
    ) -> Option<T> {
        let (mut heads, began, mut places) = (self.shared.head.subscribe(), Instant::now(), None);
        while began.elapsed() < LONG_POLL {
            let progress = self.shared.lanes.progress(sector);
            if let Some(found) = look() {
                return Some(found);
            }
            if places.is_none() {
                places =
                    Some((self.take_place(&ration.waiting)?, self.take_place(&self.prompt_calls)?));
            }
            tokio::select! {
                () = progress => {}
                _ = heads.changed() => {}
                () = sleep(REORDERING) => {}
            }
        }
        None
    }

    async fn endorse_once_synced<T: Statement + Clone + Send + 'static>(
        &self,
        ration: &Ration,
        head: Arc<Head>,
        statement: T,
    ) -> Option<Endorsed<T>> {
        // Each committee has other shares of the key.
        let key = (head.ledger.committee().epoch, T::KIND, &statement);
        let (share, to_sign) = (cell(&self.lanes.shares, &key), statement.clone());
        let sign = async {
            let _turn = ration.working.acquire().await;
            let sign = || self.shared.workers.lanes.run(move || head.sign(&to_sign).ok_or(()));
            share.get_or_try_init(sign).await.ok().copied()
        };
        let (share, ()) = tokio::join!(sign, self.shared.lanes.synced());
        Some(Endorsed { statement, share: share? })
    }

    async fn work_in_lane<T: Send + 'static>(
        &self,
        ration: &Ration,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let _turn = ration.working.acquire().await;
        self.shared.workers.lanes.run(work).await
    }
}
