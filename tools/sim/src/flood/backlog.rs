//! How long the repaired replicas then take to decode in full: one verifier's real schedule runs for
//! a while on virtual time, and the rest is arithmetic.

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use ledger::Ledger;
use protocol::{ReplicaId, Scope, Vote};
use serde::Serialize;
use verifier::inspect::{Docket, Duty, Examined, Schedule, Task};
use verifier::rounds::Health;

use super::crew::Rates;

const STEP: Duration = Duration::from_millis(100);
const LONGEST_TRIAL: Duration = Duration::from_mins(20);

/// For each verifier, had it left all of the backlog until the last repair.
#[derive(Debug, Serialize)]
pub(super) struct Backlog {
    mb_s: f64,
    cores: f64,
    days: f64,
}

/// The backlog, without what this verifier has voted on.
struct Left<'a>(&'a Ledger, BTreeSet<u64>);

impl Left<'_> {
    fn has(&self, duty: &Duty) -> bool {
        duty.scope == Scope::Backlog && !self.1.contains(&duty.serial)
    }
}

impl Docket for Left<'_> {
    fn duties(&self, scope: Scope, from: ReplicaId) -> impl Iterator<Item = Duty> {
        self.0.duties(scope, from).filter(|duty| self.has(duty))
    }

    fn duty(&self, scope: Scope, replica: ReplicaId) -> Option<Duty> {
        self.0.duty(scope, replica).filter(|duty| self.has(duty))
    }

    fn backlog_replicas(&self) -> u64 {
        self.0.backlog_replicas()
    }
}

pub(super) fn clear(ledger: &Ledger, rates: &Rates) -> Backlog {
    let (profile, committee, began) = (ledger.profile(), ledger.committee(), Instant::now());
    let segment_mb = profile.segment_bytes() as f64 / 1e6;
    let replica_mb = segment_mb * f64::from(profile.sector_segments);
    let examining = Duration::from_secs_f64(replica_mb / rates.link_mb_s.min(rates.disk_mb_s));
    let share = committee.one_honest() as f64 / committee.verifiers.len() as f64;
    let ours = share * ledger.backlog_replicas() as f64;

    let health = Health { level_until: Some(began + 2 * LONGEST_TRIAL), ..Health::default() };
    let mut schedule = Schedule::new(profile, committee, 0, began);
    let (mut left, mut running, mut now) = (Left(ledger, BTreeSet::new()), HashMap::new(), began);
    while now < began + LONGEST_TRIAL && (left.1.len() as f64) < ours / 2.0 {
        now += STEP;
        for (serial, _) in running.extract_if(|_, ends| *ends <= now) {
            schedule.handle_examined(now, serial, Examined::Sound);
        }
        for task in schedule.poll_tasks(now, &left, &health) {
            match task {
                Task::Examine(duty) => drop(running.insert(duty.serial, now + examining)),
                Task::Vote(Vote::Inspected { serial, .. }) => drop(left.1.insert(serial)),
                Task::Vote(_) => {}
            }
        }
    }
    let mb_s = left.1.len() as f64 * replica_mb / (now - began).as_secs_f64();
    let cores = mb_s / segment_mb * rates.decode_ms / 1e3;
    Backlog { mb_s, cores, days: ours * replica_mb / mb_s / 86_400.0 }
}
