//! A file's modification time and mode, under the metadata names that rclone and s3fs use.

use std::fs::{File, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::time::UNIX_EPOCH;

use jiff::{SignedDuration, Timestamp};
use protocol::Receipt;
use rustix::fs::FileType;

/// Seconds since 1970, with a decimal fraction.
const MTIME: &str = "x-amz-meta-mtime";
/// All of `st_mode`. s3fs writes it in decimal, and `rclone --metadata` in octal. Both read octal
/// with a leading zero, so we write that.
const MODE: &str = "x-amz-meta-mode";

/// What is missing or malformed is `None`, and is left as any new file has it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Attributes {
    modified: Option<Timestamp>,
    mode: Option<u32>,
}

impl Attributes {
    pub(super) fn on_disk(path: &Path) -> io::Result<Self> {
        let metadata = path.metadata()?;
        let modified = Timestamp::new(metadata.mtime(), metadata.mtime_nsec() as i32).ok();
        Ok(Self { modified, mode: Some(metadata.mode()) })
    }

    pub(super) fn in_receipt(receipt: &Receipt) -> Self {
        let headers = metadata::saved_headers(&receipt.claim.entry.label);
        let find = |name| headers.iter().find(|it| it.0 == name).map(|it| it.1.as_str());
        Self { modified: find(MTIME).and_then(parse_time), mode: find(MODE).and_then(parse_mode) }
    }

    pub(super) fn headers(self) -> Vec<(&'static str, String)> {
        let modified = self.modified.map(|time| (MTIME, format_time(time)));
        modified.into_iter().chain(self.mode.map(|mode| (MODE, format!("0{mode:o}")))).collect()
    }

    /// s3fs saves a symbolic link as a file that holds its target.
    pub(super) fn is_link(self) -> bool {
        self.mode.is_some_and(|mode| FileType::from_raw_mode(mode) == FileType::Symlink)
    }

    /// Whoever saved a file must not get to run as whoever fetches it, so this never has the
    /// setuid, setgid or sticky bit.
    pub(super) fn permissions(self) -> Option<u32> {
        let mode = self.mode.filter(|&mode| FileType::from_raw_mode(mode) == FileType::RegularFile);
        mode.map(|mode| mode & 0o777)
    }

    pub(super) fn restore_time(self, file: &File) -> io::Result<()> {
        let Some(since) = self.modified.map(Timestamp::as_duration) else { return Ok(()) };
        let span = since.unsigned_abs();
        file.set_modified(if since.is_negative() { UNIX_EPOCH - span } else { UNIX_EPOCH + span })
    }

    pub(super) fn restore_mode(self, file: &File) -> io::Result<()> {
        self.permissions().map_or(Ok(()), |mode| file.set_permissions(Permissions::from_mode(mode)))
    }
}

fn format_time(time: Timestamp) -> String {
    let (sign, since) =
        (if time < Timestamp::UNIX_EPOCH { "-" } else { "" }, time.as_duration().abs());
    format!("{sign}{}.{:09}", since.as_secs(), since.subsec_nanos())
}

/// A float would lose the nanoseconds, so this reads it as an ISO 8601 duration.
fn parse_time(text: &str) -> Option<Timestamp> {
    let (sign, seconds) = text.strip_prefix('-').map_or(("", text), |seconds| ("-", seconds));
    let since: SignedDuration = format!("{sign}PT{seconds}S").parse().ok()?;
    Timestamp::from_duration(since).ok()
}

/// With its type, a file's mode has five digits in decimal and six in octal.
fn parse_mode(text: &str) -> Option<u32> {
    u16::from_str_radix(text, if text.len() > 5 { 8 } else { 10 }).ok().map(u32::from)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_keep_their_nanoseconds_on_both_sides_of_1970() {
        for text in ["1700000000.000000001", "0.000000000", "-0.500000000", "-86400.250000000"] {
            assert_eq!(format_time(parse_time(text).unwrap()), text);
        }
        assert_eq!(parse_time("17.5"), Timestamp::new(17, 500_000_000).ok());
        assert_eq!(parse_time("17"), Timestamp::new(17, 0).ok());
        for text in ["", "soon", "1e9", "--1", "9223372036854775807", "99999999999999999999"] {
            assert_eq!(parse_time(text), None, "{text}");
        }
    }

    #[test]
    fn only_a_plain_file_has_permissions_and_they_are_never_setuid() {
        let of = |text| Attributes { modified: None, mode: parse_mode(text) }.permissions();
        assert_eq!(["33188", "100644", "0100644"].map(of), [Some(0o644); 3]);
        assert_eq!(["36333", "106755"].map(of), [Some(0o755); 2]);
        assert_eq!(["41471", "644", "", "-1", "rwx", "7777777"].map(of), [None; 6]);
    }
}
