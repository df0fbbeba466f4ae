//! What `put` and `get` share: options, progress, and the line for each file.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Args;
use client::Checker;
use client::s3::S3;
use futures::Stream;
use protocol::Receipt;
use serde_json::json;

use super::Place;
use super::drawer::{Drawer, DrawerOption, OwnDrawer};
use super::kept::Own;
use super::progress::Progress;
use crate::options::{Endpoint, Trust};
use crate::output::{Output, note, size};

#[derive(Args)]
pub(super) struct TransferOptions {
    #[command(flatten)]
    pub(super) endpoint: Endpoint,
    #[command(flatten)]
    pub(super) trust: Trust,
    #[command(flatten)]
    pub(super) drawer: DrawerOption,
}

pub(super) struct Transfer {
    pub(super) checker: Checker,
    pub(super) progress: Progress,
    out: Output,
}

/// How a file came to be on both sides.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Done {
    Saved,
    Fetched,
    Skipped,
}

impl TransferOptions {
    pub(super) fn own_drawer(&self) -> Result<OwnDrawer> {
        self.drawer.open_own(self.trust.key()?)
    }
}

/// Accepts a gateway's receipt that has been checked against its bytes, as [`OwnDrawer::accept`] does.
pub(super) async fn accept(
    drawer: &OwnDrawer,
    receipt: &Receipt,
    own: Option<&Own>,
    s3: &S3,
) -> Result<Option<PathBuf>> {
    let (drawer, receipt, own, s3) = (drawer.clone(), receipt.clone(), own.cloned(), s3.clone());
    daemon::blocking(move || drawer.accept(&receipt, own.as_ref(), &s3)).await
}

impl Transfer {
    pub(super) fn new(
        checker: &Checker,
        sizes: impl ExactSizeIterator<Item = u64>,
        out: Output,
    ) -> Self {
        Self { checker: checker.clone(), progress: Progress::new(sizes), out }
    }

    /// Prints a file's line. `kept` is where its receipt is, if it was kept.
    pub(super) fn show(
        &self,
        done: Done,
        path: &Path,
        receipt: &Receipt,
        kept: Option<&Path>,
    ) -> Result<()> {
        let place = Place::of(receipt);
        let size_bytes = receipt.claim.entry.size_bytes();
        let verb = match done {
            Done::Saved => "saved",
            Done::Fetched => "fetched",
            Done::Skipped => "already had",
        };
        let line = json!({
            "url": place.to_string(), "path": path.to_string_lossy(), "size_bytes": size_bytes,
            "ends": receipt.ends(), "skipped": done == Done::Skipped, "form": receipt.form(),
            "receipt": kept.map(Path::to_string_lossy),
        });
        let words = format!("{verb} {place} ({}, receipt checked)", size(size_bytes));
        self.progress.aside(|| self.out.show(line, words))
    }

    pub(super) async fn finish(
        &self,
        drawer: &Drawer,
        outcomes: impl Stream<Item = Result<()>>,
    ) -> Result<()> {
        self.progress.follow(outcomes).await.and(drawer.sync())?;
        note(format_args!("the receipts are in {}", drawer.folder.display()));
        Ok(())
    }
}
