//! A short run of the simulation. `cargo xtask sim` is the long one.

#[test]
fn the_first_seeds_keep_every_promise() {
    let mut reached = std::collections::BTreeSet::new();
    for seed in 0..60 {
        let outcome = sim::run(seed);
        assert_eq!(outcome.broken, None, "seed {seed}");
        reached.extend(outcome.reached);
    }
    let wanted = ["a background seal", "an overdue seal", "a refusal", "a repair"];
    assert!(wanted.iter().all(|state| reached.contains(state)), "{reached:?}");
}

#[test]
fn the_first_seeds_keep_every_promise_while_links_to_the_nodes_come_and_go() {
    let mut reached = std::collections::BTreeSet::new();
    for seed in 0..60 {
        let outcome = sim::run_with_flapping(seed);
        assert_eq!(outcome.broken, None, "seed {seed}");
        reached.extend(outcome.reached);
    }
    assert!(reached.contains("a forgiven outage"), "{reached:?}");
}

#[test]
fn a_second_outage_in_a_window_costs_honest_nodes_their_pay_and_nothing_else() {
    let mut lost_pay = 0;
    for seed in 0..12 {
        let outcome = sim::run_with_repeated_outages(seed);
        assert_eq!(outcome.broken, None, "seed {seed}");
        lost_pay += usize::from(outcome.reached.contains("pay lost to an outage"));
    }
    // About three seeds in five do, so fewer than this means that the check has gone idle.
    assert!(lost_pay >= 3, "{lost_pay}");
}

#[test]
fn the_first_seeds_keep_every_promise_while_a_gang_fakes_outages() {
    let mut reached = std::collections::BTreeSet::new();
    for seed in 0..60 {
        let outcome = sim::run_with_gang(seed);
        assert_eq!(outcome.broken, None, "seed {seed}");
        reached.extend(outcome.reached);
    }
    assert!(reached.contains("a fake outage"), "{reached:?}");
}

#[test]
fn the_first_seeds_keep_every_promise_while_nodes_go_away_and_redeem_their_copies() {
    let mut reached = std::collections::BTreeSet::new();
    for seed in 0..60 {
        let outcome = sim::run_with_outages(seed);
        assert_eq!(outcome.broken, None, "seed {seed}");
        reached.extend(outcome.reached);
    }
    assert!(reached.contains("a redeemed copy") && reached.contains("maintenance"), "{reached:?}");
}

#[test]
fn no_attack_on_a_lane_contradicts_a_receipt_or_gets_one_unearned() {
    let mut reached = std::collections::BTreeSet::new();
    for seed in 0..300 {
        let outcome = sim::run_lane_attack(seed);
        assert_eq!(outcome.broken, None, "seed {seed}");
        reached.extend(outcome.reached);
    }
    let wanted = [
        "verifiers on two forks",
        "an invented chain",
        "a lost journal",
        "a receipt ahead of the ledger",
        "a receipt made after the close",
        "a batch kept without a receipt",
        "a new committee",
    ];
    assert!(wanted.iter().all(|state| reached.contains(state)), "{reached:?}");
}

#[test]
fn a_seed_gives_the_same_history_every_time_and_no_other_seed_does() {
    for seed in 0..5 {
        assert_eq!(sim::run(seed), sim::run(seed));
        assert_ne!(sim::run(seed).history, sim::run(seed + 1).history);
    }
}

#[test]
fn the_seeds_that_once_found_a_bug_keep_every_promise() {
    for seed in [22, 43, 127, 880, 1204, 1613, 3061, 4828, 8399, 3_000_105, 5_005_879] {
        assert_eq!(sim::run(seed).broken, None, "seed {seed}");
    }
    for seed in [20_000_000, 20_000_095, 20_000_146, 20_000_248] {
        assert_eq!(sim::run_with_gang(seed).broken, None, "seed {seed}");
    }
    for seed in [41_001_452, 41_002_730] {
        assert_eq!(sim::run_with_flapping(seed).broken, None, "seed {seed}");
    }
}
