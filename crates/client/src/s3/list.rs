//! Listing buckets and files.

use jiff::Timestamp;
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

impl S3 {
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
        let bucket = self.bucket(bucket, "")?;
        let mut action = bucket.list_objects_v2(Some(&self.credentials));
        action.with_prefix(prefix);
        delimiter.inspect(|&delimiter| action.with_delimiter(delimiter));
        let mut all = Vec::new();
        loop {
            let xml = self.look_up(action.sign(SIGNATURE_LIFE)).await?;
            let page = ListObjectsV2::parse_response(&xml).map_err(|_| S3Error::Malformed)?;
            all.extend(page.common_prefixes.into_iter().map(|folder| Listed {
                key: folder.prefix,
                size_bytes: None,
                modified: None,
                etag: None,
            }));
            all.extend(page.contents.into_iter().map(|file| Listed {
                key: file.key,
                size_bytes: file.size,
                modified: file.last_modified,
                etag: file.etag,
            }));
            let Some(token) = page.next_continuation_token else { return Ok(all) };
            action.with_continuation_token(token);
        }
    }
}
