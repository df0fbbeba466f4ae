//! The format that pads and masked batches share: a checksummed header, and then the bytes.
//!
//! ```text
//! header length (4 bytes, little-endian) | header | BLAKE3 hash of the header | bytes
//! ```
//!
//! Every read opens its file by name, so that a deleted file is missed at once.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use itertools::Itertools;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(super) use crate::rot::ensure_folder;
use crate::rot::{correct_one_bit, read_on_despite};

const LENGTH_BYTES: usize = 4;
/// More than the page roots of the largest segment take.
const MAX_HEADER_BYTES: usize = 2 << 20;
const MAX_WRONG_CHECKSUM_BYTES: usize = 8;
/// More than any frame takes, apart from a batch's page roots.
pub(super) const MAX_FIXED_BYTES: usize = 256;

/// All that comes before the bytes.
pub(super) fn frame(header: &impl Serialize) -> Vec<u8> {
    let body = codec::encode(header);
    [&(body.len() as u32).to_le_bytes()[..], &body, blake3::hash(&body).as_bytes()].concat()
}

/// A file's header and the offset of its bytes, or `None` if the header is absent, torn or corrupt.
pub(super) fn read_header<H: DeserializeOwned>(path: &Path) -> io::Result<Option<(H, usize)>> {
    let read = || {
        let mut length = [0; LENGTH_BYTES];
        File::open(path)?.read_exact_at(&mut length, 0)?;
        let length = (u32::from_le_bytes(length) as usize).min(MAX_HEADER_BYTES);
        let framed = read_at(path, LENGTH_BYTES, length + blake3::OUT_LEN)?;
        let (body, checksum) = framed.split_at(length);
        let header = (blake3::hash(body) == *checksum).then(|| codec::decode(body).ok());
        Ok(header.flatten().map(|header| (header, LENGTH_BYTES + framed.len())))
    };
    read().or_else(|error: io::Error| match error.kind() {
        ErrorKind::UnexpectedEof => Ok(None),
        _ => Err(error),
    })
}

/// Corrects one flipped bit in the header of a file whose bytes begin at `offset`, and returns the
/// header. If it ends with something that can be worked out from the bytes, that is `derived`.
pub(super) fn correct_header<H: DeserializeOwned + Serialize>(
    path: &Path,
    offset: usize,
    derived: &[u8],
) -> io::Result<Option<H>> {
    let found = read_at(path, 0, offset)?;
    let parts = found.get(LENGTH_BYTES..).and_then(|rest| {
        let (body, checksum) = rest.split_last_chunk::<{ blake3::OUT_LEN }>()?;
        Some((body.split_at_checked(body.len().checked_sub(derived.len())?)?, checksum))
    });
    let Some(((fields, listed), checksum)) = parts else { return Ok(None) };
    let read = |fields: &[u8]| {
        [derived, listed].into_iter().dedup().find_map(|end| {
            let body = [fields, end].concat();
            // The checksum may be what has rotted. No other header comes this close to it.
            let hash = blake3::hash(&body);
            let wrong_bytes = hash.as_bytes().iter().zip(checksum).filter(|(a, b)| a != b).count();
            (wrong_bytes <= MAX_WRONG_CHECKSUM_BYTES).then(|| codec::decode::<H>(&body).ok())?
        })
    };
    let header = read(fields).or_else(|| correct_one_bit(&mut fields.to_vec(), read));
    let Some(header) = header.filter(|header| frame(header).len() == offset) else {
        return Ok(None);
    };
    tracing::warn!(path = %path.display(), "correcting a header that has rotted");
    let rewrite = || {
        let file = File::options().write(true).open(path)?;
        file.write_all_at(&frame(&header), 0)?;
        file.sync_data()
    };
    if let Err(error) = rewrite() {
        tracing::warn!(%error, path = %path.display(), "cannot rewrite a header");
    }
    Ok(Some(header))
}

pub(super) fn size_bytes(path: &Path) -> io::Result<usize> {
    usize::try_from(path.metadata()?.len()).map_err(io::Error::other)
}

pub(super) fn read_at(path: &Path, offset: usize, size_bytes: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; size_bytes];
    File::open(path)?.read_exact_at(&mut bytes, offset as u64).map(|()| bytes)
}

/// Makes a file's contents, or a folder's names, durable.
pub(super) fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// What is in a folder, which is made if it is missing.
pub(super) fn list(folder: &Path) -> io::Result<Vec<PathBuf>> {
    // The last process may have died before it synced a name.
    read_on_despite(ensure_folder(folder).and_then(|()| sync(folder)));
    if !folder.try_exists()? {
        return Ok(Vec::new());
    }
    fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect()
}

/// A file that cannot be removed is found again at the next start, so a failure is only logged.
pub(super) fn remove(path: &Path) {
    match fs::remove_file(path) {
        Err(error) if error.kind() != ErrorKind::NotFound => {
            tracing::warn!(%error, path = %path.display(), "cannot remove a file");
        }
        _ => {}
    }
}
