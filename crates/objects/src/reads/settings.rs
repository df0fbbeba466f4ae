//! Reading a bucket's settings.

use catalogue::SettingsEntry;
use metadata::lock::BucketLock;
use metadata::names::Bucket;
use metadata::settings::Settings;

use super::Reads;
use crate::failure::Failure;

/// What a bucket's name means in a request that has no key.
pub enum PublicName {
    /// No bucket of this name has been opened.
    Unknown,
    /// The bucket that held it was deleted.
    Released,
    /// The bucket may have been closed since.
    Held(Bucket, Box<Settings>),
}

impl Reads {
    /// The settings that a bucket is treated by, as far as they are known. See
    /// [`Reads::public_name`] for a sure answer.
    pub async fn settings(&self, bucket: &Bucket) -> Result<Settings, Failure> {
        let entry = self.catalogue.settings(bucket).await?;
        Ok(entry.map(|entry| self.in_force(entry)).unwrap_or_default())
    }

    /// A bucket's settings as its tenant left them. It fails if they are in doubt.
    pub async fn settings_to_show(&self, bucket: &Bucket) -> Result<Settings, Failure> {
        self.check_whole()?;
        let entry = self.catalogue.settings(bucket).await?;
        if let Some(entry) = &entry {
            self.check_default_lock(entry)?;
        }
        if self.doubts_settings(bucket, entry.as_ref()).await? {
            return Err(Failure::SettingsInDoubt);
        }
        Ok(entry.map(SettingsEntry::into_settings).unwrap_or_default())
    }

    /// A bucket with no entry may have had its first in a sector that was given up.
    pub(crate) async fn doubts_settings(
        &self,
        bucket: &Bucket,
        entry: Option<&SettingsEntry>,
    ) -> Result<bool, Failure> {
        match entry {
            Some(entry) => Ok(self.catalogue.doubts_settings(entry)),
            None => Ok(self.catalogue.bucket_predates_a_loss(bucket).await?),
        }
    }

    /// Fails for a bucket with Object Lock, if a sector that was given up may have held another default.
    pub(crate) fn check_default_lock(&self, entry: &SettingsEntry) -> Result<(), Failure> {
        let is_doubted = self.catalogue.predates_a_loss(entry.version)
            && entry.clone().into_settings().object_lock.is_some();
        (!is_doubted).then_some(()).ok_or(Failure::DefaultLockInDoubt)
    }

    /// The default that a new file gets. It fails rather than give one that may be too weak.
    pub(crate) async fn default_lock(&self, bucket: &Bucket) -> Result<BucketLock, Failure> {
        let Some(entry) = self.catalogue.settings(bucket).await? else {
            return Ok(BucketLock::default());
        };
        self.check_default_lock(&entry)?;
        Ok(entry.into_settings().object_lock.unwrap_or_default())
    }

    /// A bucket's Object Lock, if it is on.
    pub async fn bucket_lock(&self, bucket: &Bucket) -> Result<Option<BucketLock>, Failure> {
        Ok(self.settings(bucket).await?.object_lock)
    }

    /// Doubted settings grant nothing and stop no renewal. They only keep the bucket's public name,
    /// and its Object Lock.
    pub(crate) fn in_force(&self, entry: SettingsEntry) -> Settings {
        if !self.catalogue.doubts_settings(&entry) {
            return entry.into_settings();
        }
        let Settings { holds_public_name, object_lock, .. } = entry.into_settings();
        Settings { holds_public_name, object_lock, ..Settings::default() }
    }

    /// It fails in read-only mode, in which the catalogue may be a backup from before the bucket was closed.
    pub async fn public_name(&self, name: &str) -> Result<PublicName, Failure> {
        if self.is_read_only {
            let why = "the gateway is in read-only mode, and serves only signed requests";
            return Err(Failure::Network(why.into()));
        }
        let entry = self.catalogue.public_name(name).await?;
        Ok(match entry.map(|entry| (entry.bucket.clone(), self.in_force(entry))) {
            Some((bucket, it)) if it.holds_public_name => PublicName::Held(bucket, it.into()),
            Some(_) => PublicName::Released,
            None => PublicName::Unknown,
        })
    }
}
