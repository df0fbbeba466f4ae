//! How much of its tenant's data an access key reaches.

use std::fmt;

use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};

use crate::TenantError;

/// No file's name is longer.
const MAX_PREFIX_BYTES: usize = 1024;

/// The limits of an access key. The default has none.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scope {
    /// What it may do with files.
    // No limit by default, since a tenant needs a key that can do everything. A limit bounds the
    // harm that a key can do: use `ReadOnly` for a collaborator and `WriteOnly` for an instrument.
    // The gain was not measured. See journal/access.md.
    #[serde(default)]
    pub access: Access,
    /// The only bucket that it reaches, if there is such a limit. The bucket need not exist yet.
    // No limit by default, for the same reason. Set it to keep a key out of the tenant's other
    // buckets. The gain was not measured. See journal/access.md.
    pub bucket: Option<String>,
    /// The only folder that it reaches in that bucket, if there is such a limit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub prefix: Option<Prefix>,
    /// The moment from which it is refused, by the gateway's clock.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires: Option<Timestamp>,
}

/// A folder's name. It always ends with `/`, so that a key for `run-1` does not reach `run-17`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Prefix(String);

/// What an access key may do with files.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Access {
    /// List, read, upload, copy and delete.
    #[default]
    ReadWrite,
    /// List and read.
    ReadOnly,
    /// Upload new files. It cannot list, read, overwrite or delete.
    WriteOnly,
}

impl Scope {
    /// Whether it has no limits. Only such a key can change a bucket's settings.
    pub fn is_unlimited(&self) -> bool {
        *self == Self::default()
    }

    /// Whether the key may name this bucket.
    pub fn reaches(&self, bucket: &str) -> bool {
        self.bucket.as_deref().is_none_or(|only| only == bucket)
    }

    /// What every name that the key reaches begins with.
    pub fn folder(&self) -> &str {
        self.prefix.as_ref().map_or("", |prefix| &prefix.0)
    }

    /// Whether the key may name this file, or list this prefix, in a bucket that it reaches.
    pub fn covers(&self, name: &str) -> bool {
        name.starts_with(self.folder())
    }

    /// Whether its date has passed.
    pub fn has_expired(&self) -> bool {
        self.expires.is_some_and(|expires| expires <= Timestamp::now())
    }

    pub(crate) fn check_bucket(&self) -> Result<(), TenantError> {
        match &self.bucket {
            Some(name) if !s3s::path::check_bucket_name(name) => {
                Err(TenantError::BadBucket(name.clone()))
            }
            None if self.prefix.is_some() => Err(TenantError::PrefixWithoutBucket),
            _ => Ok(()),
        }
    }

    /// Reads a moment with its zone, or a date, which lasts to its end in UTC.
    pub fn parse_expiry(text: &str) -> Result<Timestamp, TenantError> {
        let end_of_day = || {
            let day = text.parse::<Date>().ok().filter(|day| day.to_string() == text)?;
            TimeZone::UTC.to_timestamp(day.at(23, 59, 59, 0)).ok()
        };
        text.parse().ok().or_else(end_of_day).ok_or(TenantError::BadDate)
    }
}

impl TryFrom<String> for Prefix {
    type Error = TenantError;

    fn try_from(text: String) -> Result<Self, TenantError> {
        let folder = text.strip_suffix('/').unwrap_or(&text);
        let is_plain = folder.len() < MAX_PREFIX_BYTES
            && !folder.contains(|it: char| it == '*' || it.is_control())
            && folder.split('/').all(|part| !matches!(part, "" | "." | ".."));
        is_plain.then(|| Self(format!("{folder}/"))).ok_or(TenantError::BadPrefix)
    }
}

impl Access {
    /// Each kind, the safest first.
    pub const ALL: [Self; 3] = [Self::ReadOnly, Self::WriteOnly, Self::ReadWrite];

    /// As options, requests and the tenants' file spell it.
    pub fn name(self) -> &'static str {
        match self {
            Self::ReadWrite => "read-write",
            Self::ReadOnly => "read-only",
            Self::WriteOnly => "write-only",
        }
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.access.name())?;
        match (&self.bucket, self.folder()) {
            (None, "") => {}
            (Some(bucket), "") => write!(f, " for the bucket {bucket}")?,
            (bucket, folder) => {
                write!(f, " for s3://{}/{folder}", bucket.as_deref().unwrap_or("*"))?
            }
        }
        self.expires.iter().try_for_each(|time| write!(f, " until {}", time.strftime("%F %R UTC")))
    }
}
