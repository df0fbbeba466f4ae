//! Whatever both databases must do is one test, which is run on each.

mod charges;
mod classes;
mod disks;
mod doubts;
mod locks;
mod names;
mod premises;
mod rebuilding;
mod reconnecting;
mod renewals;
mod sharing;
mod tags;
mod terms;
mod upgrading;

use std::sync::Arc;

use archive::Archive;
use metadata::names::Serial;
use metadata::{File, Kind, Metadata};
use proof::{CHUNK_BYTES, DataTree};
use protocol::{Claim, Label, Place, Receipt, SecretKey, SectorId, Window};
use tokio::sync::OnceCell;

use super::fixtures::{bucket, file, file_in, receipt};
use super::sql::Db;
use super::*;

/// Makes two tests of each function that takes a [`Site`].
macro_rules! on_both {
    ($($test:ident),* $(,)?) => {$(
        mod $test {
            #[tokio::test]
            async fn in_sqlite() {
                super::$test(super::file_in(&tempfile::tempdir().unwrap())).await;
            }

            #[tokio::test]
            async fn in_postgres() {
                let server = ::database::Postgres::start();
                super::$test(super::site_of(&server)).await;
            }
        }
    )*};
}
use on_both;

fn site_of(server: &::database::Postgres) -> Site {
    Site::Postgres(Link { url: server.url(), ca_file: None })
}

async fn open(site: &Site) -> Catalogue {
    Catalogue::open(site.clone()).await.unwrap()
}

/// A receipt that has a certificate, for a sector that ends with this window. It proves nothing either.
async fn saved_in(sector: u64, ends: u32, label: &Label) -> Arc<Receipt> {
    static GENUINE: OnceCell<Receipt> = OnceCell::const_new();
    let save = async || {
        let (standin, mut registry) = (standin::StandIn::start(3).await, Registry::default());
        let network = client::Network::new(standin.genesis.clone(), &SecretKey::generate());
        let mut jobs = daemon::Jobs::new(&mut registry);
        let archive = Archive::start(network, None, &mut registry, &mut jobs);
        archive.open_sectors(None, |_| async { true });
        while !archive.ready() {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
        archive.save(label.clone(), None).await.unwrap()
    };
    let mut receipt = GENUINE.get_or_init(save).await.clone();
    receipt.claim.entry.label = label.clone();
    receipt.claim.record.place.sector = SectorId(sector);
    let saved = &mut receipt.certificates[0].statement;
    (saved.sector, saved.ends) = (SectorId(sector), Window(ends));
    Arc::new(receipt)
}
