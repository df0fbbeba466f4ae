//! Changing a bucket's settings.

use std::sync::Arc;
use std::time::Duration;

use catalogue::{Condition, SettingsChange};
use metadata::Kind;
use metadata::names::{Bucket, Serial};
use metadata::settings::Settings;
use tenants::Authority;
use tokio::time::{Instant, sleep};

use super::{Write, Writes};
use crate::failure::Failure;
use crate::reads::PublicName;

/// How long a change waits for others to the same bucket.
pub(super) const CONTENTION_TIMEOUT: Duration = Duration::from_secs(20);
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(200);

impl Writes {
    /// Changes the settings of a bucket that exists. Concurrent changes, at any gateways, take
    /// effect one after the other, so `change` may be called more than once.
    pub async fn change_settings(
        self: &Arc<Self>,
        bucket: &Bucket,
        authority: &Authority,
        change: impl Fn(&mut Settings),
    ) -> Result<(), Failure> {
        self.write_settings(bucket, authority, true, change).await
    }

    /// Makes a bucket that has these settings from its first moment. One that exists must have them
    /// already.
    pub async fn make_bucket_with(
        self: &Arc<Self>,
        bucket: &Bucket,
        authority: &Authority,
        settings: impl Fn(&mut Settings),
    ) -> Result<(), Failure> {
        self.write_settings(bucket, authority, false, settings).await
    }

    /// Waits until no write that came before can change a bucket's settings.
    pub async fn until_settings_are_settled(&self, bucket: &Bucket) -> Result<(), Failure> {
        let deadline = Instant::now() + CONTENTION_TIMEOUT;
        while self.catalogue.is_being_written(&bucket.key("")).await? {
            if Instant::now() > deadline {
                return Err(Failure::Busy);
            }
            sleep(RETRY_INTERVAL).await;
        }
        Ok(())
    }

    async fn write_settings(
        self: &Arc<Self>,
        bucket: &Bucket,
        authority: &Authority,
        should_exist: bool,
        change: impl Fn(&mut Settings),
    ) -> Result<(), Failure> {
        let deadline = Instant::now() + CONTENTION_TIMEOUT;
        while Instant::now() < deadline {
            match Box::pin(self.try_to_write_settings(bucket, authority, should_exist, &change))
                .await
            {
                Err(Failure::Contended | Failure::ConditionFailed) => sleep(RETRY_INTERVAL).await,
                outcome => return outcome,
            }
        }
        Err(Failure::Busy)
    }

    async fn try_to_write_settings(
        self: &Arc<Self>,
        bucket: &Bucket,
        authority: &Authority,
        should_exist: bool,
        change: impl Fn(&mut Settings),
    ) -> Result<(), Failure> {
        // An older write that is in flight would undo an answer that nothing needs changing. This
        // look comes first, so that one which lands meanwhile shows in the entry.
        if self.catalogue.is_being_written(&bucket.key("")).await? {
            return Err(Failure::Contended);
        }
        let entry = self.catalogue.settings(bucket).await?;
        let replaces: Serial = entry.as_ref().map(|entry| entry.version).unwrap_or_default();
        // A deletion that comes after this look replaces the entry, and so fails the condition.
        let exists = self.catalogue.has_bucket(bucket).await?;
        if should_exist && !exists {
            return Err(Failure::NoSuchBucket);
        }
        let entry = entry.filter(|_| exists);
        // Any new entry would confirm the last known default lock, so the first must set that itself.
        let mut asked = Settings::default();
        change(&mut asked);
        if let Some(entry) = &entry
            && !(should_exist && asked.object_lock.is_some())
        {
            self.reads.check_default_lock(entry)?;
        }
        let is_doubted = exists && self.reads.doubts_settings(bucket, entry.as_ref()).await?;
        let is_sure = exists && !self.reads.doubts_bucket(bucket).await?;
        let mut before = entry.map(|entry| self.reads.in_force(entry)).unwrap_or_default();
        if is_doubted {
            // It may have been deleted, and another tenant may then have taken the name.
            let found = self.reads.public_name(&bucket.name).await?;
            before.holds_public_name = matches!(found, PublicName::Held(it, _) if it == *bucket);
        }
        let mut after = before.clone();
        change(&mut after);
        if is_sure && !is_doubted && after == before {
            return Ok(());
        } else if is_sure && !should_exist {
            return Err(Failure::BucketExists);
        }
        let takes_public_name = after.is_public() && !before.holds_public_name;
        if takes_public_name {
            after.holds_public_name = true;
            let found = self.reads.public_name(&bucket.name).await?;
            if matches!(found, PublicName::Held(holder, _) if holder != *bucket) {
                return Err(Failure::NameTaken);
            }
        }
        let closes = after.closes(&before) || (is_doubted && after == before);
        let change = SettingsChange { replaces, takes_public_name, closes, makes_bucket: !exists };
        let write = Write::bare(bucket.key(""), Kind::Settings(after.into()));
        let flight =
            self.write(Write { condition: Some(Condition::Settings(change)), ..write }, authority);
        // A flight ends with no outcome only if the gateway does, and then nothing may be said.
        let Some(outcome) = flight.await?.outcome().await else {
            return std::future::pending().await;
        };
        outcome.map(drop)
    }
}
