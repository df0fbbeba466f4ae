//! `receipts`: keeps the receipts of files that other tools saved, and downloads none of the files.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Mutex;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use client::health::Footprint;
use client::s3::{Listed, S3, Stamp};
use daemon::lock;
use daemon::words::grouped;
use futures::{StreamExt, stream};
use glob::Pattern;
use protocol::{Receipt, TenantId};
use serde_json::json;

use super::contents::{Likeness, OLDER, likeness};
use super::drawer::{Kept, OUTDATED, OwnDrawer};
use super::hidden::note_hidden_by_others;
use super::kept::{Damage, Own};
use super::lab_key::LabKey;
use super::local::{Local, Selection, Walked, exclusion};
use super::progress::Progress;
use super::receipt::check_file_with_key;
use super::retry::despite_proxy_errors;
use super::transfer::{TransferOptions, accept};
use super::turns::{SMALL_PER_LARGE, Turns, within_open_files};
use super::upkeep::Upkeep;
use super::{CHECKS_AT_ONCE, Place};
use crate::output::{Output, count, note};

/// A large file is at least this many times the size of its receipt.
const FILE_BYTES_PER_RECEIPT_BYTE: u64 = 1024;

const NO_VERIFIERS: &str = "cannot ask the verifiers whether the files are kept. To collect the \
    receipts without that check, name no genesis and pass --network-key";
const UNLISTED: &str = "you have a receipt for it, but the gateway does not list it, and so will \
    not renew it. If it was meant to go, pass --accept-deletions; if not, `get` your receipt and \
    save the file again";
const OVERWRITTEN: &str = "the gateway shows a version that may have other bytes than your last \
    receipt, so its receipt was not kept. Pass --data with your own copy, or --accept-changes to \
    take the gateway's word";

#[derive(Args)]
pub struct Collect {
    /// A file, a folder or a whole bucket.
    #[arg(value_name = "s3://BUCKET/PREFIX")]
    place: Place,
    /// Your own copy of that file or folder. Each file in it must have a receipt for its bytes.
    // It shows that the network saved your bytes, where a checksum is only the gateway's word. Off
    // by default, since it needs the files. Use it whenever you still have them. The gain was not
    // measured. See journal/collecting-receipts.md.
    #[arg(long, value_name = "PATH")]
    data: Option<PathBuf>,
    /// Leave out of --data the files and folders that match, as `put` does. Repeatable.
    #[arg(long, value_name = "GLOB", value_parser = exclusion, requires = "data")]
    exclude: Vec<Pattern>,
    /// Keep the receipt of the version that the gateway shows, even if yours is for other bytes.
    // It lets you follow a colleague's overwrite. Off by default, since a gateway could then replace
    // a file unnoticed. Use it once you know that the change was meant. The gain was not measured.
    // See journal/collecting-receipts.md.
    #[arg(long)]
    accept_changes: bool,
    /// Record that the files which you have receipts for, and the gateway no longer lists, were
    /// meant to go.
    // The same for a deletion, as after `aws s3 sync --delete`.
    #[arg(long)]
    accept_deletions: bool,
    #[command(flatten)]
    key: LabKey,
    #[command(flatten)]
    options: TransferOptions,
}

struct Collector {
    s3: S3,
    /// Whose the gateway says that the access key is, if it says.
    tenant: Option<TenantId>,
    drawer: OwnDrawer,
    /// As they were when the command began.
    kept: Kept,
    /// Those that the gateway lists, by key.
    versions: BTreeMap<String, u64>,
    /// With no verifiers to ask, only the receipts themselves are checked.
    upkeep: Option<Upkeep>,
    /// The lab's own copies, by key.
    copies: BTreeMap<String, Local>,
    key: LabKey,
    accepts_changes: bool,
    /// Whether a wait for fresh proofs has timed out. In an outage, a wait for each file would take hours.
    has_waited_in_vain: Cell<bool>,
    fetches: Turns,
    comparisons: Turns,
}

/// What became of one file's receipt.
struct Collected {
    path: PathBuf,
    was_here: bool,
    is_checked_against_data: bool,
}

#[derive(Default)]
struct Totals {
    new: u64,
    old: u64,
    unchecked: u64,
}

impl Collect {
    pub async fn run(self, out: Output) -> Result<()> {
        let (s3, place) = (self.options.endpoint.connect()?, &self.place);
        let Walked { files: copies, mut failures, .. } = match &self.data {
            Some(path) => Selection::copies_of(place, path, &self.exclude)?,
            None => Walked::default(),
        };
        let drawer = self.options.own_drawer()?;
        let tenant = drawer.check_gateway(&s3).await?;
        let upkeep = Upkeep::if_named(&self.options.trust).await.context(NO_VERIFIERS)?;
        // A file that is saved between these two must not look as if it were missing.
        let mut kept = drawer.own(place);
        let listing = despite_proxy_errors(async || place.survey(&s3).await).await;
        let (all, reached) = listing.with_context(|| place.to_string())?;
        let files = Place::only_files(all);
        if reached != *place && kept.files.remove(&place.key).is_some_and(|own| !own.is_deleted) {
            note(format_args!("warning: skipping the file {place}, which this key does not reach"));
        }
        let collector = Collector {
            versions: place.versions(&s3).await?,
            s3,
            tenant,
            drawer,
            kept,
            upkeep,
            copies: copies.iter().map(|it| (it.place.key.clone(), it)).collect(),
            key: self.key.clone(),
            accepts_changes: self.accept_changes,
            has_waited_in_vain: Cell::new(false),
            fetches: Turns::new(CHECKS_AT_ONCE),
            comparisons: Turns::new(CHECKS_AT_ONCE),
        };
        if collector.kept.files.is_empty() {
            place.check_some(&files)?;
        }
        failures.extend(self.check_unlisted(&collector, &reached, &files).await?);

        let size_of = |file: &Listed| file.size_bytes.unwrap_or_default();
        let (progress, totals) = (Progress::new(files.iter().map(size_of)), Mutex::default());
        let outcomes = stream::iter(&files).map(async |listed| {
            let (file, _share) =
                (place.with_key(listed.key.clone()), progress.share(size_of(listed)));
            let collected = collector.collect(&file, listed).await.with_context(|| file.clone())?;
            let Some(collected) = collected else {
                progress.aside(|| note(format_args!("warning: {file}: {OUTDATED}")));
                return Ok(());
            };
            collected.count_in(&mut lock(&totals));
            progress.aside(|| collected.show(&file, out))
        });
        let outcomes =
            outcomes.buffer_unordered(within_open_files(CHECKS_AT_ONCE * SMALL_PER_LARGE));
        let outcome = progress.follow(outcomes.chain(stream::iter(failures).map(Err))).await;
        collector.drawer.sync()?;
        lock(&totals).tell(&collector.drawer);
        outcome
    }

    /// The failures of the files that the lab knows of, and the gateway does not list.
    async fn check_unlisted(
        &self,
        Collector { s3, drawer, kept, copies, .. }: &Collector,
        reached: &Place,
        files: &[Listed],
    ) -> Result<Vec<anyhow::Error>> {
        let listed = BTreeSet::from_iter(files.iter().map(|file| file.key.as_str()));
        let mut missing = drawer.missing(kept, |key| listed.contains(key), s3).await;
        if self.accept_deletions && !s3.may_be_stale() && !missing.is_empty() {
            let tenant = drawer.confirm_tenant(s3, &self.place, files).await?;
            // A file that the lab still has is not one that its sync deleted.
            let is_deleted = |file: &mut Place| {
                !copies.contains_key(&file.key) && kept.files[&file.key].may_go_with(&tenant, false)
            };
            let mut deleted = Vec::new();
            for file in missing.extract_if(.., is_deleted) {
                drawer.note_deletion(&kept.files[&file.key])?;
                note(format_args!("recorded the deletion of {file}"));
                deleted.push(file.key);
            }
            note_hidden_by_others(s3, drawer, &tenant, reached, deleted).await;
        }
        let missing = BTreeSet::from_iter(missing);
        let unsaved = copies
            .values()
            .filter(|it| !listed.contains(&*it.place.key) && !missing.contains(&it.place));
        let unsaved = unsaved.map(|Local { path, place, .. }| {
            anyhow!("{} is not saved as {place}: upload it, or pass --exclude", path.display())
        });
        let damaged = kept.damage_apart_from(&self.place, files, drawer).map(Damage::error);
        let unlisted = missing
            .iter()
            .map(|file| anyhow!("{file}: {}", kept.files[&file.key].explain_absence(UNLISTED)));
        Ok(unlisted.chain(unsaved).chain(damaged).collect())
    }
}

impl Collector {
    /// Returns `None` if the gateway's receipt is [`OUTDATED`].
    async fn collect(&self, file: &Place, listed: &Listed) -> Result<Option<Collected>> {
        if let Some(damage) = self.kept.damage_to(file, &self.drawer) {
            return Err(damage.error());
        }
        let (own, copy) = (self.kept.files.get(&file.key), self.copies.get(&file.key));
        // A gateway that rescues a file keeps its version, so only the proofs show the need of a
        // new receipt.
        if let Some(own) = own.filter(|own| !own.is_deleted)
            && self.tenant.as_ref().is_none_or(|tenant| own.is_of(tenant))
            && self.versions.get(&file.key) == Some(&own.version())
            && self.is_for_copy(own, copy).await
            && self.is_kept(&own.receipt).await?
        {
            let (path, is_checked_against_data) = (own.path.clone(), !own.is_unchecked);
            return Ok(Some(Collected { path, was_here: true, is_checked_against_data }));
        }

        let size_bytes = listed.size_bytes.unwrap_or_default();
        let _turn = self.fetches.take(size_bytes / FILE_BYTES_PER_RECEIPT_BYTE).await;
        let shown = file.receipt_despite_outages(&self.s3).await?;
        let shown = self.check(shown, copy).await.context("its receipt was not kept")?;
        self.drawer.check_tenant(&shown)?;
        if let Some(own) = own.filter(|_| !self.accepts_changes) {
            ensure!(!own.outdates(&shown), "{OLDER}: save it again, or pass --accept-changes");
            ensure!(
                copy.is_some() || likeness(&own.receipt, &shown) == Likeness::Same,
                OVERWRITTEN
            );
            own.warn_if_back(&shown);
        }
        if let Some(own) = own.filter(|own| own.is_back_at_a_stale(&self.s3, &shown)) {
            let (path, is_checked_against_data) = (own.path.clone(), !own.is_unchecked);
            return Ok(Some(Collected { path, was_here: true, is_checked_against_data }));
        }
        match self.is_kept(&shown).await {
            Ok(true) => self.keep(shown, own, copy.is_some()).await,
            unproven => {
                self.has_waited_in_vain.set(true);
                // Its nodes may come back, and then nothing else could read it.
                if own.is_none() {
                    self.keep(shown, None, copy.is_some()).await?;
                }
                unproven?;
                bail!("no replica of it is being proved, so keep your own copy: `audit` says why")
            }
        }
    }

    /// The bytes are read each time. No date shows that a file is the one that was compared before:
    /// a folder can be moved into its place, and a write to a mapped page may change no date at all.
    async fn is_for_copy(&self, own: &Own, copy: Option<&Local>) -> bool {
        copy.is_none() || (!own.is_unchecked && self.check(own.receipt.clone(), copy).await.is_ok())
    }

    async fn check(&self, shown: Receipt, copy: Option<&Local>) -> Result<Receipt> {
        let checker = self.drawer.checker.clone();
        let Some(Local { path, size_bytes, .. }) = copy else {
            return Ok(daemon::blocking(move || checker.verify(&shown).map(|()| shown)).await?);
        };
        // A missing key is no reason to upload the file again.
        self.key.cipher(&shown, 0)?;
        let (_turn, stamp) = (self.comparisons.take(*size_bytes).await, Stamp::of(path)?);
        let shown = check_file_with_key(shown, &checker, path, &self.key).await;
        ensure!(Stamp::of(path)? == stamp, "{} is still being written", path.display());
        shown.with_context(|| {
            format!("{} is not shown to be saved, so upload it again", path.display())
        })
    }

    async fn is_kept(&self, receipt: &Receipt) -> Result<bool> {
        let Some(upkeep) = &self.upkeep else { return Ok(true) };
        if self.has_waited_in_vain.get() {
            return upkeep.keeps(receipt).await;
        }
        let is_kept = upkeep.has_a_copy_of(&Footprint::of(receipt)).await;
        is_kept.inspect_err(|_| self.has_waited_in_vain.set(true))
    }

    async fn keep(
        &self,
        shown: Receipt,
        own: Option<&Own>,
        has_copy: bool,
    ) -> Result<Option<Collected>> {
        let vouches =
            |own: &Own| !own.is_unchecked && likeness(&own.receipt, &shown) == Likeness::Same;
        let is_checked_against_data = has_copy || own.is_some_and(vouches);
        let path = if is_checked_against_data {
            accept(&self.drawer, &shown, own, &self.s3).await?
        } else {
            let (drawer, own, s3) = (self.drawer.clone(), own.cloned(), self.s3.clone());
            daemon::blocking(move || drawer.accept_unchecked(&shown, own.as_ref(), &s3)).await?
        };
        Ok(path.map(|path| Collected { path, was_here: false, is_checked_against_data }))
    }
}

impl Collected {
    fn count_in(&self, totals: &mut Totals) {
        totals.old += u64::from(self.was_here);
        totals.new += u64::from(!self.was_here);
        totals.unchecked += u64::from(!self.is_checked_against_data);
    }

    fn show(&self, file: &Place, out: Output) -> Result<()> {
        let line = json!({
            "url": file.to_string(), "receipt": self.path.to_string_lossy(),
            "skipped": self.was_here, "data_checked": self.is_checked_against_data,
        });
        let verb = if self.was_here { "already had" } else { "collected" };
        out.show(line, format_args!("{verb} {}", file.to_string().replace(char::is_control, "?")))
    }
}

impl Totals {
    fn tell(&self, drawer: &OwnDrawer) {
        let (new, old) = (count(self.new, "receipt"), grouped(self.old));
        note(format_args!("collected {new} and already had {old}, in {}", drawer.folder.display()));
        if self.unchecked > 0 {
            note(format_args!(
                "the checksums of {} are the gateway's word: --data compares them with your own copy",
                count(self.unchecked, "file")
            ));
        }
    }
}
