//! What `put` and `get` share: options, progress, the drawer of receipts, and the line for each file.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Args;
use client::Checker;
use futures::Stream;
use protocol::Receipt;
use serde_json::json;

use super::Place;
use super::drawer::{Drawer, DrawerOption, Own};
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
    drawer: DrawerOption,
}

pub(super) struct Transfer {
    pub(super) checker: Checker,
    pub(super) progress: Progress,
    pub(super) drawer: Drawer,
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
    pub(super) fn drawer(&self) -> Result<Drawer> {
        self.drawer.open(self.trust.key()?)
    }

    pub(super) fn begin(
        &self,
        sizes: impl ExactSizeIterator<Item = u64>,
        out: Output,
    ) -> Result<Transfer> {
        let (checker, drawer) = (self.trust.checker()?, self.drawer()?);
        Ok(Transfer { checker, drawer, progress: Progress::new(sizes), out })
    }
}

impl Transfer {
    /// Accepts a gateway's receipt that has been checked against its bytes, and returns where it is.
    pub(super) async fn accept(&self, receipt: &Receipt, own: Option<&Own>) -> Result<PathBuf> {
        let (drawer, receipt, own) = (self.drawer.clone(), receipt.clone(), own.cloned());
        daemon::blocking(move || drawer.accept(&receipt, own.as_ref())).await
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

    pub(super) async fn finish(&self, outcomes: impl Stream<Item = Result<()>>) -> Result<()> {
        self.progress.follow(outcomes).await.and(self.drawer.sync())?;
        note(format_args!("the receipts are in {}", self.drawer.folder.display()));
        Ok(())
    }
}
