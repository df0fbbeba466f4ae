//! The labs that share a gateway: their access keys, and the credit that each was given.
//!
//! This is identity, which the network cannot give back, so it is a file of its own. What a
//! tenant has spent follows from its saved files, and is in the catalogue.
//!
//! ```
//! # let folder = tempfile::tempdir()?;
//! # let path = folder.path().join("tenants.toml");
//! let credit = protocol::Credits(1_000_000);
//! let key = tenants::Tenants::edit(&path, |tenants| tenants.enrol("cryo-em", credit))?;
//! assert_eq!(tenants::Tenants::read(&path)?.owner_of(&key.id).map(|(name, _)| name), Some("cryo-em"));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod access_record;
mod bill;
mod file;
mod issued;
mod price;
mod revoked;
mod roster;
mod scope;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::{fmt, io};

use metadata::charges::Month;
use protocol::Credits;
use serde::{Deserialize, Serialize};

pub use access_record::AccessRecord;
pub use bill::{Bill, BucketBill, MonthlyBill};
pub use issued::KeyInfo;
pub use price::{Amount, Currency, Price};
pub use roster::{Authority, Roster};
pub use scope::{Access, Prefix, Scope};

const MAX_NAME_BYTES: usize = 63;

/// Every tenant of one gateway.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tenants {
    #[serde(default)]
    tenants: BTreeMap<String, Tenant>,
    #[serde(default)]
    keys: BTreeMap<String, Holder>,
    /// By the month from which each holds.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    prices: BTreeMap<Month, Price>,
    /// These have a file of their own.
    #[serde(skip)]
    revoked: BTreeSet<String>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Tenant {
    /// All that it was ever given.
    credit: Credits,
    /// Whether its uploads are answered only once they are sealed.
    // It gains, for any S3 client, proof that the three copies are independent before the upload is
    // answered. Off by default, since an upload then takes minutes: on `production` the p99 receipt
    // took 1.02 s, and the median file was sealed after 9 minutes when nobody asked the nodes to
    // hurry. Turn it on for a tenant whose tools delete their own copy after an upload. See
    // journal/quick-receipts.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    wait_sealed: bool,
}

/// An access key, apart from its id.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Holder {
    /// Whose it is.
    pub tenant: String,
    /// What signs its requests.
    pub secret: Secret,
    /// What it may do.
    #[serde(default, skip_serializing_if = "Scope::is_unlimited")]
    pub scope: Scope,
    /// Whom or what it is for.
    pub name: Option<String>,
    /// The key that issued it, unless the gateway's operator did.
    pub issued_by: Option<String>,
}

/// What an S3 client signs with.
#[derive(Debug, Clone)]
pub struct AccessKey {
    /// `AWS_ACCESS_KEY_ID`.
    pub id: String,
    /// `AWS_SECRET_ACCESS_KEY`.
    pub secret: Secret,
}

/// The secret half of an access key. It cannot be printed by accident.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(String);

/// Why the tenants were not read or changed.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says what it means")]
pub enum TenantError {
    #[error("{}: {source}; correct it, or `tenants_file` in the configuration", path.display())]
    File { path: PathBuf, source: io::Error },
    #[error("the file of tenants could not be read after this change, so it was left as it is")]
    Unreadable,
    #[error("a tenant's name is 1 to {MAX_NAME_BYTES} lower-case letters, digits and hyphens")]
    BadName,
    #[error(
        "{0:?} cannot be a bucket's name: use 3 to 63 lower-case letters, digits, dots and hyphens"
    )]
    BadBucket(String),
    #[error("there is a tenant called {0} already; choose another name, or use `issue-key`")]
    Exists(String),
    #[error("there is no tenant called {0}; add it first")]
    NoSuchTenant(String),
    #[error("there is no such access key; give its id, not its secret")]
    NoSuchKey,
    #[error("that tenant was given only {0} credits; take back no more than that")]
    Overdrawn(Credits),
    #[error("the key {0} is for {1:?}, which is not a tenant; correct the file, or revoke the key")]
    StrayKey(String, String),
    #[error(
        "a prefix is a folder's name, such as run-17/raw, with no `*`, `.`, `..` or empty part"
    )]
    BadPrefix,
    #[error("name the bucket that the folder is in")]
    PrefixWithoutBucket,
    #[error("write the date as 2030-01-31, or a moment as 2030-01-31T12:00:00Z")]
    BadDate,
    #[error("give the key a date that is in the future")]
    NoFutureDate,
    #[error("a key's name is one line of at most {} characters", issued::MAX_KEY_NAME_CHARS)]
    BadKeyName,
    #[error(
        "a tenant can have {} keys that it issued itself; revoke some",
        issued::MAX_ISSUED_KEYS
    )]
    TooManyKeys,
    #[error("only a key with no limits can issue or revoke keys")]
    HasLimits,
    #[error("that key has no limits, so ask whoever runs the gateway to revoke it")]
    OnlyOperatorRevokes,
}

impl Tenants {
    /// Reads the file. If its folder has none, there are no tenants yet.
    pub fn read(path: &Path) -> Result<Self, TenantError> {
        let mut tenants = Self::read_as_written(path)?;
        tenants.drop_revoked(revoked::read(path)?);
        Ok(tenants)
    }

    fn read_as_written(path: &Path) -> Result<Self, TenantError> {
        let has_folder = || path.with_file_name(".").is_dir();
        match fs::read_to_string(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound && has_folder() => {
                Ok(Self::default())
            }
            text => text.and_then(|text| Self::parse(&text)).map_err(file_error(path)),
        }
    }

    /// Changes the file in one durable step, or not at all. Editors take turns.
    pub fn edit<T>(
        path: &Path,
        change: impl FnOnce(&mut Self) -> Result<T, TenantError>,
    ) -> Result<T, TenantError> {
        let _turn = take_turn(path)?;
        // Gateways watch only this file, so a revocation that stopped halfway must be repeatable.
        let mut tenants = Self::read_as_written(path)?;
        let outcome = change(&mut tenants)?;
        let revoked = revoked::add(path, &tenants.revoked)?;
        tenants.drop_revoked(revoked);
        tenants.write(path)?;
        Ok(outcome)
    }

    /// Adds a tenant with no keys and no credit. Its name is saved with its files, so a tenant is
    /// never removed or renamed: revoke its keys instead.
    fn add(&mut self, name: &str) -> Result<(), TenantError> {
        let plain = |c: u8| c.is_ascii_lowercase() || c.is_ascii_digit() || c == b'-';
        if !(1..=MAX_NAME_BYTES).contains(&name.len()) || !name.bytes().all(plain) {
            return Err(TenantError::BadName);
        }
        if self.tenants.contains_key(name) {
            return Err(TenantError::Exists(name.into()));
        }
        self.tenants.insert(name.into(), Tenant::default());
        Ok(())
    }

    /// Adds a tenant that can get to work: it has credit and a key.
    pub fn enrol(&mut self, name: &str, credit: Credits) -> Result<AccessKey, TenantError> {
        self.add(name)?;
        self.credit(name, credit)?;
        self.issue_key(name, Scope::default())
    }

    /// Gives a tenant more credit.
    pub fn credit(&mut self, name: &str, amount: Credits) -> Result<(), TenantError> {
        let tenant = self.tenant(name)?;
        tenant.credit = (tenant.credit + amount).min(Credits::MAX_SUPPLY);
        Ok(())
    }

    /// Takes credit back. What is saved stays saved, even if it cost more than is then left.
    pub fn debit(&mut self, name: &str, amount: Credits) -> Result<(), TenantError> {
        let tenant = self.tenant(name)?;
        let left = tenant.credit.checked_sub(amount);
        tenant.credit = left.ok_or(TenantError::Overdrawn(tenant.credit))?;
        Ok(())
    }

    /// Sets whether a tenant's uploads are answered only once they are sealed.
    pub fn set_wait_sealed(&mut self, name: &str, waits: bool) -> Result<(), TenantError> {
        self.tenant(name)?.wait_sealed = waits;
        Ok(())
    }

    /// See [`Tenants::set_wait_sealed`].
    pub fn waits_for_seal(&self, name: &str) -> bool {
        self.tenants.get(name).is_some_and(|tenant| tenant.wait_sealed)
    }

    /// Makes one more access key for a tenant.
    pub fn issue_key(&mut self, name: &str, scope: Scope) -> Result<AccessKey, TenantError> {
        self.tenant(name)?;
        scope.check_bucket()?;
        let (id, tenant) = (new_key_id(), name.into());
        let secret = Secret(hex::encode(rand::random::<[u8; 20]>()));
        let holder = Holder { tenant, secret: secret.clone(), scope, name: None, issued_by: None };
        self.keys.insert(id.clone(), holder);
        Ok(AccessKey { id, secret })
    }

    /// Makes an access key useless, along with every URL that it signed and every key that it
    /// issued. Returns the ids of those keys.
    pub fn revoke_key(&mut self, id: &str) -> Result<Vec<String>, TenantError> {
        self.keys.remove(id).ok_or(TenantError::NoSuchKey)?;
        self.revoked.insert(id.into());
        let issued = self.keys.extract_if(.., |_, key| key.issued_by.as_deref() == Some(id));
        Ok(issued.map(|(id, _)| id).collect())
    }

    /// Every tenant's name.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.tenants.keys().map(String::as_str)
    }

    /// All the credit that a tenant was ever given.
    pub fn credit_of(&self, name: &str) -> Credits {
        self.tenants.get(name).map_or(Credits::ZERO, |tenant| tenant.credit)
    }

    /// The ids of a tenant's access keys.
    pub fn keys_of(&self, name: &str) -> impl Iterator<Item = &str> {
        let keys =
            self.keys.iter().filter(move |(_, key)| key.tenant == name && self.is_backed(key));
        keys.map(|(id, _)| id.as_str())
    }

    /// The same for every tenant that has keys, in one pass.
    pub fn keys_by_tenant(&self) -> BTreeMap<&str, Vec<&str>> {
        let mut ids = BTreeMap::<_, Vec<_>>::new();
        for (id, key) in self.keys.iter().filter(|(_, key)| self.is_backed(key)) {
            ids.entry(key.tenant.as_str()).or_default().push(id.as_str());
        }
        ids
    }

    /// Fails for a key whose tenant is not in the file, as after a slip in editing it by hand.
    pub fn check_keys(&self) -> Result<(), TenantError> {
        let stray = self.keys.iter().find(|(_, key)| !self.tenants.contains_key(&key.tenant));
        stray.map_or(Ok(()), |(id, key)| Err(TenantError::StrayKey(id.clone(), key.tenant.clone())))
    }

    /// Whose access key this is, and its secret.
    pub fn owner_of(&self, id: &str) -> Option<(&str, &Secret)> {
        self.holder(id).map(|key| (key.tenant.as_str(), &key.secret))
    }

    /// The limits of an access key.
    pub fn scope_of(&self, id: &str) -> Option<&Scope> {
        self.holder(id).map(|key| &key.scope)
    }

    /// The access key with this id. It may have expired.
    pub fn holder(&self, id: &str) -> Option<&Holder> {
        self.keys.get(id).filter(|key| self.is_backed(key))
    }

    fn tenant(&mut self, name: &str) -> Result<&mut Tenant, TenantError> {
        self.tenants.get_mut(name).ok_or_else(|| TenantError::NoSuchTenant(name.into()))
    }
}

impl Secret {
    /// The secret itself, to sign with or to hand to its tenant.
    pub fn expose(&self) -> &str {
        &self.0
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(…)")
    }
}

/// Waits for other editors of the file. The turn lasts until the result is dropped.
fn take_turn(path: &Path) -> Result<File, TenantError> {
    let turn = File::create(path.with_extension("lock")).map_err(file_error(path))?;
    turn.lock().map_err(file_error(path)).map(|()| turn)
}

fn new_key_id() -> String {
    format!("LV{}", hex::encode_upper(rand::random::<[u8; 9]>()))
}

fn file_error(path: &Path) -> impl FnOnce(io::Error) -> TenantError {
    move |source| TenantError::File { path: path.to_owned(), source }
}
