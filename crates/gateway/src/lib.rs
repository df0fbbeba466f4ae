//! A lab's door to the network: it speaks S3, encrypts and packs files, and keeps the names.
//!
//! This crate reads the configuration, and starts the layers. An upload goes down through [`s3`]
//! (signatures, checksums, XML), [`objects`] (order, retries, credit) and [`archive`] (encryption,
//! packing, sectors), and its receipt ends in the [`catalogue`].

mod config;
mod folder_ids;
mod run;
mod sharing;

use std::io;
use std::time::Duration;

use client::Network;
use protocol::Committee;
use protocol::calls::question::LeaseOf;

pub use catalogue::{CatalogueError, LinkError, Usage};
pub use config::Config;
pub use metadata::saved_headers;
pub use run::run;
pub use s3::AccessRecord;
pub use s3::tls::TlsFiles;
pub use tenants::{
    Access, AccessKey, Amount, Bill, Currency, KeyInfo, MonthlyBill, Price, Scope, Secret,
    TenantError, Tenants,
};

const LEASE_TIMEOUT: Duration = Duration::from_secs(15);

/// Why a gateway could not start.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says what it means")]
pub enum Error {
    #[error(transparent)]
    File(#[from] daemon::FileError),
    #[error(transparent)]
    Tenants(#[from] TenantError),
    #[error(
        "{0}. If it is damaged, empty its folder or its database, and it will be rebuilt from the network"
    )]
    Catalogue(#[from] CatalogueError),
    #[error(transparent)]
    Refused(CatalogueError),
    #[error("the spool in `data_dir` cannot be used: {0}")]
    Spool(io::Error),
    #[error("`shared_dir`, or the folder of `tenants_file`, cannot be used: {0}")]
    Shared(io::Error),
    #[error("the catalogue belongs to another key or another network; choose another")]
    NotOurs,
    #[error("`shared_dir` belongs to another key or another network; give each shard its own")]
    FolderNotOurs,
    #[error(
        "`read_only` is set, but the catalogue is empty: restore it from a backup, or unset \
         `read_only` to rebuild it, which needs the verifiers"
    )]
    NothingToServe,
    #[error("cannot start threads: {0}")]
    Threads(io::Error),
    #[error(transparent)]
    Listen(#[from] daemon::ListenError),
    #[error(transparent)]
    Postgres(#[from] LinkError),
}

/// What the catalogue has of a tenant's use. It may be an old copy: see [`usage_is_current`].
pub fn usage(config: &Config, tenant: &str) -> Result<Usage, CatalogueError> {
    config.site().usage(tenant)
}

/// The same for many tenants.
pub fn usage_of_each(config: &Config, tenants: &[&str]) -> Result<Vec<Usage>, CatalogueError> {
    config.site().usage_of_each(tenants)
}

/// The credit that each tenant's locks have set aside, if the gateway [`knows_usage`].
pub fn set_aside_of_each(
    config: &Config,
    tenants: &[&str],
) -> Result<Vec<protocol::Credits>, CatalogueError> {
    config.site().set_aside_of_each(tenants)
}

/// Whether [`usage`] was ever right. A catalogue that is new or has gaps counts too little.
pub fn knows_usage(config: &Config) -> Result<bool, CatalogueError> {
    config.site().is_whole()
}

/// Whether the catalogue has every write that was acknowledged before this call, apart from its gaps.
///
/// An old copy looks like any other catalogue, and may even have the latest lease. So a gateway must
/// be seen at work on it, and the verifiers must say that no other catalogue has taken the key.
pub async fn usage_is_current(config: &Config) -> Result<bool, Error> {
    let site = config.site();
    let Some(lease) = daemon::blocking(move || site.lease_in_service()).await? else {
        return Ok(false);
    };
    let key = daemon::load_key(&config.key_file)?;
    let (network, question) = (Network::open(&config.network_file, &key)?, LeaseOf(key.public()));
    let held = network.ask_until(Committee::quorum, &question, LEASE_TIMEOUT).await;
    Ok(held.is_ok_and(|held| held == Some(lease)))
}

/// Runs statements on the catalogue, for a tool. SQLite's own shell cannot, as it would write pages
/// without their checksums.
#[cfg(feature = "laboratory")]
pub fn run_sql(config: &Config, statements: &str) -> Result<(), CatalogueError> {
    config.site().run_sql(statements)
}
