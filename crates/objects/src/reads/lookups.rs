//! What the catalogue says, for callers that have made any check that the answer needs.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use catalogue::{Basis, Page, Part, Plan, Query, Version};
use metadata::lock::Lock;
use metadata::names::{Bucket, Name, Serial};
use protocol::{Claim, DeletionId, LockPage, Receipt};

use super::Reads;
use crate::failure::Failure;

impl Reads {
    pub async fn basis_of(&self, upload: Serial) -> Result<Option<Basis>, Failure> {
        Ok(self.catalogue.basis_of(upload).await?)
    }

    pub async fn buckets(&self, tenant: String) -> Result<Vec<(String, i64)>, Failure> {
        Ok(self.catalogue.buckets(tenant).await?)
    }

    pub async fn claim(&self, id: Serial) -> Result<Option<Claim>, Failure> {
        Ok(self.catalogue.claim(id).await?)
    }

    pub async fn completion(
        &self,
        name: &Name,
        upload: Serial,
    ) -> Result<Option<Version>, Failure> {
        Ok(self.catalogue.completion(name, upload).await?)
    }

    pub async fn deletion_ids(&self, name: &Name) -> Result<Vec<DeletionId>, Failure> {
        self.check_whole()?;
        Ok(self.catalogue.deletion_ids(name).await?)
    }

    pub fn doubts_tags(&self, version: &Version) -> bool {
        self.catalogue.doubts_tags(version)
    }

    pub(crate) async fn doubts_bucket(&self, bucket: &Bucket) -> Result<bool, Failure> {
        Ok(!self.catalogue.doubted_buckets(&bucket.tenant, Some(&bucket.name)).await?.is_empty())
    }

    pub async fn has_bucket(&self, bucket: &Bucket) -> Result<bool, Failure> {
        Ok(self.catalogue.has_bucket(bucket).await?)
    }

    pub async fn has_ever_had(&self, bucket: &Bucket) -> Result<bool, Failure> {
        Ok(self.catalogue.has_ever_had(bucket).await?)
    }

    pub async fn is_being_written(&self, name: &Name) -> Result<bool, Failure> {
        Ok(self.catalogue.is_being_written(name).await?)
    }

    pub async fn is_sure_of_bucket(&self, bucket: &Bucket) -> Result<bool, Failure> {
        Ok(self.catalogue.is_sure_of_bucket(bucket).await? && !self.doubts_bucket(bucket).await?)
    }

    /// It may be stale or have ended, so it is only for prefetching.
    pub async fn peek_objects(&self, query: Query) -> Result<Page, Failure> {
        Ok(self.catalogue.list_objects(query).await?)
    }

    pub async fn lock(&self, file: Serial) -> Result<Lock, Failure> {
        self.check_whole()?;
        self.check_locks(vec![file]).await?;
        // Without Object Lock in its bucket, nobody could confirm that the version has no lock.
        if self.catalogue.may_have_lost_a_lock(file).await?
            && let Some(claim) = self.claim(file).await?
            && let Name { bucket, key } = Name::of(&claim.entry.label)
            && self.bucket_lock(&bucket).await?.is_some()
        {
            return Err(Failure::LockInDoubt { key, version: file });
        }
        Ok(self.catalogue.lock(file).await?)
    }

    /// Fails if a change to one of these versions' locks may have ended or been lost before a rebuild.
    async fn check_locks(&self, files: Vec<Serial>) -> Result<(), Failure> {
        match self.catalogue.first_lock_in_doubt(files).await? {
            Some(version) => {
                Err(Failure::LockInDoubt { key: self.key_of(version).await?, version })
            }
            None => Ok(()),
        }
    }

    pub(super) async fn key_of(&self, version: Serial) -> Result<String, Failure> {
        Ok(self.claim(version).await?.map(|claim| claim.entry.label.key).unwrap_or_default())
    }

    pub async fn list_locks(
        &self,
        prefix: Name,
        after: (String, Serial),
    ) -> Result<LockPage, Failure> {
        self.check_whole()?;
        let page = self.catalogue.list_locks(prefix, after).await?;
        let files = page.versions.iter().map(|it| Serial(it.version.cast_signed()));
        self.check_locks(files.collect()).await?;
        Ok(page)
    }

    /// Lets uploads be looked up, once the catalogue has taken in their notes.
    pub(crate) fn allow_uploads(&self) {
        self.knows_uploads.store(true, Ordering::Release);
    }

    fn check_uploads(&self) -> Result<(), Failure> {
        let behind = || Failure::Network("the gateway is catching up with its uploads".into());
        self.knows_uploads.load(Ordering::Acquire).then_some(()).ok_or_else(behind)
    }

    /// Clients resume what is listed. So it leaves out the uploads that a sector which was given up may
    /// have ended.
    pub async fn list_uploads(&self, query: Query) -> Result<Page, Failure> {
        self.check_uploads()?;
        self.check_whole()?;
        let mut page = self.catalogue.list_uploads(query).await?;
        page.items.retain(|upload| !self.catalogue.predates_a_loss(upload.serial));
        Ok(page)
    }

    pub async fn parts(&self, id: Serial) -> Result<BTreeMap<i32, Part>, Failure> {
        self.check_uploads()?;
        Ok(self.catalogue.parts(id).await?)
    }

    pub async fn receipt(&self, claim: Claim) -> Result<Receipt, Failure> {
        Ok(self.catalogue.receipt(claim).await?)
    }

    pub async fn times_before(&self, name: &Name, id: Serial) -> Result<Vec<i64>, Failure> {
        Ok(self.catalogue.times_before(name, id).await?)
    }

    /// One from before a loss counts as over, since its abort or its completion may be what was lost.
    pub async fn upload(&self, name: &Name, id: Serial) -> Result<Option<Plan>, Failure> {
        self.check_uploads()?;
        self.check_whole()?;
        Ok(self.catalogue.upload(name, id).await?.filter(|_| !self.catalogue.predates_a_loss(id)))
    }

    /// It may be stale or have ended, so it is only for prefetching.
    pub async fn peek_version(
        &self,
        name: &Name,
        id: Option<Serial>,
    ) -> Result<Option<Version>, Failure> {
        Ok(self.catalogue.version(name, id).await?)
    }
}
