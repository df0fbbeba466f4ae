//! A short run of the simulation. `cargo xtask sim` is the long one.

#[test]
fn the_first_seeds_keep_every_promise() {
    for seed in 0..60 {
        assert_eq!(sim::run(seed).broken, None, "seed {seed}");
    }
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
    for seed in [22, 43, 127, 880, 1204, 1613, 3061, 4828, 8399] {
        assert_eq!(sim::run(seed).broken, None, "seed {seed}");
    }
}
