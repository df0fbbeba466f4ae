//! Trying again when a gateway refuses, since then nothing was saved.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use client::s3::S3Error;
use tokio::time::{Instant, sleep};

/// The last is repeated.
const PAUSES_S: [u64; 4] = [1, 2, 4, 8];
/// How long to go on trying while nothing gets through.
const TIMEOUT: Duration = Duration::from_secs(60);
/// The same for a gateway that is only busy. Nodes that have run out of pads get them back as they
/// seal, which can take a quarter of a window.
const BUSY_TIMEOUT: Duration = Duration::from_secs(15 * 60);

/// How many attempts of this whole command have succeeded.
static SUCCESSES: AtomicU64 = AtomicU64::new(0);

/// Gives up only after a long time in which nothing else got through either. A large folder meets
/// many refusals while the nodes seal what they have taken.
pub(super) async fn despite_refusals<T>(
    attempt: impl AsyncFn() -> Result<T, S3Error>,
) -> Result<T, S3Error> {
    let mut successes = SUCCESSES.load(Ordering::Relaxed);
    let mut stalled_since = Instant::now();
    let mut refusals = 0;
    loop {
        let refusal = match attempt().await {
            Err(error) if error.is_refusal() => error,
            outcome => {
                SUCCESSES.fetch_add(outcome.is_ok().into(), Ordering::Relaxed);
                return outcome;
            }
        };
        let latest = SUCCESSES.load(Ordering::Relaxed);
        if refusals == 0 || latest > successes {
            successes = latest;
            stalled_since = Instant::now();
        }
        if stalled_since.elapsed() >= if refusal.is_busy() { BUSY_TIMEOUT } else { TIMEOUT } {
            return Err(refusal);
        }
        let pause = Duration::from_secs(PAUSES_S[refusals.min(PAUSES_S.len() - 1)]);
        sleep(pause.mul_f64(rand::random_range(0.5..1.5))).await;
        refusals += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn refused_for(seconds: u64, code: &str) -> Result<(), S3Error> {
        let until = Instant::now() + Duration::from_secs(seconds);
        let refusal = S3Error::Answered { status: 503, code: code.into(), message: String::new() };
        let attempt = async || if Instant::now() < until { Err(refusal.clone()) } else { Ok(()) };
        despite_refusals(attempt).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_gateway_is_given_the_time_that_seals_take_and_a_broken_one_a_minute() {
        assert!(refused_for(50, "ServiceUnavailable").await.is_ok());
        assert!(refused_for(90, "ServiceUnavailable").await.is_err());
        assert!(refused_for(600, "SlowDown").await.is_ok());
        assert!(refused_for(1000, "SlowDown").await.is_err());
    }
}
