//! What things are called.

use std::collections::BTreeMap;
use std::fmt;

use protocol::{Label, VersionId};
use serde::{Deserialize, Serialize};

/// A bucket. Each tenant has names of its own, so no request can even spell another's bucket.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Bucket {
    pub tenant: String,
    pub name: String,
}

/// A key in a bucket. The empty key stands for the bucket itself.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Name {
    pub bucket: Bucket,
    pub key: String,
}

/// A place in the catalogue's one order of writes. It names a version or a multipart upload.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial(pub i64);

/// One part of a multipart upload, with one content.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartId {
    pub upload: Serial,
    pub number: i32,
    pub size_bytes: u64,
    pub blake3: protocol::Checksum,
}

/// S3's tags, by their keys.
pub type Tags = BTreeMap<String, String>;

impl Bucket {
    pub fn key(&self, key: impl Into<String>) -> Name {
        Name { bucket: self.clone(), key: key.into() }
    }
}

impl Name {
    /// The name of a bucket's renewals. It is in a bucket that no request can name, so a renewal
    /// in flight contends with no write and casts doubt on no read.
    pub fn of_renewals(bucket: &Bucket) -> Self {
        Bucket { tenant: bucket.tenant.clone(), name: String::new() }.key(&bucket.name)
    }

    /// The name under which a gateway saves its tenants' usage in this window. No tenant has it.
    pub fn of_usage(window: protocol::Window) -> Self {
        Bucket { tenant: String::new(), name: "usage".into() }.key(format!("{:010}", window.0))
    }

    /// The name under which a part is saved. It is in the same bucket, and has a slash, which no
    /// bucket's name has.
    pub fn of_part(tenant: &str, part: &PartId) -> Self {
        let PartId { upload, number, blake3, .. } = part;
        Bucket { tenant: tenant.into(), name: String::new() }
            .key(format!("{upload}/{number}/{blake3}"))
    }

    /// The name under which an upload's abort is saved, beside its parts.
    pub fn of_abort(tenant: &str, upload: Serial) -> Self {
        Bucket { tenant: tenant.into(), name: String::new() }.key(format!("{upload}/"))
    }

    pub fn of(label: &Label) -> Self {
        Bucket { tenant: label.tenant.clone(), name: label.bucket.clone() }.key(&label.key)
    }
}

impl Serial {
    /// A place that no write is given, after every write that came before this one.
    pub fn just_before(self) -> Self {
        Self(self.0 - 1)
    }

    /// Reads what `Display` printed.
    pub fn parse(text: &str) -> Option<Self> {
        i64::from_str_radix(text, 16).ok().filter(|&serial| serial > 0).map(Self)
    }
}

impl fmt::Display for Serial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        VersionId(self.0.cast_unsigned()).fmt(f)
    }
}
