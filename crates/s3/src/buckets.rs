//! Buckets. Making or deleting one is saved on the network like any write, and takes as long.

use metadata::Kind;
use metadata::names::Bucket;
use metadata::settings::Settings;
use objects::{Failure, Query, Write};
use s3s::dto::{self, ListBucketsInput, ListBucketsOutput};
use s3s::{S3Result, s3_error};
use tenants::Authority;

use super::acl::Acl;
use super::visit::Caller;
use super::{Api, fixed, headers, landed, list};

const MAX_BUCKETS_PER_TENANT: usize = 10_000;

impl Api {
    pub(crate) async fn make_bucket(
        &self,
        bucket: Bucket,
        acl: Option<Acl>,
        has_locks: bool,
        authority: &Authority,
    ) -> S3Result {
        self.store.accounts.check_authority(authority)?;
        let buckets = self.store.reads.buckets(bucket.tenant.clone()).await?;
        let exists = buckets.iter().any(|(name, _)| *name == bucket.name);
        if !exists && buckets.len() >= MAX_BUCKETS_PER_TENANT {
            return Err(s3_error!(
                TooManyBuckets,
                "a tenant has at most {MAX_BUCKETS_PER_TENANT} buckets"
            ));
        }
        // Clients make a bucket before each upload, which must neither open nor close one that exists.
        let is_public = acl == Some(Acl::PublicRead);
        if is_public || has_locks {
            let settings = |it: &mut Settings| {
                it.public_acl |= is_public;
                it.object_lock = it.object_lock.or(has_locks.then(Default::default));
            };
            return Ok(self.store.writes.make_bucket_with(&bucket, authority, settings).await?);
        }
        if self.store.reads.is_sure_of_bucket(&bucket).await? {
            return Ok(());
        }
        let write = Write::bare(bucket.key(""), Kind::Bucket);
        landed(self.store.writes.write(write, authority).await?).await.map(drop)
    }

    /// Earlier versions stay, and can be listed again if the bucket is made again.
    pub(crate) async fn remove_bucket(&self, bucket: Bucket, authority: &Authority) -> S3Result {
        // The write is judged again at its turn. A listing also forgets the files that have ended.
        let any = Query { limit: 1, ..Query::all(bucket.clone()) };
        if !self.store.reads.list_objects(any).await?.items.is_empty() {
            return Err(Failure::BucketNotEmpty.into());
        }
        // The catalogue judges by our clock whether a lock still keeps the bucket.
        if self.store.reads.settings(&bucket).await?.object_lock.is_some() {
            self.store.leadership.check_clock()?;
        }
        let write = Write::bare(bucket.key(""), Kind::Deletion);
        landed(self.store.writes.write(write, authority).await?).await.map(drop)
    }

    pub(crate) async fn buckets(
        &self,
        Caller { tenant, scope, .. }: &Caller,
        input: ListBucketsInput,
    ) -> S3Result<ListBucketsOutput> {
        self.store.reads.check_whole()?;
        self.store.reads.check_buckets(tenant, None, |name| scope.reaches(name)).await?;
        let mut found = self.store.reads.buckets(tenant.clone()).await?;
        let is_in_region = input.bucket_region.is_none_or(|region| region == fixed::REGION);
        found.retain(|(name, _)| is_in_region && scope.reaches(name));
        let (prefix, after) = (input.prefix.as_deref(), input.continuation_token.as_deref());
        found.retain(|(name, _)| name.starts_with(prefix.unwrap_or("")) && Some(&**name) > after);
        if input.max_buckets.is_some_and(|limit| limit < 1) {
            return Err(s3_error!(InvalidArgument, "max-buckets is at least 1"));
        }
        let limit = input.max_buckets.map_or(usize::MAX, |limit| limit as usize);
        let continuation_token = (found.len() > limit).then(|| found[limit - 1].0.clone());
        let buckets = found.into_iter().take(limit).map(|(name, made_ms)| dto::Bucket {
            name: Some(name),
            creation_date: Some(headers::timestamp(made_ms)),
            bucket_region: Some(fixed::REGION.into()),
        });
        let (buckets, owner) = (Some(buckets.collect()), list::owner(tenant));
        Ok(ListBucketsOutput { buckets, continuation_token, owner, prefix: input.prefix })
    }
}
