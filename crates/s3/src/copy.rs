//! CopyObject and UploadPartCopy. A source is always in a bucket that the signer's key reaches.

use std::ops::Range;

use futures::TryStreamExt;
use futures::future::OptionFuture;
use metadata::checksum::{Algorithm, Scheme};
use metadata::encryption::{CustomerKey, Encryptor};
use metadata::names::Name;
use metadata::{File, Kind, SAVED_HEADER};
use objects::{Basis, Content, Contention, Failure, Write};
use s3s::crypto::{Checksum as _, Md5};
use s3s::dto::{
    self, CopyObjectInput, CopyObjectOutput, CopyObjectResult, CopyPartResult, CopySource,
    UploadPartCopyInput, UploadPartCopyOutput,
};
use s3s::{S3Request, S3Result, s3_error};

use super::body::MAX_BODY_BYTES;
use super::conditions::{self, Conditions};
use super::headers::{self, with_checksum};
use super::intake::{Received, take_in};
use super::read::Found;
use super::request::parse_version;
use super::visit::{Caller, authority};
use super::{Api, early, encryption, landed, locks, multipart, quirks, tags};

/// Both kinds of copy have the same fields in different types.
macro_rules! source {
    ($api:expr, $request:expr) => {{
        let input = &$request.input;
        let conditions = Conditions {
            matching: &input.copy_source_if_match,
            not_matching: &input.copy_source_if_none_match,
            modified_since: &input.copy_source_if_modified_since,
            unmodified_since: &input.copy_source_if_unmodified_since,
        };
        $api.source(&$request, &input.copy_source, conditions).await?
    }};
}

impl Api {
    /// The copy is a new entry that names the pieces of the old, while their term allows.
    pub(crate) async fn copy(
        &self,
        request: S3Request<CopyObjectInput>,
    ) -> S3Result<CopyObjectOutput> {
        let contention = Contention::begin();
        loop {
            if let Some(output) = Box::pin(self.try_to_copy(&request)).await? {
                return Ok(output);
            }
            contention.pause().await?;
        }
    }

    /// Returns `None` for a copy whose source another write has changed, or may change.
    async fn try_to_copy(
        &self,
        request: &S3Request<CopyObjectInput>,
    ) -> S3Result<Option<CopyObjectOutput>> {
        let input = &request.input;
        let name = self.name(request, &input.bucket, &input.key).await?;
        let (from, source) = source!(self, *request);
        let is_restoring =
            matches!(input.copy_source, CopySource::Bucket { version_id: Some(_), .. });
        let retags = input.tagging_directive.as_ref().is_some_and(|to| to.as_str() == "REPLACE");
        if !retags {
            source.check_known_tags()?;
        }
        let replaces_source = from == name && is_newest(&input.copy_source)?;
        let basis = Some(Basis {
            version: source.version,
            is_newest: replaces_source,
            tags: (!retags).then(|| source.file.tags.clone()),
        });
        let lock = locks::from_headers(&request.headers)?;
        self.check_lock(&name.bucket, lock).await?;
        let mut file = File { upload: None, depositor: None, lock, ..source.file.clone() };
        let key = encryption::key_of(request)?;
        if retags {
            file.tags = tags::from_header(&request.headers)?;
        }
        let algorithm =
            input.checksum_algorithm.as_ref().and_then(|it| Algorithm::named(it.as_str()));
        let mut given = headers::to_keep(&request.extensions)?;
        if input.metadata_directive.as_ref().is_none_or(|to| to.as_str() != "REPLACE") {
            // A redirect is never copied, and is taken from the request with either directive.
            given.retain(|(name, _)| name == headers::REDIRECT);
            let changes = retags
                || algorithm.is_some()
                || input.storage_class.is_some()
                || input.server_side_encryption.is_some()
                || key.is_some()
                || source.key.is_some()
                || !given.is_empty();
            if from == name && !is_restoring && !changes {
                return Err(s3_error!(
                    InvalidRequest,
                    "this copy onto itself would change nothing"
                ));
            }
            file.headers.retain(|(name, _)| name != headers::REDIRECT && name != SAVED_HEADER);
            given.splice(..0, file.headers);
        }
        file.headers = given;
        let scheme = file.checksum.as_ref().map(|it| it.scheme());
        let algorithm =
            algorithm.filter(|&algorithm| scheme != Some(Scheme { algorithm, composite: false }));
        let content = if key != source.key || (key.is_some() && algorithm.is_some()) {
            let algorithm = algorithm.or(scheme.map(|it| it.algorithm));
            Box::pin(self.encrypt_anew(
                request,
                &source,
                (&name, key.as_ref()),
                algorithm,
                &mut file,
            ))
            .await?
        } else {
            if let Some(algorithm) = algorithm {
                Box::pin(self.give_checksum(request, &source, algorithm, &mut file)).await?;
            }
            Content::Copy(self.store.reads.receipt(source.claim).await?.into())
        };
        let mut result = with_checksum!(CopyObjectResult::default(), file.checksum.as_ref());
        result.checksum_type = headers::checksum_type(file.checksum.as_ref());
        result.e_tag = headers::etag(&file.etag);

        let tag = |name| headers::text(&request.headers, name).map(str::parse).transpose();
        let [matching, not_matching] = ["if-match", "if-none-match"]
            .map(|name| tag(name).map_err(|_| s3_error!(InvalidArgument, "{name} is not an ETag")));
        let condition = conditions::on_write(matching?.as_ref(), not_matching?.as_ref())?;
        let is_conditional = condition.is_some();
        key.as_ref().inspect(|key| key.hide(&mut file.headers, &name));
        key.inspect(|key| key.mask_all(&mut file));
        let write =
            Write { content, condition, basis, ..Write::bare(name.clone(), Kind::File(file)) };
        if quirks::is_impatient(&request.headers) {
            // Even its turn may take longer than this client waits.
            early::allow_copy(request, None);
        }
        let flight = match self.store.writes.write(write, authority(request)?).await {
            Err(Failure::Contended) if !is_conditional || !replaces_source => return Ok(None),
            started => started?,
        };
        let version = flight.version;
        early::allow_copy(request, Some(version));
        result.last_modified = landed(flight).await?.map(headers::timestamp);
        self.until_sealed(&name, version).await?;
        Ok(Some(CopyObjectOutput {
            copy_object_result: Some(result),
            copy_source_version_id: Some(source.version.to_string()),
            version_id: Some(version.to_string()),
            ..Default::default()
        }))
    }

    /// Stages a copy's source as a new upload of one part, under another key or none.
    async fn encrypt_anew(
        &self,
        request: &S3Request<CopyObjectInput>,
        source: &Found,
        (name, key): (&Name, Option<&CustomerKey>),
        algorithm: Option<Algorithm>,
        file: &mut File,
    ) -> S3Result<Content> {
        let (caller, size_bytes) = (Caller::of(&request.extensions)?, file.size_bytes);
        if size_bytes > MAX_BODY_BYTES {
            let why = "to change the encryption of a file of over 5 GiB, copy it in parts";
            return Err(s3_error!(EntityTooLarge, "{why}"));
        }
        let stage = || self.store.writes.stage(name, size_bytes, &caller.authority);
        let staging = self.stage_despite_slow_uploads(stage).await?;
        early::allow_copy(request, None);
        let bytes = self.read(caller, source, 0..size_bytes, false).await?;
        let encryptor = key.map(|key| Encryptor::new(key, name));
        let Received { body, etag, checksum, encryption, .. } =
            take_in(bytes, size_bytes, algorithm, staging, encryptor).await?;
        (file.etag, file.checksum) = (hex::encode(etag), checksum);
        (file.parts, file.encryption) = (Vec::new(), encryption.into_iter().collect());
        Ok(Content::Staged(vec![body]))
    }

    /// Reads a copy's source to work out a checksum of the whole. As on S3, the copy is then a file
    /// of one part.
    async fn give_checksum(
        &self,
        request: &S3Request<CopyObjectInput>,
        source: &Found,
        algorithm: Algorithm,
        file: &mut File,
    ) -> S3Result {
        early::allow_copy(request, None);
        let caller = Caller::of(&request.extensions)?;
        let mut bytes = self.read(caller, source, 0..file.size_bytes, false).await?;
        let (mut md5, mut hasher) = (Md5::new(), algorithm.hasher());
        while let Some(bytes) = bytes.try_next().await? {
            md5.update(&bytes);
            hasher.update(&bytes);
        }
        (file.etag, file.checksum) = (hex::encode(md5.finalize()), Some(hasher.finish()));
        file.parts.clear();
        Ok(())
    }

    /// A part needs its own MD5, so its bytes are read back and staged like any others.
    pub(crate) async fn copy_part(
        &self,
        request: S3Request<UploadPartCopyInput>,
    ) -> S3Result<UploadPartCopyOutput> {
        let input = &request.input;
        let name = self.name(&request, &input.bucket, &input.key).await?;
        let (upload, plan) = self.upload(&request, &name, &input.upload_id).await?;
        multipart::check_number(input.part_number)?;
        let key = multipart::key_for_part(&request, &plan)?;
        let (from, source) = source!(self, request);
        let range = source_range(input.copy_source_range.as_deref(), source.file.size_bytes)?;
        let size_bytes = range.end - range.start;
        let (place, authority) = ((upload, input.part_number), authority(&request)?);

        if from == name && is_newest(&input.copy_source)? {
            self.store.writes.note_basis(upload, source.version).await?;
        }

        let stage = || self.store.writes.stage_part(&name, place, size_bytes, authority);
        let staging = self.stage_despite_slow_uploads(stage).await?;
        early::allow_copy(&request, None);
        let bytes = self.read(Caller::of(&request.extensions)?, &source, range, false).await?;
        let algorithm = plan.scheme.map(|scheme| scheme.algorithm);
        let encryptor = key.as_ref().map(|key| Encryptor::new(key, &name));
        let received = take_in(bytes, size_bytes, algorithm, staging, encryptor).await?;
        let (part, throttle) = self.keep_part(&name, place, received, key, authority).await?;
        OptionFuture::from(throttle).await;
        let result = CopyPartResult {
            e_tag: headers::etag(hex::encode(part.md5)),
            last_modified: Some(headers::timestamp(part.modified_ms)),
            ..Default::default()
        };
        Ok(UploadPartCopyOutput {
            copy_part_result: Some(with_checksum!(result, part.checksum.as_ref())),
            copy_source_version_id: Some(source.version.to_string()),
            ..Default::default()
        })
    }

    async fn source<T: Sync>(
        &self,
        request: &S3Request<T>,
        source: &CopySource,
        conditions: Conditions<'_>,
    ) -> S3Result<(Name, Found)> {
        let CopySource::Bucket { bucket, key, version_id } = source else {
            return Err(s3_error!(NotImplemented, "name the source as bucket/key"));
        };
        let name = self.name(request, bucket, key).await?;
        let found = self.find(&name, version_id.as_deref()).await?;
        let found = found.open(encryption::source_key_of(request)?)?;
        if self.is_known(&name, version_id.as_deref(), &found, &conditions).await? {
            return Err(s3_error!(PreconditionFailed, "the source has not changed"));
        }
        Ok((name, found))
    }
}

/// Whether it names no version, and so means whichever is the newest.
fn is_newest(source: &CopySource) -> S3Result<bool> {
    let CopySource::Bucket { version_id, .. } = source else { return Ok(true) };
    Ok(parse_version(version_id.as_deref())?.is_none())
}

fn source_range(header: Option<&str>, size_bytes: u64) -> S3Result<Range<u64>> {
    let range = match header.map(dto::Range::parse) {
        None => 0..size_bytes,
        Some(Ok(dto::Range::Int { first, last: Some(last) })) => first..last + 1,
        Some(_) => return Err(s3_error!(InvalidArgument, "give the range as bytes=first-last")),
    };
    if range.end > size_bytes {
        return Err(s3_error!(InvalidRange, "the source is not so long"));
    }
    if range.end - range.start > MAX_BODY_BYTES {
        return Err(s3_error!(EntityTooLarge, "a part is at most 5 GiB"));
    }
    Ok(range)
}
