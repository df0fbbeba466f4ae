//! Named, versioned and paid-for files, on top of the archive.
//!
//! A [`Store`] is a set of parts. Each owns its state, and calls only those below it.
//!
//! | | |
//! |---|---|
//! | [`Retention`] | renews files, refreshes tombstones, and rescues what a lost segment held |
//! | [`Writes`] | takes a write from its first byte to its receipt |
//! | [`Accounts`] | prices, credit and quotes |
//! | [`Reads`] | finds versions and settings |
//! | `Recovery` | rebuilds the catalogue, and takes over from a gateway that has died |
//! | `Expiry` | learns from the ledger what has ended |
//! | [`Leadership`] | the key's lease, and the other gateways |
#![expect(missing_docs, reason = "it is a layer of the gateway, and names say what most items are")]

mod accounts;
mod context;
mod copies;
mod expiry;
mod failure;
mod leadership;
mod reads;
mod recovery;
mod retention;
mod s3_error;
mod serve;
mod stages;
mod statements;
mod upload_notes;
mod writes;

use std::io;
use std::sync::Arc;

use archive::Archive;
pub use catalogue::{
    Basis, CatalogueError, Condition, Listed, PAGE_ITEMS, Page, Part, Plan, Query, Version,
};
use catalogue::{Catalogue, RunId};
use client::Network;
use metadata::schedule::Schedule;
use prometheus_client::registry::Registry;
use tenants::Roster;

pub use self::accounts::Accounts;
use self::context::Handles;
pub use self::context::Options;
use self::expiry::Expiry;
pub use self::failure::{CatchUpError, Failure};
pub use self::leadership::{Leadership, LeaseQuestion};
pub use self::reads::{PublicName, Reads};
use self::recovery::Recovery;
pub use self::retention::Retention;
pub use self::serve::insist;
pub use self::stages::{Stage, StageTimes, Stopwatch};
use self::statements::StatementFile;
pub use self::writes::{
    Content, Contention, Download, PendingWrite, Staged, Staging, Throttle, Write, Writes,
};

/// One run's view of the files under a gateway's key.
pub struct Store {
    pub leadership: Arc<Leadership>,
    pub reads: Arc<Reads>,
    pub accounts: Arc<Accounts>,
    pub writes: Arc<Writes>,
    pub retention: Arc<Retention>,
    pub roster: Arc<Roster>,
    recovery: Arc<Recovery>,
    handles: Handles,
}

impl Store {
    /// It takes no write until it has caught up, in [`Store::serve`].
    pub fn open(
        options: &Options,
        (network, archive): (Network, Archive),
        (catalogue, run): (Catalogue, RunId),
        roster: Arc<Roster>,
        registry: &mut Registry,
    ) -> io::Result<Arc<Self>> {
        let profile = network.genesis().profile.clone();
        let schedule = Schedule::of(&profile);
        catalogue.register(registry);
        catalogue.set_schedule(schedule);
        // A read-only gateway settles no write that was in flight, and shows what came before it.
        catalogue.set_doubting(!options.read_only);
        let handles = Handles {
            statements: StatementFile::beside(&options.tenants_file, network.key().public()),
            catalogue: Arc::new(catalogue),
            roster: roster.clone(),
            network,
            archive,
            profile,
            schedule,
            run,
        };
        let leadership = Arc::new(Leadership::build(&handles));
        let expiry = Arc::new(Expiry::build(&handles, &leadership));
        let recovery = Arc::new(Recovery::build(&handles, &leadership, options, registry));
        let reads = Arc::new(Reads::build(&handles, &leadership, &expiry, options, registry));
        let accounts = Arc::new(Accounts::build(&handles, &leadership, &reads, options));
        let writes = Arc::new(Writes::build(
            &handles,
            (&leadership, &recovery),
            &reads,
            &accounts,
            options,
            registry,
        )?);
        let retention = Arc::new(Retention::build(
            &handles,
            (&leadership, &expiry, &recovery),
            &reads,
            &accounts,
            &writes,
            registry,
        ));
        Ok(Arc::new(Self {
            leadership,
            reads,
            accounts,
            writes,
            retention,
            roster,
            recovery,
            handles,
        }))
    }
}
