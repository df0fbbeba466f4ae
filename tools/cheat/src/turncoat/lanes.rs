//! A lying verifier in lanes. It signs every fork, checks no opening, and hides what it has signed.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use daemon::lock;
use net::Router;
use proof::{Batch, Commitment, DataRoot};
use protocol::calls::lanes::{Commit, LaneError, Open, OpenAndCertify, SignedBatch};
use protocol::calls::tails::{CertifyBatch, Uncertified};
use protocol::calls::verifier::Endorsed;
use protocol::threshold::SignatureShare;
use protocol::{
    BatchHeader, Chain, Committed, LaneBatch, LaneId, LaneTerms, Locked, LockedBatches,
    PlacedBatch, REPLICAS, Saved, SectorId, Statement, Tick, Vote,
};

use super::{Plot, Shared, Treachery};

const LOOK_PAUSE: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Lanes {
    heard: HashMap<(SectorId, PlacedBatch), Heard>,
    /// When it last voted in each.
    voted: BTreeMap<LaneId, Tick>,
}

struct Heard {
    terms: Arc<LaneTerms>,
    header: BatchHeader,
    commits: [Option<Committed>; REPLICAS],
}

impl Heard {
    fn all_commits(&self) -> Option<[Committed; REPLICAS]> {
        let [first, second, third] = self.commits;
        Some([first?, second?, third?])
    }
}

pub(super) fn routes(router: Router<Shared>) -> Router<Shared> {
    router
        .route::<Commit>(|plot: Shared, _, Commit(batches)| async move {
            let last = batches.last().ok_or(LaneError::Invalid)?;
            until(&plot, |plot| plot.lock_share(last)).await
        })
        .route::<Open>(|_, _, _| async { Ok(()) })
        .route::<OpenAndCertify>(|plot: Shared, _, OpenAndCertify(open)| async move {
            let share = until(&plot, |plot| plot.receipt_share(plot.batch_of(&open)?)).await;
            share.map_err(|_| LaneError::Frozen)
        })
        .route::<CertifyBatch>(|plot: Shared, _, asked| async move {
            Some(until(&plot, |plot| plot.receipt_share(asked)).await)
        })
}

async fn until<T>(plot: &Shared, look: impl Fn(&mut Plot) -> Option<T>) -> T {
    loop {
        if let Some(found) = look(&mut lock(plot)) {
            return found;
        }
        tokio::time::sleep(LOOK_PAUSE).await;
    }
}

impl Plot {
    fn lock_share(&mut self, signed: &SignedBatch) -> Option<Result<Endorsed<Locked>, LaneError>> {
        match self.turncoat.treachery {
            Treachery::Withholds => return None,
            Treachery::Abstains => return Some(Err(LaneError::Behind { next: 0 })),
            Treachery::FalseDigests => return Some(Err(LaneError::Frozen)),
            _ => {}
        }
        let header @ BatchHeader { lane, index, batch, is_last, .. } = signed.header.statement;
        let terms = self.ledger.lane(lane)?.terms.clone();
        let heard = self.lanes.heard.entry((lane.sector, lane.place(batch)));
        let heard = heard.or_insert(Heard { terms: terms.clone(), header, commits: [None; _] });
        for commit in &signed.commits {
            heard.commits[terms.seat_of(&commit.author)?] = Some(commit.statement);
        }
        let chain = Chain {
            batches: index + 1,
            end_page: batch.end_page(),
            is_last,
            headers: header.hash(),
            commitments: heard.all_commits()?.map(|it| it.hash()),
        };
        self.endorse(terms.locked(chain)).map(Ok)
    }

    fn batch_of(&self, open: &Open) -> Option<CertifyBatch> {
        let Locked { lane, chain, .. } = open.lock.statement;
        let is_opened =
            |Heard { header, .. }: &Heard| header.lane == lane && header.hash() == chain.headers;
        let (&(sector, placed), _) = self.lanes.heard.iter().find(|(_, it)| is_opened(it))?;
        Some(CertifyBatch { sector, placed })
    }

    fn receipt_share(&self, asked: CertifyBatch) -> Option<Result<Endorsed<Saved>, Uncertified>> {
        if self.turncoat.treachery == Treachery::FalseDigests {
            return Some(Err(Uncertified::Refused));
        }
        let heard = self.lanes.heard.get(&(asked.sector, asked.placed))?;
        let BatchHeader { batch, is_last, .. } = heard.header;
        let commitments = heard.all_commits()?.map(|it| it.commitment);
        self.endorse(heard.terms.saved(&LaneBatch { batch, is_last, commitments })).map(Ok)
    }

    /// One that equivocates passes its share off as that of another seat.
    fn endorse<T: Statement>(&self, statement: T) -> Option<Endorsed<T>> {
        let mut share =
            SignatureShare::new(&statement, &self.ledger.genesis().key, self.share.as_ref()?);
        share.index ^= u32::from(self.turncoat.treachery == Treachery::Equivocates);
        self.count_in_lanes(T::KIND);
        Some(Endorsed { statement, share })
    }

    /// Its tip is empty whatever it has signed, or has a batch that it has made up.
    pub(super) fn vote_in_lanes(&mut self) {
        let (ledger, treachery) = (self.ledger.clone(), self.turncoat.treachery);
        let now = ledger.time().tick;
        let withholds = matches!(treachery, Treachery::Withholds | Treachery::WithholdsTips);
        for lane in ledger.lanes().filter(|_| !withholds) {
            let (id, invents) = (lane.terms.id, treachery == Treachery::Equivocates);
            if (lane.is_frozen || invents) && self.lanes.voted.insert(id, now) != Some(now) {
                let invented = invents.then(|| self.invent(&lane.terms, lane.chain)).flatten();
                let advance = invented.clone().map(|it| Vote::Advance(id, it));
                self.vote([Vote::Tip(id, invented)].into_iter().chain(advance).collect());
                self.count_in_lanes("tip");
            }
        }
    }

    fn invent(&self, terms: &LaneTerms, after: Chain) -> Option<LockedBatches> {
        let batch = Batch { first_page: after.end_page, pages: 1, hash: DataRoot([7; 32]) };
        let batch = LaneBatch { batch, is_last: true, commitments: [Commitment([7; 32]); _] };
        let layout = proof::Layout::new(terms.seal.segment_bytes()).ok()?;
        let locked = terms.locked(after.then(terms.id, &layout, &batch)?);
        Some(LockedBatches {
            first: after.batches,
            batches: vec![batch],
            lock: self.endorse(locked)?.share.signature,
        })
    }

    fn count_in_lanes(&self, kind: &'static str) {
        self.lane_votes.get_or_create(&[("kind", kind)]).inc();
    }
}
