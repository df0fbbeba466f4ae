//! Each caller's share of a verifier. Keys cost nothing, so all strangers have one share among them.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use daemon::lock;
use fair::Rate;
use protocol::PublicKey;
use tokio::sync::Semaphore;

const WAITING_CALLS: usize = 1024;
/// The workers take calls in order, so a small number here makes callers take turns.
const WORKING_CALLS: usize = 2;
const SUBMITS_PER_S: u32 = 500;
const PULSES_PER_S: u32 = 1000;
const CALL_BACKS_PER_S: u32 = 5;
/// Of replies that are sent without waiting for a share of the uplink.
pub(super) const UNPACED_BYTES_PER_S: u32 = 64 << 10;
/// Rations that are not in use are forgotten when there are this many, or twice as many as were in
/// use the last time. Every node keeps its own in use, and no number of nodes makes this frequent.
const LEAST_KEPT_RATIONS: usize = 16_384;

pub(super) struct Ration {
    pub(super) waiting: Semaphore,
    pub(super) working: Semaphore,
    pub(super) submits: Rate,
    pub(super) pulses: Rate,
    pub(super) call_backs: Rate,
    pub(super) unpaced_bytes: Rate,
}

impl Default for Ration {
    fn default() -> Self {
        Self {
            waiting: Semaphore::new(WAITING_CALLS),
            working: Semaphore::new(WORKING_CALLS),
            submits: Rate::new(SUBMITS_PER_S),
            pulses: Rate::new(PULSES_PER_S),
            call_backs: Rate::new(CALL_BACKS_PER_S),
            unpaced_bytes: Rate::new(UNPACED_BYTES_PER_S),
        }
    }
}

#[derive(Default)]
pub(super) struct Rations {
    /// With how many were in use when the others were last forgotten.
    known: Mutex<(HashMap<PublicKey, Arc<Ration>>, usize)>,
    strangers: Arc<Ration>,
}

impl Rations {
    pub(super) fn of(&self, caller: PublicKey, is_known: bool) -> Arc<Ration> {
        if !is_known {
            return self.strangers.clone();
        }
        let (known, in_use) = &mut *lock(&self.known);
        if known.len() >= LEAST_KEPT_RATIONS.max(2 * *in_use) {
            known.retain(|_, ration| Arc::strong_count(ration) > 1);
            *in_use = known.len();
        }
        known.entry(caller).or_default().clone()
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn strangers_share_one_ration_and_cannot_use_up_a_known_callers() {
        let rations = Rations::default();
        let now = Instant::now() + Duration::from_secs(3600);
        let submits = |key: u32, known, at| {
            let caller = PublicKey(blake3::hash(&key.to_le_bytes()).into());
            rations.of(caller, known).submits.allows(at)
        };
        assert_eq!((1..5000).filter(|&key| submits(key, false, now)).count(), 500);
        assert!(submits(0, true, now));
        assert!(submits(1, false, now + Duration::from_millis(10)));
    }
}
