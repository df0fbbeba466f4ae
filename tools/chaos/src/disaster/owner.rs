//! A lab that saves files with the command line before a disaster, and asks after them during it.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use proof::DataRoot;
use protocol::{Receipt, SectorId};
use rig::{Ran, Rig};
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout};
use walkdir::WalkDir;

use crate::record::{Assurance, Retrieval};
use crate::{Content, Recorder};

pub(super) const BUCKET: &str = "owned";
/// A command that takes longer is ended, and has then failed.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(60);
/// `put` retries for as long as it is refused, but it skips a file without waiting for anything.
const SKIP_TIMEOUT: Duration = Duration::from_secs(8);
/// For this long, reads that fail are tried again.
const RETRIEVAL_TIMEOUT: Duration = Duration::from_secs(90);
const RETRIEVAL_CONCURRENCY: usize = 16;
const COMPLAINTS_SHOWN: usize = 2;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// A file that the owner has saved.
#[derive(Clone)]
pub(super) struct File {
    pub(super) key: String,
    pub(super) receipt: Receipt,
    receipt_path: String,
    content: Content,
}

/// How a file is read.
#[derive(Clone, Copy)]
pub(super) enum Route {
    /// From the nodes, with only the receipt and the files that the lab had when it saved it.
    Receipt,
    Gateway,
}

pub(super) struct Owner<'a> {
    rig: &'a Rig,
    recorder: Recorder,
}

impl File {
    pub(super) fn url(&self) -> String {
        url_of(&self.key)
    }

    /// Every sector that has a piece of it, or its entry.
    pub(super) fn sectors(&self) -> BTreeSet<SectorId> {
        self.receipt.replicas().map(|(sector, _)| sector).collect()
    }

    /// The segments that have its bytes.
    pub(super) fn segments(&self) -> impl Iterator<Item = (SectorId, DataRoot)> {
        self.receipt.claim.placed_pieces().map(|it| (it.proof.place.sector, it.batch))
    }
}

pub(super) fn url_of(key: &str) -> String {
    format!("s3://{BUCKET}/{key}")
}

impl<'a> Owner<'a> {
    /// Commands cache what they learn beside the genesis. The owner's reads by receipt use a copy of
    /// their own, so that they gain nothing from the other commands that a disaster runs.
    pub(super) fn new(rig: &'a Rig, recorder: Recorder) -> Result<Self> {
        fs::create_dir_all(rig.path("owner"))?;
        fs::copy(rig.path("devnet/network.json"), rig.path("owner/network.json"))?;
        Ok(Self { rig, recorder })
    }

    /// Runs a command, with `--json`.
    pub(super) async fn run(&self, limit: Duration, args: &[&str]) -> Ran {
        let mut command = self.rig.command(rig::binary());
        command.env("LANTERNVAULT_RECEIPTS", self.receipts()).arg("--json").args(args);
        let ran = timeout(limit, Ran::of(&mut command)).await;
        ran.unwrap_or_else(|_| Ran {
            succeeded: false,
            stdout: String::new(),
            stderr: "timed out".into(),
        })
    }

    pub(super) async fn succeeds(&self, args: &[&str]) -> bool {
        self.run(COMMAND_TIMEOUT, args).await.succeeded
    }

    pub(super) async fn insist(&self, args: &[&str]) {
        let mut complaints = BTreeSet::new();
        loop {
            let ran = self.run(COMMAND_TIMEOUT, args).await;
            if ran.succeeded {
                return;
            }
            if complaints.len() < COMPLAINTS_SHOWN && complaints.insert(ran.stderr.clone()) {
                eprintln!("`{}` is tried again, after: {}", args.join(" "), ran.stderr.trim());
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Saves these as the files of one folder.
    pub(super) async fn save(&self, folder: &str, contents: &[Content]) -> Result<Vec<File>> {
        fs::create_dir_all(self.rig.path(folder))?;
        for content in contents {
            fs::write(self.rig.path(format!("{folder}/{:016x}", content.seed)), content.bytes())?;
        }
        let put = ["put", folder, &url_of(folder), "--network=owner/network.json"];
        let ran = self.run(rig::PATIENCE, &put).await;
        ensure!(ran.succeeded, "`put` failed before the disaster: {}", ran.stderr);
        let lines: Vec<Value> = ran.json_lines();
        let describe = |content: &Content| {
            let key = format!("{folder}/{:016x}", content.seed);
            let line = lines.iter().find(|line| line["url"] == url_of(&key));
            let path = line.and_then(|line| line["receipt"].as_str()).context("no receipt")?;
            let receipt = serde_json::from_slice(&fs::read(path)?)?;
            Ok(File { key, receipt, receipt_path: path.into(), content: *content })
        };
        contents.iter().map(describe).collect()
    }

    /// The files in the lab's folder of receipts.
    pub(super) fn kept_receipts(&self) -> BTreeSet<PathBuf> {
        let entries = WalkDir::new(self.receipts()).into_iter().flatten();
        let paths = entries.map(walkdir::DirEntry::into_path);
        paths.filter(|path| path.extension().is_some_and(|it| it == "receipt")).collect()
    }

    fn receipts(&self) -> PathBuf {
        self.rig.path("owner/receipts")
    }

    /// Records whether `audit`, with these further options, passes the file.
    pub(super) async fn audit(&self, key: &str, options: &[&str]) {
        let url = url_of(key);
        let args = [&["audit", &url], options].concat();
        self.note(Some(key), COMMAND_TIMEOUT, &args, |_| true).await;
    }

    /// Records whether `status` shows nothing amiss.
    pub(super) async fn status(&self) {
        let is_calm = |status: &Value| {
            status["under_replicated"] == 0
                && status["warnings"].as_array().is_some_and(Vec::is_empty)
        };
        self.note(None, COMMAND_TIMEOUT, &["status"], is_calm).await;
    }

    /// Records whether `put` takes the file to be kept already.
    pub(super) async fn put_again(&self, file: &File) {
        let args = ["put", &file.key, &file.url()];
        self.note(Some(&file.key), SKIP_TIMEOUT, &args, |line| line["skipped"] == true).await;
    }

    async fn note(
        &self,
        key: Option<&str>,
        limit: Duration,
        args: &[&str],
        means_safe: impl Fn(&Value) -> bool,
    ) {
        let (during, ran) = self.recorder.time(self.run(limit, args)).await;
        let says_safe = ran.succeeded && means_safe(&ran.json());
        let said =
            Assurance { during, command: args.join(" "), key: key.map(Into::into), says_safe };
        self.recorder.with(|record| record.aftermath.assurances.push(said));
    }

    /// Records whether each file can be read, until one cannot. A running node must have all of
    /// their bytes.
    pub(super) async fn retrieve(&self, files: &[File], route: Route) {
        let retrieve = async |file: &File| {
            let deadline = Instant::now() + RETRIEVAL_TIMEOUT;
            let attempts = async {
                loop {
                    match self.get(file, route).await {
                        Err(_) if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
                        last => break last,
                    }
                }
            };
            let (during, is_exact) = self.recorder.time(attempts).await;
            let succeeded = is_exact.is_ok();
            let retrieval = Retrieval { during, source: source(file, route), is_exact };
            self.recorder.with(|record| record.aftermath.retrievals.push(retrieval));
            succeeded
        };
        let retrievals = stream::iter(files).map(retrieve).buffer_unordered(RETRIEVAL_CONCURRENCY);
        retrievals.all(std::future::ready).await;
    }

    /// Whether the bytes were the right ones, or why none came.
    pub(super) async fn get(&self, file: &File, route: Route) -> Result<bool, String> {
        let out = format!("owner/{:016x}", rand::random::<u64>());
        let ran = match route {
            Route::Gateway => {
                let bytes = timeout(COMMAND_TIMEOUT, self.rig.s3().get(BUCKET, &file.key)).await;
                let bytes = bytes.map_err(|it| it.to_string())?.map_err(|it| it.to_string())?;
                return Ok(bytes == file.content.bytes());
            }
            Route::Receipt => {
                let get = ["get", &file.receipt_path, &out, "--network=owner/network.json"];
                self.run(COMMAND_TIMEOUT, &get).await
            }
        };
        if !ran.succeeded {
            return Err(ran.stderr.lines().last().unwrap_or_default().into());
        }
        Ok(fs::read(self.rig.path(out)).is_ok_and(|bytes| bytes == file.content.bytes()))
    }
}

fn source(file: &File, route: Route) -> String {
    match route {
        Route::Receipt => format!("the receipt of {}", file.key),
        Route::Gateway => file.url(),
    }
}
