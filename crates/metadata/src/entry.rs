//! What the gateway saves with each entry. With the entry's name and pieces, it is all that a
//! catalogue is rebuilt from, so this encoding must stay readable for as long as any term runs.

use std::time::{SystemTime, UNIX_EPOCH};

use protocol::{Credits, Label, Window};
use serde::{Deserialize, Serialize};

use crate::charges::Month;
use crate::checksum::Checksum;
use crate::encoding::EncodedKind;
use crate::encryption::EncryptedPart;
use crate::lock::{Lock, LockRecord};
use crate::names::{Bucket, Name, PartId, Serial, Tags};
use crate::settings::Settings;

/// One write.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Metadata {
    /// For people only. Writes are ordered by their serials.
    pub modified_ms: i64,
    /// What the tenant paid.
    pub charge: Credits,
    pub kind: Kind,
    /// Only a file has one.
    pub rent: Option<Rent>,
}

/// How long an upload has paid for its file, and what each renewal will cost. The file's sectors
/// cannot tell a rebuild this, since they are renewed for its neighbours too.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rent {
    pub paid: Window,
    pub renewal_price: Credits,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedKind", into = "EncodedKind")]
pub enum Kind {
    Bucket,
    /// Of a file, or of a bucket. It hides what came before, and destroys nothing.
    Deletion,
    File(File),
    /// Replaces the tags of an earlier version of the same key.
    Tags {
        file: Serial,
        tags: Tags,
    },
    /// A bucket, with all of its settings.
    Settings(Box<Settings>),
    /// The charge for renewing some files of one bucket. It is not a version of any key.
    Renewal(Vec<Renewed>),
    /// The bytes of one part of an unfinished upload. It is not a version of any key.
    Part(PartId),
    /// The end of a multipart upload that must never be completed. It is not a version of any key.
    Abort(Serial),
    /// Replaces the lock of an earlier version of the same key.
    Lock(LockRecord),
    /// Like a `Renewal`, for locked versions. Each comes with the entry that set its lock.
    LockedRenewal(Vec<(Serial, LockRecord)>),
}

/// The start of an upload waits for its completion, so a small one wastes nothing if it is abandoned.
const SPOOLED_BYTES: u64 = 16 << 20;

/// Whether a part has an entry of its own. This depends on nothing that can change, so a completion
/// and its parts always agree on which of them saves the bytes.
pub fn is_early(part: &PartId) -> bool {
    part.size_bytes.saturating_mul(part.number.unsigned_abs().into()) > SPOOLED_BYTES
}

/// A file, and the window until which a renewal has paid for it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renewed {
    pub version: Serial,
    pub paid: Window,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    pub size_bytes: u64,
    pub etag: String,
    pub headers: Headers,
    pub checksum: Option<Checksum>,
    /// Empty unless the bytes came in parts.
    pub parts: Vec<FilePart>,
    /// The multipart upload that this write completed.
    pub upload: Option<Serial>,
    pub tags: Tags,
    /// The id of the key that sent it, if that key is write-only. Only that key's retries succeed.
    pub depositor: Option<String>,
    /// The lock that it was saved with. Its [`Kind`] encodes this.
    #[serde(skip)]
    pub lock: Lock,
    /// Empty unless it needs a lab's key. Its ETag is then keyed, and its checksums are masked. Its
    /// [`Kind`] encodes this too.
    #[serde(skip)]
    pub encryption: Vec<EncryptedPart>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilePart {
    pub size_bytes: u64,
    pub checksum: Option<Checksum>,
}

/// The HTTP headers that go back out with a file, user metadata among them.
pub type Headers = Vec<(String, String)>;

/// Each format is a variant, and variants are only ever added.
#[derive(Serialize, Deserialize)]
enum Stored {
    First(Metadata),
}

/// When a file was saved, if it is dated in an earlier month, or earlier and awaits its bucket's default
/// lock. Earlier releases can read a header that they do not know, but not a field.
pub const SAVED_HEADER: &str = "x-lanternvault-saved-ms";

impl Metadata {
    /// Dates a file otherwise than by its saving, and leaves its charge in the same month. Only a
    /// multipart upload may be dated in an earlier one.
    pub fn set_date(&mut self, date_ms: i64) {
        let saved_ms = self.modified_ms;
        self.modified_ms = Month::clamp_time(date_ms, saved_ms);
        let Kind::File(file) = &mut self.kind else { return };
        let spans_months = file.upload.is_some() && self.modified_ms != date_ms;
        if spans_months {
            self.modified_ms = date_ms;
        }
        if spans_months || file.lock.awaits_default() {
            file.headers.push((SAVED_HEADER.into(), saved_ms.to_string()));
        }
    }

    /// When it was saved, if that is recorded, and otherwise its date.
    pub fn saved_ms(&self) -> i64 {
        // An earlier release copies the header along with the others.
        let file = self.kind.file().filter(|it| it.upload.is_some() || it.lock.awaits_default());
        let saved = file.and_then(|it| it.headers.iter().find(|(name, _)| name == SAVED_HEADER));
        saved.and_then(|(_, ms)| ms.parse().ok()).unwrap_or(self.modified_ms)
    }

    /// The month whose statement has its charge.
    pub fn month(&self) -> Month {
        Month::of(self.saved_ms())
    }

    pub fn into_label(self, name: Name, version: Serial) -> Label {
        let Name { bucket: Bucket { tenant, name: bucket }, key } = name;
        let metadata = codec::encode(&Stored::First(self));
        Label { tenant, bucket, key, version: version.0.cast_unsigned(), sha256: None, metadata }
    }

    pub fn of(label: &Label) -> Result<Self, codec::Malformed> {
        codec::decode(&label.metadata).map(|Stored::First(metadata)| metadata)
    }
}

impl Kind {
    pub fn part(&self) -> Option<PartId> {
        match self {
            Self::Part(part) => Some(*part),
            _ => None,
        }
    }

    pub fn file(&self) -> Option<&File> {
        match self {
            Self::File(file) => Some(file),
            _ => None,
        }
    }

    /// Without what differs between a write and its retry.
    pub fn as_requested(&self) -> Self {
        match self.clone() {
            Self::File(mut file) => {
                file.headers.retain(|(name, _)| name != SAVED_HEADER);
                Self::File(File { lock: file.lock.as_requested(), encryption: Vec::new(), ..file })
            }
            kind => kind,
        }
    }

    /// The multipart upload that it completes or aborts.
    pub fn ended_upload(&self) -> Option<Serial> {
        match self {
            Self::File(file) => file.upload,
            Self::Abort(upload) => Some(*upload),
            _ => None,
        }
    }

    /// The version whose tags it replaces.
    pub fn retagged(&self) -> Option<Serial> {
        match self {
            Self::Tags { file, .. } => Some(*file),
            _ => None,
        }
    }
}

/// The HTTP headers that a file was saved with, user metadata among them. A label that is not a
/// file's, or that another kind of gateway wrote, has none.
pub fn saved_headers(label: &Label) -> Vec<(String, String)> {
    match Metadata::of(label) {
        Ok(Metadata { kind: Kind::File(file), .. }) => file.headers,
        _ => Vec::new(),
    }
}

/// The wall clock, in milliseconds since 1970.
pub fn now_ms() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as i64)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::checksum::Algorithm;
    use crate::lock::{BucketLock, Period};

    #[test]
    fn the_first_format_never_changes() {
        let checksum = Some(Algorithm::Crc32c.hasher().finish());
        let parts = vec![FilePart { size_bytes: 3, checksum: None }];
        let (etag, headers) = ("e".into(), vec![("h".into(), "v".into())]);
        let tags = Tags::from([("k".into(), "t".into())]);
        let retagged = Kind::Tags { file: Serial(6), tags: tags.clone() };
        let upload = Some(Serial(4));
        let depositor = Some("d".into());
        let file = File {
            size_bytes: 3,
            etag,
            headers,
            checksum,
            parts,
            upload,
            tags,
            depositor,
            ..File::default()
        };
        let renewal = Kind::Renewal(vec![Renewed { version: Serial(6), paid: Window(9) }]);
        let kinds = [Kind::Bucket, Kind::Deletion, Kind::File(file), retagged, renewal];
        let encoded = kinds.map(|kind| {
            let rent = kind.file().map(|_| Rent { paid: Window(9), renewal_price: Credits(2) });
            let metadata = Metadata { modified_ms: 1, charge: Credits(5), kind, rent };
            hex::encode(codec::encode(&Stored::First(metadata)))
        });
        assert_eq!(
            encoded,
            [
                "0002050000",
                "0002050100",
                "0002050203016501016801760101040000000000010300010801016b0174010164010902",
                "000205030c01016b017400",
                "00020505010c0900"
            ]
        );
    }

    #[test]
    fn nor_do_the_kinds_that_were_added_to_it() {
        let mode = protocol::RetentionMode::Compliance;
        let retention = Some(protocol::Retention { mode, until: protocol::UnixTime(7) });
        let lock = Lock { retention, last_window: Window(8), is_default: false, legal_hold: true };
        let record = LockRecord { file: Serial(6), lock, paid: Window(9), was_listed: true };
        let object_lock = Some(BucketLock { default: Some((mode, Period::Years(2))) });
        let part = EncryptedPart { size_bytes: 3, salt: [4; 16], check: [5; 16] };
        for (kind, encoded) in [
            (Kind::File(File { lock, ..File::default() }), "08000000000000000001010708000100"),
            (
                Kind::File(File { encryption: vec![part], ..File::default() }),
                &format!("080000000000000000000000000103{}{}", "04".repeat(16), "05".repeat(16)),
            ),
            (
                Kind::Settings(Settings { object_lock, ..Settings::default() }.into()),
                "0900000000000001010104",
            ),
            (Kind::Lock(record), "0a0c0101070800010901"),
            (Kind::LockedRenewal(vec![(Serial(7), record)]), "0b010e0c0101070800010901"),
        ] {
            assert_eq!(hex::encode(codec::encode(&kind)), encoded);
            assert_eq!(codec::decode(&codec::encode(&kind)), Ok(kind));
        }
    }
}
