//! A lab's door to the network: it speaks S3, encrypts and packs files, and keeps the names.
//!
//! An upload goes down through `s3` (signatures, checksums, XML), `store` (order, retries, credit)
//! and [`archive`] (encryption, packing, sectors), and its receipt ends in `catalogue`.

mod access_log;
pub mod archive;
mod catalogue;
mod checksum;
mod config;
mod lab_page;
mod metadata;
mod names;
mod renewal;
mod run;
mod s3;
mod settings;
mod sharing;
mod store;
mod tenants;

use std::io;

pub use access_log::AccessRecord;
pub use catalogue::{CatalogueError, LinkError, Usage};
pub use config::{Config, TlsFiles};
pub use metadata::saved_headers;
pub use run::run;
pub use tenants::{Access, AccessKey, Scope, Secret, TenantError, Tenants};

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
    #[error("the spool in `data_dir` cannot be used: {0}")]
    Spool(io::Error),
    #[error("`shared_dir`, or the folder of `tenants_file`, cannot be used: {0}")]
    Shared(io::Error),
    #[error("the catalogue belongs to another key or another network; choose another")]
    NotOurs,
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

/// What a tenant has saved and spent. This works whether or not the gateway is running.
pub fn usage(config: &Config, tenant: &str) -> Result<Usage, CatalogueError> {
    config.site().usage(tenant)
}

/// Whether [`usage`] can be believed. A catalogue that is new or has gaps counts too little.
pub fn knows_usage(config: &Config) -> Result<bool, CatalogueError> {
    config.site().is_whole()
}

/// Runs statements on the catalogue, for a tool. SQLite's own shell cannot, as it would write pages
/// without their checksums.
#[cfg(feature = "laboratory")]
pub fn run_sql(config: &Config, statements: &str) -> Result<(), CatalogueError> {
    config.site().run_sql(statements)
}
