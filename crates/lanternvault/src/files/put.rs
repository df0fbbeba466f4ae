//! `put`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use client::Checker;
use client::s3::{S3, S3Error};
use futures::{StreamExt, stream};
use tokio::sync::Semaphore;
use tokio::time::sleep;
use walkdir::WalkDir;

use super::receipt::check_file;
use super::{Place, finish_all, show_checked};
use crate::options::{Endpoint, Trust};
use crate::output::{Output, note};

/// Each upload waits for a seal, and small files share one only if they arrive together.
const UPLOADS_AT_ONCE: u64 = 12_000;
/// What is safe if the limit on open files cannot be raised.
const FEW_OPEN_FILES: u64 = 256;
/// A check hashes the file, so more than a few would only crowd the cores.
const CHECKS_AT_ONCE: usize = 8;
/// More than this would only fill the gateway's queue, and be refused.
const BYTES_AT_ONCE: u32 = 256 << 20;
const PAUSES_AFTER_REFUSAL_S: [u64; 6] = [1, 2, 4, 8, 15, 30];

#[derive(Args)]
pub(crate) struct Put {
    /// A file or a folder.
    path: PathBuf,
    /// Its name. End it with `/` to keep a file's own name. The bucket is made if need be.
    #[arg(value_name = "s3://BUCKET/PREFIX")]
    to: Place,
    #[command(flatten)]
    endpoint: Endpoint,
    #[command(flatten)]
    trust: Trust,
}

impl Put {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let (s3, checker) = (self.endpoint.connect()?, Checker::new(self.trust.key()?));
        let files = self.files()?;
        despite_refusals(async || s3.ensure_bucket(&self.to.bucket).await).await?;
        let room = Semaphore::new(BYTES_AT_ONCE as usize);
        let checks = Semaphore::new(CHECKS_AT_ONCE);
        let open_files = daemon::raise_open_files_limit().unwrap_or(FEW_OPEN_FILES);
        let uploads = stream::iter(&files).map(async |(path, place)| {
            let size_bytes = path.metadata().map_or(0, |file| file.len());
            let _turn = room.acquire_many(size_bytes.min(BYTES_AT_ONCE.into()) as u32).await?;
            let saved = save(&s3, &checker, path, place, &checks, out).await;
            saved.with_context(|| path.display().to_string())
        });
        finish_all(uploads.buffer_unordered(UPLOADS_AT_ONCE.min(open_files / 2) as usize)).await
    }

    fn files(&self) -> Result<Vec<(PathBuf, Place)>> {
        let mut files = Vec::new();
        for entry in WalkDir::new(&self.path).follow_links(true).sort_by_file_name() {
            let entry = entry?;
            if entry.file_type().is_file() {
                files.push((entry.path().to_owned(), self.place_of(entry.path())?));
            } else if !entry.file_type().is_dir() {
                note(format_args!("skipping {}, which is not a file", entry.path().display()));
            }
        }
        ensure!(!files.is_empty(), "there are no files in {}", self.path.display());
        Ok(files)
    }

    fn place_of(&self, file: &Path) -> Result<Place> {
        let name = match (file == self.path, self.to.is_folder()) {
            (true, false) => return Ok(self.to.clone()),
            (true, true) => file.file_name().unwrap_or_default(),
            (false, _) => file.strip_prefix(&self.path)?.as_os_str(),
        };
        let name = name.to_str().with_context(|| format!("rename {file:?}: S3 names are UTF-8"))?;
        Ok(self.to.join(name))
    }
}

async fn save(
    s3: &S3,
    checker: &Checker,
    path: &Path,
    place: &Place,
    checks: &Semaphore,
    out: Output,
) -> Result<()> {
    despite_refusals(async || s3.put_file(&place.bucket, &place.key, path).await).await?;
    let _turn = checks.acquire().await?;
    let receipt = check_file(place.receipt(s3).await?, checker, path).await;
    let receipt = receipt.context("the receipt does not hold, so do not count it as saved")?;
    show_checked("saved", path, &receipt, out)
}

async fn despite_refusals(attempt: impl AsyncFn() -> Result<(), S3Error>) -> Result<(), S3Error> {
    for pause_s in PAUSES_AFTER_REFUSAL_S {
        match attempt().await {
            Err(error) if error.is_refusal() => {
                sleep(Duration::from_secs(pause_s).mul_f64(rand::random_range(0.5..1.5))).await;
            }
            outcome => return outcome,
        }
    }
    attempt().await
}
