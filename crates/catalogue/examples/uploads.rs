//! How many small uploads a second a catalogue can take, with no network behind it.
//!
//!     cargo run --release -p catalogue --features laboratory --example uploads

use std::sync::Arc;
use std::time::{Duration, Instant};

use catalogue::fixtures::{bucket, file, file_in, receipt};
use catalogue::{Catalogue, CatalogueError, Intent, Link, Newcomer, RunId, Site, Turn};
use futures::future::join_all;
use metadata::Kind;
use protocol::{Credits, SectorId};

const CLIENTS: usize = 512;
const DURATION: Duration = Duration::from_secs(3);
/// With this much more, a claim is about as long as a real one.
const PADDING_BYTES: usize = 2000;

#[tokio::main]
async fn main() -> Result<(), CatalogueError> {
    let (folder, server) = (tempfile::tempdir()?, database::Postgres::start());
    let postgres = Site::Postgres(Link { url: server.url(), ca_file: None });
    for (name, site) in [("SQLite", file_in(&folder)), ("PostgreSQL", postgres)] {
        let catalogue = Arc::new(Catalogue::open(site).await?);
        let newcomer = Newcomer { owner: "us".into(), post: "here".into(), folders: String::new() };
        let run = catalogue.join(newcomer).await?.expect("it has no other owner");
        catalogue.record(receipt(1, "", Kind::Bucket)).await?;
        let began = Instant::now();
        let clients = (0..CLIENTS).map(|_| tokio::spawn(upload(catalogue.clone(), run, began)));
        join_all(clients).await.into_iter().try_for_each(|it| it.expect("no client panics"))?;
        let count = catalogue.usage(bucket().tenant).await?.versions as f64;
        println!("{name}: {:.0} uploads/s", count / began.elapsed().as_secs_f64());
    }
    Ok(())
}

/// Makes the main calls of a PUT, again and again.
async fn upload(
    catalogue: Arc<Catalogue>,
    run: RunId,
    began: Instant,
) -> Result<(), CatalogueError> {
    let (charge, credit, mut kind) = (Credits(7), Credits(1 << 50), file());
    if let Kind::File(file) = &mut kind {
        file.depositor = Some("x".repeat(PADDING_BYTES));
    }
    while began.elapsed() < DURATION {
        let name = bucket().key(rand::random::<u64>().to_string());
        assert!(catalogue.can_pay(bucket().tenant, charge, credit).await?);
        assert!(catalogue.version(&name, None).await?.is_none());
        let bare = Intent::bare(run, name.clone(), credit, SectorId(0));
        let (version, turn) = catalogue.begin(Intent { adds_file: true, charge, ..bare }).await?;
        assert_eq!(turn, Turn::Go);
        catalogue.record(receipt(version.0 as usize, &name.key, kind.clone())).await?;
    }
    Ok(())
}
