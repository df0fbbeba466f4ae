//! Any bytes as any call or reply. A test in `tools/xtask` fails for a call that is not named here.
//! Questions go on to a ledger, and pulses to a verifier's rounds.

#![no_main]

mod lived_in;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use fuzz::decode;
use ledger::{Answers, Ledger, PageId};
use lived_in::WORLD;
use node::GetVitals;
use protocol::Call;
use protocol::calls::history::{HasBlock, ShowStamp};
use protocol::calls::{
    directory::*, faults::*, lanes::*, node::*, question::*, release::*, report::*, tails::*,
    traffic::*, verifier::*, witness::*,
};
use verifier::inspect::{Decode, DecodePad, Hail};
use verifier::lanes::Commits;
use verifier::resume::NotRestored;
use verifier::rounds::{OpenRound, Progress, Pulse, Rounds, Task};
use verifier::state::{AncestorOf, Digest, FetchParts, ListCheckpoints};

const CALLS: &[fn(&[u8])] = &[
    challenge,
    pulses,
    certify,
    call::<Read>,
    call::<LabRead>,
    call::<ListRoots>,
    call::<ListBatches>,
    call::<ListCertified>,
    call::<ListHeaders>,
    call::<ListHeldRoots>,
    call::<FindReplicas>,
    call::<ListNodes>,
    call::<ListStandby>,
    call::<FetchSealed>,
    call::<FetchOnBehalf>,
    call::<Submit>,
    call::<CertifyCommittee>,
    call::<HasLostHistory>,
    call::<Collect>,
    call::<CallBack>,
    call::<AncestorOf>,
    call::<NotRestored>,
    call::<ReadHeight>,
    call::<HasBlock>,
    call::<ShowStamp>,
    call::<Dial>,
    call::<LacksShare>,
    call::<ListAwaited>,
    call::<ReadClock>,
    call::<GetRelease>,
    call::<Decode>,
    call::<DecodePad>,
    call::<Hail>,
    call::<GetVitals>,
    call::<GetTraffic>,
    call::<ListCheckpoints>,
    call::<FetchParts>,
    |part| drop(decode::<BTreeMap<PageId, Digest>>(part)),
    question::<Now>,
    question::<OutcomeOf>,
    question::<BalanceOf>,
    question::<Locate>,
    question::<SectorsOf>,
    question::<DirectoryChanges>,
    question::<EndOfRepair>,
    question::<RepairsFor>,
    question::<RedeemableBy>,
    question::<Keeps>,
    question::<RosterOf>,
    question::<FateOf>,
    question::<RolesOf>,
    question::<WantedFrom>,
    question::<LossesOf>,
    question::<IsDecoded>,
    question::<GetStatus>,
    question::<StatusOf>,
    question::<ReleaseOf>,
    question::<NodeReleases>,
    question::<RulesInForce>,
    question::<VerdictsOf>,
    question::<LeaseOf>,
    question::<UnheededBefore>,
    question::<ConfirmLease>,
    question::<FaultsOf>,
    question::<RecentWindows>,
    question::<HistoryOf>,
    question::<CustodyOf>,
    call::<CertifyFates>,
    call::<MaskBatch>,
    call::<FreePads>,
    call::<FreePadsBySeal>,
    call::<ExpectLane>,
    commit,
    call::<Open>,
    call::<OpenAndCertify>,
    call::<AwaitEvidence>,
    call::<ShowLock>,
    call::<KeepReceipt>,
    call::<RecallLane>,
    question::<TermsOf>,
    question::<EndOfLane>,
    question::<StrandedAt>,
    call::<SealSoon>,
    call::<FetchPad>,
    call::<FetchPadOnBehalf>,
    certify_batch,
    question::<TailsOf>,
    question::<BatchesOf>,
    question::<DataRootsOf>,
    call::<RecallMark>,
];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some((&which, bytes)) = input.split_first() {
        CALLS[usize::from(which) % CALLS.len()](bytes);
    }
});

fn call<C: Call>(bytes: &[u8]) {
    decode::<C>(bytes);
    decode::<C::Reply>(bytes);
}

/// A node's key is also tried in front of the bytes, since the fuzzer would not guess one.
fn question<Q: Question>(bytes: &[u8])
where
    Ledger: Answers<Q>,
{
    call::<Q>(bytes);
    for bytes in [bytes, &[&WORLD.node(1).id.0, bytes].concat()] {
        decode::<Q>(bytes).map(|question| WORLD.ledger.answer(&question));
    }
}

fn challenge(bytes: &[u8]) {
    call::<Challenge>(bytes);
    let Some(mut proof) = decode::<Proof>(bytes) else { return };
    let summons = WORLD.summonses(WORLD.next_slot()).swap_remove(1);
    proof.round = summons.challenge.round;
    proof.openings.resize(summons.commitments.len(), None);
    let bad = verifier::check_proof(&WORLD.ledger.layout(), &summons, &proof).unwrap();
    assert_eq!(bad.len(), proof.openings.len(), "a made-up opening passed");
}

fn certify(bytes: &[u8]) {
    call::<Certify>(bytes);
    decode(bytes).map(|asked| WORLD.ledger.saved(&asked));
}

fn certify_batch(bytes: &[u8]) {
    call::<CertifyBatch>(bytes);
    decode(bytes).map(|asked| WORLD.ledger.saved_batch(&asked));
}

fn commit(bytes: &[u8]) {
    call::<Commit>(bytes);
    let checked = decode(bytes).map(|commit| Commits::check(&WORLD.ledger, &commit));
    assert!(checked.is_none_or(|it| it.is_err()), "a made-up signature passed");
}

fn pulses(bytes: &[u8]) {
    call::<Pulse>(bytes);
    let Some(pulses) = decode::<Vec<(u8, u8, Pulse)>>(bytes) else { return };
    let (ledger, mut now) = (&WORLD.ledger, Instant::now());
    let mut rounds = Rounds::new(ledger.profile(), ledger.committee(), 0, 0, now);
    rounds.handle_ledger(
        now,
        Progress::of(ledger, 0),
        ledger.rounds().map(|round| OpenRound::of(round, 0)),
    );
    for (wait, seat, pulse) in pulses {
        now += Duration::from_millis(10) * wait.into();
        rounds.handle_pulse(now, seat.into(), &pulse);
        for task in rounds.poll_tasks(now) {
            if let Task::Combine { opened, shares } = task {
                assert_eq!(ledger.genesis().key.combine(&opened, &shares, 3), None);
            }
        }
    }
}
