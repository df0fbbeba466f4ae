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
        match self.catalogue.settings(bucket).await? {
            Some(entry) if self.catalogue.doubts_settings(&entry) => Err(Failure::SettingsInDoubt),
            entry => Ok(entry.map(SettingsEntry::into_settings).unwrap_or_default()),
        }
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
