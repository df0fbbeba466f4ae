//! The four listings of a bucket.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use client::s3::escaped;
use metadata::names::{Bucket, Serial};
use objects::{Listed, PAGE_ITEMS, Query};
use s3s::dto::{
    CommonPrefix, EncodingType, Initiator, ListMultipartUploadsInput, ListMultipartUploadsOutput,
    ListObjectVersionsInput, ListObjectVersionsOutput, ListObjectsInput, ListObjectsOutput,
    ListObjectsV2Input, ListObjectsV2Output, MultipartUpload, Object, ObjectVersion, Owner,
};
use s3s::{S3Result, s3_error};

use super::Api;
use super::headers::{etag, exact_timestamp, timestamp};
use super::request::parse_version;
use super::visit::Caller;
use super::xml::is_illegal;

/// What the listings have in common: what they are asked, and how they spell keys.
struct Listing {
    query: Query,
    /// XML cannot carry every key, so a client may ask for them URL-encoded.
    encoded: bool,
}

impl Api {
    pub(crate) async fn objects(
        &self,
        bucket: Bucket,
        input: ListObjectsInput,
    ) -> S3Result<ListObjectsOutput> {
        let listing = Listing::new(bucket, &input.prefix, &input.delimiter, &input.encoding_type);
        let query = listing.page(input.marker.clone(), None, input.max_keys)?;
        let max_keys = Some(query.limit as i32);
        let page = self.store.reads.list_objects(query).await?;
        Ok(ListObjectsOutput {
            name: Some(input.bucket),
            prefix: listing.spell_sparingly(&listing.query.prefix),
            marker: listing.spell(&input.marker.unwrap_or_default()),
            max_keys,
            is_truncated: Some(page.next.is_some()),
            next_marker: page.next.and_then(|(key, _)| listing.spell(&key)),
            contents: Some(page.items.into_iter().map(|item| listing.object(item, true)).collect()),
            common_prefixes: listing.folders(&page.folders),
            delimiter: listing.delimiter(),
            encoding_type: input.encoding_type,
            request_charged: None,
        })
    }

    pub(crate) async fn objects_v2(
        &self,
        bucket: Bucket,
        input: ListObjectsV2Input,
    ) -> S3Result<ListObjectsV2Output> {
        let listing = Listing::new(bucket, &input.prefix, &input.delimiter, &input.encoding_type);
        let token = input.continuation_token.as_deref().filter(|token| !token.is_empty());
        let after = token.map(parse_token).transpose()?.or(input.start_after.clone());
        let query = listing.page(after, None, input.max_keys)?;
        let (max_keys, owned) = (Some(query.limit as i32), input.fetch_owner == Some(true));
        let page = self.store.reads.list_objects(query).await?;
        Ok(ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: listing.spell(&listing.query.prefix),
            max_keys,
            key_count: Some((page.items.len() + page.folders.len()) as i32),
            continuation_token: input.continuation_token,
            is_truncated: Some(page.next.is_some()),
            next_continuation_token: page.next.map(|(key, _)| BASE64_URL_SAFE_NO_PAD.encode(key)),
            contents: Some(
                page.items.into_iter().map(|item| listing.object(item, owned)).collect(),
            ),
            common_prefixes: listing.folders(&page.folders),
            delimiter: listing.delimiter(),
            encoding_type: input.encoding_type,
            start_after: input.start_after.and_then(|key| listing.spell(&key)),
            request_charged: None,
        })
    }

    pub(crate) async fn versions(
        &self,
        bucket: Bucket,
        input: ListObjectVersionsInput,
    ) -> S3Result<ListObjectVersionsOutput> {
        let listing = Listing::new(bucket, &input.prefix, &input.delimiter, &input.encoding_type);
        let after_version = parse_version(input.version_id_marker.as_deref())?;
        if after_version.is_some() && input.key_marker.as_deref().is_none_or(str::is_empty) {
            return Err(s3_error!(InvalidArgument, "version-id-marker needs a key-marker"));
        }
        let query = listing.page(input.key_marker.clone(), after_version, input.max_keys)?;
        let max_keys = Some(query.limit as i32);
        let page = self.store.reads.list_versions(query).await?;
        let (next_key_marker, next_version_id_marker) = listing.markers(page.next);
        Ok(ListObjectVersionsOutput {
            name: Some(input.bucket),
            prefix: listing.spell(&listing.query.prefix),
            key_marker: listing.spell(&input.key_marker.unwrap_or_default()),
            version_id_marker: Some(input.version_id_marker.unwrap_or_default()),
            max_keys,
            is_truncated: Some(next_key_marker.is_some()),
            next_key_marker,
            next_version_id_marker,
            // `layout` renames those that have no ETag, and so keeps all in one order.
            versions: Some(
                page.items.into_iter().map(|item| listing.file_or_deletion(item)).collect(),
            ),
            delete_markers: None,
            common_prefixes: listing.folders(&page.folders),
            delimiter: listing.delimiter(),
            encoding_type: input.encoding_type,
            request_charged: None,
        })
    }

    pub(crate) async fn uploads(
        &self,
        bucket: Bucket,
        input: ListMultipartUploadsInput,
    ) -> S3Result<ListMultipartUploadsOutput> {
        let listing = Listing::new(bucket, &input.prefix, &input.delimiter, &input.encoding_type);
        let marker = input.upload_id_marker.as_deref().filter(|marker| !marker.is_empty());
        let invalid = || s3_error!(InvalidArgument, "upload-id-marker is not an upload's id");
        let after_upload = marker.map(|id| Serial::parse(id).ok_or_else(invalid)).transpose()?;
        let query = listing.page(input.key_marker.clone(), after_upload, input.max_uploads)?;
        let max_uploads = Some(query.limit as i32);
        let page = self.store.reads.list_uploads(query).await?;
        let is_truncated = Some(page.next.is_some());
        // S3 names the last upload of any page.
        let last = page.items.last().map(|item| (item.key.clone(), Some(item.serial)));
        let (next_key_marker, next_upload_id_marker) = listing.markers(page.next.or(last));
        Ok(ListMultipartUploadsOutput {
            bucket: Some(input.bucket),
            prefix: listing.spell(&listing.query.prefix),
            key_marker: listing.spell(&input.key_marker.unwrap_or_default()),
            upload_id_marker: Some(input.upload_id_marker.unwrap_or_default()),
            max_uploads,
            is_truncated,
            next_key_marker: Some(next_key_marker.unwrap_or_default()),
            next_upload_id_marker: Some(next_upload_id_marker.unwrap_or_default()),
            uploads: Some(page.items.into_iter().map(|item| listing.upload(item)).collect()),
            common_prefixes: listing.folders(&page.folders),
            delimiter: listing.delimiter(),
            encoding_type: input.encoding_type,
            request_charged: None,
        })
    }
}

impl Listing {
    fn new(
        bucket: Bucket,
        prefix: &Option<String>,
        delimiter: &Option<String>,
        encoding: &Option<EncodingType>,
    ) -> Self {
        let [prefix, delimiter] = [prefix, delimiter].map(|text| text.clone().unwrap_or_default());
        let query = Query { prefix, delimiter, ..Query::all(bucket) };
        Self { query, encoded: encoding.is_some() }
    }

    fn page(
        &self,
        after: Option<String>,
        after_serial: Option<Serial>,
        most: Option<i32>,
    ) -> S3Result<Query> {
        let (after, limit) = (after.unwrap_or_default(), limit(most)?);
        Ok(Query { after, after_serial, limit, ..self.query.clone() })
    }

    fn spell(&self, key: &str) -> Option<String> {
        Some(if self.encoded { escaped(key) } else { key.into() })
    }

    /// For the prefix of the first kind of listing, which the Java SDK decodes and boto3 does not.
    /// Only what would otherwise be misread is encoded.
    fn spell_sparingly(&self, key: &str) -> Option<String> {
        let spell = |it: char| match matches!(it, '%' | '+') || is_illegal(it) {
            true => self.spell(&it.to_string()),
            false => Some(it.into()),
        };
        key.chars().map(spell).collect()
    }

    fn delimiter(&self) -> Option<String> {
        self.spell(&self.query.delimiter).filter(|delimiter| !delimiter.is_empty())
    }

    fn folders(&self, folders: &[String]) -> Option<Vec<CommonPrefix>> {
        Some(folders.iter().map(|folder| CommonPrefix { prefix: self.spell(folder) }).collect())
    }

    fn markers(&self, next: Option<(String, Option<Serial>)>) -> (Option<String>, Option<String>) {
        let Some((key, serial)) = next else { return (None, None) };
        (self.spell(&key), serial.map(|serial| serial.to_string()))
    }

    fn object(&self, item: Listed, with_owner: bool) -> Object {
        let last_modified = Some(timestamp(item.modified_ms));
        let ObjectVersion { key, e_tag, size, owner, checksum_algorithm, checksum_type, .. } =
            self.version(item);
        let (owner, storage_class) = (owner.filter(|_| with_owner), storage_class());
        Object {
            key,
            e_tag,
            last_modified,
            size,
            owner,
            storage_class,
            checksum_algorithm,
            checksum_type,
            ..Default::default()
        }
    }

    fn version(&self, item: Listed) -> ObjectVersion {
        ObjectVersion {
            key: self.spell(&item.key),
            version_id: Some(item.serial.to_string()),
            is_latest: Some(item.newest),
            last_modified: Some(exact_timestamp(item.modified_ms)),
            e_tag: item.etag.and_then(etag),
            checksum_algorithm: item.checksum.map(|it| vec![it.algorithm.name().into()]),
            checksum_type: item.checksum.map(|it| it.type_name().to_owned().into()),
            size: Some(item.size_bytes.cast_signed()),
            owner: owner(&self.query.bucket.tenant),
            storage_class: storage_class(),
            ..Default::default()
        }
    }

    fn file_or_deletion(&self, mut item: Listed) -> ObjectVersion {
        if item.etag.is_some() {
            return self.version(item);
        }
        // The one that is saved under a renewed file has that file's time, and must not hide it.
        item.modified_ms = item.modified_ms.saturating_sub(1);
        ObjectVersion { size: None, storage_class: None, ..self.version(item) }
    }

    fn upload(&self, item: Listed) -> MultipartUpload {
        let initiated = Some(timestamp(item.modified_ms));
        let ObjectVersion {
            key,
            version_id: upload_id,
            owner,
            checksum_algorithm,
            checksum_type,
            ..
        } = self.version(item);
        let (initiator, storage_class) = (initiator(&self.query.bucket.tenant), storage_class());
        MultipartUpload {
            key,
            upload_id,
            initiated,
            initiator,
            owner,
            storage_class,
            checksum_algorithm: checksum_algorithm.and_then(|mut all| all.pop()),
            checksum_type,
        }
    }
}

/// How long a page is, given the most that the client wants.
pub(crate) fn limit(most: Option<i32>) -> S3Result<usize> {
    let most = most.map_or(Ok(PAGE_ITEMS), usize::try_from);
    Ok(most.map_err(|_| s3_error!(InvalidArgument, "a page cannot be so short"))?.min(PAGE_ITEMS))
}

pub(crate) fn owner(tenant: &str) -> Option<Owner> {
    Some(Owner { id: Some(tenant.into()), display_name: Some(tenant.into()) })
}

pub(crate) fn initiator(tenant: &str) -> Option<Initiator> {
    owner(tenant).map(|Owner { id, display_name }| Initiator { id, display_name })
}

pub(crate) fn hide_owner_from_strangers(caller: &Caller, objects: &mut Option<Vec<Object>>) {
    if caller.is_anonymous() {
        objects.iter_mut().flatten().for_each(|object| object.owner = None);
    }
}

pub(crate) fn storage_class<T: From<String>>() -> Option<T> {
    Some("STANDARD".to_owned().into())
}

fn parse_token(token: &str) -> S3Result<String> {
    let key = BASE64_URL_SAFE_NO_PAD.decode(token).ok().and_then(|key| String::from_utf8(key).ok());
    key.ok_or_else(|| s3_error!(InvalidArgument, "that is not a continuation token"))
}
