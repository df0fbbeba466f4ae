//! How much of its tenant's data an access key reaches.

use std::fmt;

use serde::{Deserialize, Serialize};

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
}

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
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self.access {
            Access::ReadWrite => "read-write",
            Access::ReadOnly => "read-only",
            Access::WriteOnly => "write-only",
        })?;
        self.bucket.iter().try_for_each(|bucket| write!(f, " for the bucket {bucket}"))
    }
}
