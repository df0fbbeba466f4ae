//! `put --wait-sealed`. Asking for a seal completes a segment, which is then paid for whole. So every
//! file is sent first, and only then are the seals asked for.

use std::cell::RefCell;
use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use client::health::Footprint;
use client::s3::Stamp;
use futures::{Stream, StreamExt, stream};
use protocol::{Form, Label, Receipt};

use super::Putting;
use crate::CHECKS_AT_ONCE;
use crate::contents::{Likeness, fingerprint, likeness};
use crate::local::Local;
use crate::progress::fail_if_any;
use crate::receipt::read_checked;
use crate::retry::however_long_refused;
use crate::transfer::Done;
use crate::turns::{SMALL_PER_LARGE, within_open_files};
use crate::upkeep::Upkeep;

/// Each holds a connection until its file is sealed.
const WAITS_AT_ONCE: usize = 2048;

const OTHER_COPY: &str =
    "the gateway saved it again, and that copy does not have the file's bytes: `put` it again";
const CHANGED: &str = "it has changed since it was saved: `put` it again";
const REPLACED: &str = "its name may no longer have the version that was sealed: `put` it again";
const NOT_KEPT: &str = "a file was sealed, but is no longer kept: `audit` says which";
const NOT_SEALED: &str = "it is saved, but not shown sealed on three proven replicas";

/// How far the files have got.
#[derive(Default)]
pub(super) struct Sealing(RefCell<State>);

#[derive(Default)]
struct State {
    masked: Vec<Masked>,
    /// Of all those.
    masked_footprint: Footprint,
    /// The files that have been shown as sealed, by index, each with its fingerprint.
    sealed: Vec<(usize, blake3::Hash)>,
    sealed_footprint: Footprint,
}

/// A file whose seal has yet to be asked for. Its receipt waits on the disk.
struct Masked {
    checked: Checked,
    kept: PathBuf,
    /// Whether it has a segment that no earlier file has. Such files ask first, so that the nodes
    /// have all their work at once.
    leads: bool,
}

/// A file that had the bytes of a receipt, at some time since it had this stamp.
struct Checked {
    index: usize,
    done: Done,
    stamp: Stamp,
    fingerprint: blake3::Hash,
}

impl Putting {
    /// Takes a receipt that has been checked and kept. Says whether its file is finished.
    pub(super) async fn seal_now_or_later(
        &self,
        index: usize,
        done: Done,
        stamp: Stamp,
        receipt: Receipt,
        kept: PathBuf,
    ) -> Result<bool> {
        let checked = Checked { index, done, stamp, fingerprint: fingerprint(&receipt)? };
        if receipt.form() == Form::Sealed {
            return self.show_once_safe(&checked, receipt, false).await.map(|()| true);
        }
        let state = &mut *self.sealing.0.borrow_mut();
        let leads = state.masked_footprint.take_in(Footprint::of(&receipt));
        state.masked.push(Masked { checked, kept, leads });
        Ok(false)
    }

    /// The outcomes of the files that were left for later, which are looked up when it is first polled.
    pub(super) fn await_seals(&self) -> impl Stream<Item = Result<()>> {
        let masked = stream::once(async {
            let mut masked = std::mem::take(&mut self.sealing.0.borrow_mut().masked);
            masked.sort_unstable_by_key(|it| (!it.leads, it.checked.index));
            stream::iter(masked)
        });
        let waits = masked.flatten().map(async |masked| {
            let _share = self.transfer.progress.share(0);
            let sealed = Box::pin(self.await_seal(&masked)).await;
            sealed.with_context(|| self.files.at(masked.checked.index).path.display().to_string())
        });
        waits.buffer_unordered(within_open_files(WAITS_AT_ONCE))
    }

    async fn await_seal(&self, Masked { checked, kept, .. }: &Masked) -> Result<()> {
        let (path, checker) = (kept.clone(), self.transfer.checker.clone());
        let masked = daemon::blocking(move || read_checked(&path, &checker)).await?;
        let footprint = Footprint::of(&masked);
        let sealed = tokio::select! {
            sealed = self.ask_for_seal(&masked) => sealed,
            loss = self.verifiers().until_lost(&footprint) => Err(loss),
        };
        let sealed = sealed.context(NOT_SEALED)?;
        // A gateway saves a version again if its sector can give no sealed receipt.
        let is_new_copy = likeness(&masked, &sealed) != Likeness::Same
            || fingerprint(&masked)? != checked.fingerprint;
        drop(masked);
        self.show_once_safe(checked, sealed, is_new_copy).await
    }

    async fn ask_for_seal(&self, masked: &Receipt) -> Result<Receipt> {
        let Label { bucket, key, .. } = &masked.claim.entry.label;
        ensure!(!self.s3.saw_read_only(), "a read-only gateway cannot have it sealed");
        let ask = async || self.s3.sealed_receipt(bucket, key).await;
        let (sealed, checker) = (however_long_refused(ask).await?, self.transfer.checker.clone());
        let sealed = daemon::blocking(move || checker.verify(&sealed).map(|()| sealed)).await;
        let sealed = sealed.context("the sealed receipt does not hold")?;
        ensure!(
            sealed.claim.entry.label == masked.claim.entry.label,
            "the sealed receipt is for another version, so the file may have been overwritten"
        );
        ensure!(sealed.form() == Form::Sealed, "the gateway gave a receipt for masked replicas");
        Ok(sealed)
    }

    /// A sealed receipt shows only what was once so. The verifiers say whether it still is.
    async fn show_once_safe(
        &self,
        checked: &Checked,
        mut sealed: Receipt,
        is_new_copy: bool,
    ) -> Result<()> {
        let (file, footprint) = (self.files.at(checked.index), Footprint::of(&sealed));
        self.verifiers().until_safe(&footprint).await.context(NOT_SEALED)?;
        if is_new_copy || Stamp::of(&file.path)? != checked.stamp {
            let _checking = self.checks.take(file.size_bytes).await;
            let checked = self.check_file(sealed, &file.path).await;
            sealed = checked.context(if is_new_copy { OTHER_COPY } else { CHANGED })?;
        }
        let drawer = self.drawer.clone();
        let keep =
            move || anyhow::Ok((drawer.keep_sealed(&sealed)?, fingerprint(&sealed)?, sealed));
        let (kept, fingerprint, sealed) = daemon::blocking(keep).await?;
        let state = &mut *self.sealing.0.borrow_mut();
        state.sealed.push((checked.index, fingerprint));
        state.sealed_footprint.take_in(footprint);
        self.transfer.show(checked.done, &file.path, &sealed, Some(&kept))
    }

    /// The first files may have been sealed days before the last. The stamps of the lab's own copies
    /// are looked at last, since that is the quickest.
    pub(super) async fn check_sealed_again(&self) -> Result<()> {
        let State { mut sealed, sealed_footprint, .. } = self.sealing.0.take();
        sealed.sort_unstable_by_key(|(index, _)| *index);
        self.verifiers().until_safe(&sealed_footprint).await.context(NOT_KEPT)?;

        let at_once = within_open_files(CHECKS_AT_ONCE * SMALL_PER_LARGE);
        let files = || stream::iter(&sealed).map(|(index, it)| (*index, self.files.at(*index), it));
        let checks = files().map(async |(index, file, sealed)| {
            let stamp = self.check_unchanged(&file, sealed).await;
            stamp.map(|stamp| (index, stamp)).with_context(|| file.path.display().to_string())
        });
        let mut stamps = Vec::new();
        let checks = checks.buffer_unordered(at_once).map(|it| it.map(|stamp| stamps.push(stamp)));
        fail_if_any(checks.collect::<Vec<_>>().await)?;
        // Reading a large folder takes long, so the network is asked once more afterwards.
        self.verifiers().until_safe(&sealed_footprint).await.context(NOT_KEPT)?;
        let names = files().map(async |(_, file, sealed)| {
            let _checking = self.checks.take(file.size_bytes).await;
            let shown = self.check_name(&file, sealed).await;
            shown.map(drop).with_context(|| file.path.display().to_string())
        });
        fail_if_any(names.buffer_unordered(at_once).collect::<Vec<_>>().await)?;
        fail_if_any(stamps.into_iter().map(|(index, stamp)| {
            let path = self.files.at(index).path;
            ensure!(Stamp::of(&path) == Ok(stamp), "{}: {CHANGED}", path.display());
            Ok(())
        }))
    }

    /// Checks that a file and its name both still have the sealed bytes. Returns its stamp from before.
    async fn check_unchanged(&self, file: &Local, sealed: &blake3::Hash) -> Result<Stamp> {
        let _checking = self.checks.take(file.size_bytes).await;
        // A write to a mapped page that is dirty already does not change the stamp. So the bytes are
        // read whatever it says, and a sync first cleans the pages, where the file system can.
        let path = file.path.clone();
        _ = daemon::blocking(move || File::open(path)?.sync_data()).await;
        let stamp = Stamp::of(&file.path)?;
        let shown = self.check_name(file, sealed).await?;
        self.check_file(shown, &file.path).await.context(CHANGED)?;
        Ok(stamp)
    }

    /// The receipt that a file's name has now, which must have the sealed one's fingerprint.
    async fn check_name(&self, file: &Local, sealed: &blake3::Hash) -> Result<Receipt> {
        let (shown, is_being_written) =
            file.place.current_receipt(&self.s3).await.context(REPLACED)?;
        ensure!(!is_being_written && fingerprint(&shown)? == *sealed, REPLACED);
        Ok(shown)
    }

    fn verifiers(&self) -> &Upkeep {
        self.upkeep.as_ref().expect("--wait-sealed is refused without them")
    }
}
