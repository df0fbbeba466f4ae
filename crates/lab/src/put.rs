//! `put`. Running it again takes up where it stopped.

mod sealing;

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::pin::pin;

use anyhow::{Context, Result, ensure};
use clap::Args;
use client::s3::{Reached, S3, Stamp};
use futures::future::{OptionFuture, ready, try_join, try_maybe_done};
use futures::{StreamExt, stream};
use protocol::{Receipt, TenantId};
use tokio::sync::{RwLock, Semaphore, SemaphorePermit};

use self::sealing::Sealing;
use super::attributes::Attributes;
use super::drawer::OwnDrawer;
use super::filed::Filed;
use super::kept::Own;
use super::lab_key::LabKey;
use super::local::{Files, Local, Selection, Walked};
use super::progress::Share;
use super::quote::Plan;
use super::receipt::check_file_with_key;
use super::retry::{despite_outages, first_answer, note_progress};
use super::transfer::{Done, Transfer, TransferOptions, accept};
use super::turns::{Answers, Turns, within_open_files};
use super::upkeep::Upkeep;
use super::waits::explain_waits;
use super::{CHECKS_AT_ONCE, Place};
use crate::output::{Output, count, note};

/// Enough for four thousand files a second between regions. More would only queue at the gateway, in
/// front of other tenants.
const UPLOADS_AT_ONCE: u32 = 2048;
/// The most files that are begun and not finished, which bounds those that wait for the ledger, or
/// for a gateway that answers only once they are sealed.
const FILES_AT_ONCE: usize = 12_000;
/// More than this would only fill the gateway's queue, and be refused.
const BYTES_AT_ONCE: u32 = 256 << 20;
/// No file counts for more of those, so that several large ones overlap their waits and checks.
const MOST_COUNTED_BYTES: u64 = 32 << 20;

const NO_VERIFIERS: &str = "no receipt's term could be checked, so nothing was sent. To do without \
                            that check, name no genesis and pass --network-key";
const NO_PROOFS: &str = "--wait-sealed asks the verifiers whether all three replicas are proven, so \
                         it needs the network's genesis: pass --network. Nothing was sent";
const STALE: &str = "the gateway is read-only or lacks part of its catalogue, so its \
                     answers may be out of date: `put` the files again once it has recovered";

#[derive(Args)]
pub struct Put {
    #[command(flatten)]
    selection: Selection,
    #[command(flatten)]
    key: LabKey,
    #[command(flatten)]
    options: TransferOptions,
    /// Wait until every replica is sealed and proven, and keep the receipts that show it.
    // It gains proof that the three copies are independent. Off by default, since it waits for at
    // least one seal: on `production` the p99 receipt took 1.02 s, and the median file was sealed
    // after 9 minutes when nobody asked the nodes to hurry. This does ask them. Use it before
    // deleting your only other copy. See journal/quick-receipts.md and
    // journal/bug-wait-sealed-vouched-for-one-copy.md.
    #[arg(long)]
    wait_sealed: bool,
    /// List the files that would be sent and their price, and change nothing.
    #[arg(long, short = 'n', alias = "dryrun")]
    dry_run: bool,
}

struct Putting {
    s3: S3,
    transfer: Transfer,
    drawer: OwnDrawer,
    /// Whose the gateway says that the access key is.
    tenant: Option<TenantId>,
    key: LabKey,
    bounds: Option<PathBuf>,
    files: Files,
    filed: Filed,
    /// With no verifiers to ask, nothing is skipped and no term is checked.
    upkeep: Option<Upkeep>,
    wait_sealed: bool,
    sealing: Sealing,
    /// Only if the credit may not cover every file. A file in parts then goes alone, or others could
    /// spend what it needs to finish.
    scarce_credit: Option<RwLock<()>>,
    uploads: Semaphore,
    answers: Answers,
    room: Semaphore,
    checks: Turns,
    /// How many files are saved with another time or mode than they have now.
    with_other_attributes: Cell<u64>,
}

impl Put {
    pub async fn run(self, out: Output) -> Result<()> {
        let TransferOptions { endpoint, trust, drawer } = &self.options;
        let (s3, network) = (endpoint.connect()?, trust.key()?);
        self.key.check_sendable(&s3)?;
        let drawer =
            if self.dry_run { drawer.rehearse_own(network) } else { drawer.open_own(network) }?;
        let verifiers = trust.visit()?;
        ensure!(verifiers.is_some() || !self.wait_sealed, NO_PROOFS);
        // Far verifiers take several round trips to answer, so they are asked beside the gateway.
        let upkeep = tokio::spawn(OptionFuture::from(verifiers.map(Upkeep::new)));
        let upkeep = async { upkeep.await?.transpose().context(NO_VERIFIERS) };
        let account = match first_answer(async || s3.account().await).await {
            // If the verifiers are down too, that is the cause to name.
            Err(error) => return upkeep.await.and(Err(error.into())),
            Ok(Err(error)) if error.is_refusal() => {
                despite_outages(async || s3.account().await).await
            }
            Ok(answer) => answer,
        };
        let tenant = drawer.check_account(account)?;
        let mut upkeep = pin!(try_maybe_done(upkeep));
        if self.selection.is_standard_input() {
            // What is read from it cannot be given back.
            upkeep.as_mut().await?;
        }
        let survey = async {
            let (bounds, walked) = (self.selection.bounds()?, self.selection.files(&s3).await?);
            if !self.dry_run {
                despite_outages(async || s3.ensure_bucket(&self.selection.to.bucket).await).await?;
            }
            Ok((bounds, walked))
        };
        let ((), (bounds, Walked { files, failures, _input })) =
            try_join(upkeep.as_mut(), survey).await?;
        let upkeep = upkeep.take_output().flatten();
        let filed = Filed::under(self.selection.place_around(&files), &drawer);
        if self.dry_run {
            let plan =
                Plan::of(&files, &s3, &drawer.checker, upkeep.as_ref(), Some(&filed), &self.key)
                    .await;
            return plan.rehearse(&s3, failures, out).await;
        }
        let transfer = Transfer::new(&drawer.checker, files.sizes(), out);
        let is_scarce = may_run_out(&s3, &files).await;
        let putting = Putting {
            files,
            filed,
            tenant,
            key: self.key.clone(),
            s3,
            drawer,
            bounds,
            transfer,
            upkeep,
            wait_sealed: self.wait_sealed,
            sealing: Sealing::default(),
            scarce_credit: is_scarce.then(RwLock::default),
            uploads: Semaphore::new(UPLOADS_AT_ONCE as usize),
            answers: Answers::new(),
            room: Semaphore::new(BYTES_AT_ONCE as usize),
            checks: Turns::new(CHECKS_AT_ONCE),
            with_other_attributes: Cell::new(0),
        };
        let uploads = stream::iter(0..putting.files.len()).map(|index| putting.save(index));
        let uploads = uploads.buffer_unordered(within_open_files(FILES_AT_ONCE));
        let outcomes = uploads.filter_map(ready).chain(putting.await_seals());
        let outcomes = outcomes.chain(stream::iter(failures).map(Err));
        let outcome = tokio::select! {
            outcome = putting.transfer.finish(&putting.drawer, outcomes) => outcome,
            never = explain_waits(&putting.s3, &putting.transfer.progress) => match never {},
        };
        if let files @ 1.. = putting.with_other_attributes.get()
            && !self.selection.is_standard_input()
        {
            note(format_args!(
                "warning: the present modification time or mode of {} is not kept, since the \
                 bytes had been sent before",
                count(files, "file")
            ));
        }
        outcome?;
        if self.wait_sealed {
            putting.check_sealed_again().await?;
            let Putting { s3, drawer, files, .. } = &putting;
            ensure!(!s3.may_be_stale(), STALE);
            self.selection.check_none_added(files, &drawer.folder)?;
        }
        Ok(())
    }
}

/// Runs both at once. The second's failure counts only if the first succeeds.
async fn first_then(
    first: impl Future<Output = Result<()>>,
    second: impl Future<Output = Result<()>>,
) -> Result<()> {
    try_join(first, async { Ok(second.await) }).await?.1
}

/// Whether a file in parts might have to share too little credit with other files.
async fn may_run_out(s3: &S3, files: &Files) -> bool {
    let sizes = Vec::from_iter(files.sizes());
    sizes.len() > 1
        && sizes.iter().any(|&size_bytes| S3::sends_in_parts(size_bytes))
        && !s3.quote(&sizes).await.is_ok_and(|quote| quote.price <= quote.spendable())
}

impl Putting {
    /// `None` if the file is left for [`Self::await_seals`].
    async fn save(&self, index: usize) -> Option<Result<()>> {
        let file = &self.files.at(index);
        let share = self.transfer.progress.share(file.size_bytes);
        let save = async || self.save_once(index, file, &share).await;
        let is_finished = match &self.upkeep {
            Some(upkeep) => upkeep.despite_failing_nodes(save).await,
            None => save().await,
        };
        if let Ok(false) = is_finished {
            share.hand_on();
            return None;
        }
        Some(is_finished.map(drop).with_context(|| file.path.display().to_string()))
    }

    /// Says whether the file is finished. Thousands of files wait for their turn, so each step takes
    /// its memory only while it runs.
    async fn save_once(&self, index: usize, file: &Local, share: &Share<'_>) -> Result<bool> {
        let turn = self.uploads.acquire().await?;
        let (stamp, own) = (Stamp::of(&file.path)?, Box::pin(self.filed.own(&file.place)).await);
        let own = own.as_deref();
        let (done, receipt) = Box::pin(self.send(file, own, stamp, share, turn)).await?;
        let kept = Box::pin(self.keep(file, own, &receipt)).await?;
        if self.wait_sealed {
            return Box::pin(self.seal_now_or_later(index, done, stamp, *receipt, kept)).await;
        }
        self.transfer.show(done, &file.path, &receipt, Some(&kept)).map(|()| true)
    }

    /// Sends a file unless it is kept already. Returns a receipt that has been checked against it.
    async fn send(
        &self,
        file: &Local,
        own: Option<&Own>,
        stamp: Stamp,
        share: &Share<'_>,
        turn: SemaphorePermit<'_>,
    ) -> Result<(Done, Box<Receipt>)> {
        let (Self { s3, transfer, .. }, Local { path, place, size_bytes, .. }) = (self, file);
        let turn = Cell::new(Some(turn));
        let checking = self.checks.take(*size_bytes).await;
        let kept =
            file.kept_already(s3, &transfer.checker, self.upkeep.as_ref(), own, &self.key).await?;
        drop(checking);
        if let Some(receipt) = kept {
            share.skip(*size_bytes);
            return Ok((Done::Skipped, receipt.into()));
        }

        let paying = match &self.scarce_credit {
            Some(credit) if S3::sends_in_parts(*size_bytes) => (Some(credit.write().await), None),
            Some(credit) => (None, Some(credit.read().await)),
            None => (None, None),
        };
        let room = self.room.acquire_many((*size_bytes).min(MOST_COUNTED_BYTES) as u32).await?;
        let report = |reached| {
            note_progress();
            match reached {
                Reached::Sent(bytes) => share.reach(bytes),
                Reached::Found(bytes) => share.skip(bytes),
            }
        };
        let encryption = self.key.encryption(self.tenant.as_ref(), place)?;
        let first_headers = Attributes::on_disk(path)?.headers();
        let first = s3.upload(&place.bucket, &place.key, path, &first_headers)?;
        let first = first.within(self.bounds.as_deref()).encrypted(encryption);
        let put = async || {
            // Each attempt reads the file afresh, and its bytes must not go with an earlier time.
            // But an upload in parts goes on with those that it has sent, and with its first time.
            let now = Attributes::on_disk(path).ok().filter(|_| !S3::sends_in_parts(*size_bytes));
            let headers = now.map(Attributes::headers).filter(|it| *it != first_headers);
            let afresh = headers.as_ref().map(|it| s3.upload(&place.bucket, &place.key, path, it));
            let afresh = afresh
                .transpose()?
                .map(|it| it.within(self.bounds.as_deref()).encrypted(encryption));
            let put = Box::pin(afresh.as_ref().unwrap_or(&first).send(report));
            self.answers.wait_for(put, || drop(turn.take())).await
        };
        despite_outages(put).await?;
        drop(paying);
        let shown = place.receipt_despite_outages(s3).await?;
        let not_saved = || match Stamp::of(path) {
            Ok(now) if now != stamp => {
                "the file changed after it was sent, so its name may now have the bytes that it \
                 had before that: `put` it again"
            }
            _ => "the receipt does not hold, so do not count it as saved",
        };
        let checker = transfer.checker.clone();
        let verified = daemon::blocking(move || checker.verify(&shown).map(|()| Box::new(shown)));
        let receipt = verified.await.with_context(not_saved)?;
        let against_bytes = async {
            let checking = self.checks.take(*size_bytes).await;
            self.check_file((*receipt).clone(), path).await.with_context(not_saved)?;
            // The ledger is some round trips behind a receipt, and other files need not wait for it.
            drop((checking, room, turn));
            self.drawer.check_tenant(&receipt)
        };
        let against_ledger = async {
            let Some(upkeep) = &self.upkeep else { return Ok(()) };
            Box::pin(upkeep.check_new(&receipt)).await
        };
        first_then(against_bytes, against_ledger).await?;
        if let Some(own) = own.filter(|own| own.outdates(&receipt)) {
            self.check_lower_version(own, &receipt)?;
        }
        Ok((Done::Saved, receipt))
    }

    /// Hands a receipt back if it is for the bytes at `path`, under the lab's key if one is named.
    async fn check_file(&self, receipt: Receipt, path: &Path) -> Result<Receipt> {
        ensure!(!self.key.is_left_off(&receipt), "it is for a copy that opens without your key");
        check_file_with_key(receipt, &self.transfer.checker, path, &self.key).await
    }

    /// A gateway chooses the numbers, so the lab's own order counts for more than they do.
    fn check_lower_version(&self, own: &Own, shown: &Receipt) -> Result<()> {
        ensure!(
            !own.has_left_behind(shown),
            "the gateway gave the receipt of a version that you have since replaced, so do not \
             count it as saved"
        );
        let warning = format!(
            "warning: the gateway numbered {} below your last receipt for it, so it may have lost \
             track of that one: `audit` your other files",
            Place::of(shown)
        );
        self.transfer.progress.aside(|| note(warning));
        Ok(())
    }

    /// Keeps a receipt that has been checked against the file, and returns where it is.
    async fn keep(&self, file: &Local, own: Option<&Own>, receipt: &Receipt) -> Result<PathBuf> {
        if Attributes::on_disk(&file.path).is_ok_and(|it| it != Attributes::in_receipt(receipt)) {
            self.with_other_attributes.update(|files| files + 1);
        }
        let kept = accept(&self.drawer, receipt, own, &self.s3).await?.context(STALE)?;
        own.inspect(|own| self.drawer.withdraw_attempts(own, receipt));
        Ok(kept)
    }
}
