//! Key files: the seed as one line of hex, readable by its owner alone.

use std::path::Path;

use codec::byte_string;
use protocol::SecretKey;

use crate::files::{self, FileError};

/// Makes a fresh key and saves it, with its folder if need be. An existing file is never replaced.
pub fn create_key(path: &Path) -> Result<SecretKey, FileError> {
    let key = SecretKey::generate();
    let line = byte_string::print(&key.seed()) + "\n";
    files::create_folder(files::parent(path))
        .and_then(|()| files::create_atomically(path, line.as_bytes()))
        .map_err(|error| FileError::new(path, format!("{error}; name another file")))?;
    Ok(key)
}

/// Reads a key that [`create_key`] saved.
pub fn load_key(path: &Path) -> Result<SecretKey, FileError> {
    let advice = "check the path, or restore the key from its backup";
    let line = std::fs::read(path).map_err(|error| FileError::unreadable(path, error, advice))?;
    let seed = byte_string::parse(String::from_utf8_lossy(&line).trim()).map_err(|_| {
        FileError::new(path, format!("not a key file, which holds 64 hex digits; {advice}"))
    })?;
    Ok(SecretKey::from_seed(seed))
}
