//! Which tenants' small files are prompt. A prompt seal takes several times the work of one in
//! bulk, so one tenant's burst must not take every core from the others.

use std::collections::HashMap;
use std::sync::Mutex;

use daemon::lock;
use tokio::time::Instant;

use super::Archive;
use super::pace::Pace;
use super::packer::Packer;
use super::tuning::Tuning;

/// With more than this waiting, a tenant's lone seals would take nearly twice as long as one does,
/// and lanes are no slower.
const PROMPT_SEGMENTS_PER_100_CORES: usize = 66;
/// These are not counted, since reads, proofs and decodes want them.
const OTHER_CORES: usize = 3;
const MIN_PROMPT_SEGMENTS: usize = 3;
/// At this much in a period, lone seals take little over half of the cores. If such a tenant has
/// much waiting, its receipts are late for another reason, and bulk would make them later.
const MODEST_ALLOWANCES: f64 = 0.67;
/// So it may hold this much. Beyond that the cores are not what they seem, and lanes are needed.
const LATE_ALLOWANCES: f64 = 2.0;

/// The gateway's configuration bounds the tenants.
#[derive(Default)]
pub(super) struct Pacer(Mutex<HashMap<String, Tenant>>);

/// Its bytes are counted in allowances.
struct Tenant {
    /// When its prompt bytes so far would have been sent at the steady rate.
    sent_by: Instant,
    /// What it has sent in about one period, as of `seen`.
    lately: f64,
    seen: Instant,
}

/// Some bytes of a tenant's, and all that it has waiting, in allowances.
#[derive(Clone, Copy)]
struct Demand {
    part: f64,
    held: f64,
    is_alone: bool,
}

impl Pacer {
    /// Counts these bytes as prompt, unless the tenant has too much waiting or is too far ahead.
    fn admits(&self, tenant: &str, demand: Demand, tuning: &Tuning, now: Instant) -> bool {
        let mut tenants = lock(&self.0);
        let new = Tenant { sent_by: now, lately: 0.0, seen: now };
        let Tenant { sent_by, lately, seen } = tenants.entry(tenant.to_owned()).or_insert(new);
        let periods = (now - std::mem::replace(seen, now)).div_duration_f64(tuning.prompt_period);
        *lately = *lately * (-periods).exp() + demand.part;
        let most_held = if *lately <= MODEST_ALLOWANCES { LATE_ALLOWANCES } else { 1.0 };
        let is_in_turn = demand.is_alone || *sent_by <= now + tuning.prompt_burst;
        let admitted = demand.held <= most_held && is_in_turn;
        if admitted && !demand.is_alone {
            *sent_by = now.max(*sent_by) + tuning.prompt_period.mul_f64(demand.part);
        }
        admitted
    }
}

impl Archive {
    /// The queue for these bytes of this tenant's, which end a file of so many.
    pub(super) fn pace_of(&self, tenant: &str, size_bytes: usize, file_bytes: usize) -> Pace {
        let (budget, tuning) = (&self.0.shared_budget, &self.0.tuning);
        // A lone seal would gain it nothing, since it has to wait for its whole segments.
        if file_bytes >= tuning.segment_bytes && self.0.packer.read(Packer::is_flowing) {
            return Pace::Bulk;
        }
        let allowance_bytes = self.prompt_allowance_bytes() as f64;
        let demand = Demand {
            part: size_bytes as f64 / allowance_bytes,
            held: budget.held_bytes(tenant) as f64 / allowance_bytes,
            is_alone: budget.is_alone(tenant),
        };
        let prompt = self.0.pacer.admits(tenant, demand, tuning, Instant::now());
        if prompt { Pace::Prompt } else { Pace::Bulk }
    }

    /// A tenant with more than this waiting is moving bulk, even if in small files.
    fn prompt_allowance_bytes(&self) -> usize {
        let tuning = &self.0.tuning;
        let cores =
            tuning.shared_cores.unwrap_or_else(|| self.0.pool.read(|pool| pool.probes.cores()));
        let segments = (cores.saturating_sub(OTHER_CORES) * PROMPT_SEGMENTS_PER_100_CORES / 100)
            .max(MIN_PROMPT_SEGMENTS);
        (segments * tuning.segment_bytes).min(tuning.queue_bytes / 3)
    }
}

#[cfg(test)]
mod tests {
    use protocol::Profile;

    use super::*;

    #[test]
    fn a_burst_uses_up_only_its_own_tenants_allowance_and_only_for_a_while() {
        let (pacer, tuning) = (Pacer::default(), Tuning::new(&Profile::rig(), Default::default()));
        let demand = Demand { part: 1.0 / 19.0, held: 0.0, is_alone: false };
        let admits = |tenant, now| pacer.admits(tenant, demand, &tuning, now);
        let now = Instant::now();
        assert_eq!((0..100).filter(|_| admits("noisy", now)).count(), 5);
        assert!(admits("quiet", now));
        assert!(admits("noisy", now + tuning.prompt_burst));
    }

    #[test]
    fn late_receipts_make_a_heavy_tenant_bulk_sooner_than_a_modest_one() {
        let tuning = Tuning::new(&Profile::rig(), Default::default());
        let stays_prompt = |(per_period, held): (f64, f64)| {
            let (pacer, began) = (Pacer::default(), Instant::now());
            let demand = Demand { part: per_period / 100.0, held, is_alone: true };
            let mut times = (0..1000).map(|n| began + tuning.prompt_period * n / 100);
            times.all(|now| pacer.admits("lab", demand, &tuning, now))
        };
        let cases = [(0.9, 0.9), (0.9, 1.5), (0.55, 1.5), (0.55, 2.5)];
        assert_eq!(cases.map(stays_prompt), [true, false, true, false]);
    }
}
