//! Values that people type. A slip is caught here, before anything rests on it.

use std::ffi::OsString;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytesize::ByteSize;
use protocol::{NetworkKey, Peer, PublicKey};

type Parsed<T> = Result<T, &'static str>;

const MISTYPED: &str = "it is mistyped, so copy it again";

pub fn public_key(text: &str) -> Parsed<PublicKey> {
    let key = text.parse().map_err(|_| "give the 64 hex digits that `key show` prints")?;
    Some(key).filter(PublicKey::is_well_formed).ok_or(MISTYPED)
}

pub fn network_key(text: &str) -> Parsed<NetworkKey> {
    let key = text.parse().map_err(|_| "give the 192 hex digits that the ceremony printed")?;
    Some(key).filter(NetworkKey::is_well_formed).ok_or(MISTYPED)
}

pub fn address(text: &str) -> Parsed<String> {
    daemon::is_dialable(text).then(|| text.into()).ok_or("write it as HOST:PORT")
}

pub fn peer(text: &str) -> Parsed<Peer> {
    let (key, at) = text.split_once('@').ok_or("write it as KEY@HOST:PORT")?;
    Ok(Peer { key: public_key(key)?, address: address(at)? })
}

pub fn size_bytes(text: &str) -> Parsed<u64> {
    let size = text.parse::<ByteSize>().ok().filter(|_| text.ends_with(char::is_alphabetic));
    size.map(|size| size.as_u64()).ok_or("write it with its unit, as in 4TB or 500GB")
}

pub fn duration(text: &str) -> Parsed<Duration> {
    let days_of_24_hours = jiff::SpanRelativeTo::days_are_24_hours();
    let time = text.parse::<jiff::Span>().and_then(|span| span.to_duration(days_of_24_hours));
    let time = time.ok().filter(|time| time.as_millis() > 0);
    time.map(|time| time.unsigned_abs()).ok_or("write it with its unit, as in 90m, 4h or 1d")
}

/// A path, or `-` for standard input or output. An argument that is a plain `PathBuf` refuses `-`.
#[derive(Clone)]
pub struct PathOrDash(pub PathBuf);

impl PathOrDash {
    pub fn is_dash(&self) -> bool {
        self.0.as_os_str() == "-"
    }
}

impl From<OsString> for PathOrDash {
    fn from(path: OsString) -> Self {
        Self(path.into())
    }
}

impl Deref for PathOrDash {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.0
    }
}

/// Whoever types it means standard input or output, and would get a file of that name.
pub fn refuse_dash(path: &Path) -> Parsed<()> {
    match path.as_os_str() == "-" {
        true => Err("`-` cannot stand for standard input or output here: name a file, or `./-`"),
        false => Ok(()),
    }
}
