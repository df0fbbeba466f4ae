//! How a [`Kind`] is encoded. A struct's encoding cannot grow, so what was added to files and settings
//! has variants of its own. An entry that uses none of it keeps the bytes that it always had.

use serde::{Deserialize, Serialize};

use crate::encryption::EncryptedPart;
use crate::lock::{BucketLock, Lock, LockRecord};
use crate::names::{PartId, Serial, Tags};
use crate::settings::Settings;
use crate::{File, Kind, Renewed};

/// Variants are only ever appended.
#[derive(Serialize, Deserialize)]
pub(crate) enum EncodedKind {
    Bucket,
    Deletion,
    File(File),
    Tags(Serial, Tags),
    Settings(Box<Settings>),
    Renewal(Vec<Renewed>),
    Part(PartId),
    Abort(Serial),
    ProtectedFile(File, Lock, Vec<EncryptedPart>),
    LockingSettings(Box<Settings>, BucketLock),
    Lock(LockRecord),
    LockedRenewal(Vec<(Serial, LockRecord)>),
}

impl From<Kind> for EncodedKind {
    fn from(kind: Kind) -> Self {
        match kind {
            Kind::Bucket => Self::Bucket,
            Kind::Deletion => Self::Deletion,
            Kind::File(file) if file.lock == Lock::default() && file.encryption.is_empty() => {
                Self::File(file)
            }
            Kind::File(mut file) => {
                let (lock, encryption) = (file.lock, std::mem::take(&mut file.encryption));
                Self::ProtectedFile(file, lock, encryption)
            }
            Kind::Tags { file, tags } => Self::Tags(file, tags),
            Kind::Settings(settings) => match settings.object_lock {
                None => Self::Settings(settings),
                Some(lock) => Self::LockingSettings(settings, lock),
            },
            Kind::Renewal(files) => Self::Renewal(files),
            Kind::Part(part) => Self::Part(part),
            Kind::Abort(upload) => Self::Abort(upload),
            Kind::Lock(record) => Self::Lock(record),
            Kind::LockedRenewal(records) => Self::LockedRenewal(records),
        }
    }
}

impl From<EncodedKind> for Kind {
    fn from(kind: EncodedKind) -> Self {
        match kind {
            EncodedKind::Bucket => Self::Bucket,
            EncodedKind::Deletion => Self::Deletion,
            EncodedKind::File(file) => Self::File(file),
            EncodedKind::ProtectedFile(file, lock, encryption) => {
                Self::File(File { lock, encryption, ..file })
            }
            EncodedKind::Tags(file, tags) => Self::Tags { file, tags },
            EncodedKind::Settings(settings) => Self::Settings(settings),
            EncodedKind::LockingSettings(settings, lock) => {
                Self::Settings(Settings { object_lock: Some(lock), ..*settings }.into())
            }
            EncodedKind::Renewal(files) => Self::Renewal(files),
            EncodedKind::Part(part) => Self::Part(part),
            EncodedKind::Abort(upload) => Self::Abort(upload),
            EncodedKind::Lock(record) => Self::Lock(record),
            EncodedKind::LockedRenewal(records) => Self::LockedRenewal(records),
        }
    }
}
