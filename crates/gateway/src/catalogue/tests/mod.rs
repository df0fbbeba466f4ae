//! Whatever both databases must do is one test, which is run on each.

mod disks;
mod names;
mod rebuilding;
mod renewals;
mod sharing;
mod tags;
mod terms;
mod upgrading;

use std::sync::Arc;

use proof::{CHUNK_BYTES, DataTree};
use protocol::{
    Claim, Entry, FileKey, Label, Place, Receipt, RecordProof, SecretKey, SectorId, Window,
};
use tokio::sync::OnceCell;

use super::sql::Db;
use super::*;
use crate::archive::Archive;
use crate::metadata::{File, Kind, Metadata, Rent};
use crate::names::{Bucket, Serial};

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

pub(crate) fn file_in(folder: &tempfile::TempDir) -> Site {
    Site::Sqlite(folder.path().join("catalogue.sqlite"))
}

fn site_of(server: &::database::Postgres) -> Site {
    Site::Postgres(Link { url: server.url(), ca_file: None })
}

async fn open(site: &Site) -> Catalogue {
    Catalogue::open(site.clone()).await.unwrap()
}

fn bucket() -> Bucket {
    Bucket { tenant: "lab".into(), name: "runs".into() }
}

pub(crate) fn file() -> Kind {
    let (etag, headers, checksum, parts, upload, tags, depositor) = Default::default();
    Kind::File(File { size_bytes: 10, etag, headers, checksum, parts, upload, tags, depositor })
}

/// The catalogue does not check receipts, so this one proves nothing.
pub(crate) fn receipt(version: usize, key: &str, kind: Kind) -> Arc<Receipt> {
    let tree = DataTree::build(&[0; 64 * CHUNK_BYTES]).unwrap();
    let (batch, proof) = (tree.root(), tree.prove(0..1).unwrap());
    let place = Place::in_segments(SectorId(0), &[batch], 0, None).unwrap();
    let (first_chunk, before, after) = Default::default();
    let record =
        RecordProof { batch, place, key: FileKey([0; 32]), first_chunk, before, after, proof };
    let rent = kind.file().map(|_| Rent { paid: Window(100), renewal_price: Credits(3) });
    let metadata = Metadata { modified_ms: 0, charge: Credits(7), kind, rent };
    let label = metadata.into_label(bucket().key(key), Serial(version as i64));
    let claim =
        Claim { entry: Entry { label, content: None }, spill: None, record, pieces: vec![] };
    Arc::new(Receipt { claim, certificates: vec![] })
}

/// A receipt that has a certificate, for a sector that ends with this window. It proves nothing either.
async fn saved_in(sector: u64, ends: u32, label: &Label) -> Arc<Receipt> {
    static GENUINE: OnceCell<Receipt> = OnceCell::const_new();
    let save = async || {
        let (standin, mut registry) = (standin::StandIn::start(3).await, Registry::default());
        let network = client::Network::new(standin.genesis.clone(), &SecretKey::generate());
        let mut jobs = daemon::Jobs::new(&mut registry);
        let archive = Archive::start(network, None, &mut registry, &mut jobs);
        archive.open_sectors(|_| async { true });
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
