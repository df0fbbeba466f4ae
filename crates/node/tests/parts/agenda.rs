//! Which leaf is read next, among honest verifiers and liars.

use std::time::{Duration, Instant};

use node::prover::{Agenda, Errand, ItemId, Missing};
use node::store::Spot;
use protocol::RoundId;
use protocol::calls::node::{Challenge, MAX_TARGETS};
use tokio::sync::watch::Receiver;

use super::*;

const NOT_HELD: u64 = 404;

/// Two disks, and seven verifiers of whom two may lie.
fn agenda() -> Agenda {
    Agenda::new(2, 3, Duration::from_secs(3600))
}

/// Each sector lies in the slot of its number, on the second disk if that is 100 or more.
fn ask(agenda: &mut Agenda, verifier: u8, sectors: &[u64]) -> Option<(ItemId, Receiver<usize>)> {
    let target = |&sector| Target::sealed(replica(sector).id, 1, 0);
    let challenge = Challenge { round: RoundId(1), targets: sectors.iter().map(target).collect() };
    let spot = |target: &Target| {
        let sector = Some(target.replica.sector.0).filter(|&sector| sector != NOT_HELD)?;
        Some(Spot { disk: (sector >= 100).into(), slot: sector as u32 })
    };
    agenda.ask(key(verifier), challenge, spot, Instant::now())
}

fn ask_honestly(agenda: &mut Agenda, sectors: &[u64]) -> Vec<(ItemId, Receiver<usize>)> {
    (3..6).map(|verifier| ask(agenda, verifier, sectors).unwrap()).collect()
}

fn finish(agenda: &mut Agenda, errand: &Errand) {
    let Sealed { segment, stored } = sealed(0, 0);
    let opening = layout().open(0, &stored[layout().locate(0).1], &[segment.sealed]).unwrap();
    agenda.finish(errand, Ok(opening));
}

fn read_all(agenda: &mut Agenda, disk: usize) -> Vec<u64> {
    let read = || agenda.next(disk).inspect(|errand| finish(agenda, errand));
    std::iter::from_fn(read).map(|errand| errand.target.replica.sector.0).collect()
}

#[test]
fn one_challenge_from_many_verifiers_is_read_once_in_the_order_of_each_disk() {
    let mut agenda = agenda();
    let sectors = [7, 102, 3, 101, 5];
    let _asked = ask_honestly(&mut agenda, &sectors);
    assert_eq!(read_all(&mut agenda, 0), [3, 5, 7]);
    assert_eq!(read_all(&mut agenda, 1), [101, 102]);
    drop(_asked);

    let (late, pending) = ask(&mut agenda, 6, &sectors).unwrap();
    assert_eq!(*pending.borrow(), 0);
    assert_eq!(agenda.openings(late).iter().flatten().count(), 5);
}

#[test]
fn liars_get_one_read_at_a_time_and_none_while_an_honest_challenge_waits() {
    let mut agenda = agenda();
    let _lies = [1, 2].map(|liar| ask(&mut agenda, liar, &[1, 2, 3]));
    let humoured = agenda.next(0).unwrap();
    assert!(!humoured.backed && agenda.next(0).is_none());
    finish(&mut agenda, &humoured);

    let _earlier = ask_honestly(&mut agenda, &[50, 51]);
    let _later = (ask_honestly(&mut agenda, &[40]), ask(&mut agenda, 1, &[40]));
    assert_eq!(read_all(&mut agenda, 0), [50, 51, 40, 2, 3]);
}

#[test]
fn a_verifier_that_asks_too_much_is_refused_and_nobody_else_is() {
    let mut agenda = agenda();
    let flood = |sector| ask(&mut agenda, 1, &vec![sector; MAX_TARGETS]);
    let open: Vec<_> = (0..100).map_while(flood).collect();
    assert_eq!(open.len(), 4);
    assert!(ask(&mut agenda, 3, &[60]).is_some());
    drop(open);
    assert!(ask(&mut agenda, 1, &[61]).is_some());
    assert!(ask(&mut agenda, 2, &vec![0; MAX_TARGETS + 1]).is_none());
}

#[test]
fn a_proof_that_must_leave_has_what_was_read_and_a_reason_for_the_rest() {
    let mut agenda = agenda();
    let asked = ask_honestly(&mut agenda, &[101, 1, NOT_HELD]);
    read_all(&mut agenda, 0);
    let given: Vec<_> = agenda.openings(asked[0].0).iter().map(Option::is_some).collect();
    assert_eq!(given, [false, true, false]);
    let reasons: Vec<_> = agenda.misses(asked[0].0).iter().map(|miss| miss.1).collect();
    assert_eq!(reasons, [Missing::Late, Missing::NotHeld]);
    assert_eq!(agenda.misses(asked[1].0), []);
}

#[test]
fn a_liar_who_asks_early_and_leaves_neither_spoils_the_proof_nor_raises_an_alarm() {
    let mut agenda = agenda();
    let (item, _) = ask(&mut agenda, 1, &[1, 2, NOT_HELD]).unwrap();
    assert_eq!((agenda.misses(item), read_all(&mut agenda, 0)), (vec![], vec![]));
    let _asked = ask_honestly(&mut agenda, &[1, 2, NOT_HELD]);
    assert_eq!(read_all(&mut agenda, 0), [1, 2]);
}

#[test]
fn a_liar_who_asked_first_cannot_make_us_read_a_proof_again_for_a_late_verifier() {
    let mut agenda = agenda();
    let asked = (ask(&mut agenda, 1, &[1, 2]), ask_honestly(&mut agenda, &[1, 2]));
    read_all(&mut agenda, 0);
    drop(asked);
    (10..20).for_each(|sector| drop(ask(&mut agenda, 1, &vec![sector; MAX_TARGETS])));

    let (_, pending) = ask(&mut agenda, 4, &[1, 2]).unwrap();
    assert_eq!(*pending.borrow(), 0);
}

#[test]
fn asking_again_and_again_keeps_no_proof_for_ever() {
    let (mut agenda, began) = (agenda(), Instant::now());
    let mut ask_after = |minutes: u64| {
        let challenge = Challenge { round: RoundId(1), targets: Vec::new() };
        let now = began + Duration::from_secs(60 * minutes);
        agenda.ask(key(1), challenge, |_| None, now).unwrap().0
    };
    let [first, soon, late] = [0, 40, 80].map(&mut ask_after);
    assert!(first == soon && soon != late);
}

#[test]
fn a_liar_cannot_have_one_long_proof_sent_again_and_again() {
    let (mut agenda, later) = (agenda(), Instant::now() + Duration::from_secs(60));
    let target = Target::sealed(replica(1).id, 1, 0);
    let challenge = Challenge { round: RoundId(1), targets: vec![target; MAX_TARGETS] };
    let mut is_taken =
        |verifier, now| agenda.ask(key(verifier), challenge.clone(), |_| None, now).is_some();
    assert!((0..100).filter(|_| is_taken(0, later)).count() < 10);
    assert!(is_taken(1, later) && is_taken(0, later + Duration::from_secs(1)));
}
