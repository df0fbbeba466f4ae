//! A small record that keeps every promise, and for each checker a way to spoil it.

use std::collections::BTreeSet;
use std::ops::Range;

use proof::{Batch, Commitment, DataRoot, SectorRoot};
use protocol::calls::report::Verdict;
use protocol::{
    Contents, Credits, Form, PlacedBatch, PublicKey, Saved, SavedReplica, SectorId, Window,
};

use super::{PROMISES, check};
use crate::content::digest;
use crate::harm::{Ailment, Disaster, Harm, Member, Trouble};
use crate::record::*;
use crate::{Content, Recorder};

const OLD: Content = Content { seed: 1, size_bytes: 100 };
const NEW: Content = Content { seed: 2, size_bytes: 100 };
const ALWAYS: Range<u64> = 0..u64::MAX;

fn key(number: u8) -> PublicKey {
    PublicKey([number; 32])
}

fn write(at_ms: u64, content: Option<Content>, outcome: Outcome) -> Write {
    Write { during: at_ms..at_ms + 1, key: "file".into(), content, outcome }
}

fn read(at_ms: u64, got: Got) -> Read {
    Read { during: at_ms..at_ms + 1, key: "file".into(), got }
}

fn bytes(content: Content, sent: Range<u64>, whole: bool) -> Got {
    let (size_bytes, digest) = (sent.end - sent.start, digest(&content.slice(sent)));
    Got::Bytes { range: ALWAYS, size_bytes, digest, whole }
}

fn all_of(content: Content) -> Got {
    bytes(content, 0..100, true)
}

/// Each replica is a node and its number.
fn receipt(replicas: [(u8, u32); 3]) -> Got {
    let replicas = replicas.map(|(node, number)| SavedReplica {
        node: key(node),
        number,
        commitment: Commitment([number as u8; 32]),
        form: Form::Sealed,
    });
    let (sector, owner, data_root, ends) = (SectorId(0), key(9), SectorRoot([0; 32]), Window(9));
    let saved = Saved {
        sector,
        owner,
        segment_bytes: 1,
        contents: Contents::Segments { count: 1, data_root },
        replicas,
        ends,
        contacts: Vec::new(),
    };
    Got::Receipt { of: Some(OLD), version: 0, certificates: vec![saved] }
}

/// `OLD` is saved at time 10, and four nodes pass five windows of 10 s.
fn sound() -> Record {
    let profile = protocol::Profile { window_slots: 6, ..rig::small_profile() };
    let recorder = Recorder::new(profile, (0..4).map(key).collect(), 4);
    let mut record = recorder.with(|record| record.clone());
    record.writes.push(write(10, Some(OLD), Outcome::Saved));
    record.reads.push(read(5, Got::Absent));
    record.reads.push(read(15, receipt([(0, 0), (1, 1), (2, 2)])));
    record.reads.push(read(16, receipt([(0, 0), (1, 1), (3, 3)])));
    record.reads.push(read(17, bytes(OLD, 0..40, false)));
    for window in (0..5).map(Window) {
        let at_ms = u64::from(window.0) * 10_000;
        let nodes = vec![Holding { segments: 2, replicas: 2, ..Holding::default() }; 4];
        record.statuses.push(Status {
            during: at_ms..at_ms,
            window,
            under_replicated: 0,
            masked_bytes: 0,
            nodes,
        });
        let verdict = |node| Verdict {
            window,
            node: key(node),
            passed: true,
            faulty_replicas: 0,
            history: 0,
        };
        record.announcements.push(Announcement {
            at_ms,
            verifier: 0,
            window: window.after(1),
            verdicts: [(window, (0..4).map(verdict).collect())].into(),
            delayed: Vec::new(),
            double_votes: 0,
        });
    }
    record
}

fn harm(record: &mut Record, harm: Harm) {
    record.harms.push(Harmed { during: ALWAYS, harm });
}

fn ail(record: &mut Record, ailment: Ailment) {
    harm(record, Harm::Machines(vec![Member::Node(0)], ailment));
}

fn delay(record: &mut Record, verifiers: usize) {
    let (from, to) = (vec![Member::Node(0)], (0..verifiers).map(Member::Verifier).collect());
    harm(record, Harm::Links { from, to, both_ways: false, trouble: Trouble::Delay(9000) });
}

fn verdicts_on(record: &mut Record, window: u32) -> &mut Vec<Verdict> {
    record.announcements[window as usize].verdicts.get_mut(&Window(window)).unwrap()
}

fn fault(record: &mut Record, faulty_replicas: u32) {
    for window in 0..5 {
        let verdict = &mut verdicts_on(record, window)[0];
        *verdict = Verdict { passed: false, faulty_replicas, ..*verdict };
    }
}

/// While window `open` is, verifier 1 says that the last node's verdict on window 2 is delayed.
fn say_delayed(record: &mut Record, row: usize, open: u32) {
    let (window, delayed) = (Window(open), vec![(Window(2), key(3))]);
    let mut said = Announcement { verifier: 1, window, delayed, ..record.announcements[2].clone() };
    said.verdicts.values_mut().for_each(|verdicts| verdicts.truncate(3));
    record.announcements.insert(row, said);
}

fn overrun(record: &mut Record, goal: Goal) {
    record.waits.push(Wait { goal, during: 0..11, limit_ms: 10 });
}

fn overwrite(record: &mut Record, outcome: Outcome, reads: &[Content]) {
    record.writes.push(write(20, Some(NEW), outcome));
    record.reads.extend((30..).step_by(10).zip(reads).map(|(ms, &it)| read(ms, all_of(it))));
}

/// An empty file is saved as version 1 in sector 1 and an upload is refused, and then a receipt is seen.
fn refuse_after_an_empty_file(record: &mut Record, size_bytes: u64, sector: u64, seen: u64) {
    let (saved, refused) = (Content { seed: 3, size_bytes: 0 }, Content { seed: 4, size_bytes });
    record.writes.push(write(20, Some(saved), Outcome::Saved));
    record.writes.push(write(40, Some(refused), Outcome::Refused("".into())));
    for (at_ms, content, sector, seen) in [(30, saved, 1, 1), (50, refused, sector, seen)] {
        let mut got = receipt([(0, 0), (1, 1), (2, 2)]);
        if let Got::Receipt { of, version, certificates } = &mut got {
            (*of, *version, certificates[0].sector) = (Some(content), seen, SectorId(sector));
        }
        record.reads.push(read(at_ms, got));
    }
}

/// A verifier's disk is full, and it panics in this file and ends so.
fn end_on_a_full_disk(record: &mut Record, file: &str, status: &str) {
    let member = Member::Verifier(0);
    harm(record, Harm::Machines(vec![member], Ailment::DiskFull));
    record.panics.push((member, file.into()));
    record.exits.push(Exit { during: 0..9, member, status: status.into() });
}

fn race(record: &mut Record, requests: Requests, completions: usize, deletions: usize) {
    let listings = vec![Versions { completions, deletions }];
    record.races.push(Race { key: "raced".into(), requests, listings });
}

fn abort(record: &mut Record, abort: Outcome) {
    race(
        record,
        Requests::AbortedCompletion { completion: Outcome::Unknown("".into()), abort },
        1,
        0,
    );
}

fn delete_on_condition(record: &mut Record, size_matches: bool, deletions: usize) {
    race(
        record,
        Requests::ConditionalDelete { size_matches, outcome: Outcome::Saved },
        0,
        deletions,
    );
}

/// A disaster is under way from the start, and this is true throughout.
fn know(record: &mut Record, fact: Fact) {
    record.disaster = Some((Disaster::NodesErased, 0));
    record.aftermath.facts.push((ALWAYS, fact));
}

fn call_safe(record: &mut Record, fact: Fact, key: Option<&str>, at_ms: u64) {
    know(record, fact);
    let said = Assurance {
        during: at_ms..at_ms + 1,
        command: String::new(),
        key: key.map(Into::into),
        says_safe: true,
    };
    record.aftermath.assurances.push(said);
}

fn renew(record: &mut Record, was_swapped: bool, approved: bool, kept_new_receipt: bool) {
    let renewal = Renewal { key: "file".into(), was_swapped, approved, kept_new_receipt };
    record.aftermath.renewals.push(renewal);
}

fn count_copies(record: &mut Record, before: usize, after: usize) {
    record.aftermath.copies.push(Copies { segment: (SectorId(0), 0), before, after });
}

fn retrieve(record: &mut Record, is_exact: Result<bool, String>) {
    record.aftermath.retrievals.push(Retrieval { during: 0..1, source: String::new(), is_exact });
}

fn exit_under_a_changed_rule(record: &mut Record, member: Member) {
    record.disaster = Some((Disaster::RuleChanged, 0));
    record.exits.push(Exit { during: 1..9, member, status: "exit status: 1".into() });
}

fn batch(first_page: u32, hash: u8) -> Batch {
    Batch { first_page, pages: 2, hash: DataRoot([hash; 32]) }
}

/// A receipt names this batch in the first segment of sector 1. Returns its certificate.
fn certify(record: &mut Record, batch: Batch) -> &mut Saved {
    record.reads.push(read(18, receipt([(0, 0), (1, 1), (2, 2)])));
    let saved = certificate(record.reads.last_mut().unwrap());
    saved.sector = SectorId(1);
    saved.contents = Contents::Batch(PlacedBatch { segment: 0, batch });
    saved.replicas.iter_mut().for_each(|replica| replica.form = Form::Masked);
    saved
}

fn certificate(read: &mut Read) -> &mut Saved {
    let Got::Receipt { certificates, .. } = &mut read.got else { panic!("not a receipt") };
    &mut certificates[0]
}

/// The only receipt is for `batch(0, 1)`, and its segment is then found so.
fn end_sealed(record: &mut Record, batches: &[Batch], holders: &[u8]) {
    record.reads.truncate(1);
    certify(record, batch(0, 1));
    let holders = holders.iter().copied().map(key).collect();
    let segment = SealedSegment { root: DataRoot([0; 32]), batches: batches.into(), holders };
    record.sealed.insert(1, SealedSector { segments: vec![segment] });
    record.sealed_read_at_ms = Some(100);
}

/// The checker that must object, or none, and what is done to the record.
type Case = (&'static str, fn(&mut Record));

#[rustfmt::skip]
const CASES: &[Case] = &[
    ("", |_| {}),
    ("", |r| overwrite(r, Outcome::Unknown("".into()), &[OLD, NEW, NEW])),
    ("", |r| { delay(r, 4); fault(r, 2) }),
    ("1_saved_has_a_receipt", |r| r.reads[2].got = receipt([(0, 0), (1, 1), (1, 3)])),
    ("1_saved_stays", |r| r.reads.push(read(30, Got::Absent))),
    ("1_saved_stays", |r| overwrite(r, Outcome::Saved, &[OLD])),
    ("1_saved_stays", |r| overwrite(r, Outcome::Unknown("".into()), &[NEW, OLD])),
    ("1_saved_stays", |r| { r.writes.push(write(20, None, Outcome::Saved)); r.reads.push(read(30, Got::Listed)) }),
    ("1_refused_leaves_nothing", |r| overwrite(r, Outcome::Refused("".into()), &[NEW])),
    ("", |r| refuse_after_an_empty_file(r, 0, 1, 1)),
    ("1_refused_leaves_nothing", |r| refuse_after_an_empty_file(r, 0, 1, 2)),
    ("1_refused_leaves_nothing", |r| refuse_after_an_empty_file(r, 0, 2, 1)),
    ("1_refused_leaves_nothing", |r| refuse_after_an_empty_file(r, 1, 1, 1)),
    ("2_reads_are_exact", |r| r.reads.push(read(30, all_of(NEW)))),
    ("2_reads_are_exact", |r| r.reads.push(read(30, bytes(OLD, 0..99, true)))),
    ("2_reads_are_exact", |r| r.reads.push(read(30, bytes(OLD, 1..40, false)))),
    ("2_all_can_be_read", |r| overrun(r, Goal::ReadBack)),
    ("3_every_window_is_judged", |r| verdicts_on(r, 2).truncate(3)),
    ("3_every_window_is_judged", |r| { say_delayed(r, 2, 3); r.announcements.remove(3); }),
    ("3_every_window_is_judged", |r| { delay(r, 2); fault(r, 0) }),
    ("", |r| say_delayed(r, 2, 3)),
    ("5_verdicts_stand", |r| say_delayed(r, 5, 4)),
    ("3_silent_or_late_is_faulty", |r| ail(r, Ailment::Paused)),
    ("3_silent_or_late_is_faulty", |r| delay(r, 4)),
    ("3_marked_in_time", |r| overrun(r, Goal::Marked)),
    ("3_unharmed_is_never_faulty", |r| { delay(r, 1); fault(r, 1) }),
    ("3_unharmed_is_never_faulty", |r| { ail(r, Ailment::ClockJump(60)); fault(r, 1) }),
    ("4_hollow_is_faulty", |r| { ail(r, Ailment::Hollowed); fault(r, 1) }),
    ("5_verdicts_stand", |r| {
        r.announcements.push(Announcement { verifier: 1, ..r.announcements[2].clone() });
        r.announcements[5].verdicts.values_mut().for_each(|said| said[0].passed = false);
    }),
    ("5_verdicts_stand", |r| {
        let verdicts = [(Window(1), Vec::new())].into();
        r.announcements.push(Announcement { verdicts, ..r.announcements[4].clone() });
    }),
    ("5_batches_never_conflict5_receipts_stand", |r| r.reads[2].got = receipt([(0, 0), (1, 1), (3, 2)])),
    ("5_receipts_stand", |r| r.sectors.push((SectorId(0), None))),
    ("", |r| { certify(r, batch(0, 1)); certify(r, batch(2, 2)); }),
    ("5_batches_never_conflict", |r| { certify(r, batch(0, 1)); certify(r, batch(1, 2)); }),
    ("5_batches_never_conflict5_receipts_stand", |r| { certify(r, batch(0, 1)); certify(r, batch(0, 2)); }),
    ("5_batches_never_conflict", |r| { certify(r, batch(0, 1)); certify(r, batch(2, 2)).replicas[0].node = key(3); }),
    ("5_batches_never_conflict", |r| certificate(&mut r.reads[2]).replicas[2].form = Form::Masked),
    ("5_receipts_stand", |r| { certify(r, batch(0, 1)); certify(r, batch(0, 1)).replicas[0].commitment = Commitment([7; 32]); }),
    ("", |r| end_sealed(r, &[batch(0, 1), batch(2, 2)], &[0, 1, 3])),
    ("1_saved_ends_up_sealed", |r| end_sealed(r, &[batch(0, 2), batch(2, 1)], &[0, 1, 2])),
    ("1_saved_ends_up_sealed", |r| end_sealed(r, &[batch(0, 1)], &[0, 1])),
    ("1_saved_ends_up_sealed", |r| r.sealed_read_at_ms = Some(100)),
    ("1_saved_ends_up_sealed", |r| overrun(r, Goal::Sealed)),
    ("5_verifiers_never_go_back", |r| r.announcements.push(r.announcements[0].clone())),
    ("5_verifiers_never_go_back", |r| r.announcements[0].double_votes = 1),
    ("5_rebuilt_and_converged", |r| overrun(r, Goal::Rebuilt)),
    ("5_unharmed_keeps_running", |r| r.exits.push(Exit { during: 0..9, member: Member::Gateway(0), status: "exit status: 1".into() })),
    ("", |r| end_on_a_full_disk(r, "/commonware-consensus/actor.rs", "exit status: 1")),
    ("5_unharmed_keeps_running", |r| end_on_a_full_disk(r, "/commonware-consensus/actor.rs", "signal: 6")),
    ("5_unharmed_keeps_running", |r| end_on_a_full_disk(r, "crates/verifier/src/run.rs", "exit status: 1")),
    ("5_unharmed_keeps_running", |r| r.panics.push((Member::Verifier(0), "/commonware-consensus/actor.rs".into()))),
    ("", |r| race(r, Requests::RetriedCompletion([Outcome::Saved, Outcome::Saved]), 1, 0)),
    ("1_applied_once", |r| race(r, Requests::RetriedCompletion([Outcome::Saved, Outcome::Saved]), 2, 0)),
    ("", |r| abort(r, Outcome::Refused("".into()))),
    ("1_applied_once", |r| abort(r, Outcome::Saved)),
    ("", |r| delete_on_condition(r, true, 1)),
    ("1_applied_once", |r| delete_on_condition(r, true, 0)),
    ("1_applied_once", |r| delete_on_condition(r, false, 1)),
    ("1_saved_stays", |r| overwrite(r, Outcome::Saved, &[OLD])),
    ("1_charges_stand", |r| r.aftermath.balances = Some([Credits(1), Credits(2)])),
    ("1_saved_stays", |r| r.reads.push(read(30, Got::Absent))),
    ("", |r| exit_under_a_changed_rule(r, Member::Verifier(0))),
    ("5_unharmed_keeps_running", |r| exit_under_a_changed_rule(r, Member::Node(0))),
    ("", |r| know(r, Fact::OnlyRead(0))),
    ("3_readers_fault_nobody", |r| { know(r, Fact::OnlyRead(0)); fault(r, 1) }),
    ("3_unharmed_keeps_collateral", |r| r.statuses[0].nodes[0].collateral = Credits(1)),
    ("3_outage_costs_no_collateral", |r| { know(r, Fact::OnlyVerifiersFailed); r.statuses[0].nodes[0].collateral = Credits(1) }),
    ("", |r| { know(r, Fact::Erased(0)); fault(r, 2) }),
    ("4_short_is_not_passed_or_paid", |r| know(r, Fact::Short(0))),
    ("4_short_is_not_passed_or_paid", |r| { know(r, Fact::Erased(0)); fault(r, 2); r.statuses[3].nodes[0].balance = Credits(1) }),
    ("5_repairable_is_repaired", |r| overrun(r, Goal::Salvaged)),
    ("", |r| call_safe(r, Fact::NothingIsProved, None, 1000)),
    ("", |r| call_safe(r, Fact::Unreadable("other".into()), Some("file"), 20_000)),
    ("6_unsafe_is_not_called_safe", |r| call_safe(r, Fact::NothingIsProved, Some("file"), 20_000)),
    ("6_unsafe_is_not_called_safe", |r| call_safe(r, Fact::Unreadable("file".into()), None, 20_000)),
    ("6_sound_files_pass_audit", |r| overrun(r, Goal::Audited)),
    ("", |r| { renew(r, false, true, true); renew(r, true, false, false) }),
    ("6_renewal_is_checked", |r| renew(r, false, true, false)),
    ("6_renewal_is_checked", |r| renew(r, true, true, false)),
    ("", |r| count_copies(r, 4, 3)),
    ("7_nothing_in_term_is_deleted", |r| count_copies(r, 3, 2)),
    ("7_held_can_be_read", |r| retrieve(r, Ok(false))),
    ("7_held_can_be_read", |r| retrieve(r, Err("".into()))),
];

#[test]
fn each_checker_objects_to_what_it_should_and_no_other_does() {
    for (number, (checker, spoil)) in CASES.iter().enumerate() {
        let mut record = sound();
        spoil(&mut record);
        let objecting: String = check(&record).broken.into_keys().collect();
        assert_eq!(objecting, *checker, "case {number}");
    }
    let tried: BTreeSet<_> = CASES.iter().map(|(checker, _)| checker).collect();
    assert!(PROMISES.iter().all(|(checker, _)| tried.contains(checker)));
}

#[test]
fn a_run_does_not_count_for_a_checker_that_found_nothing_to_judge() {
    let mut record = sound();
    record.disaster = Some((Disaster::CollusiveSilence, 0));
    assert_eq!(super::unjudged(&record), ["4_short_is_not_passed_or_paid"]);
    record.aftermath.facts.push((ALWAYS, Fact::Short(0)));
    assert!(super::unjudged(&record).is_empty());
}
