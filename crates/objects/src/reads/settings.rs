//! Reading a bucket's settings.

use catalogue::SettingsEntry;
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
    /// A bucket's settings as far as they are known. See [`Reads::public_name`] for a sure answer.
    pub async fn settings(&self, bucket: &Bucket) -> Result<Settings, Failure> {
        let entry = self.catalogue.settings(bucket).await?;
        Ok(entry.map(SettingsEntry::into_settings).unwrap_or_default())
    }

    /// It fails whenever the bucket may have been closed without the catalogue's knowing: while a
    /// sector has not been read, and in read-only mode, in which the catalogue may be a backup.
    pub async fn public_name(&self, name: &str) -> Result<PublicName, Failure> {
        if self.is_read_only {
            let why = "the gateway is in read-only mode, and serves only signed requests";
            return Err(Failure::Network(why.into()));
        }
        let incomplete = self.catalogue.incomplete();
        let entry = self.catalogue.public_name(name).await?;
        let version = entry.as_ref().map(|entry| entry.version).unwrap_or_default();
        if incomplete.is_some_and(|incomplete| incomplete.may_supersede(version)) {
            return Err(Failure::Incomplete);
        }
        Ok(match entry.map(|entry| (entry.bucket.clone(), entry.into_settings())) {
            Some((bucket, it)) if it.holds_public_name => PublicName::Held(bucket, it.into()),
            Some(_) => PublicName::Released,
            None => PublicName::Unknown,
        })
    }
}
