//! The S3 operations that we have. `s3s` answers NotImplemented to all the others.
//! Each must be in `access::operations` and in `grammar` too.

use hyper::header::{CONTENT_TYPE, HeaderValue};
use metadata::Tags;
use metadata::settings::Policy;
use protocol::AWAIT_WRITES_HEADER;
use s3s::dto::*;
use s3s::{S3, S3Request, S3Response, S3Result, s3_error};

use super::acl::{self, Acl};
use super::delete::Target;
use super::visit::{Caller, authority};
use super::{Api, body, cors, encryption, fixed, list, locks, tags};

type Reply<T> = S3Result<S3Response<T>>;

#[async_trait::async_trait]
impl S3 for Api {
    async fn list_buckets(&self, request: S3Request<ListBucketsInput>) -> Reply<ListBucketsOutput> {
        Ok(S3Response::new(self.buckets(Caller::of(&request.extensions)?, request.input).await?))
    }

    async fn create_bucket(
        &self,
        request: S3Request<CreateBucketInput>,
    ) -> Reply<CreateBucketOutput> {
        body::check_xml(&request)?;
        fixed::check_location(request.input.create_bucket_configuration.as_ref())?;
        let bucket = Caller::of(&request.extensions)?.bucket(&request.input.bucket)?;
        let location = Some(format!("/{}", bucket.name));
        let acl = acl::canned(&request.uri, &request.headers);
        let has_locks = locks::is_wanted_for_bucket(&request.headers);
        self.make_bucket(bucket, acl, has_locks, authority(&request)?).await?;
        Ok(S3Response::new(CreateBucketOutput { location }))
    }

    async fn head_bucket(&self, request: S3Request<HeadBucketInput>) -> Reply<HeadBucketOutput> {
        let bucket = self.bucket(&request, &request.input.bucket).await?;
        self.store.reads.check_bucket(&bucket).await?;
        Ok(S3Response::new(HeadBucketOutput::default()))
    }

    async fn get_bucket_location(
        &self,
        request: S3Request<GetBucketLocationInput>,
    ) -> Reply<GetBucketLocationOutput> {
        self.bucket(&request, &request.input.bucket).await?;
        Ok(S3Response::new(GetBucketLocationOutput { location_constraint: fixed::location() }))
    }

    async fn get_bucket_versioning(
        &self,
        request: S3Request<GetBucketVersioningInput>,
    ) -> Reply<GetBucketVersioningOutput> {
        self.bucket(&request, &request.input.bucket).await?;
        Ok(S3Response::new(GetBucketVersioningOutput {
            status: fixed::versioning(),
            mfa_delete: None,
        }))
    }

    async fn put_bucket_versioning(
        &self,
        request: S3Request<PutBucketVersioningInput>,
    ) -> Reply<PutBucketVersioningOutput> {
        body::check_xml(&request)?;
        let bucket = self.bucket(&request, &request.input.bucket).await?;
        let wanted = &request.input.versioning_configuration;
        if wanted.status != fixed::versioning()
            && self.store.reads.bucket_lock(&bucket).await?.is_some()
        {
            return Err(s3_error!(
                InvalidBucketState,
                "a bucket with Object Lock keeps its versions"
            ));
        }
        fixed::check_versioning(wanted)?;
        Ok(S3Response::new(PutBucketVersioningOutput {}))
    }

    async fn get_bucket_encryption(
        &self,
        request: S3Request<GetBucketEncryptionInput>,
    ) -> Reply<GetBucketEncryptionOutput> {
        self.bucket(&request, &request.input.bucket).await?;
        let server_side_encryption_configuration = Some(encryption::configuration());
        Ok(S3Response::new(GetBucketEncryptionOutput { server_side_encryption_configuration }))
    }

    async fn put_bucket_encryption(
        &self,
        request: S3Request<PutBucketEncryptionInput>,
    ) -> Reply<PutBucketEncryptionOutput> {
        body::check_xml(&request)?;
        self.bucket(&request, &request.input.bucket).await?;
        encryption::check_configuration(request.input.server_side_encryption_configuration)?;
        Ok(S3Response::new(PutBucketEncryptionOutput {}))
    }

    /// As on S3, this goes back to the default, which is all that there is.
    async fn delete_bucket_encryption(
        &self,
        request: S3Request<DeleteBucketEncryptionInput>,
    ) -> Reply<DeleteBucketEncryptionOutput> {
        self.bucket(&request, &request.input.bucket).await?;
        Ok(S3Response::new(DeleteBucketEncryptionOutput {}))
    }

    async fn get_bucket_acl(
        &self,
        request: S3Request<GetBucketAclInput>,
    ) -> Reply<GetBucketAclOutput> {
        let bucket = self.bucket(&request, &request.input.bucket).await?;
        let grants = self.grants(&bucket).await?;
        Ok(S3Response::new(GetBucketAclOutput { grants, owner: list::owner(&bucket.tenant) }))
    }

    async fn put_bucket_acl(
        &self,
        request: S3Request<PutBucketAclInput>,
    ) -> Reply<PutBucketAclOutput> {
        body::check_xml(&request)?;
        let bucket = self.bucket(&request, &request.input.bucket).await?;
        let document = request.input.access_control_policy.as_ref();
        let is_public = acl::wanted(&request, &bucket.tenant, document)? == Acl::PublicRead;
        self.store
            .writes
            .change_settings(&bucket, authority(&request)?, |settings| {
                settings.public_acl = is_public
            })
            .await?;
        Ok(S3Response::new(PutBucketAclOutput {}))
    }

    async fn get_bucket_policy(
        &self,
        request: S3Request<GetBucketPolicyInput>,
    ) -> Reply<GetBucketPolicyOutput> {
        let bucket = self.bucket(&request, &request.input.bucket).await?;
        let policy = self.store.reads.settings_to_show(&bucket).await?.policy;
        let policy =
            policy.ok_or_else(|| s3_error!(NoSuchBucketPolicy, "this bucket has no policy"))?;
        let mut response =
            S3Response::new(GetBucketPolicyOutput { policy: Some(policy.text().into()) });
        response.headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        Ok(response)
    }

    async fn get_bucket_policy_status(
        &self,
        request: S3Request<GetBucketPolicyStatusInput>,
    ) -> Reply<GetBucketPolicyStatusOutput> {
        let bucket = self.bucket(&request, &request.input.bucket).await?;
        let is_public = Some(self.store.reads.settings_to_show(&bucket).await?.is_public());
        let policy_status = Some(PolicyStatus { is_public });
        Ok(S3Response::new(GetBucketPolicyStatusOutput { policy_status }))
    }

    async fn put_bucket_policy(
        &self,
        request: S3Request<PutBucketPolicyInput>,
    ) -> Reply<PutBucketPolicyOutput> {
        body::check_json(&request)?;
        let bucket = self.bucket(&request, &request.input.bucket).await?;
        let policy = Policy::parse(&request.input.policy, &bucket.name);
        let policy = policy.map_err(|error| s3_error!(MalformedPolicy, "{error}"))?;
        self.store
            .writes
            .change_settings(&bucket, authority(&request)?, |it| it.policy = Some(policy.clone()))
            .await?;
        Ok(S3Response::new(PutBucketPolicyOutput {}))
    }

    async fn delete_bucket_policy(
        &self,
        request: S3Request<DeleteBucketPolicyInput>,
    ) -> Reply<DeleteBucketPolicyOutput> {
        let bucket = self.bucket(&request, &request.input.bucket).await?;
        self.store
            .writes
            .change_settings(&bucket, authority(&request)?, |settings| settings.policy = None)
            .await?;
        Ok(S3Response::new(DeleteBucketPolicyOutput {}))
    }

    async fn get_bucket_cors(
        &self,
        request: S3Request<GetBucketCorsInput>,
    ) -> Reply<GetBucketCorsOutput> {
        let bucket = self.bucket(&request, &request.input.bucket).await?;
        let rules = cors::show(self.store.reads.settings_to_show(&bucket).await?.cors)?;
        Ok(S3Response::new(GetBucketCorsOutput { cors_rules: Some(rules) }))
    }

    async fn put_bucket_cors(
        &self,
        request: S3Request<PutBucketCorsInput>,
    ) -> Reply<PutBucketCorsOutput> {
        body::check_xml(&request)?;
        let bucket = self.bucket(&request, &request.input.bucket).await?;
        let rules = cors::parse(request.input.cors_configuration.clone())?;
        self.store
            .writes
            .change_settings(&bucket, authority(&request)?, |settings| {
                settings.cors = rules.clone()
            })
            .await?;
        Ok(S3Response::new(PutBucketCorsOutput {}))
    }

    async fn delete_bucket_cors(
        &self,
        request: S3Request<DeleteBucketCorsInput>,
    ) -> Reply<DeleteBucketCorsOutput> {
        let bucket = self.bucket(&request, &request.input.bucket).await?;
        self.store
            .writes
            .change_settings(&bucket, authority(&request)?, |settings| settings.cors.clear())
            .await?;
        Ok(S3Response::new(DeleteBucketCorsOutput {}))
    }

    async fn get_object_acl(
        &self,
        request: S3Request<GetObjectAclInput>,
    ) -> Reply<GetObjectAclOutput> {
        let GetObjectAclInput { bucket, key, version_id, .. } = &request.input;
        let name = self.name(&request, bucket, key).await?;
        self.find(&name, version_id.as_deref()).await?;
        let mut grants = self.grants(&name.bucket).await?;
        let mut owner = list::owner(&name.bucket.tenant);
        if Caller::of(&request.extensions)?.is_anonymous() {
            owner = None;
            grants.iter_mut().for_each(acl::hide_owner);
        }
        Ok(S3Response::new(GetObjectAclOutput { grants, owner, request_charged: None }))
    }

    async fn put_object_acl(
        &self,
        request: S3Request<PutObjectAclInput>,
    ) -> Reply<PutObjectAclOutput> {
        body::check_xml(&request)?;
        let PutObjectAclInput { bucket, key, version_id, .. } = &request.input;
        let name = self.name(&request, bucket, key).await?;
        self.find(&name, version_id.as_deref()).await?;
        let document = request.input.access_control_policy.as_ref();
        let wanted = acl::wanted(&request, &name.bucket.tenant, document)?;
        self.store.writes.until_settings_are_settled(&name.bucket).await?;
        self.check_file_acl(&name, wanted, true).await?;
        Ok(S3Response::new(PutObjectAclOutput::default()))
    }

    async fn delete_bucket(
        &self,
        request: S3Request<DeleteBucketInput>,
    ) -> Reply<DeleteBucketOutput> {
        let bucket = self.bucket(&request, &request.input.bucket).await?;
        self.remove_bucket(bucket, authority(&request)?).await?;
        Ok(S3Response::new(DeleteBucketOutput {}))
    }

    async fn list_objects(&self, request: S3Request<ListObjectsInput>) -> Reply<ListObjectsOutput> {
        let bucket = self.bucket(&request, &request.input.bucket).await?;
        let mut page = self.objects(bucket.clone(), request.input).await?;
        self.store.reads.check_bucket(&bucket).await?;
        list::hide_owner_from_strangers(Caller::of(&request.extensions)?, &mut page.contents);
        Ok(S3Response::new(page))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> Reply<ListObjectsV2Output> {
        let bucket = self.bucket(&request, &request.input.bucket).await?;
        let caller = Caller::of(&request.extensions)?;
        if request.headers.contains_key(AWAIT_WRITES_HEADER) && !caller.is_anonymous() {
            let prefix = bucket.key(request.input.prefix.clone().unwrap_or_default());
            self.store.writes.await_writes_under(&prefix).await?;
            // Meanwhile the key may have been revoked.
            self.bucket(&request, &request.input.bucket).await?;
        }
        let mut page = self.objects_v2(bucket.clone(), request.input).await?;
        self.store.reads.check_bucket(&bucket).await?;
        list::hide_owner_from_strangers(caller, &mut page.contents);
        Ok(S3Response::new(page))
    }

    async fn list_object_versions(
        &self,
        request: S3Request<ListObjectVersionsInput>,
    ) -> Reply<ListObjectVersionsOutput> {
        let bucket = self.bucket(&request, &request.input.bucket).await?;
        self.versions(bucket, request.input).await.map(S3Response::new)
    }

    async fn list_multipart_uploads(
        &self,
        request: S3Request<ListMultipartUploadsInput>,
    ) -> Reply<ListMultipartUploadsOutput> {
        let bucket = self.bucket(&request, &request.input.bucket).await?;
        self.uploads(bucket, request.input).await.map(S3Response::new)
    }

    async fn put_object(&self, request: S3Request<PutObjectInput>) -> Reply<PutObjectOutput> {
        encryption::confirming(request, |request| self.put(request)).await
    }

    async fn copy_object(&self, request: S3Request<CopyObjectInput>) -> Reply<CopyObjectOutput> {
        encryption::confirming(request, |request| self.copy(request)).await
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Reply<GetObjectOutput> {
        self.get(request).await
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Reply<HeadObjectOutput> {
        self.head(request).await
    }

    async fn get_object_attributes(
        &self,
        request: S3Request<GetObjectAttributesInput>,
    ) -> Reply<GetObjectAttributesOutput> {
        self.attributes(request).await.map(S3Response::new)
    }

    async fn get_bucket_tagging(
        &self,
        request: S3Request<GetBucketTaggingInput>,
    ) -> Reply<GetBucketTaggingOutput> {
        let bucket = self.bucket(&request, &request.input.bucket).await?;
        let tag_set = tags::to_xml(self.store.reads.settings_to_show(&bucket).await?.tags);
        if tag_set.is_empty() {
            return Err(s3_error!(NoSuchTagSet, "this bucket has no tags"));
        }
        Ok(S3Response::new(GetBucketTaggingOutput { tag_set }))
    }

    async fn put_bucket_tagging(
        &self,
        request: S3Request<PutBucketTaggingInput>,
    ) -> Reply<PutBucketTaggingOutput> {
        body::check_xml(&request)?;
        let bucket = self.bucket(&request, &request.input.bucket).await?;
        let tags = tags::from_xml(&request.input.tagging.tag_set, tags::MAX_BUCKET_TAGS)?;
        self.store
            .writes
            .change_settings(&bucket, authority(&request)?, |settings| settings.tags = tags.clone())
            .await?;
        Ok(S3Response::new(PutBucketTaggingOutput {}))
    }

    async fn delete_bucket_tagging(
        &self,
        request: S3Request<DeleteBucketTaggingInput>,
    ) -> Reply<DeleteBucketTaggingOutput> {
        let bucket = self.bucket(&request, &request.input.bucket).await?;
        self.store
            .writes
            .change_settings(&bucket, authority(&request)?, |settings| settings.tags.clear())
            .await?;
        Ok(S3Response::new(DeleteBucketTaggingOutput {}))
    }

    async fn get_object_tagging(
        &self,
        request: S3Request<GetObjectTaggingInput>,
    ) -> Reply<GetObjectTaggingOutput> {
        let name = self.name(&request, &request.input.bucket, &request.input.key).await?;
        let found = self.find(&name, request.input.version_id.as_deref()).await?;
        found.check_tags()?;
        Ok(S3Response::new(GetObjectTaggingOutput {
            tag_set: tags::to_xml(found.file.tags),
            version_id: Some(found.version.to_string()),
        }))
    }

    async fn put_object_tagging(
        &self,
        request: S3Request<PutObjectTaggingInput>,
    ) -> Reply<PutObjectTaggingOutput> {
        body::check_xml(&request)?;
        let PutObjectTaggingInput { bucket, key, version_id, tagging, .. } = &request.input;
        let name = self.name(&request, bucket, key).await?;
        let tags = tags::from_xml(&tagging.tag_set, tags::MAX_FILE_TAGS)?;
        let version = self.retag(name, version_id.as_deref(), tags, authority(&request)?).await?;
        Ok(S3Response::new(PutObjectTaggingOutput { version_id: Some(version.to_string()) }))
    }

    async fn delete_object_tagging(
        &self,
        request: S3Request<DeleteObjectTaggingInput>,
    ) -> Reply<DeleteObjectTaggingOutput> {
        let DeleteObjectTaggingInput { bucket, key, version_id, .. } = &request.input;
        let name = self.name(&request, bucket, key).await?;
        let version =
            self.retag(name, version_id.as_deref(), Tags::new(), authority(&request)?).await?;
        Ok(S3Response::new(DeleteObjectTaggingOutput { version_id: Some(version.to_string()) }))
    }

    async fn get_object_lock_configuration(
        &self,
        request: S3Request<GetObjectLockConfigurationInput>,
    ) -> Reply<GetObjectLockConfigurationOutput> {
        let bucket = self.bucket(&request, &request.input.bucket).await?;
        let lock = self.store.reads.settings_to_show(&bucket).await?.object_lock;
        let object_lock_configuration = Some(locks::show_configuration(lock)?);
        Ok(S3Response::new(GetObjectLockConfigurationOutput { object_lock_configuration }))
    }

    async fn put_object_lock_configuration(
        &self,
        request: S3Request<PutObjectLockConfigurationInput>,
    ) -> Reply<PutObjectLockConfigurationOutput> {
        body::check_xml(&request)?;
        let bucket = self.bucket(&request, &request.input.bucket).await?;
        let lock = locks::parse_configuration(request.input.object_lock_configuration.as_ref())?;
        let writes = &self.store.writes;
        writes
            .change_settings(&bucket, authority(&request)?, |it| it.object_lock = Some(lock))
            .await?;
        // No file that took its turn under the old default may appear after this answer.
        if lock.default.is_some() {
            let why = "the default is set, but earlier uploads are still being saved; ask again";
            let earlier = writes.await_writes_under(&bucket.key("")).await;
            earlier.map_err(|_| s3_error!(InternalError, "{why}"))?;
        }
        Ok(S3Response::new(PutObjectLockConfigurationOutput::default()))
    }

    async fn get_object_retention(
        &self,
        request: S3Request<GetObjectRetentionInput>,
    ) -> Reply<GetObjectRetentionOutput> {
        let name = self.name(&request, &request.input.bucket, &request.input.key).await?;
        let lock = self.lock_to_show(&name, request.input.version_id.as_deref()).await?;
        Ok(S3Response::new(GetObjectRetentionOutput {
            retention: Some(locks::show_retention(lock)?),
        }))
    }

    async fn put_object_retention(
        &self,
        request: S3Request<PutObjectRetentionInput>,
    ) -> Reply<PutObjectRetentionOutput> {
        self.put_retention(request).await.map(|()| S3Response::new(Default::default()))
    }

    async fn get_object_legal_hold(
        &self,
        request: S3Request<GetObjectLegalHoldInput>,
    ) -> Reply<GetObjectLegalHoldOutput> {
        let name = self.name(&request, &request.input.bucket, &request.input.key).await?;
        let lock = self.lock_to_show(&name, request.input.version_id.as_deref()).await?;
        Ok(S3Response::new(GetObjectLegalHoldOutput {
            legal_hold: Some(locks::show_legal_hold(lock)),
        }))
    }

    async fn put_object_legal_hold(
        &self,
        request: S3Request<PutObjectLegalHoldInput>,
    ) -> Reply<PutObjectLegalHoldOutput> {
        self.put_legal_hold(request).await.map(|()| S3Response::new(Default::default()))
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> Reply<DeleteObjectOutput> {
        let name = self.name(&request, &request.input.bucket, &request.input.key).await?;
        let authority = authority(&request)?.clone();
        let input = request.input;
        let target = Target {
            version_id: input.version_id,
            etag: input.if_match,
            size: input.if_match_size,
            modified: input.if_match_last_modified_time,
            id: super::delete::deletion_id(&request.headers)?,
        };
        let version_id = self.delete(name, target, &authority).await?;
        let delete_marker = version_id.is_some().then_some(true);
        Ok(S3Response::new(DeleteObjectOutput { delete_marker, version_id, request_charged: None }))
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> Reply<DeleteObjectsOutput> {
        let keys = request.input.delete.objects.len();
        let output = self.delete_all_and_log(request).await?;
        super::delete::fail_if_unfinished(keys, &output).map(|()| S3Response::new(output))
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Reply<CreateMultipartUploadOutput> {
        encryption::confirming(request, |request| self.begin_upload(request)).await
    }

    async fn upload_part(&self, request: S3Request<UploadPartInput>) -> Reply<UploadPartOutput> {
        encryption::confirming(request, |request| self.put_part(request)).await
    }

    async fn upload_part_copy(
        &self,
        request: S3Request<UploadPartCopyInput>,
    ) -> Reply<UploadPartCopyOutput> {
        encryption::confirming(request, |request| self.copy_part(request)).await
    }

    async fn list_parts(&self, request: S3Request<ListPartsInput>) -> Reply<ListPartsOutput> {
        self.parts(request).await.map(S3Response::new)
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Reply<CompleteMultipartUploadOutput> {
        self.complete(request).await.map(S3Response::new)
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Reply<AbortMultipartUploadOutput> {
        let name = self.name(&request, &request.input.bucket, &request.input.key).await?;
        let (upload, _) = self.upload(&request, &name, &request.input.upload_id).await?;
        self.store.writes.abort_upload(&name.bucket.tenant, upload, authority(&request)?).await?;
        Ok(S3Response::new(AbortMultipartUploadOutput::default()))
    }
}
