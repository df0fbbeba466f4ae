//! The versions that the gateway says are locked, whether or not it lists them.

use std::collections::BTreeMap;
use std::fmt;

use client::s3::S3;
use jiff::Timestamp;
use protocol::{RetentionMode, VersionId};
use serde::Serialize;

use super::page::day;
use super::report::{Finding, Renewal};
use crate::Place;
use crate::dates::timestamp;

#[derive(Serialize)]
pub(super) struct Lock {
    mode: Option<RetentionMode>,
    until: Option<Timestamp>,
    legal_hold: bool,
}

/// A locked version that has been overwritten or deleted, and so is not among the audited files.
#[derive(Serialize)]
pub(super) struct HiddenLock {
    pub(super) url: String,
    pub(super) version: String,
    pub(super) lock: Lock,
}

/// Gives each file its lock, and returns the other locked versions. `None` if the gateway did not say.
pub(super) async fn add_to(
    files: &mut [Finding],
    s3: &S3,
    place: &Place,
) -> Option<Vec<HiddenLock>> {
    let folder = format!("{}/", place.key.trim_end_matches('/'));
    let mut locks = BTreeMap::new();
    for it in
        place.list(async |prefix| s3.locked_versions(&place.bucket, prefix).await).await.ok()?
    {
        if place.key.is_empty() || it.key == place.key || it.key.starts_with(&folder) {
            let until = it.retention.and_then(|it| timestamp(it.until));
            let lock =
                Lock { mode: it.retention.map(|it| it.mode), until, legal_hold: it.legal_hold };
            let name = (place.with_key(it.key).to_string(), VersionId(it.version).to_string());
            locks.insert(name, lock);
        }
    }
    for file in files {
        file.lock = locks.remove(&(file.url.clone(), file.version.clone().unwrap_or_default()));
        let outlasts_payment = |lock: &Lock| lock.legal_hold || lock.until > file.paid_until;
        if file.lock.as_ref().is_some_and(outlasts_payment)
            && !matches!(file.renewal, Renewal::Overdue)
        {
            file.renewal = Renewal::Locked;
        }
    }
    Some(
        locks.into_iter().map(|((url, version), lock)| HiddenLock { url, version, lock }).collect(),
    )
}

impl fmt::Display for Lock {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let retention = self.mode.zip(self.until).map(|(mode, until)| {
            format!("Locked in {} mode until {}", mode.name().to_lowercase(), day(until))
        });
        let hold = self.legal_hold.then(|| "Under a legal hold".to_owned());
        f.write_str(&Vec::from_iter(retention.into_iter().chain(hold)).join(". "))
    }
}
