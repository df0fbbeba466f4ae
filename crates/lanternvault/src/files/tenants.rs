//! Whose receipts an access key is held to. Each tenant has its own bucket names, so two tenants'
//! receipts can name the same bucket and key.
//!
//! A gateway writes the tenant into each receipt, and could have the lab overlook its own by naming
//! another. So an access key only ever gains tenants: each whose receipt has come through it, and,
//! in doubt, all that were known when it was first used. Each is an empty file, `.keys/KEY/TENANT`,
//! or `.keys/KEY.inherited/TENANT`.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use protocol::Receipt;
use walkdir::WalkDir;

use super::drawer::make_mark;
use super::keyless::printable;

/// Stands for a key, for receipts that came as files.
const NO_KEY: &str = "none";
const INHERITED: &str = "inherited";

/// A tenant's name, together with its gateway's key.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct TenantId(String);

pub(super) struct Tenants {
    folder: PathBuf,
    /// A name for the access key.
    pub(super) key: String,
    /// The lab's own word on whose key it is.
    named: Option<String>,
    /// Those that have come through this access key, when the command began.
    of_key: BTreeSet<TenantId>,
    inherited: BTreeSet<TenantId>,
    of_any_key: BTreeSet<TenantId>,
}

impl TenantId {
    pub(super) fn of(receipt: &Receipt) -> Self {
        let gateway =
            receipt.certificate(&receipt.claim.record.place).map(|it| it.statement.owner.0);
        let tenant = receipt.claim.entry.label.tenant.as_bytes();
        Self(file_name(&[&gateway.unwrap_or_default(), tenant].concat()))
    }
}

impl Tenants {
    pub(super) fn load(drawer: &Path, key_id: Option<&str>, named: Option<String>) -> Self {
        let folder = drawer.join(".keys");
        let key = key_id.map_or(NO_KEY.into(), |id| file_name(id.as_bytes()));
        let under = |folder: &Path, depth| -> BTreeSet<_> {
            let found =
                WalkDir::new(folder).min_depth(depth).max_depth(depth).into_iter().flatten();
            let marks = found.filter(|it| it.file_type().is_file());
            marks.map(|it| TenantId(it.file_name().to_string_lossy().into())).collect()
        };
        let (of_key, of_any_key) = (under(&folder.join(&key), 1), under(&folder, 2));
        let inherited = under(&folder.join(&key).with_extension(INHERITED), 1);
        Self { folder, key, named, of_key, inherited, of_any_key }
    }

    /// In doubt a receipt counts, since that can only make a command fail.
    pub(super) fn count(&self, receipt: &Receipt) -> bool {
        let is_in_doubt = self.of_key.is_empty() || self.inherited.contains(&TenantId::of(receipt));
        self.is_sure_of(receipt) || (self.named.is_none() && is_in_doubt)
    }

    /// Whether nothing suggests that a receipt is another tenant's.
    pub(super) fn is_sure_of(&self, receipt: &Receipt) -> bool {
        let tenant = TenantId::of(receipt);
        match &self.named {
            Some(named) => receipt.claim.entry.label.tenant == *named,
            None => self.of_key.contains(&tenant) || !self.of_any_key.contains(&tenant),
        }
    }

    /// Notes a receipt that came through this access key.
    pub(super) fn note_from_gateway(&self, receipt: &Receipt) -> Result<()> {
        let stated = &receipt.claim.entry.label.tenant;
        ensure!(
            self.named.as_ref().is_none_or(|named| named == stated),
            "its receipt is for the tenant `{}`: check --tenant",
            printable(stated)
        );
        let folder = self.folder.join(&self.key);
        if self.of_key.is_empty() && self.named.is_none() {
            for tenant in &self.of_any_key {
                make_mark(&folder.with_extension(INHERITED).join(&tenant.0))?;
            }
        }
        Ok(make_mark(&folder.join(TenantId::of(receipt).0))?)
    }

    /// Notes a receipt that came as a file, perhaps from a collaborator.
    pub(super) fn note_from_file(&self, receipt: &Receipt) -> io::Result<()> {
        make_mark(&self.folder.join(NO_KEY).join(TenantId::of(receipt).0))
    }
}

fn file_name(bytes: &[u8]) -> String {
    format!("{:.32}", blake3::hash(bytes).to_hex())
}
