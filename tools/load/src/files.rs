//! Fresh files, and the ones that have been acknowledged.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use client::s3::{S3, S3Error};
use daemon::lock;
use futures::{StreamExt, TryStreamExt, stream};
use protocol::Receipt;
use tokio::time::Instant;

use crate::diary::{Diary, Event};
use crate::file::{BUCKET, File};
use crate::{Outcome, StockClient};

const READ_BACK_AT_ONCE: usize = 64;

/// One bucket on some gateways, and what they have acknowledged, oldest first.
#[derive(Clone)]
pub struct Files {
    gateways: Arc<[S3]>,
    /// The same gateways, if large files go in parts.
    stock_clients: Option<Arc<[StockClient]>>,
    routing: Routing,
    saved: Arc<Mutex<Vec<File>>>,
    read_bytes: Arc<AtomicU64>,
    diary: Option<Diary>,
}

/// Which gateway a request goes to.
#[derive(Clone, Copy)]
enum Routing {
    /// The gateways share a catalogue, and any of them will do.
    Random,
    /// Each has its own catalogue, so a file's name chooses the gateway.
    ByName,
    Only(usize),
}

/// What came of a request.
#[derive(Clone, Copy)]
pub(crate) struct Answer {
    pub(crate) outcome: Outcome,
    /// When the first byte of a file came.
    pub(crate) first_byte: Option<Instant>,
}

impl Files {
    /// Makes the bucket.
    pub async fn new(s3: S3) -> anyhow::Result<Self> {
        Self::on_gateways(vec![s3], false).await
    }

    /// Makes the bucket on several gateways, over which the requests are then spread.
    pub async fn on_gateways(gateways: Vec<S3>, share_a_catalogue: bool) -> anyhow::Result<Self> {
        anyhow::ensure!(!gateways.is_empty(), "there is no gateway");
        for s3 in &gateways {
            s3.ensure_bucket(BUCKET).await?;
        }
        Ok(Self {
            gateways: gateways.into(),
            stock_clients: None,
            routing: if share_a_catalogue { Routing::Random } else { Routing::ByName },
            saved: Arc::default(),
            read_bytes: Arc::default(),
            diary: None,
        })
    }

    /// The same files, with the large ones cut up by these clients, one for each gateway.
    pub fn in_parts(&self, clients: Vec<StockClient>) -> Self {
        Self { stock_clients: Some(clients.into()), ..self.clone() }
    }

    /// The same bucket, with a list of its own that starts empty.
    pub fn another_set(&self) -> Self {
        Self { saved: Arc::default(), ..self.clone() }
    }

    /// The same files through one gateway, as for a client that keeps its connection, if any
    /// gateway can serve them.
    pub(crate) fn through(&self, gateway: usize) -> Self {
        match self.routing {
            Routing::Random => Self { routing: Routing::Only(gateway), ..self.clone() },
            Routing::ByName | Routing::Only(_) => self.clone(),
        }
    }

    /// How many gateways there are.
    pub fn gateway_count(&self) -> usize {
        self.gateways.len()
    }

    fn gateway_for(&self, file: File) -> &S3 {
        &self.gateways[self.route(file)]
    }

    fn stock_client_for(&self, file: File) -> Option<&StockClient> {
        Some(&self.stock_clients.as_ref().filter(|_| StockClient::cuts_up(file))?[self.route(file)])
    }

    fn route(&self, file: File) -> usize {
        let number = match self.routing {
            Routing::Random => rand::random_range(0..self.gateways.len()),
            // The names in a data set differ only in their low bits.
            Routing::ByName => (file.name >> 96) as usize,
            Routing::Only(number) => number,
        };
        number % self.gateways.len()
    }

    /// Writes down what comes of each upload, its receipt, and any wrong read.
    pub fn noted_in(self, diary: Diary) -> Self {
        Self { diary: Some(diary), ..self }
    }

    /// Uploads a file that has never been seen before.
    pub async fn upload(&self, size_bytes: usize) -> Outcome {
        self.save(File::fresh(size_bytes)).await
    }

    pub(crate) async fn save(&self, file: File) -> Outcome {
        let s3 = self.gateway_for(file);
        let outcome = match self.stock_client_for(file) {
            Some(client) => client.save(file).await,
            None => save_whole(s3, file).await,
        };
        if outcome == Outcome::Right {
            lock(&self.saved).push(file);
        }
        if let Some(diary) = &self.diary {
            diary.note_upload(s3, file, outcome);
        }
        outcome
    }

    /// The file that was acknowledged `index`th.
    pub(crate) fn nth(&self, index: usize) -> File {
        lock(&self.saved)[index]
    }

    pub(crate) fn saved(&self) -> Vec<File> {
        lock(&self.saved).clone()
    }

    pub(crate) async fn receipt(&self, file: File) -> Option<Receipt> {
        let receipt = self.gateway_for(file).receipt(BUCKET, &file.key()).await;
        receipt.inspect_err(|error| eprintln!("the receipt of {}: {error}", file.key())).ok()
    }

    /// Has the file's last segment completed, and waits a while for it to be sealed.
    pub(crate) async fn hurry(&self, file: File) {
        // A refusal means only that the seal has not ended yet.
        _ = self.gateway_for(file).sealed_receipt(BUCKET, &file.key()).await;
    }

    /// Reads a file, and compares every byte.
    pub(crate) async fn read(&self, file: File) -> Answer {
        let answer = match self.stock_client_for(file) {
            Some(client) => client.read(file).await,
            None => self.read_whole(file).await,
        };
        match (answer.outcome, &self.diary) {
            (Outcome::Right, _) => {
                self.read_bytes.fetch_add(file.size_bytes as u64, Ordering::Relaxed);
            }
            (Outcome::Wrong, Some(diary)) => diary.note(&Event::WrongRead(file)),
            _ => {}
        }
        answer
    }

    async fn read_whole(&self, file: File) -> Answer {
        let mut first_byte = None;
        let outcome = match self.reads_back(file, &mut first_byte).await {
            Ok(true) => Outcome::Right,
            Ok(false) => Outcome::Wrong,
            Err(error) => {
                eprintln!("GET {}: {error}", file.key());
                if error.is_not_found() { Outcome::Wrong } else { Outcome::Failed }
            }
        };
        Answer { outcome, first_byte }
    }

    async fn reads_back(
        &self,
        file: File,
        first_byte: &mut Option<Instant>,
    ) -> Result<bool, S3Error> {
        let mut chunks = pin!(self.gateway_for(file).get_stream(BUCKET, &file.key()).await?);
        let mut offset = 0;
        while let Some(chunk) = chunks.try_next().await? {
            first_byte.get_or_insert_with(Instant::now);
            if !file.has_at(offset, &chunk) {
                return Ok(false);
            }
            offset += chunk.len();
        }
        Ok(offset == file.size_bytes)
    }

    /// Reads every acknowledged file from the nodes, and counts those that did not come back exactly.
    pub async fn count_lost(&self) -> usize {
        self.count_lost_with(READ_BACK_AT_ONCE).await
    }

    /// The same, with so many reads in flight.
    pub async fn count_lost_with(&self, at_once: usize) -> usize {
        self.count_lost_of(self.saved(), at_once).await
    }

    pub(crate) async fn count_lost_of(&self, files: Vec<File>, at_once: usize) -> usize {
        let gateways = self.gateways.iter().map(S3::bypassing_cache).collect();
        let uncached = Self { gateways, stock_clients: None, ..self.clone() };
        let reads = stream::iter(files).map(|file| uncached.read(file));
        let answers: Vec<_> = reads.buffer_unordered(at_once).collect().await;
        answers.into_iter().filter(|answer| answer.outcome != Outcome::Right).count()
    }

    /// How much has been read and found right, of this set and of those made from it.
    pub fn read_bytes(&self) -> u64 {
        self.read_bytes.load(Ordering::Relaxed)
    }

    /// How many have been acknowledged.
    pub fn count(&self) -> usize {
        lock(&self.saved).len()
    }

    /// Their size together.
    pub fn bytes(&self) -> u64 {
        lock(&self.saved).iter().map(|file| file.size_bytes as u64).sum()
    }
}

async fn save_whole(s3: &S3, file: File) -> Outcome {
    match s3.put_chunks(BUCKET, &file.key(), file.size_bytes as u64, file.chunks()).await {
        Ok(()) => Outcome::Right,
        Err(error) if error.is_refusal() => Outcome::Refused,
        Err(error) => {
            eprintln!("PUT {}: {error}", file.key());
            Outcome::Failed
        }
    }
}
