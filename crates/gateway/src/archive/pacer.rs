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

/// For each tenant, when its prompt bytes so far would have been sent at the steady rate.
/// The gateway's configuration bounds the tenants.
#[derive(Default)]
pub(super) struct Pacer(Mutex<HashMap<String, Instant>>);

impl Pacer {
    /// Counts this part of an allowance as prompt, unless the tenant is too far ahead.
    fn admits(&self, tenant: &str, part: f64, tuning: &Tuning, now: Instant) -> bool {
        let mut tenants = lock(&self.0);
        let sent_by = tenants.entry(tenant.to_owned()).or_insert(now);
        let admitted = *sent_by <= now + tuning.prompt_burst;
        if admitted {
            *sent_by = now.max(*sent_by) + tuning.prompt_period.mul_f64(part);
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
        let allowance_bytes = self.prompt_allowance_bytes();
        let part = size_bytes as f64 / allowance_bytes as f64;
        let prompt = budget.held_bytes(tenant) <= allowance_bytes
            && (budget.is_alone(tenant)
                || self.0.pacer.admits(tenant, part, tuning, Instant::now()));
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
        let admits = |tenant, now| pacer.admits(tenant, 1.0 / 19.0, &tuning, now);
        let now = Instant::now();
        assert_eq!((0..100).filter(|_| admits("noisy", now)).count(), 5);
        assert!(admits("quiet", now));
        assert!(admits("noisy", now + tuning.prompt_burst));
    }
}
