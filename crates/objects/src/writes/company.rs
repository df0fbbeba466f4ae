//! Slowing a flood of puts while other tenants are using the gateway.
//!
//! A request passes between threads a dozen times, and on a gateway with no idle time it waits at
//! each. No order of turns helps with that, so a flood is let in only as fast as leaves some.

use std::sync::Mutex;
use std::time::Duration;

use daemon::lock;
use fair::{Rate, TenantTurns};
use tokio::time::{Instant, sleep};

/// Floods get one put in this many times what it takes to reach another thread and come back.
const PAUSE_PER_LAG: f64 = 8.0;
/// Timers are no finer than a millisecond.
const BURST: Duration = Duration::from_millis(2);
/// However short of cores the machine is, a flood gets 50 puts a second.
const MAX_PAUSE: Duration = Duration::from_millis(20);
/// A tenant is alone once no other has sent a request for this long.
const ALONE_AFTER: Duration = Duration::from_secs(10);

pub(super) struct Company {
    floods: TenantTurns,
    pauses: Rate,
    /// The tenant that called last, and the one before it.
    latest: Mutex<[Option<(String, Instant)>; 2]>,
}

impl Default for Company {
    fn default() -> Self {
        let pauses = Rate::with_burst(1.0, BURST, Instant::now().into_std());
        Self { floods: TenantTurns::new(1), pauses, latest: Mutex::default() }
    }
}

impl Company {
    pub(super) fn note_request(&self, tenant: &str) {
        let [last, other] = &mut *lock(&self.latest);
        let before = last.replace((tenant.into(), Instant::now())).filter(|it| it.0 != tenant);
        *other = before.or(other.take());
    }

    /// Waits until one more put of this tenant's flood may begin. `hop` goes to another thread and back.
    pub(super) async fn pace_flood(&self, tenant: &str, hop: impl Future<Output = ()>) {
        let _first = self.floods.turn().await;
        if self.is_alone(tenant) {
            return;
        }
        let wait = self.pauses.wait(Instant::now().into_std());
        if !wait.is_zero() {
            sleep(wait).await;
        }
        let began = Instant::now();
        hop.await;
        let pause = began.elapsed().mul_f64(PAUSE_PER_LAG).min(MAX_PAUSE);
        self.pauses.charge(pause.as_secs_f64(), began.into_std());
    }

    fn is_alone(&self, tenant: &str) -> bool {
        let latest = lock(&self.latest);
        latest.iter().flatten().all(|(name, at)| name == tenant || at.elapsed() >= ALONE_AFTER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_slowed_only_on_a_busy_gateway_that_another_tenant_is_using() {
        let company = Company::default();
        let ms_each = async |lag_ms| {
            let began = Instant::now();
            for _ in 0..100 {
                company.note_request("heavy");
                let hop = tokio::time::advance(Duration::from_millis(lag_ms));
                company.pace_flood("heavy", hop).await;
            }
            (began.elapsed().as_millis() + 50) / 100
        };
        assert_eq!(ms_each(1).await, 0);
        company.note_request("light");
        assert_eq!([ms_each(0).await, ms_each(1).await, ms_each(10).await], [0, 8, 20]);
        sleep(ALONE_AFTER).await;
        assert_eq!(ms_each(1).await, 0);
    }
}
