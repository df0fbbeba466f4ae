//! Well-signed transactions with any contents, from everyone, between slots. The books must balance.

#![no_main]

mod lived_in;

use arbitrary::Arbitrary;
use fuzz::Damage;
use lived_in::world::{World, data_roots, key, payer, sealed_roots, treasury, verifier};
use lived_in::{NODES, WORLD};
use protocol::calls::question::{SeatBits, Unheeded};
use protocol::*;

const MAX_STEPS: usize = 24;

#[derive(Arbitrary, Debug)]
enum Step {
    Slot,
    Checks,
    Repairs,
    Tips,
    Seals,
    /// One of [`actions`], perhaps damaged, and perhaps from another author.
    Send {
        which: u8,
        numbers: Numbers,
        damage: Option<Damage>,
        author: Option<u8>,
    },
}

#[derive(Arbitrary, Debug, Clone, Copy)]
struct Numbers {
    who: u8,
    sector: u8,
    small: [u8; 2],
    large: u64,
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step>| {
    let mut world = WORLD.clone();
    world.conduct.resize(NODES as usize + MAX_STEPS, WORLD.conduct[1]);
    for step in steps.into_iter().take(MAX_STEPS) {
        match step {
            Step::Slot => world.slot(),
            Step::Checks => world.pass_checks(),
            Step::Repairs => world.commit_repairs(),
            Step::Tips => world.give_tips(),
            Step::Seals => world.seal_all_but(&[]),
            Step::Send { which, numbers, damage, author } => {
                let all = actions(&world, numbers);
                let pick = |index: u8| &all[usize::from(index) % all.len()];
                let (author, action) = (&pick(author.unwrap_or(which)).0, &pick(which).1);
                if let Some(action) = damage.map_or(Some(action.clone()), |it| it.to_value(action))
                {
                    let transaction = world.sign(author, action);
                    world.block(&[transaction]);
                }
            }
        }
    }
    world.ledger.assert_invariants();
});

/// Every kind of action, with an author who may ask for it.
fn actions(
    world: &World,
    Numbers { who, sector, small, large }: Numbers,
) -> Vec<(SecretKey, Action)> {
    let (who, sector) = (u32::from(who) % (NODES + 2), SectorId(u64::from(sector % 8)));
    let (own, operator, voter) = (key("node", who), key("operator", who), key("verifier", who % 4));
    let (node, to, amount) = (own.public(), operator.public(), Credits(large));
    let ([first, end], count) = (small.map(|it| u32::from(it % 6)), large as u32);
    let replica = ReplicaId { sector, number: first };
    let offer = NodeOffer { address: "there:2".into(), capacity_segments: large };
    let newcomer = key("node", NODES + first);
    let consent = Signed::new(Consent { operator: to }, &world.ledger.genesis().key, &newcomer);
    let (region, lease) = (format!("region {end}"), LeaseId(end.into()));

    let open: Vec<_> = world.ledger.rounds().collect();
    let round = open[first as usize % open.len()].opened.round;
    let listed = [Miss::Openings, Miss::Excused][usize::from(small[1] >> 7)](vec![count]);
    let unlisted = if small[1] & 0x40 == 0 { Miss::Silent } else { Miss::Unheard };
    let misses = vec![(NodeId(end), listed), (NodeId(count), unlisted)];
    let report = Vote::Report {
        round,
        beacon: world.beacon(round),
        clock: UnixTime(large),
        misses: (end > 0).then_some(misses),
    };
    let scopes = [
        Scope::Repair,
        Scope::Service,
        Scope::Backlog,
        Scope::Demand,
        Scope::Recheck,
        Scope::Retired,
        Scope::Seal,
        Scope::Pad,
    ];
    let scope = scopes[usize::from(small[1] >> 3) % scopes.len()];
    let serial = world.ledger.inspection(scope, replica).map_or(large, |asked| asked.serial);
    let finding = [Finding::Sound, Finding::Forged, Finding::Undelivered][count as usize % 3];
    let pad = PadId(end);
    let seal = world.ledger.profile().seal;
    let batch = proof::Batch { first_page: end, pages: count % 8, hash: data_roots(1)[0] };
    let lane = LaneId { sector, segment: first };
    let commitments = [proof::Commitment([small[0]; 32]); REPLICAS];
    let batches = vec![LaneBatch { batch, is_last: small[0] >= 192, commitments }];
    let genuine = world.locked(lane, &batches);
    let invented = LockedBatches { first: count, batches, lock: world.beacon(round) };
    let locked = genuine.unwrap_or(invented);
    let stored = Vec::from_iter(locked.batches.iter().map(|it| StoredBatch {
        batch: it.batch,
        commitment: it.commitments[0],
        is_unopened: first > 0,
    }));
    let statement = Locked { lane, epoch: 0, chain: Chain { batches: count, ..Chain::EMPTY } };
    let lock = Certified { statement, signature: locked.lock };
    let saved = Saved {
        sector,
        owner: payer().public(),
        segment_bytes: seal.segment_bytes() as u32,
        contents: Contents::Batch(lane.place(batch)),
        replicas: commitments.map(|commitment| SavedReplica {
            node,
            number: first,
            commitment,
            form: Form::Masked,
        }),
        ends: Window(count),
        contacts: Vec::new(),
    };
    let receipt = Certified { signature: world.network_signature(&saved), statement: saved }.into();
    let journal = Vote::Journal { id: end.into(), replaces: (first > 0).then_some(first.into()) };
    let commit = SealCommit { replica, segment: end, root: sealed_roots(1)[0] };
    vec![
        (treasury(), Action::Issue { to, amount }),
        (
            treasury(),
            Action::AdmitOperator {
                operator: to,
                name: region.clone(),
                region: region.clone(),
                nodes: count,
            },
        ),
        (treasury(), Action::NameTreasury(to)),
        (operator.clone(), Action::AcceptTreasury),
        (treasury(), Action::ReplaceVerifier { old: voter.public(), new: verifier(end) }),
        (treasury(), Action::CancelReplacement),
        (treasury(), Action::ChangeSeal(seal::Params::RIG)),
        (payer(), Action::Transfer { to, amount }),
        (payer(), Action::OpenSector { term_windows: count }),
        (payer(), Action::CloseSector(sector)),
        (payer(), Action::AwaitPads(sector)),
        (
            payer(),
            Action::OpenSectorAvoiding { term_windows: count, nodes: vec![node], region_of: None },
        ),
        (
            payer(),
            Action::OpenSectorAvoiding {
                term_windows: count,
                nodes: vec![],
                region_of: Some(node),
            },
        ),
        (payer(), Action::Demand { sector, segment: first }),
        (payer(), Action::Renew { sector, ends: Window(count) }),
        (payer(), Action::TakeLease { lease, after: (first > 0).then_some(LeaseId(first.into())) }),
        (payer(), Action::KeepLease(lease)),
        (payer(), Action::AwaitLease),
        (
            payer(),
            Action::StopHeeding {
                lease,
                unheeded: Unheeded { since: protocol::Tick(large), seats: SeatBits(large) },
            },
        ),
        (payer(), Action::RenounceLeeway { lease, since: protocol::Tick(large) }),
        (
            operator.clone(),
            Action::RegisterNode { consent, region, offer: offer.clone(), stake: amount },
        ),
        (operator.clone(), Action::Stake { node, amount }),
        (operator.clone(), Action::Withdraw { node }),
        (operator.clone(), Action::AnnounceMaintenance { node, windows: count }),
        (operator, Action::Leave { node }),
        (treasury(), Action::Evict { node }),
        (own.clone(), Action::Redeem(vec![replica; end as usize])),
        (own.clone(), Action::Offer(offer)),
        (own.clone(), Action::CommitRepair { replica, roots: sealed_roots(end) }),
        (own.clone(), Action::DeclineRepair(replica)),
        (own.clone(), Action::AbandonRepair { replica, held: SegmentSet::first(end) }),
        (own.clone(), Action::OfferSegments { sector, segments: (first..end).collect() }),
        (own.clone(), Action::Demand { sector, segment: first }),
        (own.clone(), Action::ReportDamage { replica, segments: (first..end).collect() }),
        (own.clone(), Action::OfferPad { pad, seal, root: data_roots(1)[0] }),
        (own.clone(), Action::WithdrawPad(pad)),
        (own.clone(), Action::CommitSeals(vec![commit; 1 + usize::from(small[0] >> 7)])),
        (payer(), Action::RetiredAppend),
        (payer(), Action::RetiredCompletion),
        (payer(), Action::OpenLane { lane, lease: (end > 0).then_some(lease) }),
        (payer(), Action::Freeze(lane)),
        (own.clone(), Action::ListLocked { batches: stored.clone(), lock: lock.into() }),
        (own.clone(), Action::ListStored { lane, batches: stored }),
        (payer(), Action::ListReceipted { lane, batches: locked.batches.clone(), receipt }),
        (treasury(), Action::CloseStranded(sector)),
        (voter.clone(), Action::Vote(Vote::FalseCopy(lane, small[0] % 4))),
        (voter.clone(), Action::Vote(Vote::Advance(lane, locked.clone()))),
        (voter.clone(), Action::Vote(Vote::Tip(lane, (count > 0).then_some(locked)))),
        (voter.clone(), Action::Vote(journal)),
        (own.clone(), Action::AnnounceRelease(Release::current())),
        (own, Action::GiveUp(vec![replica; end as usize])),
        (voter.clone(), Action::Vote(report)),
        (voter.clone(), Action::Vote(Vote::Cutoff(round))),
        (voter.clone(), Action::Vote(Vote::Inspected { scope, replica, serial, finding })),
        (voter, Action::Vote(Vote::Started(large))),
    ]
}
