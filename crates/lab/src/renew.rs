//! `renew`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use client::health::Footprint;
use client::s3::{Listed, S3};
use client::{Checker, Network, Reader, SubmitError};
use futures::{StreamExt, stream};
use itertools::Itertools;
use protocol::{Action, Credits, Receipt, Rejection, SectorId, Window};
use serde_json::json;
use tokio::sync::Semaphore;

use super::CHECKS_AT_ONCE;
use super::contents::{check_same, read_and_check};
use super::drawer::{DrawerOption, Kept, MISSING, OUTDATED, OwnDrawer};
use super::kept::Damage;
use super::place::{Place, Source};
use super::progress::{Progress, fail_if_any};
use super::receipt::{fetch_checked, read_checked};
use super::restore::Latest;
use super::retry::despite_refusals;
use super::transfer::accept;
use super::upkeep::Upkeep;
use crate::options::{Endpoint, Signer};
use crate::output::{Output, count, note, one_line};
use crate::rejection::explain;

const REQUESTS_AT_ONCE: usize = 16;
/// Each waits for an append, which many small files can share.
const COPIES_AT_ONCE: usize = 256;

#[derive(Args)]
pub struct Renew {
    /// A file or a folder at a gateway, or a receipt, or a folder of receipts.
    #[arg(value_name = "s3://BUCKET/PREFIX|RECEIPT|RECEIPTS/BUCKET")]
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
    kept: Kept,
    /// How many files the lab has saved, and the gateway does not list.
    missing: usize,
    drawer: OwnDrawer,
    reader: Reader,
    reads: Semaphore,
}

/// The files whose sectors are to be paid for.
#[derive(Default)]
struct Footprints {
    files: Vec<(Place, Footprint)>,
    /// For each file whose sectors are not known.
    failures: Vec<anyhow::Error>,
    /// As in [`Listing`].
    missing: usize,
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
    pub async fn run(self, out: Output) -> Result<()> {
        match (&self.files, self.term.days.or(self.term.until)) {
            (_, Some(_)) => self.on_the_ledger(out).await,
            (Source::Gateway(place), None) => self.at_the_gateway(place, out).await,
            (Source::Receipt(_) | Source::Receipts(_), None) => {
                bail!("say for how long, with --days or --until")
            }
        }
    }

    async fn at_the_gateway(&self, place: &Place, out: Output) -> Result<()> {
        let network = self.signer.file.visit()?;
        let listing = self.list(place, network.clone()).await?;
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
        let unlisted = listing.kept.damage_apart_from(place, &listing.files, &listing.drawer);
        let unlisted = stream::iter(unlisted.map(Damage::error).map(Err));
        let outcomes = renewals.buffer_unordered(COPIES_AT_ONCE).chain(unlisted);
        progress.follow(outcomes).await.and(listing.drawer.sync())?;
        check_none_missing(listing.missing)
    }

    async fn list(&self, place: &Place, network: Network) -> Result<Listing> {
        let s3 = self.endpoint.connect()?;
        let drawer = self.drawer.open_own(network.genesis().key)?;
        drawer.check_gateway(&s3).await?;
        let kept = drawer.own(place);
        let files = place.files(&s3).await?;
        let listed: BTreeSet<_> = files.iter().map(|file| file.key.as_str()).collect();
        let missing = drawer.missing(&kept, |key| listed.contains(key), &s3).await;
        missing.iter().for_each(|file| note(format_args!("warning: {file}: {MISSING}")));
        let (reader, reads) = (Reader::new(network), Semaphore::new(CHECKS_AT_ONCE));
        let (place, missing) = (place.clone(), missing.len());
        Ok(Listing { s3, place, files, kept, missing, drawer, reader, reads })
    }

    async fn on_the_ledger(&self, out: Output) -> Result<()> {
        let network = self.signer.connect()?;
        let Footprints { files, failures, missing } = self.footprints(&network).await?;
        let sectors: BTreeSet<_> = files.iter().flat_map(|(_, it)| it.sectors()).collect();
        let ends = self.term.last_window(&network).await?;
        let renewals = stream::iter(sectors).map(async |id| (id, renew(&network, id, ends).await));
        let prices: BTreeMap<_, _> = renewals.buffer_unordered(REQUESTS_AT_ONCE).collect().await;
        let renewed = prices.values().flatten().count();
        let paid: Credits = prices.values().flatten().copied().sum();
        let (kept, price) = (count(renewed as u64, "sector"), count(paid.0, "credit"));
        // Files in trouble are paid for too, since their nodes may yet return.
        let paid_for = format!("{kept} paid for until window {ends}, for {price}");
        let upkeep = Upkeep::new(network).await.context(paid_for.clone())?;
        let checks = stream::iter(&files).map(async |(file, footprint)| {
            for id in footprint.sectors() {
                prices[&id]
                    .as_ref()
                    .map_err(|it| anyhow!("{file}: sector {id}: {}", one_line(it)))?;
            }
            let is_kept = upkeep.has_a_copy_of(footprint).await.with_context(|| file.clone())?;
            ensure!(is_kept, "{file}: no copy of it is being proved");
            Ok(())
        });
        let outcomes: Vec<_> = checks.buffer_unordered(REQUESTS_AT_ONCE).collect().await;
        fail_if_any(outcomes.into_iter().chain(failures.into_iter().map(Err))).context(paid_for)?;
        out.show(
            json!({ "sectors": renewed, "ends": ends, "paid": paid }),
            format_args!("{kept} kept at least until window {ends}, for {price}"),
        )?;
        check_none_missing(missing)
    }

    async fn footprints(&self, network: &Network) -> Result<Footprints> {
        let of = |receipt: &Receipt| (Place::of(receipt), Footprint::of(receipt));
        let checker = Checker::new(network.genesis().key);
        match &self.files {
            Source::Receipt(file) => {
                let files = vec![of(&read_checked(file, &checker)?)];
                Ok(Footprints { files, ..Footprints::default() })
            }
            Source::Receipts(folder) => {
                let Latest { files, failures } =
                    Latest::in_folder(folder, self.drawer.tenant.as_deref(), &checker)?;
                let files = files.iter().map(|(_, own)| of(&own.receipt)).collect();
                Ok(Footprints { files, failures, missing: 0 })
            }
            Source::Gateway(place) => {
                let listing = self.list(place, network.clone()).await?;
                for damage in &listing.kept.damaged {
                    note(format_args!("warning: {}", damage.message));
                }
                let each = stream::iter(&listing.files).map(async |listed| {
                    let receipt = listing.follow(listed).await;
                    receipt.map(|it| of(&it)).with_context(|| place.with_key(listed.key.clone()))
                });
                let each: Vec<_> = each.buffer_unordered(REQUESTS_AT_ONCE).collect().await;
                let (files, mut failures): (_, Vec<_>) = each.into_iter().partition_result();
                failures.extend(listing.drawer.sync().err());
                Ok(Footprints { files, failures, missing: listing.missing })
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
        if let Some(own) = self.kept.files.get(&listed.key) {
            let _reading = self.reads.acquire().await?;
            check_same(&self.reader, &own.receipt, &shown).await?;
        }
        self.drawer.check_tenant(&shown).map(|()| shown)
    }

    /// The same, and keeps it if the lab's own is for an earlier version, which will not be renewed.
    async fn follow(&self, listed: &Listed) -> Result<Receipt> {
        let shown = self.current(listed).await?;
        if let Some(own) =
            self.kept.files.get(&listed.key).filter(|_| self.damage_to(listed).is_none())
        {
            self.drawer.follow(own, &shown, &self.s3)?;
        }
        Ok(shown)
    }

    /// Has the gateway save a new version, checks its bytes, and keeps its receipt beside the old
    /// one. Returns its last window, and where the receipt is.
    async fn save_again(&self, listed: &Listed, upkeep: &Upkeep) -> Result<(Window, PathBuf)> {
        // The receipt of a new version is kept as the lab's own word on the file's bytes.
        self.damage_to(listed).map_or(Ok(()), |damage| Err(damage.error()))?;
        let old = self.current(listed).await?;
        despite_refusals(async || self.s3.save_again(&self.place.bucket, listed).await).await?;
        let new = self.fetch(listed).await?;

        let reading = self.reads.acquire().await?;
        if self.kept.files.get(&listed.key).is_some_and(|own| !own.is_unchecked) {
            check_same(&self.reader, &old, &new).await?;
        } else {
            // Audits rely on a kept receipt having been checked against its bytes at least once.
            read_and_check(&self.reader, Some(&old), &new, |_| ()).await?;
        }
        drop(reading);
        upkeep.check_new(&new).await?;

        let kept = accept(&self.drawer, &new, self.kept.files.get(&listed.key), &self.s3).await?;
        Ok((new.ends(), kept.context(OUTDATED)?))
    }

    fn damage_to(&self, listed: &Listed) -> Option<&Damage> {
        self.kept.damage_to(&self.place.with_key(listed.key.clone()), &self.drawer)
    }

    async fn fetch(&self, listed: &Listed) -> Result<Receipt> {
        let file = self.place.with_key(listed.key.clone());
        fetch_checked(&self.s3, &file, &self.drawer.checker).await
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
