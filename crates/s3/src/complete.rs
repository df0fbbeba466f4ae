//! CompleteMultipartUpload: the step of a multipart upload that waits for the receipt.

use std::collections::BTreeMap;

use hyper::http::uri;
use metadata::checksum::{Algorithm, Checksum, Scheme};
use metadata::names::{Name, Serial};
use metadata::{File, FilePart, Kind};
use objects::{Content, Contention, Failure, Part, Plan, Stage, Write};
use s3s::crypto::{Checksum as _, Md5};
use s3s::dto::{CompleteMultipartUploadInput, CompleteMultipartUploadOutput, CompletedPart};
use s3s::{S3Request, S3Result, s3_error};

use super::headers::{self, with_checksum};
use super::visit::Caller;
use super::{Api, body, conditions, early, encryption, landed, multipart, xml};

type Input = CompleteMultipartUploadInput;
type Output = CompleteMultipartUploadOutput;

const MIN_PART_BYTES: u64 = 5 << 20;

/// Whether every checksum that an `s3s` value claims is this one.
macro_rules! claims_only {
    ($value:expr, $checksum:expr) => {{
        let (value, checksum): (_, Option<&Checksum>) = ($value, $checksum);
        let (crc32, crc32c) = (&value.checksum_crc32, &value.checksum_crc32c);
        let claims = [
            crc32,
            crc32c,
            &value.checksum_crc64nvme,
            &value.checksum_sha1,
            &value.checksum_sha256,
        ];
        Algorithm::ALL.into_iter().zip(claims).all(|(algorithm, claim)| {
            let is_ours =
                |text| checksum.is_some_and(|it| it.algorithm == algorithm && it.is(text));
            claim.as_deref().is_none_or(is_ours)
        })
    }};
}

impl Api {
    pub(crate) async fn complete(&self, request: S3Request<Input>) -> S3Result<Output> {
        body::check_list_of_parts(&request)?;
        let name = self.name(&request, &request.input.bucket, &request.input.key).await?;
        let contention = Contention::begin();
        let done = loop {
            if let Some(done) = Box::pin(self.save_parts(&request, name.clone())).await? {
                break done;
            }
            contention.pause().await?;
        };
        if let Some(version) = done.version_id.as_deref().and_then(Serial::parse) {
            early::allow_soon(&request, version, done.server_side_encryption.is_some());
            self.until_sealed(&name, version).await?;
        }
        Ok(done)
    }

    /// Returns `None` if a part was sent again before the completion had its turn.
    async fn save_parts(&self, request: &S3Request<Input>, name: Name) -> S3Result<Option<Output>> {
        let (input, caller) = (&request.input, Caller::of(&request.extensions)?);
        let upload = Serial::parse(&input.upload_id).ok_or(Failure::NoSuchUpload)?;
        let listed = input.multipart_upload.as_ref().and_then(|upload| upload.parts.as_deref());
        let listed = listed.filter(|parts| !parts.is_empty());
        let listed = listed.ok_or_else(|| s3_error!(MalformedXML, "list at least one part"))?;
        let repeat = || async {
            let md5s: Option<Vec<_>> = listed.iter().map(md5_of).collect();
            self.completed(request, &name, upload, &etag(&md5s.unwrap_or_default())).await.map(Some)
        };
        // An upload and its parts end together, so if it is there now, so were they.
        let mut parts = self.store.reads.parts(upload).await?;
        let plan = self.store.reads.upload(&name, upload).await?;
        let Some(plan) = plan.filter(|it| caller.may_touch_upload_of(it.depositor.as_deref()))
        else {
            return repeat().await;
        };

        let key = multipart::open_parts(request, &plan, &mut parts)?;
        // Only the key can check or combine checksums.
        if plan.scheme.is_some()
            || !claims_only!(input, None)
            || !listed.iter().all(|part| claims_only!(part, None))
        {
            encryption::check(key.as_ref(), plan.encryption.as_ref())?;
        }
        let parts = choose(listed, parts)?;
        let scheme = plan.scheme.or_else(|| claimed_crc(request, &parts));
        self.check_lock(&name.bucket, plan.lock).await?;
        let file = assemble(upload, Plan { scheme, ..plan }, &parts);
        check_whole(request, &file)?;
        let condition =
            conditions::on_write(input.if_match.as_ref(), input.if_none_match.as_ref())?;
        let condition = condition.or(caller.implied_condition(&request.headers));
        let bodies =
            parts.iter().map(|(number, part)| self.store.writes.part_body(upload, *number, part));
        let mut saved = file.clone();
        key.inspect(|key| key.mask_all(&mut saved));
        let (kind, content) = (Kind::File(saved), Content::Staged(bodies.collect()));
        let basis = self.store.reads.basis_of(upload).await?;
        Stage::Lookup.end();
        let write = Write { content, condition, basis, ..Write::bare(name.clone(), kind) };
        let flight = self.store.writes.write(write, &caller.authority).await;
        if let Err(Failure::Contended) = flight {
            let held = self.store.reads.parts(upload).await?;
            let bytes_of = |number: &i32| held.get(number).map(|part| part.blake3);
            if parts.iter().any(|(number, part)| bytes_of(number) != Some(part.blake3)) {
                return Ok(None);
            }
        }
        let flight = flight?;

        let done = output(request, &name, &file, flight.version);
        early::allow_soon(request, flight.version, done.server_side_encryption.is_some());
        let Err(error) = landed(flight).await else { return Ok(Some(done)) };
        // An earlier attempt may have completed the upload after we looked.
        self.completed(request, &name, upload, &file.etag).await.map(Some).map_err(|_| error)
    }

    /// Repeats a completion's answer. The upload's id is saved with its file, so this works even
    /// after a rebuild.
    async fn completed(
        &self,
        request: &S3Request<Input>,
        name: &Name,
        upload: Serial,
        etag: &str,
    ) -> S3Result<Output> {
        let caller = Caller::of(&request.extensions)?;
        let version = self.store.reads.completion(name, upload).await?;
        let version = version.ok_or(Failure::NoSuchUpload)?;
        let same = version.file().filter(|file| {
            caller.may_touch_upload_of(file.depositor.as_deref()) && file.etag == etag
        });
        let file = &mut same.ok_or(Failure::NoSuchUpload)?.clone();
        let key = encryption::key_of(request)?;
        if key.is_some() || file.checksum.is_some() {
            encryption::check(key.as_ref(), file.encryption.first())?;
        }
        key.inspect(|key| key.mask_all(file));
        check_whole(request, file)?;
        Ok(output(request, name, file, version.id))
    }
}

/// The parts that the client listed, if they are the ones that we hold.
fn choose(listed: &[CompletedPart], mut held: BTreeMap<i32, Part>) -> S3Result<Vec<(i32, Part)>> {
    if !listed.is_sorted_by(|one, next| one.part_number < next.part_number) {
        return Err(s3_error!(InvalidPartOrder, "list the parts in ascending order"));
    }
    let find = |wanted: &CompletedPart| {
        let number = wanted.part_number.unwrap_or(0);
        let is_wanted = |part: &Part| {
            md5_of(wanted) == Some(part.md5) && claims_only!(wanted, part.checksum.as_ref())
        };
        let part = held.remove(&number).filter(is_wanted);
        Ok((number, part.ok_or_else(|| s3_error!(InvalidPart, "we have no such part {number}"))?))
    };
    let parts: Vec<_> = listed.iter().map(find).collect::<S3Result<_>>()?;
    if parts.iter().rev().skip(1).any(|(_, part)| part.size_bytes < MIN_PART_BYTES) {
        return Err(s3_error!(EntityTooSmall, "every part but the last is at least 5 MiB"));
    }
    Ok(parts)
}

/// An upload that began with no algorithm may still end with a CRC of the whole, if its parts have one.
fn claimed_crc(request: &S3Request<Input>, parts: &[(i32, Part)]) -> Option<Scheme> {
    let algorithm_of = |(_, part): &(i32, Part)| Some(part.checksum.as_ref()?.algorithm);
    let algorithm = algorithm_of(parts.first()?).filter(|it| it.crc().is_some())?;
    let is_claimed = request.headers.contains_key(algorithm.header());
    (is_claimed && parts.iter().all(|part| algorithm_of(part) == Some(algorithm)))
        .then_some(Scheme { algorithm, composite: false })
}

fn assemble(upload: Serial, plan: Plan, parts: &[(i32, Part)]) -> File {
    let parts = parts.iter().map(|(_, part)| part);
    let checksums: Option<Vec<_>> =
        parts.clone().map(|part| Some((part.checksum.as_ref()?, part.size_bytes))).collect();
    let describe = |part: &Part| FilePart {
        size_bytes: part.size_bytes,
        checksum: plan.scheme.and(part.checksum.clone()),
    };
    File {
        size_bytes: parts.clone().map(|part| part.size_bytes).sum(),
        etag: etag(&parts.clone().map(|part| part.md5).collect::<Vec<_>>()),
        checksum: plan.scheme.zip(checksums).map(|(scheme, parts)| scheme.combine(&parts)),
        encryption: parts.clone().filter_map(|part| part.encryption).collect(),
        parts: parts.map(describe).collect(),
        headers: plan.headers,
        upload: Some(upload),
        tags: plan.tags,
        depositor: plan.depositor,
        lock: plan.lock,
    }
}

fn check_whole(request: &S3Request<Input>, file: &File) -> S3Result {
    let (input, scheme) = (&request.input, file.checksum.as_ref().map(Checksum::scheme));
    let header = |name| headers::text(&request.headers, name);
    let algorithm = header("x-amz-checksum-algorithm").and_then(Algorithm::named);
    if algorithm.is_some_and(|it| Some(it) != scheme.map(|scheme| scheme.algorithm))
        || header("x-amz-checksum-type").is_some_and(|it| Some(it) != scheme.map(Scheme::type_name))
    {
        return Err(s3_error!(BadDigest, "the upload was not begun with that kind of checksum"));
    }
    if input.mpu_object_size.is_some_and(|size| size != file.size_bytes.cast_signed()) {
        return Err(s3_error!(InvalidRequest, "the parts do not add up to that size"));
    }
    if !claims_only!(input, file.checksum.as_ref()) {
        return Err(s3_error!(BadDigest, "the parts do not add up to that checksum"));
    }
    Ok(())
}

fn md5_of(part: &CompletedPart) -> Option<[u8; 16]> {
    hex::decode(part.e_tag.as_ref()?.value()).ok()?.try_into().ok()
}

fn etag(md5s: &[[u8; 16]]) -> String {
    let mut md5 = Md5::new();
    md5.update(md5s.as_flattened());
    format!("{}-{}", hex::encode(md5.finalize()), md5s.len())
}

fn output(request: &S3Request<Input>, name: &Name, file: &File, version: Serial) -> Output {
    let origin =
        request.extensions.get::<uri::Scheme>().zip(headers::text(&request.headers, "host"));
    let output = Output {
        location: origin.map(|(scheme, host)| format!("{scheme}://{host}{}", request.uri.path())),
        bucket: Some(name.bucket.name.clone()),
        key: xml::if_expressible(name.key.clone()),
        e_tag: headers::etag(&file.etag),
        checksum_type: headers::checksum_type(file.checksum.as_ref()),
        version_id: Some(version.to_string()),
        server_side_encryption: file
            .encryption
            .is_empty()
            .then(|| encryption::AES256.to_owned().into()),
        ..Default::default()
    };
    with_checksum!(output, file.checksum.as_ref())
}
