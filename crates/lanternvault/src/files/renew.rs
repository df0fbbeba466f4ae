//! `renew`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use client::health::Footprint;
use client::s3::{Listed, S3};
use client::{Checker, Network, Reader, SubmitError};
use futures::{StreamExt, TryStreamExt, stream};
use protocol::{Action, Credits, Receipt, Rejection, SectorId, Window};
use serde_json::json;
use tokio::sync::Semaphore;

use super::CHECKS_AT_ONCE;
use super::contents::{check_same, read_and_check};
use super::drawer::{Drawer, DrawerOption, MISSING, Own};
use super::place::{Place, Source};
use super::progress::Progress;
use super::receipt::{check_gateway_serves, fetch_checked, read_checked};
use super::retry::despite_refusals;
use super::upkeep::Upkeep;
use crate::ledger::explain;
use crate::options::{Endpoint, Signer, check_complete};
use crate::output::{Output, count, note};

const REQUESTS_AT_ONCE: usize = 16;
/// Each waits for an append, which many small files can share.
const COPIES_AT_ONCE: usize = 256;

#[derive(Args)]
pub(crate) struct Renew {
    /// A file or a folder at a gateway, or a receipt.
    #[arg(value_name = "s3://BUCKET/PREFIX|RECEIPT")]
    files: Source,
    #[command(flatten)]
    term: Term,
    #[command(flatten)]
    signer: Signer,
    #[command(flatten)]
    endpoint: Endpoint,
    #[command(flatten)]
    drawer: DrawerOption,
}

/// The files that a gateway lists, and the lab's own receipts to hold them to.
struct Listing {
    s3: S3,
    place: Place,
    files: Vec<Listed>,
    own: BTreeMap<String, Own>,
    /// How many files the lab has saved, and the gateway does not list.
    missing: usize,
    /// Whether some receipt of the lab's cannot be used, and so may be for other bytes.
    has_damage: bool,
    drawer: Drawer,
    checker: Checker,
    reader: Reader,
    reads: Semaphore,
}

#[derive(Args)]
#[group(multiple = false)]
#[command(
    after_help = "With neither --days nor --until, the gateway gives each file a whole term \
from now, as a new version that the tenant pays for. With either, whole sectors are renewed \
on the ledger, and --key pays."
)]
struct Term {
    /// Keep them for at least this many days from now.
    #[arg(long)]
    days: Option<u32>,
    /// Keep them at least until this window ends.
    #[arg(long, value_name = "WINDOW")]
    until: Option<u32>,
}

impl Renew {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        match (&self.files, self.term.days.or(self.term.until)) {
            (_, Some(_)) => self.on_the_ledger(out).await,
            (Source::Gateway(place), None) => self.at_the_gateway(place, out).await,
            (Source::Receipt(_), None) => bail!("say for how long, with --days or --until"),
        }
    }

    async fn at_the_gateway(&self, place: &Place, out: Output) -> Result<()> {
        let network = self.signer.file.visit()?;
        let listing = self.list(place, network.clone()).await?;
        // Saving an outdated version again would make it the newest for good.
        check_complete(&listing.s3)?;
        let upkeep = Upkeep::new(network).await?;
        let sizes = listing.files.iter().map(|file| file.size_bytes.unwrap_or_default());
        let progress = Progress::new(sizes);
        let renewals = stream::iter(&listing.files).map(async |listed| {
            let _share = progress.share(listed.size_bytes.unwrap_or_default());
            let file = place.with_key(listed.key.clone());
            let renewed = listing.save_again(listed, &upkeep).await;
            let (ends, kept) = renewed.with_context(|| format!("{file} is not renewed"))?;
            let line =
                json!({ "url": file.to_string(), "ends": ends, "receipt": kept.to_string_lossy() });
            progress.aside(|| out.show(line, format_args!("{file} is kept until window {ends}")))
        });
        progress
            .follow(renewals.buffer_unordered(COPIES_AT_ONCE))
            .await
            .and(listing.drawer.sync())?;
        check_none_missing(listing.missing)
    }

    async fn list(&self, place: &Place, network: Network) -> Result<Listing> {
        let s3 = self.endpoint.connect()?;
        check_gateway_serves(&s3, network.genesis().key).await?;
        let checker = Checker::new(network.genesis().key);
        let drawer = self.drawer.open(network.genesis().key)?;
        let kept = drawer.own(place, &checker);
        // The receipt of a new version is kept as the lab's own word on the file's bytes.
        let saves_again = self.term.days.or(self.term.until).is_none();
        ensure!(kept.damaged.is_empty() || !saves_again, "{}", kept.damaged.join("; "));
        let has_damage = !kept.damaged.is_empty();
        let own = kept.despite_damage();
        let files = place.files(&s3).await?;
        let listed: BTreeSet<_> = files.iter().map(|file| &file.key).collect();
        let missing = own.iter().filter(|(key, own)| !own.is_deleted && !listed.contains(key));
        let missing = missing.map(|(key, _)| place.with_key(key.clone()));
        let missing =
            missing.inspect(|file| note(format_args!("warning: {file}: {MISSING}"))).count();
        let reader = Reader::new(network);
        let reads = Semaphore::new(CHECKS_AT_ONCE);
        Ok(Listing {
            s3,
            place: place.clone(),
            files,
            own,
            missing,
            has_damage,
            drawer,
            checker,
            reader,
            reads,
        })
    }

    async fn on_the_ledger(&self, out: Output) -> Result<()> {
        let network = self.signer.connect()?;
        let (files, missing) = self.footprints(&network).await?;
        let sectors: BTreeSet<_> = files.iter().flat_map(Footprint::sectors).collect();
        let ends = self.term.last_window(&network).await?;
        let renewals = stream::iter(&sectors).map(async |&sector| {
            renew(&network, sector, ends).await.with_context(|| format!("sector {sector}"))
        });
        let prices: Vec<_> = renewals.buffer_unordered(REQUESTS_AT_ONCE).try_collect().await?;
        let paid: Credits = prices.into_iter().sum();
        let (kept, price) = (count(sectors.len() as u64, "sector"), count(paid.0, "credit"));
        // Files in trouble are paid for too, since their nodes may yet return.
        let paid_for = format!("{kept} paid for until window {ends}, for {price}");
        let upkeep = Upkeep::new(network).await?;
        let checks = stream::iter(&files).map(|file| upkeep.has_a_copy_of(file));
        let are_kept = checks.buffer_unordered(REQUESTS_AT_ONCE).try_collect::<Vec<_>>().await;
        let in_trouble = are_kept.context(paid_for.clone())?.iter().filter(|kept| !**kept).count();
        if in_trouble > 0 {
            let files = count(in_trouble as u64, "file");
            bail!("{paid_for}, but no copy of {files} is being proved: `audit` says which");
        }
        out.show(
            json!({ "sectors": sectors.len(), "ends": ends, "paid": paid }),
            format_args!("{kept} kept at least until window {ends}, for {price}"),
        )?;
        check_none_missing(missing)
    }

    /// Also says how many files are missing.
    async fn footprints(&self, network: &Network) -> Result<(Vec<Footprint>, usize)> {
        let footprint = |receipt: Receipt| vec![Footprint::of(&receipt)];
        match &self.files {
            Source::Receipt(file) => {
                Ok((footprint(read_checked(file, &Checker::new(network.genesis().key))?), 0))
            }
            Source::Gateway(place) => {
                let listing = self.list(place, network.clone()).await?;
                let each = stream::iter(&listing.files).map(async |listed| {
                    let receipt = listing.follow(listed).await;
                    receipt.map(footprint).with_context(|| place.with_key(listed.key.clone()))
                });
                let footprints = each.buffer_unordered(REQUESTS_AT_ONCE).try_concat().await?;
                listing.drawer.sync()?;
                Ok((footprints, listing.missing))
            }
        }
    }
}

impl Term {
    async fn last_window(&self, network: &Network) -> Result<Window> {
        let Some(days) = self.days else { return Ok(Window(self.until.unwrap_or_default())) };
        let window_ms = network.genesis().profile.window().as_millis();
        let windows = (u128::from(days) * 24 * 3600 * 1000).div_ceil(window_ms);
        Ok(network.time().await?.window.after(windows.try_into().unwrap_or(u32::MAX)))
    }
}

impl Listing {
    /// The gateway's receipt for a file, if it is for the bytes of any that the lab has kept.
    async fn current(&self, listed: &Listed) -> Result<Receipt> {
        let shown = self.fetch(listed).await?;
        if let Some(own) = self.own.get(&listed.key) {
            let _reading = self.reads.acquire().await?;
            check_same(&self.reader, &own.receipt, &shown).await?;
        }
        Ok(shown)
    }

    /// The same, and keeps it if the lab's own is for an earlier version, which will not be renewed.
    async fn follow(&self, listed: &Listed) -> Result<Receipt> {
        let shown = self.current(listed).await?;
        if let Some(own) = self.own.get(&listed.key).filter(|_| !self.has_damage) {
            self.drawer.follow(own, &shown)?;
        }
        Ok(shown)
    }

    /// Has the gateway save a new version, checks its bytes, and keeps its receipt beside the old
    /// one. Returns its last window, and where the receipt is.
    async fn save_again(&self, listed: &Listed, upkeep: &Upkeep) -> Result<(Window, PathBuf)> {
        let old = self.current(listed).await?;
        despite_refusals(async || self.s3.save_again(&self.place.bucket, listed).await).await?;
        let new = self.fetch(listed).await?;

        let reading = self.reads.acquire().await?;
        if self.own.contains_key(&listed.key) {
            check_same(&self.reader, &old, &new).await?;
        } else {
            // Audits rely on a kept receipt having been checked against its bytes at least once.
            read_and_check(&self.reader, Some(&old), &new, |_| ()).await?;
        }
        drop(reading);
        upkeep.check_new(&new).await?;

        let ends = new.ends();
        let (drawer, own) = (self.drawer.clone(), self.own.get(&listed.key).cloned());
        Ok((ends, daemon::blocking(move || drawer.accept(&new, own.as_ref())).await?))
    }

    async fn fetch(&self, listed: &Listed) -> Result<Receipt> {
        fetch_checked(&self.s3, &self.place.with_key(listed.key.clone()), &self.checker).await
    }
}

fn check_none_missing(missing: usize) -> Result<()> {
    let files = count(missing as u64, "file");
    ensure!(missing == 0, "the gateway no longer lists {files} that you saved, as named above");
    Ok(())
}

async fn renew(network: &Network, sector: SectorId, ends: Window) -> Result<Credits> {
    match network.renew(sector, ends).await {
        Err(SubmitError::Rejected(Rejection::NotFound)) => {
            bail!("its term is over, so save the files again if you have them")
        }
        paid => paid.map_err(|error| explain(&Action::Renew { sector, ends }, error)),
    }
}
