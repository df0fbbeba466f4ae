//! Some seeds of each kind, as the gate runs them.

use std::process::Command;

/// What the program prints. It fails if any run breaks a promise.
fn run(arguments: &[&str]) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_storesim")).args(arguments).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn gateways_keep_their_promises_through_every_kind_of_fault() {
    let reached = run(&["--runs=40"]);
    for what in [
        "crashes",
        "pauses",
        "cut off",
        "halts",
        "catalogues lost",
        "old catalogues",
        "deposed",
        "writes acknowledged",
        "writes refused",
        "reads answered",
    ] {
        assert!(reached.contains(what), "no {what} in:\n{reached}");
    }
}

#[test]
fn files_and_their_deletions_outlast_two_terms() {
    run(&["--terms", "--runs=6"]);
}

#[test]
fn batches_that_are_kept_without_a_receipt_lose_no_file_and_revive_none() {
    let reached = run(&["--lanes", "--runs=16"]);
    for what in ["sent twice", "saved again", "losses of shares", "catalogues lost"] {
        assert!(reached.contains(what), "no {what} in:\n{reached}");
    }
    run(&["--lanes", "--terms", "--runs=3"]);
}

#[test]
fn files_are_kept_and_none_returns_through_short_credit_holds_duplicates_and_losses() {
    let reached = run(&["--keeping", "--runs=10"]);
    for what in ["holds", "changes of credit", "reads in doubt", "sent twice", "sectors lost"] {
        assert!(reached.contains(what), "no {what} in:\n{reached}");
    }
}

#[test]
fn each_racing_write_has_the_effect_that_it_would_have_alone() {
    let reached = run(&["--racing", "--runs=4"]);
    for what in ["swaps", "copies onto themselves", "changes of tags", "races lost"] {
        assert!(reached.contains(what), "no {what} in:\n{reached}");
    }
}

#[test]
fn a_site_starts_again_with_a_verifier_down_and_leaves_no_copy_of_itself_stale() {
    run(&["--outage", "--runs=12"]);
}

#[test]
fn a_seed_repeats_exactly() {
    for seed in ["--seed=1", "--seed=2"] {
        assert_eq!(run(&[seed]), run(&[seed, "--trace"]));
        assert_ne!(run(&[seed]), run(&["--seed=3"]));
    }
}
