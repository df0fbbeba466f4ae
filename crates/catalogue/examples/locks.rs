//! What locks cost a catalogue, for few files and for many, with no network behind it.
//!
//!     cargo run --release -p catalogue --features laboratory --example locks

use std::time::Instant;

use catalogue::fixtures::{bucket, file_in, receipt};
use catalogue::{Catalogue, CatalogueError, Intent, Link, Newcomer, RunId, Site};
use futures::{StreamExt, TryStreamExt, stream};
use metadata::lock::{Lock, LockRecord};
use metadata::names::{Name, Serial};
use metadata::schedule::Schedule;
use metadata::{File, Kind};
use protocol::{Credits, Profile, SectorId, Window};

const CLIENTS: usize = 512;

#[tokio::main]
async fn main() -> Result<(), CatalogueError> {
    println!("microseconds a file to: record unlocked, record locked, lock later, list, renew");
    for files in [10, 10_000, 100_000] {
        let (folder, server) = (tempfile::tempdir()?, database::Postgres::start());
        let postgres = Site::Postgres(Link { url: server.url(), ca_file: None });
        for (name, site) in [("SQLite", file_in(&folder)), ("PostgreSQL", postgres)] {
            println!("{name}, {files} files: {:?}", measure(site, files).await?);
        }
    }
    Ok(())
}

async fn measure(site: Site, files: usize) -> Result<[u128; 5], CatalogueError> {
    let catalogue = &Catalogue::open(site).await?;
    catalogue.set_schedule(Schedule::of(&Profile::production()));
    let newcomer = Newcomer { owner: "us".into(), post: "here".into(), folders: String::new() };
    let run = catalogue.join(newcomer).await?.expect("it has no other owner");
    let lock = Lock { legal_hold: true, ..Lock::default() };
    let record = async |round: usize, kind: &dyn Fn(usize) -> Kind| {
        let receipts = (1..=files)
            .map(|it| receipt(round * files + it, &format!("{}/{it}", round % 2), kind(it)));
        stream::iter(receipts)
            .map(Ok)
            .try_for_each_concurrent(CLIENTS, |it| catalogue.record(it))
            .await
    };
    let later = |file| {
        Kind::Lock(LockRecord {
            file: Serial(file as i64),
            lock,
            paid: Window(100),
            was_listed: true,
        })
    };
    Ok([
        time(files, record(0, &|_| Kind::File(File::default()))).await?,
        time(files, record(1, &|_| Kind::File(File { lock, ..File::default() }))).await?,
        time(files, record(2, &later)).await?,
        time(2 * files, list(catalogue)).await?,
        time(2 * files, renew(catalogue, run)).await?,
    ])
}

async fn time(
    files: usize,
    work: impl Future<Output = Result<(), CatalogueError>>,
) -> Result<u128, CatalogueError> {
    let began = Instant::now();
    work.await.map(|()| began.elapsed().as_micros() / files as u128)
}

async fn list(catalogue: &Catalogue) -> Result<(), CatalogueError> {
    let mut next = Some(Default::default());
    while let Some((key, version)) = next {
        next = catalogue
            .list_locks(bucket().key(""), (key, Serial(u64::cast_signed(version))))
            .await?
            .next;
    }
    Ok(())
}

async fn renew(catalogue: &Catalogue, run: RunId) -> Result<(), CatalogueError> {
    let intent = Intent::bare(run, Name::of_renewals(&bucket()), Credits::ZERO, SectorId(0));
    let begin =
        || catalogue.begin_locked_renewal(bucket(), (Window(0), Window(100)), None, intent.clone());
    while let Some((version, due)) = begin().await? {
        let records =
            due.iter().map(|it| (it.set_by, LockRecord { paid: Window(200), ..it.record }));
        catalogue
            .record(receipt(version.0 as usize, "", Kind::LockedRenewal(records.collect())))
            .await?;
    }
    Ok(())
}
