//! What overlapping slots tell a verifier about whether it can reach the nodes.

use std::time::{Duration, Instant};

use protocol::{Committee, NodeId, Peer, Profile, PublicKey, RoundId, Verifier};
use verifier::rounds::{Heard, Hearing, Rounds};

const DEADLINE: Duration = Duration::from_millis(500);

fn rounds(now: Instant) -> Rounds {
    let peer = Peer { key: PublicKey([0; 32]), address: String::new() };
    let verifiers = vec![Verifier { peer, consensus_address: String::new() }; 4];
    Rounds::new(&Profile::rig(), &Committee { epoch: 0, verifiers }, 0, 0, now)
}

fn hear(rounds: &mut Rounds, left: Instant, heard: Heard) {
    let hearing = Hearing { node: NodeId(0), present: true, left, heard };
    rounds.handle_hearings(RoundId(0), true, vec![hearing]);
}

#[test]
fn a_slot_that_ends_late_does_not_hide_that_a_later_one_found_us_cut_off() {
    let began = Instant::now();
    let (mut rounds, answered) =
        (rounds(began), Heard::Proof { arrived: began, awaited: Duration::ZERO, bad: Vec::new() });
    hear(&mut rounds, began + DEADLINE, Heard::Nothing);
    hear(&mut rounds, began, answered.clone());
    assert!(rounds.health(began + 3 * DEADLINE).troubled);
    hear(&mut rounds, began + 2 * DEADLINE, answered);
    assert!(!rounds.health(began + 3 * DEADLINE).troubled);
}

#[test]
fn a_verifier_that_runs_half_of_the_time_goes_on_timing_the_nodes() {
    let after_a_stall = |stall_ms: u64| {
        let began = Instant::now();
        let mut rounds = rounds(began);
        hear(
            &mut rounds,
            began,
            Heard::Proof { arrived: began, awaited: Duration::ZERO, bad: Vec::new() },
        );
        for millis in (10 + stall_ms..=500).step_by(10) {
            rounds.poll_tasks(began + Duration::from_millis(millis));
        }
        rounds.health(began + DEADLINE)
    };
    let [brief, half, most] = [100, 250, 400].map(after_a_stall);
    assert_eq!((brief.troubled, brief.stalled_percent), (false, 0));
    assert_eq!((half.troubled, half.stalled_percent), (false, 34));
    assert!(most.troubled);
}

#[test]
fn a_silent_node_may_be_away_only_while_we_stall() {
    let after_a_stall = |stall_ms: u64| {
        let began = Instant::now();
        let mut rounds = rounds(began);
        let answered = Heard::Proof { arrived: began, awaited: Duration::ZERO, bad: Vec::new() };
        hear(&mut rounds, began, Heard::Nothing);
        let hearing = |node, heard| Hearing { node, present: true, left: began, heard };
        let hearings = vec![hearing(NodeId(0), answered), hearing(NodeId(1), Heard::Nothing)];
        rounds.handle_hearings(RoundId(1), true, hearings);
        for millis in (10 + stall_ms..=500).step_by(10) {
            rounds.poll_tasks(began + Duration::from_millis(millis));
        }
        Vec::from_iter(rounds.health(began + DEADLINE).maybe_away)
    };
    assert_eq!([100, 250].map(after_a_stall), [vec![], vec![NodeId(1)]]);
}
