//! Which tenant a folder of receipts belongs to. Each tenant has its own bucket names, so two
//! tenants' receipts can name the same bucket and key.
//!
//! The gateway writes the tenant into each receipt, and could make the lab overlook a file by naming
//! another. So the folder is pinned to one tenant, in `.tenant`, and another's receipt is refused
//! unless the lab names that tenant itself.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, Result, bail, ensure};
use client::Checker;
use daemon::lock;
use itertools::Itertools;
use protocol::{Receipt, TenantId};
use walkdir::WalkDir;

use super::keyless::printable;
use crate::options::{read_json, write_json};

pub(super) const PIN: &str = ".tenant";

/// Whose receipts count as the lab's own.
pub(super) struct Owner {
    pin_file: PathBuf,
    /// The lab's own word, which overrides the pin.
    named: Option<String>,
    pin: Mutex<Pin>,
}

struct Pin {
    /// `None` until a gateway has given a receipt. Meanwhile every receipt counts.
    tenant: Option<TenantId>,
    is_written: bool,
}

/// The tenant of a receipt that has been verified.
pub(super) fn tenant_of(receipt: &Receipt) -> TenantId {
    let certified = receipt.certificate(&receipt.claim.record.place);
    TenantId {
        name: receipt.claim.entry.label.tenant.clone(),
        gateway: certified
            .expect("a verified receipt has its record's certificate")
            .statement
            .owner,
    }
}

/// Marks a folder that has no buckets as nobody's, so that a collaborator's receipt does not make it
/// theirs. No bucket's name begins with a dot.
pub(super) fn leave_unpinned(folder: &Path) -> Result<()> {
    let is_used = |name: OsString| name == PIN || !name.as_encoded_bytes().starts_with(b".");
    if folder.read_dir()?.flatten().any(|it| is_used(it.file_name())) {
        return Ok(());
    }
    write_json(&folder.join(PIN), &None::<TenantId>)
}

/// The tenant that a folder is pinned to, if any.
pub(super) fn pinned(folder: &Path) -> Result<Option<TenantId>> {
    let path = folder.join(PIN);
    if !path.exists() {
        return Ok(None);
    }
    read_json(&path, "a tenant").context("restore this file from a backup, or delete it")
}

/// The error for a folder with several tenants' receipts, and nothing to choose by.
pub(super) fn ambiguous(folder: &Path, tenants: &BTreeSet<TenantId>) -> anyhow::Error {
    anyhow::anyhow!(
        "{} has the receipts of {}: pass --tenant with yours. If all of them were meant to be \
         yours, do not trust the gateway",
        folder.display(),
        tenants.iter().map(describe).join(" and ")
    )
}

pub(super) fn describe(tenant: &TenantId) -> String {
    format!(
        "the tenant `{}` at the gateway {:.8}",
        printable(&tenant.name),
        tenant.gateway.to_string()
    )
}

impl Owner {
    /// A folder with no pin file, such as a copy of its buckets, belongs to the tenant of its receipts.
    pub(super) fn load(folder: &Path, named: Option<String>, checker: &Checker) -> Result<Self> {
        let pin_file = folder.join(PIN);
        let mut tenant = pinned(folder)?;
        let is_written = tenant.is_some();
        if !pin_file.exists() {
            let tenants = tenants_in(folder, checker);
            match tenants.iter().at_most_one() {
                Ok(only) => tenant = only.cloned(),
                Err(_) if named.is_some() => {}
                Err(_) => return Err(ambiguous(folder, &tenants)),
            }
        }
        Ok(Self { pin_file, named, pin: Mutex::new(Pin { tenant, is_written }) })
    }

    pub(super) fn is_named(&self) -> bool {
        self.named.is_some()
    }

    pub(super) fn includes(&self, tenant: &TenantId) -> bool {
        self.check(tenant).is_ok()
    }

    /// Fails if the gateway takes this access key for another tenant's.
    pub(super) fn check(&self, shown: &TenantId) -> Result<()> {
        self.check_against(&lock(&self.pin), shown)
    }

    /// The same for a receipt that is about to be kept. The first one pins the folder.
    pub(super) fn admit(&self, shown: &TenantId) -> Result<()> {
        let mut pin = lock(&self.pin);
        if !pin.is_written {
            // Another command may have pinned it since this one began.
            let folder = self.pin_file.parent().context("the receipts have no folder")?;
            pin.tenant = pinned(folder)?.or(pin.tenant.take());
            self.check_against(&pin, shown)?;
            write_json(&self.pin_file, pin.tenant.get_or_insert_with(|| shown.clone()))?;
            pin.is_written = true;
        }
        self.check_against(&pin, shown)
    }

    fn check_against(&self, pin: &Pin, shown: &TenantId) -> Result<()> {
        match (&self.named, &pin.tenant) {
            (Some(named), _) => ensure!(
                *named == shown.name,
                "the gateway says that this access key belongs to {}: check --tenant",
                describe(shown)
            ),
            (None, Some(pinned)) if pinned != shown => bail!(
                "your folder of receipts belongs to {}, but the gateway says that this access key \
                 belongs to {}. If that is right, pass another --receipts, or name that tenant \
                 with --tenant; if not, do not trust the gateway",
                describe(pinned),
                describe(shown)
            ),
            (None, _) => {}
        }
        Ok(())
    }
}

/// Whatever cannot be read here is reported by the command that needs it.
fn tenants_in(folder: &Path, checker: &Checker) -> BTreeSet<TenantId> {
    let paths = WalkDir::new(folder).follow_links(true).into_iter().flatten();
    paths
        .filter(|it| it.path().extension().is_some_and(|ending| ending == "receipt"))
        .filter_map(|it| super::kept::read_checked(it.path(), checker).ok())
        .map(|receipt| tenant_of(&receipt))
        .collect()
}
