//! A second record of when buckets were deleted, for a rebuild that cannot read the sector with the
//! first. Without it, any bucket might have been, and no upload could be let in.
//!
//! Each tenant has a table of fixed size beside the tenants' file. A bucket's name picks a slot, which
//! holds the serial of the latest deletion. Names may share a slot, and a deletion may fail after it
//! is noted, so a note is only a reason to doubt.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use metadata::names::{Bucket, Serial};
use protocol::PublicKey;

use crate::failure::Failure;

const SLOTS: u16 = 8192;
const SLOT_BYTES: usize = size_of::<Serial>();

pub(crate) struct DeletedBuckets {
    folder: PathBuf,
}

impl DeletedBuckets {
    pub(crate) fn beside(tenants_file: &Path, gateway: PublicKey) -> Self {
        Self { folder: tenants_file.with_file_name(format!("deleted-buckets-{gateway}")) }
    }

    /// Comes before the deletion is sent to any node.
    pub(crate) async fn note(&self, bucket: &Bucket, deletion: Serial) -> Result<(), Failure> {
        let (folder, (path, offset)) = (self.folder.clone(), self.slot_of(bucket));
        let note = move || {
            daemon::create_folder(&folder)?;
            let mut options = File::options();
            let table = options.read(true).write(true).create(true).mode(0o600).open(path)?;
            let latest = read_slot(&table, offset)?.max(deletion);
            table.write_all_at(&latest.0.to_le_bytes(), offset)?;
            table.sync_all()?;
            File::open(folder)?.sync_all()
        };
        daemon::blocking(note).await.map_err(|error| self.failure(&error))
    }

    /// The latest deletion that may have been of this bucket.
    pub(crate) async fn latest(&self, bucket: &Bucket) -> Result<Option<Serial>, Failure> {
        let (path, offset) = self.slot_of(bucket);
        match daemon::blocking(move || read_slot(&File::open(path)?, offset)).await {
            Ok(serial) => Ok((serial != Serial::default()).then_some(serial)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(self.failure(&error)),
        }
    }

    fn slot_of(&self, Bucket { tenant, name }: &Bucket) -> (PathBuf, u64) {
        let [low, high, ..] = *blake3::hash(name.as_bytes()).as_bytes();
        let offset = u64::from(u16::from_le_bytes([low, high]) % SLOTS) * SLOT_BYTES as u64;
        (self.folder.join(blake3::hash(tenant.as_bytes()).to_string()), offset)
    }

    fn failure(&self, error: &io::Error) -> Failure {
        Failure::Gateway(format!("{} cannot be used: {error}", self.folder.display()))
    }
}

fn read_slot(table: &File, offset: u64) -> io::Result<Serial> {
    let mut bytes = [0; SLOT_BYTES];
    match table.read_exact_at(&mut bytes, offset) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(Serial::default()),
        outcome => outcome.map(|()| Serial(i64::from_le_bytes(bytes))),
    }
}
