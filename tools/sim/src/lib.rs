//! A whole network on virtual time, made from one seed.
//!
//! The ledger, and each verifier's `Rounds`, `Schedule` and `Voter`, are the real ones, and so is the
//! gateway's `Planner`. Consensus, links and nodes are models. Each run is a storm of faults and
//! then a calm, in which the network must converge although its liars go on.
//! `journal/simulation.md` says what is left out.

mod attempt;
mod batches;
mod chain;
mod conduct;
pub mod durability;
mod faults;
pub mod flood;
pub mod founding;
mod gateway;
mod lane;
mod liars;
mod listener;
mod luck;
mod maskers;
mod member;
mod nodes;
mod observer;
mod operators;
mod plan;
mod scene;
mod surroundings;
mod voting;
mod world;

use std::panic::catch_unwind;

pub use observer::{Broken, Outcome, Promise};
use plan::Plan;
use world::World;

/// Virtual time, since the start of the run.
type Millis = u64;

/// How often a verifier must be polled if it is not to count a stall.
const STEP_MS: Millis = 10;

/// Runs one seed.
pub fn run(seed: u64) -> Outcome {
    perform(Plan::draw(seed))
}

/// Runs one seed with links to the nodes that come and go, and a node that lacks single leaves.
pub fn run_with_flapping(seed: u64) -> Outcome {
    perform(Plan::draw(seed).with_flapping())
}

/// Runs such a seed, and then cuts the verifiers off from the nodes twice in one window.
pub fn run_with_repeated_outages(seed: u64) -> Outcome {
    perform(Plan::draw(seed).with_flapping().with_repeated_outages())
}

/// Runs one seed with a gang that fakes outages of the verifiers.
pub fn run_with_gang(seed: u64) -> Outcome {
    perform(Plan::draw(seed).with_gang())
}

/// Runs one seed with a gang that goes on faking outages for several windows.
pub fn run_with_lasting_gang(seed: u64) -> Outcome {
    perform(Plan::draw(seed).with_lasting_gang())
}

/// Runs one seed with a long outage of a node, maintenance, and redemption.
pub fn run_with_outages(seed: u64) -> Outcome {
    perform(Plan::draw(seed).with_outages())
}

/// Runs one seed in which a node's proofs are excused for several windows on end.
pub fn run_with_debtor(seed: u64) -> Outcome {
    perform(Plan::of_a_debtor(seed))
}

/// Runs one seed of an attack on a single lane, by its owner, its nodes and f verifiers together.
pub fn run_lane_attack(seed: u64) -> Outcome {
    catch_unwind(|| lane::run(seed)).unwrap_or_else(|_| Outcome::panicked())
}

/// The faults, liars and cheaters of one seed, for a person to read.
pub fn describe(seed: u64, flapping: bool, gang: bool, outages: bool) -> String {
    let plan = Plan::draw(seed);
    let plan = if outages { plan.with_outages() } else { plan };
    let plan = if flapping { plan.with_flapping() } else { plan };
    format!("{:#?}", if gang { plan.with_gang() } else { plan })
}

/// A panic in the rules is a broken promise too.
fn perform(plan: Plan) -> Outcome {
    catch_unwind(|| World::new(world::stocked(plan.shape), plan).run())
        .unwrap_or_else(|_| Outcome::panicked())
}
