//! As much of the margin as can be checked in seconds, and without a stopwatch.

use attack::{Game, Graph, backwards, cuts, holds_at_the_record, states};
use protocol::Profile;
use seal::Params;

#[test]
fn the_profiles_called_secure_keep_their_margin_at_the_record_speed() {
    for profile in Profile::attacked() {
        assert!(holds_at_the_record(&profile), "{:?}", profile.seal);
    }
}

#[test]
fn rounds_that_pass_only_on_a_slow_clock_are_refused() {
    let rig = Profile::rig();
    let seal = Params::new(rig.segment_bytes(), 24).unwrap();
    assert!(!holds_at_the_record(&Profile { seal, ..rig }));
}

#[test]
fn quick_attacks_on_the_real_graph_need_as_many_steps_as_is_claimed() {
    let graph = Graph::of(&Params::RIG);
    let holes = (0..8).map(|row| backwards::window(&graph, graph.steps() - 500 * row, 256));
    let wide = cuts::wide(&graph).into_iter().take(graph.width() - 1).collect();
    for kept in holes.chain([wide]) {
        let depth = Game::play(&graph, &kept).depth(graph.width());
        assert!(u64::from(depth) >= Params::RIG.attack_steps(), "{depth}");
    }
}

#[test]
fn timed_cuts_gain_most_of_what_is_allowed_for_and_no_more() {
    let (graph, claimed) = (Graph::of(&Params::PRODUCTION), Params::PRODUCTION.attack_steps());
    let kept = cuts::lay(&graph, &cuts::timed(&graph, 100), 0..graph.steps(), graph.width() - 1);
    let depth = Game::play(&graph, &kept).depth(graph.width());
    assert!(u64::from(depth) >= claimed, "{depth}");
    let rounds_skipped = (graph.steps() - depth as usize) as f64 / graph.width() as f64;
    assert!(rounds_skipped > 3.4, "the search has grown weaker: {rounds_skipped}");
}

#[test]
fn kept_states_gain_more_than_labels_can_and_no_more_than_is_allowed_for() {
    let graph = Graph::of(&Params::RIG);
    let kept = states::spread(&graph, &states::find_cut(&graph, 5000), graph.width() - 1);
    let depth = states::Replay::new(&graph, &kept).depth();
    assert!(u64::from(depth) >= Params::RIG.attack_steps(), "{depth}");
    let rounds_skipped = (graph.steps() - depth as usize) as f64 / graph.width() as f64;
    assert!(rounds_skipped > 3.1, "the search has grown weaker: {rounds_skipped}");
}

#[test]
fn kept_states_rebuild_the_real_seal() {
    let params = Params::new(256 << 10, 6).unwrap();
    let graph = Graph::of(&params);
    let binding =
        seal::Binding { node: [1; 32], sector: 2, replica: 0, segment: 3, data_root: [4; 32] };
    let key = seal::Key::derive(&params, &binding);
    let plaintext: Vec<u8> = (0..params.segment_bytes()).map(|index| (index % 251) as u8).collect();
    let mut sealed = plaintext.clone();
    seal::seal(&params, &key, &mut sealed).unwrap();

    let kept = states::spread(&graph, &states::find_cut(&graph, 500), graph.width() - 1);
    assert!(states::Replay::new(&graph, &kept).rebuild(&key, &plaintext) == sealed);
}
