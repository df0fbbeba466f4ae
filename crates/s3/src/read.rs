//! GetObject and HeadObject.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use client::ReadOptions;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use hyper::header::{CACHE_CONTROL, HeaderValue};
use hyper::{HeaderMap, StatusCode};
use metadata::checksum::Checksum;
use metadata::encryption::{Cipher, CustomerKey};
use metadata::lock::Lock;
use metadata::names::{Name, Serial};
use metadata::{File, Kind};
use objects::{Failure, Stage, Version};
use protocol::{Claim, UnixTime, Window};
use s3s::dto::{self, GetObjectInput, GetObjectOutput, HeadObjectInput, HeadObjectOutput};
use s3s::{S3Error, S3Request, S3Response, S3Result, s3_error};
use sync_wrapper::SyncStream;
use tokio_util::sync::CancellationToken;

use super::conditions::Conditions;
use super::headers::{self, with_checksum};
use super::mend::Status;
use super::request::{Sent, parameter, parse_version};
use super::visit::Caller;
use super::{Api, encryption, plain, quirks, tags};

const BRIEF_DOWNLOAD_BYTES: u64 = 64 << 10;
/// A client may still be receiving a file this long after its last bytes have left the gateway.
const TIME_IN_BUFFERS: Duration = Duration::from_secs(30);

/// A version that is a file.
pub(crate) struct Found {
    pub(crate) version: Serial,
    pub(crate) modified: dto::Timestamp,
    pub(crate) file: File,
    pub(crate) claim: Claim,
    /// The lab's key, once that has [opened](Found::open) it.
    pub(crate) key: Option<CustomerKey>,
    /// See [`Version::sure_lock`].
    pub(crate) sure_lock: Option<Lock>,
    /// The window until which it is sure to last.
    ends: Window,
    /// Why its tags may have been changed without the catalogue's knowing.
    unsure_tags: Option<Failure>,
}

/// The bytes that were asked for.
struct Selection<'a> {
    range: Range<u64>,
    is_partial: bool,
    checksum: Option<&'a Checksum>,
}

/// GET and HEAD have the same fields in different types. Gives what was found, which of its bytes
/// are wanted unless the client has them, and the response without them.
macro_rules! describe {
    ($api:expr, $request:expr, $output:ident) => {{
        let input = &$request.input;
        let name = $api.name_in_scope(&$request, &input.bucket, &input.key)?;
        let found = $api.find_in_bucket(&name, input.version_id.as_deref()).await?;
        let found = found.open(encryption::key_of(&$request)?)?;
        let conditions = Conditions {
            matching: &input.if_match,
            not_matching: &input.if_none_match,
            modified_since: &input.if_modified_since,
            unmodified_since: &input.if_unmodified_since,
        };
        // Without their count, the file would seem to have no tags. In read-only mode nobody could
        // confirm them, so it gets the last that was known.
        if !$api.store.reads.is_read_only() {
            found.check_known_tags()?;
        }
        let mut headers = found.headers(Sent::of(&$request.extensions)?)?;
        headers.extend($api.lock_headers(Caller::of(&$request.extensions)?, &found).await?);
        headers.extend(encryption::confirmation(&$request.headers));
        headers.extend(tags::if_asked_for(&$request, &found)?);
        let output = $output {
            e_tag: headers::etag(&found.file.etag),
            expiration: $api
                .store
                .leadership
                .calendar()
                .and_then(|it| expiration(it.end_of(found.ends))),
            last_modified: Some(found.modified.clone()),
            version_id: Some(found.version.to_string()),
            ..Default::default()
        };
        let is_known =
            $api.is_known(&name, input.version_id.as_deref(), &found, &conditions).await?;
        let (status, range, output) = if is_known {
            // A cache takes these headers over its own. None may describe a body, as there is none.
            for name in headers::STANDARD.into_iter().filter(|it| it.starts_with("content-")) {
                headers.remove(name);
            }
            (StatusCode::NOT_MODIFIED, None, output)
        } else {
            let is_unchanged = $api.meets_if_range(&name, &found, &$request.headers).await?;
            if !is_unchanged && input.part_number.is_some() {
                return Err(Failure::ConditionFailed.into());
            }
            let Selection { range, is_partial, checksum } =
                select(&found.file, input.range.filter(|_| is_unchanged), input.part_number)?;
            let is_partial = is_partial && !range.is_empty();
            let checksum = checksum.filter(|_| input.checksum_mode.is_some());
            let (size, parts) = (found.file.size_bytes, found.file.parts.len() as i32);
            let output = $output {
                accept_ranges: Some("bytes".into()),
                checksum_type: headers::checksum_type(checksum.and(found.file.checksum.as_ref())),
                content_length: Some((range.end - range.start).cast_signed()),
                content_range: is_partial
                    .then(|| format!("bytes {}-{}/{size}", range.start, range.end - 1)),
                parts_count: input.part_number.and((parts > 0).then_some(parts)),
                ..output
            };
            let status = if is_partial { StatusCode::PARTIAL_CONTENT } else { StatusCode::OK };
            (status, Some(range), with_checksum!(output, checksum))
        };
        let mut response = S3Response::with_headers(output, headers);
        response.extensions.insert(Status(status));
        (found, range, response)
    }};
}

impl Api {
    pub(crate) async fn head(
        &self,
        request: S3Request<HeadObjectInput>,
    ) -> S3Result<S3Response<HeadObjectOutput>> {
        Ok(describe!(self, request, HeadObjectOutput).2)
    }

    pub(crate) async fn get(
        &self,
        request: S3Request<GetObjectInput>,
    ) -> S3Result<S3Response<GetObjectOutput>> {
        let (found, range, mut response) = describe!(self, request, GetObjectOutput);
        let Some(range) = range else { return Ok(response) };
        let sent = Sent::of(&request.extensions)?;
        let caller = Caller::of(&request.extensions)?;
        let may_be_cached = !forbids_cache(&sent.headers);
        // Anyone could otherwise have the nodes decode a data set, at the cost of a few requests.
        let may_be_scan = may_be_cached && range.start == 0 && !caller.is_anonymous();
        if let Some(prefetcher) = self.prefetcher.as_ref().filter(|_| may_be_scan) {
            prefetcher.note_read(caller.bucket(&request.input.bucket)?.key(&request.input.key));
        }
        let name = caller.bucket(&request.input.bucket)?.key(&request.input.key);
        let download = (range.end - range.start > BRIEF_DOWNLOAD_BYTES).then(|| {
            let (download, sent) =
                (self.store.writes.note_download(name), CancellationToken::new());
            let sending = sent.clone().drop_guard();
            tokio::spawn(async move {
                sent.cancelled().await;
                tokio::time::sleep(TIME_IN_BUFFERS).await;
                drop(download);
            });
            sending
        });
        let bytes = self.read(caller, &found, range, may_be_cached).await?.inspect(move |_| {
            let _held_to_the_end = &download;
        });
        response.output.body = Some(dto::StreamingBlob::wrap(SyncStream::new(bytes)));
        Ok(response)
    }

    /// Like [`Api::find`], for a name whose bucket may not exist.
    pub(crate) async fn find_in_bucket(
        &self,
        name: &Name,
        version: Option<&str>,
    ) -> S3Result<Found> {
        let found = self.find(name, version).await;
        // A bucket exists for as long as it lists a file.
        if found.is_err() || version.is_some() {
            self.check_exists(&name.bucket).await?;
        }
        found
    }

    /// The newest version of a key, or the one that is named, if it is a file.
    pub(crate) async fn find(&self, name: &Name, version: Option<&str>) -> S3Result<Found> {
        let wanted = parse_version(version)?;
        self.store.writes.note_read(name);
        let Some(found) = self.store.reads.version(name, wanted).await? else {
            let unknown = |_| s3_error!(NoSuchVersion, "this key has no such version: list them");
            return Err(wanted.map_or(Failure::NoSuchKey.into(), unknown));
        };
        let unsure_tags = self.store.reads.check_tags(&found).err();
        let Version { id, metadata, claim, ends, sure_lock, .. } = found;
        let Kind::File(file) = metadata.kind else {
            let deletion = |_| s3_error!(MethodNotAllowed, "this version is a deletion");
            let error = wanted.map_or(Failure::NoSuchKey.into(), deletion);
            let time = jiff::Timestamp::from_millisecond(metadata.modified_ms).ok();
            let time = time.filter(|_| wanted.is_some()).and_then(plain::http_date);
            let headers =
                [("x-amz-delete-marker", "true".into()), ("x-amz-version-id", id.to_string())];
            let time = time.map(|time| ("last-modified", time));
            return Err(with_headers(error, headers.into_iter().chain(time)));
        };
        let modified = headers::timestamp(metadata.modified_ms);
        Ok(Found { version: id, modified, file, claim, key: None, sure_lock, ends, unsure_tags })
    }

    /// Whether this is the file of which the client has some bytes already, if it names one. A date
    /// cannot tell apart two versions of the same second, so it then names neither.
    async fn meets_if_range(
        &self,
        name: &Name,
        found: &Found,
        request: &HeaderMap,
    ) -> S3Result<bool> {
        let Some(validator) = headers::text(request, "if-range") else { return Ok(true) };
        match dto::Timestamp::parse(dto::TimestampFormat::HttpDate, validator) {
            Ok(date) if date == found.modified => {
                Ok(!self.dates_before(name, found.version).await?.contains(&date))
            }
            _ => Ok(validator.trim_matches('"') == found.file.etag),
        }
    }

    /// Fails if what was found for this `version` is not the file wanted, and says whether the
    /// client has it already.
    pub(crate) async fn is_known(
        &self,
        name: &Name,
        version: Option<&str>,
        found: &Found,
        conditions: &Conditions<'_>,
    ) -> S3Result<bool> {
        let earlier = if conditions.has_dates() && parse_version(version)?.is_none() {
            self.dates_before(name, found.version).await?
        } else {
            Vec::new()
        };
        conditions.is_known(&found.file.etag, &found.modified, &earlier)
    }

    /// The dates, in whole seconds, that clients were given for the last few files before this one.
    pub(crate) async fn dates_before(
        &self,
        name: &Name,
        version: Serial,
    ) -> S3Result<Vec<dto::Timestamp>> {
        let times = self.store.reads.times_before(name, version).await?;
        Ok(times.into_iter().map(headers::timestamp).collect())
    }

    /// Returns once the first bytes are here, so that a read that cannot start is an S3 error.
    /// A later failure ends the stream with an error, which breaks the connection.
    pub(crate) async fn read(
        &self,
        caller: &Caller,
        Found { claim, key, file, .. }: &Found,
        range: Range<u64>,
        may_be_cached: bool,
    ) -> S3Result<BoxStream<'static, S3Result<Bytes>>> {
        self.store.reads.prepare_to_read(claim).await?;
        Stage::Lookup.end();
        let (ration, read_ahead_bytes) = if caller.is_anonymous() {
            (None, Some(self.anonymous.read_ahead_bytes.clone()))
        } else {
            (Some(self.rations.take(caller, range.end - range.start).await), None)
        };
        Stage::Admission.end();
        self.store.accounts.check_authority(&caller.authority)?;
        let mut cipher = key.as_ref().map(|key| Cipher::new(key, &file.encryption, range.start));
        let options = ReadOptions {
            read_ahead_bytes,
            cache: self.store.reads.cache.clone().filter(|_| may_be_cached),
            may_be_refused: true,
            may_be_unsealed: may_be_cached,
        };
        let bytes = self.store.reads.reader().read_with(claim, range, options);
        let (reads, version) = (self.store.reads.clone(), claim.entry.label.version);
        let bytes = bytes.map_err(move |error| {
            let _held_to_the_end = &ration;
            if !matches!(error, client::ReadError::Overloaded(_)) {
                tracing::warn!(%error, "a read failed");
                reads.note_failed_read(Serial(version.cast_signed()));
            }
            S3Error::from(Failure::from(error))
        });
        // The cache is below this, and so holds only ciphertext.
        let bytes = bytes.map_ok(move |bytes| match &mut cipher {
            Some(cipher) => cipher.applied_to(&bytes).into(),
            None => bytes,
        });
        let mut bytes = bytes.fuse().boxed();
        let first = bytes.try_next().await?;
        Stage::Fetch.end();
        Ok(stream::iter(first.map(Ok)).chain(bytes).boxed())
    }
}

impl Found {
    /// Fails unless this is the file's key, or it needs none. Its bytes and checksums can then be read.
    pub(crate) fn open(mut self, key: Option<CustomerKey>) -> S3Result<Self> {
        encryption::check(key.as_ref(), self.file.encryption.first())?;
        key.as_ref().inspect(|key| key.mask_all(&mut self.file));
        key.as_ref().inspect(|key| key.reveal(&mut self.file.headers));
        Ok(Self { key, ..self })
    }

    /// Fails unless the file is sure to have these tags still.
    pub(crate) fn check_tags(&self) -> Result<(), Failure> {
        self.unsure_tags.clone().map_or(Ok(()), Err)
    }

    /// The same, but a file that shows no tags passes. After a loss that is most files, and their tenant
    /// must be able to read and copy them in order to confirm them.
    pub(crate) fn check_known_tags(&self) -> Result<(), Failure> {
        if self.file.tags.is_empty() { Ok(()) } else { self.check_tags() }
    }

    /// Those that were saved with it, but for any that the request overrides.
    fn headers(&self, request: &Sent) -> S3Result<HeaderMap> {
        let mut headers = headers::restore(&self.file.headers);
        quirks::mend_our_old_mode(&request.headers, &self.file.headers, &mut headers);
        if !self.file.tags.is_empty() {
            headers.insert("x-amz-tagging-count", self.file.tags.len().into());
        }
        for name in headers::STANDARD {
            let value = parameter(&request.uri, &format!("response-{name}"));
            if let Some(value) = value.filter(|value| !value.is_empty()) {
                let invalid =
                    |_| s3_error!(InvalidArgument, "response-{name} has a control character");
                headers.insert(name, HeaderValue::from_bytes(value.as_bytes()).map_err(invalid)?);
            }
        }
        Ok(headers)
    }
}

/// Whether the client wants the file to come from the nodes.
fn forbids_cache(headers: &HeaderMap) -> bool {
    let values = headers.get_all(CACHE_CONTROL).into_iter().filter_map(|it| it.to_str().ok());
    values.flat_map(|it| it.split(',')).any(|it| it.trim().eq_ignore_ascii_case("no-cache"))
}

/// `x-amz-expiration`: when a file ends unless it is renewed first. No header can name a year after
/// 9999.
fn expiration(ends: UnixTime) -> Option<String> {
    let date = jiff::Timestamp::from_millisecond(ends.0.try_into().ok()?).ok()?;
    let date = plain::http_date(date)?;
    Some(format!("expiry-date=\"{date}\", rule-id=\"end-of-term\""))
}

fn select(file: &File, range: Option<dto::Range>, part: Option<i32>) -> S3Result<Selection<'_>> {
    let checksum = file.checksum.as_ref();
    match (range, part) {
        (Some(_), Some(_)) => Err(s3_error!(InvalidRequest, "ask for a range or a part, not both")),
        // The last bytes of an empty file are all of it.
        (Some(dto::Range::Suffix { length: 1.. }), None) if file.size_bytes == 0 => {
            select(file, None, None)
        }
        (Some(range), None) => {
            let range = range.check(file.size_bytes).map_err(|_| {
                let size = [("content-range", format!("bytes */{}", file.size_bytes))];
                with_headers(s3_error!(InvalidRange, "the file is not so long"), size)
            })?;
            let checksum = checksum.filter(|_| range == (0..file.size_bytes));
            Ok(Selection { range, is_partial: true, checksum })
        }
        (None, Some(number)) if number != 1 || !file.parts.is_empty() => {
            let index = (number as usize).wrapping_sub(1);
            let unknown = || s3_error!(InvalidPart, "the file has no part {number}");
            let part = file.parts.get(index).ok_or_else(unknown)?;
            let start = file.parts[..index].iter().map(|part| part.size_bytes).sum();
            let range = start..start + part.size_bytes;
            Ok(Selection { range, is_partial: true, checksum: part.checksum.as_ref() })
        }
        (None, part) => {
            Ok(Selection { range: 0..file.size_bytes, is_partial: part.is_some(), checksum })
        }
    }
}

fn with_headers(
    mut error: S3Error,
    more: impl IntoIterator<Item = (&'static str, String)>,
) -> S3Error {
    let mut headers = HeaderMap::new();
    headers.insert("content-type", HeaderValue::from_static("application/xml"));
    for (name, value) in more {
        if let Ok(value) = value.parse() {
            headers.insert(name, value);
        }
    }
    error.set_headers(headers);
    error
}
