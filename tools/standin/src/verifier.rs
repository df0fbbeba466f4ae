//! A verifier that reads its answers off the world.

use std::sync::Arc;
use std::time::SystemTime;

use commonware_cryptography::bls12381::primitives::group::Share;
use net::Router;
use protocol::calls::history::{HasBlock, ShowStamp};
use protocol::calls::lanes::{Commit, EndOfLane, Open, TermsOf};
use protocol::calls::question::{
    BalanceOf, ConfirmLease, Fate, LeaseConfirmation, LeaseOf, Locate, LossList, LossesOf, Now,
    Outcome, OutcomeOf, SectorList, SectorsOf, Time,
};
use protocol::calls::report::{CustodyOf, GetStatus, StatusOf};
use protocol::calls::tails::{BatchesOf, CertifyBatch, DataRootsOf, Tails, TailsOf, Uncertified};
use protocol::calls::verifier::{
    Certify, CertifyCommittee, CertifyFates, Collect, Endorsed, Fates, Parcel, ReadClock, Refused,
    Submit,
};
use protocol::threshold::SignatureShare;
use protocol::{Credits, Rejection, Statement};

use crate::{Conduct, Party, World};

#[derive(Clone)]
pub(crate) struct Seat {
    party: Party,
    share: Arc<Share>,
}

pub(crate) fn router(party: Party, share: Arc<Share>) -> Router<Seat> {
    Router::new(Seat { party, share })
        .route::<Now>(|Seat { party, .. }, _, _| async move {
            Some(party.when(|world| Some(Time { tick: world.tick, window: world.window })).await)
        })
        .route::<HasBlock>(|_, _, _| async { Some(true) })
        .route::<ShowStamp>(|_, _, ShowStamp(shown)| async { Some(shown) })
        .route::<ReadClock>(|Seat { party, .. }, _, _| async move {
            Some(party.when(|world| Some((SystemTime::now() - world.clocks_behind).into())).await)
        })
        .route::<BalanceOf>(|Seat { party, .. }, _, _| async move {
            let lying = party.conduct().await == Conduct::Lying;
            Some(if lying { Credits(13) } else { party.honestly(|world| world.balance).await })
        })
        .route::<StatusOf>(|Seat { party, .. }, _, StatusOf(node)| async move {
            Some(party.world.borrow().status_of(node))
        })
        .route::<CustodyOf>(|Seat { party, .. }, _, CustodyOf(id)| async move {
            Some(party.honestly(|world| world.custody_of(id)).await)
        })
        .route::<GetStatus>(|Seat { party, .. }, _, _| async move {
            Some(party.honestly(World::status).await)
        })
        .route::<LeaseOf>(|Seat { party, .. }, _, LeaseOf(key)| async move {
            Some(party.honestly(|world| world.leases.get(&key).copied()).await)
        })
        .route::<ConfirmLease>(|Seat { party, .. }, _, ConfirmLease(key)| async move {
            let (lease, window) =
                party.honestly(|world| (world.leases.get(&key).copied(), world.window)).await;
            Some(LeaseConfirmation { lease, window, ..LeaseConfirmation::default() })
        })
        .route::<Locate>(|Seat { party, .. }, _, Locate(id)| async move {
            let lying = party.conduct().await == Conduct::Lying;
            Some(if lying { None } else { party.honestly(|world| world.locate(id)).await })
        })
        .route::<LossesOf>(|Seat { party, .. }, _, _| async move {
            let sectors = party.honestly(|world| {
                world.lost.iter().map(|&id| (id, world.lost_segments(id))).collect()
            });
            Some(LossList { sectors: sectors.await, next: None })
        })
        .route::<SectorsOf>(|Seat { party, .. }, _, asked: SectorsOf| async move {
            if party.conduct().await == Conduct::Behind {
                return Some(SectorList { sectors: Vec::new(), next: None });
            }
            party.lag_behind_liars().await;
            let world = party.world.borrow();
            let owned = world.sectors.range(asked.from..).filter(|(_, it)| it.owner == asked.owner);
            Some(SectorList { sectors: owned.map(|(id, _)| *id).collect(), next: None })
        })
        .route::<Submit>(|Seat { party, .. }, _, Submit(transaction)| async move {
            let unknown = party.world.borrow().balance == Credits::ZERO;
            if party.conduct().await == Conduct::Lying || unknown {
                return Err(Rejection::UnknownAuthor);
            }
            party.world.send_modify(|world| world.offer(&transaction));
            Ok(())
        })
        .route::<OutcomeOf>(|Seat { party, .. }, _, asked: OutcomeOf| async move {
            if party.conduct().await == Conduct::Lying {
                return Some(Outcome::Rejected(Rejection::Expired));
            }
            party.lag_behind_liars().await;
            let outcome = party.when(|world| world.outcomes.get(&asked.id).copied()).await;
            Some(outcome.map_or_else(Outcome::Rejected, Outcome::Applied))
        })
        .route::<Certify>(|seat: Seat, _, asked: Certify| async move {
            if seat.party.conduct().await == Conduct::Lying {
                return Some(Err(Refused));
            }
            seat.party.lag_behind_liars().await;
            let verdict = seat.party.when(|world| {
                let saved = world.saved(asked.sector).filter(|it| it.segments() >= asked.segments);
                let sector = world.sectors.get(&asked.sector)?;
                let is_coming = sector.open
                    || world.locate(asked.sector).is_some_and(|it| it.segments >= asked.segments);
                saved.map(Ok).or((!is_coming).then_some(Err(Refused)))
            });
            Some(verdict.await.map(|saved| seat.endorse(saved)))
        })
        .route::<CertifyBatch>(|seat: Seat, _, asked: CertifyBatch| async move {
            if seat.party.conduct().await == Conduct::Lying {
                return Some(Err(Uncertified::Refused));
            }
            seat.party.lag_behind_liars().await;
            let verdict = seat.party.when(|world| world.saved_batch(asked)).await;
            Some(verdict.map(|saved| seat.endorse(saved)))
        })
        .route::<Commit>(|seat: Seat, _, Commit(batches)| async move {
            let last = batches.last().expect("the relay sends some").header.statement;
            Ok(seat.endorse(seat.party.when(|world| world.locked(last.lane, last.index)).await))
        })
        .route::<Open>(|Seat { party, .. }, _, open: Open| async move {
            let protocol::Locked { lane, chain, .. } = open.lock.statement;
            party.world.send_modify(|world| {
                let node = world.sectors[&lane.sector].nodes[usize::from(open.seat)].key;
                world.opened.entry((lane, chain.batches - 1)).or_default().insert(node);
            });
            Ok(())
        })
        .route::<TermsOf>(|Seat { party, .. }, _, TermsOf(lane)| async move {
            Some(party.honestly(|world| world.terms_of(lane)).await)
        })
        .route::<EndOfLane>(|Seat { party, .. }, _, EndOfLane(lane)| async move {
            Some(party.when(|world| world.end_of(lane)).await)
        })
        .route::<BatchesOf>(|Seat { party, .. }, _, asked: BatchesOf| async move {
            let listed = party.honestly(|world| {
                let mut listed = world.batches_of(asked.sector, asked.segment)?;
                listed.batches.retain(|it| listed.is_complete || Some(it.hash) != world.unreported);
                Some(listed)
            });
            Some(listed.await)
        })
        .route::<TailsOf>(|Seat { party, .. }, _, _| async move {
            party
                .when(|world| {
                    Some(Some(Tails { seal: Some(world.profile.seal), ..Tails::default() }))
                })
                .await
        })
        .route::<DataRootsOf>(|Seat { party, .. }, _, DataRootsOf(id)| async move {
            let roots = party.honestly(|world| {
                let sector = world.sectors.get(&id).filter(|it| !it.batches.is_empty())?;
                let has_tail = world.sealed_segments(sector) < sector.roots.len();
                (sector.open || has_tail).then(|| sector.roots.clone())
            });
            Some(roots.await)
        })
        .route::<Collect>(|Seat { party, .. }, _, asked: Collect| async move {
            let parcel = party.when(|world| {
                world.demands.contains(&(asked.sector, asked.segment)).then_some(())?;
                let sector = world.sectors.get(&asked.sector)?;
                let bytes = sector.segments.get(asked.segment as usize)?.clone();
                Some(Parcel { bytes, roots: sector.roots.clone() })
            });
            Some(parcel.await)
        })
        .route::<CertifyFates>(|seat: Seat, _, asked: CertifyFates| async move {
            let statement = seat.party.honestly(|world| {
                let fate = |sector| world.locate(sector).map_or(Fate::Released, |_| Fate::Keep);
                Fates {
                    nonce: asked.nonce,
                    epoch: world.committee.epoch,
                    window: world.window,
                    fates: asked.question.0.iter().map(|&id| (id, fate(id.sector))).collect(),
                }
            });
            Some(seat.endorse(statement.await))
        })
        .route::<CertifyCommittee>(|seat: Seat, _, _| async move {
            let mut committee = seat.party.when(|world| Some(world.committee.clone())).await;
            if seat.party.conduct().await == Conduct::Lying {
                committee.epoch += 100;
            }
            Some(seat.endorse(committee))
        })
}

impl Seat {
    fn endorse<T: Statement>(&self, statement: T) -> Endorsed<T> {
        let share = SignatureShare::new(&statement, &self.party.network, &self.share);
        Endorsed { statement, share }
    }
}
