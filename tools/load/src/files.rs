//! Fresh files, and the ones that have been acknowledged.

use std::sync::{Arc, Mutex};

use client::s3::S3;
use daemon::lock;
use futures::{StreamExt, stream};
use protocol::Receipt;

use crate::Outcome;
use crate::diary::{Diary, Event};
use crate::file::{BUCKET, File};

const READ_BACK_AT_ONCE: usize = 64;

/// One bucket on one gateway, and what it has acknowledged, oldest first.
#[derive(Clone)]
pub struct Files {
    s3: S3,
    saved: Arc<Mutex<Vec<File>>>,
    diary: Option<Diary>,
}

impl Files {
    /// Makes the bucket.
    pub async fn new(s3: S3) -> anyhow::Result<Self> {
        s3.ensure_bucket(BUCKET).await?;
        Ok(Self { s3, saved: Arc::default(), diary: None })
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
        let outcome = match self.s3.put(BUCKET, &file.key(), file.bytes().into()).await {
            Ok(()) => {
                lock(&self.saved).push(file);
                Outcome::Right
            }
            Err(error) if error.is_refusal() => Outcome::Refused,
            Err(error) => {
                eprintln!("PUT {}: {error}", file.key());
                Outcome::Failed
            }
        };
        if let Some(diary) = &self.diary {
            diary.note_upload(&self.s3, file, outcome);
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
        let receipt = self.s3.receipt(BUCKET, &file.key()).await;
        receipt.inspect_err(|error| eprintln!("the receipt of {}: {error}", file.key())).ok()
    }

    /// Reads a file, and compares every byte.
    pub(crate) async fn read(&self, file: File) -> Outcome {
        let outcome = match self.s3.get(BUCKET, &file.key()).await {
            Ok(bytes) if bytes == file.bytes() => Outcome::Right,
            Ok(_) => Outcome::Wrong,
            Err(error) => {
                eprintln!("GET {}: {error}", file.key());
                if error.is_not_found() { Outcome::Wrong } else { Outcome::Failed }
            }
        };
        if let (Some(diary), Outcome::Wrong) = (&self.diary, outcome) {
            diary.note(&Event::WrongRead(file));
        }
        outcome
    }

    /// Reads every acknowledged file, and counts those that did not come back exactly.
    pub async fn count_lost(&self) -> usize {
        let reads = stream::iter(self.saved()).map(|file| self.read(file));
        let outcomes: Vec<_> = reads.buffer_unordered(READ_BACK_AT_ONCE).collect().await;
        outcomes.into_iter().filter(|&outcome| outcome != Outcome::Right).count()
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
