//! Telling a person what their uploads are waiting for.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use client::s3::S3;
use tokio::time::sleep;

use super::progress::Progress;
use crate::output::note;

const ASKING_PAUSE: Duration = Duration::from_secs(5);

/// Asks the gateway now and then, and tells each of its reasons once.
pub(super) async fn explain_waits(s3: &S3, progress: &Progress) -> Infallible {
    let mut told = BTreeSet::new();
    loop {
        sleep(ASKING_PAUSE).await;
        if let Some(holdup) = s3.holdup().await.filter(|it| told.insert(it.clone())) {
            progress.aside(|| note(format_args!("the gateway's uploads are waiting for {holdup}")));
        }
    }
}
