//! `renew`.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use client::s3::{Listed, S3};
use client::{Checker, Network, SubmitError};
use futures::{StreamExt, TryStreamExt, stream};
use protocol::calls::question::Locate;
use protocol::{Action, Credits, Effect, Receipt, Rejection, SectorId, Window};
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::place::{Place, Source};
use super::progress::Progress;
use super::receipt::{fetch_checked, have_same_bytes, read_checked};
use super::retry::despite_refusals;
use crate::ledger::explain;
use crate::options::{ASK_TIMEOUT, Endpoint, Signer, check_complete};
use crate::output::{Output, count};

const REQUESTS_AT_ONCE: usize = 16;
/// Each waits for a seal, which many small files can share.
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
        let (s3, checker) =
            (self.endpoint.connect()?, Checker::new(self.signer.file.genesis()?.key));
        let files = place.files(&s3).await?;
        // Saving an outdated version again would make it the newest for good.
        check_complete(&s3)?;
        let progress = Progress::new(files.iter().map(|file| file.size_bytes.unwrap_or_default()));
        let renewals = stream::iter(&files).map(async |listed| {
            let _share = progress.share(listed.size_bytes.unwrap_or_default());
            let file = place.with_key(listed.key.clone());
            let ends = save_again(&s3, &file, listed, &checker).await?;
            let line = json!({ "url": file.to_string(), "ends": ends });
            progress.aside(|| out.show(line, format_args!("{file} is kept until window {ends}")))
        });
        progress.follow(renewals.buffer_unordered(COPIES_AT_ONCE)).await
    }

    async fn on_the_ledger(&self, out: Output) -> Result<()> {
        let network = self.signer.connect()?;
        let sectors = self.sectors(&Checker::new(network.genesis().key)).await?;
        let ends = self.term.last_window(&network).await?;
        let renewals = stream::iter(&sectors).map(async |&sector| {
            renew(&network, sector, ends).await.with_context(|| format!("sector {sector}"))
        });
        let prices: Vec<_> = renewals.buffer_unordered(REQUESTS_AT_ONCE).try_collect().await?;
        let paid: Credits = prices.into_iter().sum();
        let (kept, price) = (count(sectors.len() as u64, "sector"), count(paid.0, "credit"));
        out.show(
            json!({ "sectors": sectors.len(), "ends": ends, "paid": paid }),
            format_args!("{kept} kept at least until window {ends}, for {price}"),
        )
    }

    async fn sectors(&self, checker: &Checker) -> Result<BTreeSet<SectorId>> {
        let sectors = |receipt: Receipt| receipt.replicas().map(|(sector, _)| sector).collect();
        match &self.files {
            Source::Receipt(file) => read_checked(file, checker).map(sectors),
            Source::Gateway(place) => {
                let s3 = self.endpoint.connect()?;
                let files = stream::iter(place.files(&s3).await?).map(|it| place.with_key(it.key));
                let each =
                    files.map(async |file| fetch_checked(&s3, &file, checker).await.map(sectors));
                each.buffer_unordered(REQUESTS_AT_ONCE).try_concat().await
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

/// Returns the last window of the new version, which must have the old one's bytes.
async fn save_again(s3: &S3, file: &Place, listed: &Listed, checker: &Checker) -> Result<Window> {
    let old = fetch_checked(s3, file, checker).await?.claim.entry;
    let version = old.label.version_id();
    let copy = async || s3.save_again(&file.bucket, listed, version).await;
    despite_refusals(copy).await.with_context(|| file.to_string())?;
    let new = fetch_checked(s3, file, checker).await?;
    // Several parts are saved again as one, and then only their size can be compared here.
    let is_same = have_same_bytes(&old, &new.claim.entry) != Some(false);
    ensure!(is_same, "{file} has other bytes now: fetch it, and see which you want");
    Ok(new.ends())
}

/// Returns the price. A sector that lasts long enough costs nothing, so running it again is safe.
async fn renew(network: &Network, sector: SectorId, ends: Window) -> Result<Credits> {
    let (action, profile) = (Action::Renew { sector, ends }, &network.genesis().profile);
    let deadline = Instant::now() + profile.slot() * profile.append_ticks;
    loop {
        let found = network.ask(&Locate(sector), ASK_TIMEOUT).await?;
        if found.context("its term is over, so save the files again if you have them")?.ends >= ends
        {
            return Ok(Credits::ZERO);
        }
        match network.submit_and_spread(action.clone()).await {
            Ok(Effect::Paid(price)) => return Ok(price),
            Ok(other) => bail!("the ledger answered {other:?}: use the release that it runs"),
            // The ledger takes no renewal while a neighbour's file is being added.
            Err(SubmitError::Rejected(Rejection::Busy)) if Instant::now() < deadline => {
                sleep(profile.slot()).await;
            }
            Err(error) => return Err(explain(&action, error)),
        }
    }
}
