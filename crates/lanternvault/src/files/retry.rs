//! Trying again when a gateway refuses, since then nothing was saved.

use std::time::Duration;

use client::s3::S3Error;
use tokio::time::sleep;

const PAUSES_AFTER_REFUSAL_S: [u64; 6] = [1, 2, 4, 8, 15, 30];

pub(super) async fn despite_refusals<T>(
    attempt: impl AsyncFn() -> Result<T, S3Error>,
) -> Result<T, S3Error> {
    for pause_s in PAUSES_AFTER_REFUSAL_S {
        match attempt().await {
            Err(error) if error.is_refusal() => {
                sleep(Duration::from_secs(pause_s).mul_f64(rand::random_range(0.5..1.5))).await;
            }
            outcome => return outcome,
        }
    }
    attempt().await
}
