//! How the tenants are written down.
//!
//! The file is TOML, with each tenant, key and price as an inline table on one line:
//!
//! ```toml
//! tenants."cryo-em" = { credit = 1000000 }
//! keys."LV4F0C" = { scope = { access = "read-only" }, secret = "9a1e", tenant = "cryo-em" }
//! ```
//!
//! So a line that is lost takes a whole record with it, and one that is cut short does not parse.
//! No damage of that kind can leave a key without its limits, or a tenant with part of its credit.

use std::fmt::Write;
use std::path::Path;
use std::{fs, io};

use toml::{Table, Value};

use crate::{TenantError, Tenants, file_error};

const HEADING: &str = "# Lanternvault's tenants. Keep each record on one line.";

impl Tenants {
    /// Rewrites a file that has its records on several lines, as releases up to 0.2.1 wrote them.
    pub fn upgrade(path: &Path) -> Result<(), TenantError> {
        if has_heading(path) || !path.exists() {
            return Ok(());
        }
        Self::edit(path, |_| Ok(()))
    }

    pub(crate) fn to_text(&self) -> io::Result<String> {
        let mut text = format!("{HEADING}\n");
        for (section, records) in Table::try_from(self).map_err(io::Error::other)? {
            for (name, record) in records.as_table().into_iter().flatten() {
                _ = writeln!(text, "{section}.{} = {record}", Value::from(name.as_str()));
            }
        }
        Ok(text)
    }

    /// The parser's own messages quote the file, secrets and all, so only the line is named.
    pub(crate) fn parse(text: &str) -> io::Result<Self> {
        toml::from_str(text).map_err(|error| {
            let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
            let line = before.matches('\n').count() + 1;
            io::Error::other(format!("line {line} does not belong in a file of tenants"))
        })
    }

    pub(crate) fn write(&self, path: &Path) -> Result<(), TenantError> {
        let text = self.to_text().map_err(file_error(path))?;
        Self::parse(&text).map_err(|_| TenantError::Unreadable)?;
        daemon::write_atomically(path, text.as_bytes()).map_err(file_error(path))
    }
}

/// Whether [`Tenants::write`] made this file, whatever has become of the rest of it.
pub(crate) fn has_heading(path: &Path) -> bool {
    fs::read(path).is_ok_and(|bytes| bytes.starts_with(HEADING.as_bytes()))
}

#[cfg(test)]
mod tests {
    use protocol::Credits;

    use super::*;
    use crate::{Access, Roster, Scope};

    /// As release 0.2.1 wrote it.
    const EARLIER: &str = r#"[tenants.lab]
credit = 1000000
wait_sealed = true

[keys.OWNER]
tenant = "lab"
secret = "aa"

[keys.READER]
tenant = "lab"
secret = "bb"
name = "Zoë's \"laptop\""
issued_by = "OWNER"

[keys.READER.scope]
access = "read-only"
bucket = "shared"
prefix = "run-1/"
expires = "9000-01-01T23:59:59Z"

[keys.WRITER]
tenant = "lab"
secret = "cc"

[keys.WRITER.scope]
access = "write-only"

[prices.2030-01]
amount = "10.00"
currency = "EUR"
per = 1000
"#;

    #[test]
    fn an_earlier_file_keeps_its_rights_and_no_cut_or_lost_line_adds_any() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("tenants.toml");
        fs::write(&path, EARLIER).unwrap();
        Tenants::upgrade(&path).unwrap();
        let (whole, text) = (Tenants::read(&path).unwrap(), fs::read(&path).unwrap());
        assert_eq!(format!("{whole:?}"), format!("{:?}", Tenants::parse(EARLIER).unwrap()));
        let writer = Scope { access: Access::WriteOnly, ..Scope::default() };
        assert_eq!(whole.scope_of("WRITER"), Some(&writer));

        let lines = Vec::from_iter(text.split_inclusive(|&byte| byte == b'\n'));
        let cuts = (0..text.len()).map(|length| text[..length].to_vec());
        let without = |lost: u32| {
            let kept = lines.iter().enumerate().filter(|(at, _)| lost >> (at % 32) & 1 == 0);
            kept.flat_map(|(_, line)| line.to_vec()).collect::<Vec<u8>>()
        };
        for damaged in cuts.chain((0..1 << lines.len().min(10)).map(without)) {
            fs::write(&path, &damaged).unwrap();
            let shown = String::from_utf8_lossy(&damaged);
            // A gateway that did not start would renew nothing.
            let roster = Roster::open(path.clone()).unwrap_or_else(|_| panic!("{shown}"));
            let Ok(left) = roster.now() else { continue };
            for id in ["OWNER", "READER", "WRITER"] {
                assert!(left.holder(id).is_none_or(|it| Some(it) == whole.holder(id)), "{shown}");
            }
            if let Ok(credit) = roster.credit_of("lab") {
                assert!(credit == Credits(1_000_000) && left.waits_for_seal("lab"), "{shown}");
            }
        }
    }

    #[test]
    fn a_file_that_an_editor_saved_with_a_bom_and_crlf_is_read() {
        let text = Tenants::parse(EARLIER).unwrap().to_text().unwrap();
        let saved = Tenants::parse(&format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
        assert_eq!(saved.to_text().unwrap(), text);
    }
}
