//! Trying again when a gateway refuses, since then nothing was saved.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use client::s3::S3Error;
use tokio::time::sleep;

const PAUSES_AFTER_REFUSAL_S: [u64; 6] = [1, 2, 4, 8, 15, 30];

/// How many attempts of this whole command have succeeded.
static SUCCESSES: AtomicU64 = AtomicU64::new(0);

/// Gives up only after about a minute in which nothing else got through either. A large folder
/// meets many refusals while the nodes seal what they have taken.
pub(super) async fn despite_refusals<T>(
    attempt: impl AsyncFn() -> Result<T, S3Error>,
) -> Result<T, S3Error> {
    loop {
        let successes = SUCCESSES.load(Ordering::Relaxed);
        let mut outcome = attempt().await;
        for pause_s in PAUSES_AFTER_REFUSAL_S {
            if !outcome.as_ref().is_err_and(S3Error::is_refusal) {
                break;
            }
            sleep(Duration::from_secs(pause_s).mul_f64(rand::random_range(0.5..1.5))).await;
            outcome = attempt().await;
        }
        let has_progressed =
            SUCCESSES.fetch_add(outcome.is_ok().into(), Ordering::Relaxed) > successes;
        if !(has_progressed && outcome.as_ref().is_err_and(S3Error::is_refusal)) {
            return outcome;
        }
    }
}
