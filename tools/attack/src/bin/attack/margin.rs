//! Whether one profile's seal keeps its margin on this machine.

use std::fmt;

use anyhow::Result;
use attack::{Graph, Method, holds_at_the_record, margin};
use protocol::Profile;
use rayon::prelude::*;
use seal::Params;
use serde::Serialize;

use crate::race::{Race, Segment, seal_honestly};
use crate::states::StateAttack;
use crate::stopwatch::{FastestStep, timed};
use crate::survey::Survey;
use crate::unmet;

const SEALING_S: f64 = 12.0;

#[derive(Serialize)]
pub(crate) struct Margin {
    profile: String,
    rounds: u32,
    steps: u64,
    deadline_s: f64,
    margin_s: f64,
    seal_s: f64,
    attack_steps: u64,
    /// What `Params::attack_steps`, and so `lanternvault calibrate`, takes the best attack to need.
    claimed_steps: u64,
    attack_s: f64,
    holds_at_the_record: bool,
    survey: Survey,
    states: StateAttack,
    races: Vec<Race>,
}

impl Margin {
    pub(crate) fn measure(
        profile: &Profile,
        trials: usize,
        step: &mut FastestStep,
    ) -> Result<Self> {
        let (params, deadline_s) = (&profile.seal, profile.deadline().as_secs_f64());
        let graph = Graph::of(params);
        let margin_s = margin(profile).as_secs_f64();
        let survey = Survey::of(&graph, margin_s, trials, step);

        let (segment, seal_s) = fastest_seal(params)?;
        let states = StateAttack::run(&graph, trials, &segment)?;
        let depth = states.depth.min(survey.best(|_| true).depth);
        let racers = [Method::TimedCuts, Method::BestHole];
        let racers = racers.map(|method| survey.best(|attack| attack.method == method));
        let races = racers.par_iter().map(|attack| Race::run(&graph, attack, &segment));
        Ok(Self {
            profile: profile.name.clone(),
            rounds: params.rounds(),
            steps: params.steps(),
            deadline_s,
            seal_s,
            margin_s,
            attack_steps: depth.into(),
            claimed_steps: params.attack_steps(),
            attack_s: f64::from(depth) * survey.step_s,
            holds_at_the_record: holds_at_the_record(profile),
            races: races.collect::<Result<_>>()?,
            survey,
            states,
        })
    }

    pub(crate) fn failures(&self) -> Vec<String> {
        let outlasts = |race: &Race| race.seconds >= self.margin_s;
        let checks = [
            (self.survey.holds(), "an attack produces more than it keeps; add rounds"),
            (self.holds_at_the_record, "the quickest step ever timed breaks it; add rounds"),
            (self.races.iter().all(outlasts), "a real attacker was in time; add rounds"),
            (self.attack_s >= self.margin_s, "the best attack is within the margin; add rounds"),
            (self.claimed_steps <= self.attack_steps, "`Params::attack_steps` flatters the seal"),
        ];
        unmet(&self.profile, &checks)
    }
}

/// An honestly sealed segment, and the best time of as many whole seals as fit in a short while.
fn fastest_seal(params: &Params) -> Result<(Segment, f64)> {
    let (mut best_s, mut total_s) = (f64::INFINITY, 0.0);
    loop {
        let (segment, seconds) =
            timed(|| Segment::random(params, |key, plain| seal_honestly(params, key, plain)));
        (best_s, total_s) = (best_s.min(seconds), total_s + seconds);
        if total_s >= SEALING_S {
            return Ok((segment?, best_s));
        }
    }
}

impl fmt::Display for Margin {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { profile, rounds, steps, seal_s, attack_s, .. } = self;
        let step_us = self.survey.step_s * 1e6;
        writeln!(f, "{profile}: {rounds} rounds, {steps} steps of at least {step_us:.3} us")?;
        write!(f, "{}{}", self.survey, self.states)?;
        self.races.iter().try_for_each(|race| write!(f, "{race}"))?;
        let percent = |part: u64| 100.0 * part as f64 / *steps as f64;
        writeln!(
            f,
            "  best attack: {:.1}% of the steps (calibrate assumes {:.1}%), \
             {attack_s:.2} s, {:.2} deadlines",
            percent(self.attack_steps),
            percent(self.claimed_steps),
            attack_s / self.deadline_s
        )?;
        writeln!(f, "  honest seal: {seal_s:.2} s, {:.2} times the best attack", seal_s / attack_s)
    }
}
