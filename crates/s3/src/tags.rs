//! Tags: reading them from requests, within S3's limits, and changing those of a saved file.

use hyper::HeaderMap;
use hyper::header::HeaderValue;
use metadata::Tags;
use metadata::names::{Name, Serial};
use objects::{Basis, Contention, Failure};
use s3s::dto::{Tag, TagSet};
use s3s::{S3Error, S3Request, S3Result};
use tenants::Authority;

use super::headers::text;
use super::read::Found;
use super::request::{Sent, parse_version};
use super::visit::Caller;
use super::{Api, errors, landed};

pub(crate) const HEADER: &str = "x-amz-tagging";
pub(crate) const DIRECTIVE: &str = "x-amz-tagging-directive";
pub(crate) const MAX_FILE_TAGS: usize = 10;
pub(crate) const MAX_BUCKET_TAGS: usize = 50;
/// S3 counts these in UTF-16 code units.
const MAX_KEY_LENGTH: usize = 128;
const MAX_VALUE_LENGTH: usize = 256;

impl Api {
    /// Replaces the tags of a key's newest version, or of the one that is named, and says which.
    pub(crate) async fn retag(
        &self,
        name: Name,
        version: Option<&str>,
        tags: Tags,
        authority: &Authority,
    ) -> S3Result<Serial> {
        let (is_newest, contention) = (parse_version(version)?.is_none(), Contention::begin());
        loop {
            let file = self.find(&name, version).await?.version;
            // A copy onto itself that is in flight would carry the old tags into the next version.
            let basis = is_newest.then_some(Basis { version: file, is_newest, tags: None });
            match self
                .store
                .writes
                .set_tags(name.clone(), file, basis, tags.clone(), authority)
                .await
            {
                Ok(Some(flight)) => return landed(flight).await.map(|_| file),
                Ok(None) => return Ok(file),
                Err(Failure::Contended) => contention.pause().await?,
                Err(failure) => return Err(failure.into()),
            }
        }
    }
}

/// A file's tags as a header of a read, which `mc --preserve` asks for so that its copy has them. A
/// public file's tags need not be public.
pub(crate) fn if_asked_for<T>(request: &S3Request<T>, found: &Found) -> S3Result<HeaderMap> {
    let mut answer = HeaderMap::new();
    if text(&Sent::of(&request.extensions)?.headers, DIRECTIVE) == Some("ACCESS")
        && !Caller::of(&request.extensions)?.is_anonymous()
    {
        found.check_tags()?;
        let mut query = form_urlencoded::Serializer::new(String::new());
        let query = query.extend_pairs(&found.file.tags).finish();
        if !query.is_empty() {
            answer.insert(HEADER, HeaderValue::try_from(query).map_err(S3Error::internal_error)?);
        }
    }
    Ok(answer)
}

/// The tags that an upload comes with.
pub(crate) fn from_header(headers: &HeaderMap) -> S3Result<Tags> {
    let pairs = headers.get_all(HEADER).iter().flat_map(|it| form_urlencoded::parse(it.as_bytes()));
    checked(pairs.map(|(key, value)| (key.into(), value.into())), MAX_FILE_TAGS)
}

pub(crate) fn from_xml(set: &TagSet, max_tags: usize) -> S3Result<Tags> {
    let text = |part: &Option<String>| part.clone().unwrap_or_default();
    checked(set.iter().map(|tag| (text(&tag.key), text(&tag.value))), max_tags)
}

pub(crate) fn to_xml(tags: Tags) -> TagSet {
    tags.into_iter().map(|(key, value)| Tag { key: Some(key), value: Some(value) }).collect()
}

fn checked(pairs: impl Iterator<Item = (String, String)>, max_tags: usize) -> S3Result<Tags> {
    let length = |text: &str| text.encode_utf16().count();
    // XML cannot carry these, so no client could read the tags back.
    let is_unprintable = |it: char| it.is_control() || matches!(it, '\u{fffe}' | '\u{ffff}');
    let mut tags = Tags::new();
    for (key, value) in pairs {
        if !(1..=MAX_KEY_LENGTH).contains(&length(&key)) {
            return Err(invalid(format!("a tag's key is 1 to {MAX_KEY_LENGTH} characters")));
        }
        if length(&value) > MAX_VALUE_LENGTH {
            return Err(invalid(format!("a tag's value is at most {MAX_VALUE_LENGTH} characters")));
        }
        if key.chars().chain(value.chars()).any(is_unprintable) {
            return Err(invalid("a tag cannot have control characters".into()));
        }
        if tags.insert(key, value).is_some() {
            return Err(invalid("two tags have the same key".into()));
        }
        if tags.len() > max_tags {
            return Err(invalid(format!("there may be at most {max_tags} tags")));
        }
    }
    Ok(tags)
}

fn invalid(why: String) -> S3Error {
    errors::bad_request("InvalidTag", why)
}
