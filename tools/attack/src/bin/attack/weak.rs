//! Two seals that are broken on purpose, to show that these attacks can find a break.

use std::fmt;

use anyhow::Result;
use attack::{Graph, Hints, Method, data_that_seals_to_zeros, margin};
use proof::DataRoot;
use protocol::Profile;
use seal::{Label, Params};
use serde::Serialize;

use crate::race::{Race, Segment, key, seal_honestly};
use crate::stopwatch::FastestStep;
use crate::survey::Survey;
use crate::unmet;

/// How far back the weak graph's parents lie, at most.
const REACH: u32 = 16;

/// So weak a graph needs little search.
const TRIALS: usize = 100;

/// As many steps and parents as the real seal, but every parent is near.
#[derive(Serialize)]
pub(crate) struct WeakGraph {
    deadline_s: f64,
    survey: Survey,
    race: Race,
}

impl WeakGraph {
    pub(crate) fn attack(profile: &Profile, step: &mut FastestStep) -> Result<Self> {
        let graph = Graph::of(&profile.seal).short_sighted(REACH);
        let deadline_s = profile.deadline().as_secs_f64();
        let survey = Survey::of(&graph, margin(profile).as_secs_f64(), TRIALS, step);
        let segment = Segment::random(&profile.seal, |key, plaintext| {
            let sealed: Vec<_> = graph.sealed().collect();
            Ok(Hints::keep(&graph, key, plaintext, &sealed)?.labels().flatten().collect())
        })?;
        // Cuts leave nearly all the work to do, which takes more cores than a real machine has.
        let attack = survey.best(|attack| attack.method == Method::DropLast);
        Ok(Self { deadline_s, race: Race::run(&graph, attack, &segment)?, survey })
    }

    pub(crate) fn failures(&self) -> Vec<String> {
        let checks = [
            (!self.survey.holds(), "the simulator missed the break"),
            (self.race.seconds < self.deadline_s, "the real attacker missed the deadline"),
        ];
        unmet("weak graph", &checks)
    }
}

impl fmt::Display for WeakGraph {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "weak graph: rig, with no parent more than {REACH} steps back")?;
        write!(f, "{}{}", self.survey, self.race)
    }
}

/// An uploader chooses data so that an accomplice's replica is all zeros, and need not be stored.
#[derive(Serialize)]
pub(crate) struct WeakKey {
    labels: usize,
    zeros_without_data_root: usize,
    zeros_with_data_root: usize,
}

impl WeakKey {
    pub(crate) fn attack(params: &Params) -> Result<Self> {
        let blind_key = key(params, [0; 32]);
        let data = data_that_seals_to_zeros(params, &blind_key);
        let zeros = |key| -> Result<usize> {
            let sealed = seal_honestly(params, &key, &data)?;
            Ok(sealed.as_chunks().0.iter().filter(|&&label| label == Label::default()).count())
        };
        Ok(Self {
            labels: params.labels(),
            zeros_without_data_root: zeros(blind_key)?,
            zeros_with_data_root: zeros(key(params, DataRoot::of(&data).0))?,
        })
    }

    pub(crate) fn failures(&self) -> Vec<String> {
        let checks = [
            (self.zeros_without_data_root == self.labels, "the attack missed the break"),
            (self.zeros_with_data_root == 0, "chosen data seals to zeros under the real key"),
        ];
        unmet("weak key", &checks)
    }
}

impl fmt::Display for WeakKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { labels, zeros_without_data_root: without, zeros_with_data_root: with } = self;
        writeln!(f, "weak key: of {labels} labels, chosen data seals this many to zero")?;
        writeln!(f, "  {without} if the key omits the data root, {with} under the real key")
    }
}
