//! Listing buckets and files.

use jiff::Timestamp;
use percent_encoding::percent_decode_str;
use rusty_s3::actions::ListObjectsV2;
use rusty_s3::{Method, S3Action};
use serde::{Deserialize, Serialize};

use super::http::parse_xml;
use super::{S3, S3Error, SIGNATURE_LIFE};

/// One line of a listing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Listed {
    /// A folder's ends with `/`.
    pub key: String,
    /// A folder has none.
    pub size_bytes: Option<u64>,
    /// Nor this.
    pub modified: Option<Timestamp>,
    /// Nor this.
    pub etag: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct AllBuckets {
    buckets: Buckets,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Buckets {
    #[serde(default)]
    bucket: Vec<Bucket>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Bucket {
    name: String,
}

#[derive(Deserialize)]
struct VersionsPage {
    #[serde(rename = "$value")]
    items: Vec<VersionsItem>,
}

#[derive(Deserialize)]
enum VersionsItem {
    #[serde(rename_all = "PascalCase")]
    Version {
        key: String,
        version_id: String,
    },
    #[serde(rename_all = "PascalCase")]
    DeleteMarker {
        key: String,
        version_id: String,
    },
    NextKeyMarker(String),
    NextVersionIdMarker(String),
    #[serde(other)]
    Other,
}

pub(super) fn parse_version(id: &str) -> Option<u64> {
    u64::from_str_radix(id, 16).ok()
}

impl S3 {
    /// Tells `found` the key and the number of each version under `prefix`, and whether it is a
    /// deletion. Once it has returned false, no further page is fetched.
    pub async fn each_version(
        &self,
        bucket: &str,
        prefix: &str,
        mut found: impl FnMut(String, u64, bool) -> bool,
    ) -> Result<(), S3Error> {
        let decoded = |key: &str| percent_decode_str(key).decode_utf8_lossy().into_owned();
        let (mut after_key, mut after_version) = (String::new(), String::new());
        loop {
            let mut query = vec![("encoding-type", "url"), ("prefix", prefix), ("versions", "")];
            if !after_key.is_empty() {
                query.extend([("key-marker", &*after_key), ("version-id-marker", &after_version)]);
                query.sort_unstable();
            }
            let url = self.sign(Method::Get, self.bucket(bucket, "")?.base_url().clone(), &query);
            after_key.clear();
            let mut goes_on = true;
            for item in parse_xml::<VersionsPage>(&self.look_up(url).await?)?.items {
                let is_deletion = matches!(item, VersionsItem::DeleteMarker { .. });
                match item {
                    VersionsItem::Version { key, version_id }
                    | VersionsItem::DeleteMarker { key, version_id } => {
                        let version = parse_version(&version_id).ok_or(S3Error::Malformed)?;
                        goes_on &= found(decoded(&key), version, is_deletion);
                    }
                    VersionsItem::NextKeyMarker(key) => after_key = decoded(&key),
                    VersionsItem::NextVersionIdMarker(version) => after_version = version,
                    VersionsItem::Other => {}
                }
            }
            if !goes_on || after_key.is_empty() {
                return Ok(());
            }
        }
    }

    /// The names of this tenant's buckets.
    pub async fn buckets(&self) -> Result<Vec<String>, S3Error> {
        let url = self.sign(Method::Get, self.endpoint.clone(), &[]);
        let all: AllBuckets = parse_xml(&self.look_up(url).await?)?;
        Ok(all.buckets.bucket.into_iter().map(|bucket| bucket.name).collect())
    }

    /// Every key that starts with `prefix`, in order.
    pub async fn list(&self, bucket: &str, prefix: &str) -> Result<Vec<String>, S3Error> {
        Ok(self.survey(bucket, prefix, None).await?.into_iter().map(|file| file.key).collect())
    }

    /// Every file whose key starts with `prefix`. Those with a `delimiter` after it show as folders.
    pub async fn survey(
        &self,
        bucket: &str,
        prefix: &str,
        delimiter: Option<&str>,
    ) -> Result<Vec<Listed>, S3Error> {
        let mut all = Vec::new();
        self.each_listed(bucket, prefix, delimiter, |it| all.push(it)).await.map(|()| all)
    }

    /// The same, for a listing that need not be held in memory.
    pub async fn each_listed(
        &self,
        bucket: &str,
        prefix: &str,
        delimiter: Option<&str>,
        mut found: impl FnMut(Listed),
    ) -> Result<(), S3Error> {
        let bucket = self.bucket(bucket, "")?;
        let mut action = bucket.list_objects_v2(Some(&self.credentials));
        action.with_prefix(prefix);
        delimiter.inspect(|&delimiter| action.with_delimiter(delimiter));
        loop {
            let xml = self.look_up(action.sign(SIGNATURE_LIFE)).await?;
            let page = ListObjectsV2::parse_response(&xml).map_err(|_| S3Error::Malformed)?;
            let folders = page.common_prefixes.into_iter().map(|folder| Listed {
                key: folder.prefix,
                size_bytes: None,
                modified: None,
                etag: None,
            });
            let files = page.contents.into_iter().map(|file| Listed {
                key: file.key,
                size_bytes: file.size,
                modified: file.last_modified,
                etag: file.etag,
            });
            folders.chain(files).for_each(&mut found);
            let Some(token) = page.next_continuation_token else { return Ok(()) };
            action.with_continuation_token(token);
        }
    }
}
