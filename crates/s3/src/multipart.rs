//! A multipart upload, up to its completion.

use std::collections::BTreeMap;

use futures::future::OptionFuture;
use metadata::checksum::{Algorithm, Scheme};
use metadata::encryption::{CustomerKey, Encryptor};
use metadata::names::{Name, Serial};
use metadata::now_ms;
use objects::{Failure, Part, Plan, Stage, Throttle};
use s3s::dto::{
    self, CreateMultipartUploadInput, CreateMultipartUploadOutput, ListPartsInput, ListPartsOutput,
    UploadPartInput, UploadPartOutput,
};
use s3s::{S3Request, S3Result, s3_error};
use tenants::Authority;

use super::body::Expected;
use super::headers::{self, with_checksum};
use super::intake::Received;
use super::visit::{Caller, authority};
use super::{Api, early, encryption, list, locks, tags, xml};

const MAX_PARTS: i32 = 10_000;

impl Api {
    pub(crate) async fn begin_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> S3Result<CreateMultipartUploadOutput> {
        let name = self.name(&request, &request.input.bucket, &request.input.key).await?;
        let (scheme, mut headers) =
            (scheme(&request.input)?, headers::to_keep(&request.extensions)?);
        let tags = tags::from_header(&request.headers)?;
        let depositor = Caller::of(&request.extensions)?.depositor();
        // It is told now, and not once it has sent all the parts.
        if depositor.is_some() && self.has_file(&name).await? {
            return Err(Failure::WouldOverwrite.into());
        }
        let lock = locks::from_headers(&request.headers)?;
        self.check_lock(&name.bucket, lock).await?;
        let key = encryption::key_of(&request)?.inspect(|key| key.hide(&mut headers, &name));
        let encryption = key.map(|key| key.new_part());
        let plan = Plan {
            headers,
            scheme,
            tags,
            depositor,
            lock,
            encryption,
            floor: self.store.writes.floor(),
        };
        let id = self.store.writes.begin_upload(name, plan, authority(&request)?).await?;
        Ok(CreateMultipartUploadOutput {
            bucket: Some(request.input.bucket),
            key: xml::if_expressible(request.input.key),
            upload_id: Some(id.to_string()),
            checksum_algorithm: scheme.map(|scheme| scheme.algorithm.name().into()),
            checksum_type: scheme.map(|scheme| scheme.type_name().to_owned().into()),
            ..Default::default()
        })
    }

    pub(crate) async fn put_part(
        &self,
        mut request: S3Request<UploadPartInput>,
    ) -> S3Result<UploadPartOutput> {
        let body = request.input.body.take();
        let input = &request.input;
        let name = self.name(&request, &input.bucket, &input.key).await?;
        let (upload, plan) = self.upload(&request, &name, &input.upload_id).await?;
        check_number(input.part_number)?;
        let key = key_for_part(&request, &plan)?;
        let mut expected = Expected::of(&request)?;
        if let Some(Scheme { algorithm, .. }) = plan.scheme
            && *expected.digests.algorithm.get_or_insert(algorithm) != algorithm
        {
            return Err(s3_error!(
                InvalidRequest,
                "this upload's checksums are {}",
                algorithm.name()
            ));
        }
        let (place, authority) = ((upload, input.part_number), authority(&request)?);
        let stage = || self.store.writes.stage_part(&name, place, expected.size_bytes, authority);
        let staging = self.stage_despite_slow_uploads(stage).await?;
        let encryptor = key.as_ref().map(|key| Encryptor::new(key, &name));
        let received = self.receive(&request, body, &expected, staging, encryptor).await?;
        let (part, throttle) = self.keep_part(&name, place, received, key, authority).await?;
        OptionFuture::from(throttle.map(|it| early::hold_part(&request, it))).await;
        Stage::Throttle.end();
        let e_tag = headers::etag(hex::encode(part.md5));
        Ok(with_checksum!(UploadPartOutput { e_tag, ..Default::default() }, part.checksum.as_ref()))
    }

    pub(crate) async fn parts(
        &self,
        request: S3Request<ListPartsInput>,
    ) -> S3Result<ListPartsOutput> {
        let input = &request.input;
        let name = self.name(&request, &input.bucket, &input.key).await?;
        let (upload, plan) = self.upload(&request, &name, &input.upload_id).await?;
        let (after, limit) = (input.part_number_marker.unwrap_or(0), list::limit(input.max_parts)?);
        let mut all = self.store.reads.parts(upload).await?;
        open_parts(&request, &plan, &mut all)?;
        let mut rest = all.into_iter().filter(|&(number, _)| number > after);
        let page = rest.by_ref().take(limit).map(|(number, part)| {
            let listed = dto::Part {
                part_number: Some(number),
                e_tag: headers::etag(hex::encode(part.md5)),
                size: Some(part.size_bytes.cast_signed()),
                last_modified: Some(headers::timestamp(part.modified_ms)),
                ..Default::default()
            };
            with_checksum!(listed, part.checksum.as_ref())
        });
        let page: Vec<_> = page.collect();
        Ok(ListPartsOutput {
            initiator: list::initiator(&name.bucket.tenant),
            owner: list::owner(&name.bucket.tenant),
            bucket: Some(name.bucket.name),
            key: xml::if_expressible(name.key),
            upload_id: Some(upload.to_string()),
            checksum_algorithm: plan.scheme.map(|scheme| scheme.algorithm.name().into()),
            checksum_type: plan.scheme.map(|scheme| scheme.type_name().to_owned().into()),
            is_truncated: Some(rest.next().is_some()),
            max_parts: Some(limit as i32),
            part_number_marker: Some(after),
            next_part_number_marker: page.last().map_or(Some(after), |part| part.part_number),
            parts: Some(page),
            storage_class: list::storage_class(),
            ..Default::default()
        })
    }

    /// An unfinished upload to this name, which the caller may touch.
    pub(crate) async fn upload<T: Sync>(
        &self,
        request: &S3Request<T>,
        name: &Name,
        id: &str,
    ) -> S3Result<(Serial, Plan)> {
        let caller = Caller::of(&request.extensions)?;
        let id = Serial::parse(id).ok_or(Failure::NoSuchUpload)?;
        let plan = self.store.reads.upload(name, id).await?;
        let plan = plan.filter(|plan| caller.may_touch_upload_of(plan.depositor.as_deref()));
        Ok((id, plan.ok_or(Failure::NoSuchUpload)?))
    }

    async fn has_file(&self, name: &Name) -> S3Result<bool> {
        Ok(self
            .store
            .reads
            .version(name, None)
            .await?
            .is_some_and(|newest| newest.file().is_some()))
    }

    pub(crate) async fn keep_part(
        &self,
        name: &Name,
        place: (Serial, i32),
        part: Received,
        key: Option<CustomerKey>,
        authority: &Authority,
    ) -> S3Result<(Part, Option<Throttle>)> {
        self.store.accounts.check_authority(authority)?;
        let Received { body, etag: md5, checksum, encryption, .. } = part;
        let (size_bytes, blake3) = (body.size_bytes, body.blake3);
        let part = Part { size_bytes, blake3, md5, checksum, modified_ms: now_ms(), encryption };
        let mut kept = part.clone();
        key.inspect(|key| mask(key, &mut kept));
        let throttle = self.store.writes.add_part(name, place, kept, body, authority).await?;
        Stage::Keep.end();
        Ok((part, throttle))
    }
}

/// Each part must come with the key that its upload began with.
pub(crate) fn key_for_part<T>(
    request: &S3Request<T>,
    plan: &Plan,
) -> S3Result<Option<CustomerKey>> {
    let key = encryption::key_of(request)?;
    encryption::check(key.as_ref(), plan.encryption.as_ref()).map(|()| key)
}

/// Unmasks the parts' checksums with the request's key, which it returns. A request may come without
/// one, and encrypted parts then have no checksums.
pub(crate) fn open_parts<T>(
    request: &S3Request<T>,
    plan: &Plan,
    parts: &mut BTreeMap<i32, Part>,
) -> S3Result<Option<CustomerKey>> {
    let key = encryption::key_of(request)?;
    encryption::check(key.as_ref(), key.as_ref().and(plan.encryption.as_ref()))?;
    for part in parts.values_mut().filter(|part| part.encryption.is_some()) {
        match &key {
            Some(key) => mask(key, part),
            None => part.checksum = None,
        }
    }
    Ok(key)
}

fn mask(key: &CustomerKey, part: &mut Part) {
    key.mask(&mut part.checksum, &hex::encode(part.md5), 0);
}

pub(crate) fn check_number(number: i32) -> S3Result {
    let in_range = (1..=MAX_PARTS).contains(&number).then_some(());
    in_range.ok_or_else(|| s3_error!(InvalidArgument, "parts are numbered 1 to {MAX_PARTS}"))
}

fn scheme(input: &CreateMultipartUploadInput) -> S3Result<Option<Scheme>> {
    let named = input.checksum_algorithm.as_ref();
    let Some(algorithm) = named.and_then(|named| Algorithm::named(named.as_str())) else {
        let lone = |_| Err(s3_error!(InvalidRequest, "a checksum's type needs its algorithm"));
        return input.checksum_type.as_ref().map_or(Ok(None), lone);
    };
    let composite = match input.checksum_type.as_ref().map(|named| named.as_str()) {
        None => algorithm != Algorithm::Crc64Nvme,
        Some("COMPOSITE") if algorithm != Algorithm::Crc64Nvme => true,
        Some("FULL_OBJECT") if algorithm.crc().is_some() => false,
        Some(_) => return Err(s3_error!(InvalidRequest, "that checksum cannot be of that type")),
    };
    Ok(Some(Scheme { algorithm, composite }))
}
