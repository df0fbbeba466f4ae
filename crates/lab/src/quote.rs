//! `quote` and `put --dry-run`: what `put` would send, and what that would cost.

use anyhow::{Context, Result, ensure};
use clap::Args;
use client::Checker;
use client::s3::S3;
use daemon::words::span;
use futures::future::OptionFuture;
use futures::{StreamExt, stream};
use itertools::Itertools;
use protocol::{Credits, Quote};
use serde_json::json;

use super::CHECKS_AT_ONCE;
use super::filed::Filed;
use super::lab_key::LabKey;
use super::local::{Files, Local, Selection, Walked};
use super::progress::fail_if_any;
use super::receipt::check_gateway_serves;
use super::retry::{despite_one_bad_gateway, despite_outages, first_answer};
use super::turns::{SMALL_PER_LARGE, Turns, within_open_files};
use super::upkeep::Upkeep;
use crate::options::{Endpoint, NetworkFile};
use crate::output::{Output, count, note, one_line, size};

#[derive(Args)]
pub struct AskQuote {
    #[command(flatten)]
    selection: Selection,
    #[command(flatten)]
    key: LabKey,
    #[command(flatten)]
    endpoint: Endpoint,
    #[command(flatten)]
    network: NetworkFile,
}

impl AskQuote {
    pub async fn run(self, out: Output) -> Result<()> {
        let (s3, genesis) = (self.endpoint.connect()?, self.network.genesis()?);
        let checker = Checker::new(genesis.key);
        _ = first_answer(async || s3.account().await).await?;
        check_gateway_serves(&despite_outages(async || s3.account().await).await?, genesis.key)?;
        let upkeep = Upkeep::new(self.network.visit()?).await?;
        let Walked { files, failures, _input } = self.selection.files(&s3).await?;
        let plan = Plan::of(&files, &s3, &checker, Some(&upkeep), None, &self.key).await;
        let sizes = plan.sizes_to_send();
        let quote @ Quote { price, balance, .. } = s3.quote(&sizes).await?;

        let (size_bytes, saved) = (sizes.iter().sum(), plan.files.len() - sizes.len());
        let term = genesis.profile.window() * genesis.profile.term_windows;
        let [cost, left] = [price, balance].map(|amount| count(amount.0, "credit"));
        let (new, bytes) = (count(sizes.len() as u64, "file"), size(size_bytes));
        out.show(
            json!({
                "files": sizes.len(), "size_bytes": size_bytes, "already_saved": saved,
                "price": price, "balance": balance, "term_s": term.as_secs(),
            }),
            format_args!(
                "{cost} keep {new} ({bytes}) for {}; {saved} already saved; you have {left}",
                span(term)
            ),
        )?;
        plan.verdict(&quote, failures)
    }
}

/// What `put` would do: each file, and whether it is saved already.
pub(super) struct Plan {
    files: Vec<(Local, bool)>,
    /// For the files that `put` would refuse.
    failures: Vec<anyhow::Error>,
}

impl Plan {
    pub(super) async fn of(
        files: &Files,
        s3: &S3,
        checker: &Checker,
        upkeep: Option<&Upkeep>,
        filed: Option<&Filed>,
        key: &LabKey,
    ) -> Self {
        let turns = Turns::new(CHECKS_AT_ONCE);
        let checks = stream::iter(files.iter()).map(async |file| {
            let _turn = turns.take(file.size_bytes).await;
            let own = OptionFuture::from(filed.map(|it| it.own(&file.place))).await.flatten();
            let kept = file.kept_already(s3, checker, upkeep, own.as_deref(), key).await;
            let is_saved = kept.and_then(|kept| match kept {
                Some(_) => Ok(true),
                None => file.check_sendable(s3).map(|()| false),
            });
            is_saved.with_context(|| file.path.display().to_string()).map(|it| (file, it))
        });
        let at_once = within_open_files(CHECKS_AT_ONCE * SMALL_PER_LARGE);
        let checks: Vec<_> = checks.buffered(at_once).collect().await;
        let (files, failures) = checks.into_iter().partition_result();
        Self { files, failures }
    }

    fn sizes_to_send(&self) -> Vec<u64> {
        self.files
            .iter()
            .filter(|(_, is_saved)| !is_saved)
            .map(|(file, _)| file.size_bytes)
            .collect()
    }

    /// `put --dry-run`.
    pub(super) async fn rehearse(
        self,
        s3: &S3,
        failures: Vec<anyhow::Error>,
        out: Output,
    ) -> Result<()> {
        if let Some((Local { path, place, .. }, _)) = self.files.iter().find(|(_, saved)| !saved) {
            let upload = s3.upload(&place.bucket, &place.key, path, &[])?;
            let allowed = despite_one_bad_gateway(async || upload.rehearse().await).await;
            allowed.context("no file would be saved")?;
        }
        for (Local { path, place, size_bytes, .. }, is_saved) in &self.files {
            let line = json!({
                "url": place.to_string(), "path": path.to_string_lossy(), "size_bytes": size_bytes,
                "skipped": is_saved, "dry_run": true,
            });
            let verb = if *is_saved { "would skip" } else { "would save" };
            out.show(line, format_args!("{verb} {place} ({})", size(*size_bytes)))?;
        }
        let sizes = self.sizes_to_send();
        let quote = s3.quote(&sizes).await?;
        note(format_args!(
            "dry run: {} ({}) would be sent, for {}; you have {}",
            count(sizes.len() as u64, "file"),
            size(sizes.iter().sum()),
            count(quote.price.0, "credit"),
            count(quote.balance.0, "credit")
        ));
        self.verdict(&quote, failures)
    }

    /// Fails if the credit is short, or if some entry could not be saved.
    fn verdict(self, quote: &Quote, failures: Vec<anyhow::Error>) -> Result<()> {
        let failures = self.failures.into_iter().chain(failures).map(Err);
        let entries = fail_if_any(self.files.iter().map(|_| Ok(())).chain(failures));
        let credit = check_affordable(quote);
        if let (Err(failure), Err(_)) = (&entries, &credit) {
            note(one_line(failure));
        }
        credit.and(entries)
    }
}

fn check_affordable(&Quote { price, balance, ref outlook, .. }: &Quote) -> Result<()> {
    ensure!(
        price <= balance,
        "that is more than you have: ask whoever runs the gateway for credit"
    );
    ensure!(
        price == Credits::ZERO || price + outlook.reserve <= balance,
        "that would take some of the {} kept for your files' next renewals: ask whoever runs \
         the gateway for credit",
        count(outlook.reserve.0, "credit")
    );
    Ok(())
}
