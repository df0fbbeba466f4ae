//! The archive, and the client's checking and reading of what it saves, against a stand-in network.

mod reading;
mod receipts;
mod recovery;
mod saving;
mod searching;
mod slow_reads;

use std::ops::Range;
use std::time::Duration;

use archive::{Archive, Draft, SaveError};
use client::{Network, ReadError, Reader};
use daemon::Jobs;
use futures::TryStreamExt;
use prometheus_client::registry::Registry;
use protocol::{Label, Peer, Receipt, SecretKey};
use standin::StandIn;

const TENANT: &str = "lab";

struct Rig {
    standin: StandIn,
    archive: Archive,
    registry: Registry,
    _jobs: Jobs,
}

impl Rig {
    async fn ready(nodes: usize) -> Self {
        let rig = Self::on(StandIn::start(nodes).await, None);
        until(|| rig.archive.ready()).await;
        rig
    }

    fn on(standin: StandIn, queue_bytes: Option<usize>) -> Self {
        let mut registry = Registry::default();
        let mut jobs = Jobs::new(&mut registry);
        let network = Network::new(standin.genesis.clone(), &SecretKey::from_seed([7; 32]));
        let archive = Archive::start(network, queue_bytes, &mut registry, &mut jobs);
        archive.open_sectors(None, |_| async { true });
        Self { standin, archive, registry, _jobs: jobs }
    }

    /// How many batches the gateway knows to be saved.
    fn saved_batches(&self) -> u64 {
        self.metric("archive_saved_batches_total")
    }

    fn metric(&self, name: &str) -> u64 {
        let mut page = String::new();
        prometheus_client::encoding::text::encode(&mut page, &self.registry).unwrap();
        let count = page.lines().find_map(|it| it.strip_prefix(name)?.strip_prefix(' '));
        count.unwrap().parse().unwrap()
    }

    async fn draft(&self, bytes: &[u8]) -> Result<Draft, SaveError> {
        let mut writer = self.archive.writer(TENANT, bytes.len() as u64)?;
        for some in bytes.chunks(10_000) {
            writer.write(some).await?;
        }
        writer.finish()
    }

    async fn save(&self, name: &str, bytes: &[u8]) -> Result<Receipt, SaveError> {
        self.archive.save(label(name), Some(vec![self.draft(bytes).await?])).await
    }

    /// A reader with a key that the network has never seen.
    fn stranger(&self) -> Reader {
        Reader::new(Network::new(self.standin.genesis.clone(), &SecretKey::generate()))
    }

    fn nodes_of(&self, receipt: &Receipt) -> [Peer; 3] {
        self.standin.world.borrow().sectors[&receipt.claim.record.place.sector].nodes.clone()
    }

    /// The receipt is for these bytes, and is all that it takes to read them.
    async fn assert_holds(&self, receipt: &Receipt, bytes: &[u8]) {
        client::verify_with_data(receipt, &self.standin.genesis.key, bytes).unwrap();
        assert!(read(&self.stranger(), receipt, 0..bytes.len()).await.unwrap() == bytes);
    }
}

async fn read(
    reader: &Reader,
    receipt: &Receipt,
    range: Range<usize>,
) -> Result<Vec<u8>, ReadError> {
    let range = range.start as u64..range.end as u64;
    reader.read(&receipt.claim, range).map_ok(Vec::from).try_concat().await
}

fn label(name: &str) -> Label {
    let (tenant, bucket, key) = (TENANT.into(), "instruments".into(), name.into());
    Label { tenant, bucket, key, version: 1, sha256: None, metadata: b"text/plain".into() }
}

fn random_bytes(size_bytes: usize) -> Vec<u8> {
    let mut bytes = vec![0; size_bytes];
    rand::fill(&mut bytes[..]);
    bytes
}

async fn until(holds: impl Fn() -> bool) {
    let began = std::time::Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(60), "it never came to be");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}
