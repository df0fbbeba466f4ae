//! `quote`.

use anyhow::{Result, ensure};
use clap::Args;
use client::Checker;
use daemon::words::span;
use futures::{StreamExt, TryStreamExt, stream};
use protocol::{Credits, Quote};
use serde_json::json;

use super::CHECKS_AT_ONCE;
use super::local::{Selection, Walked};
use super::progress::fail_if_any;
use super::receipt::check_gateway_serves;
use super::upkeep::Upkeep;
use crate::options::{Endpoint, NetworkFile};
use crate::output::{Output, count, size};

#[derive(Args)]
pub(crate) struct AskQuote {
    #[command(flatten)]
    selection: Selection,
    #[command(flatten)]
    endpoint: Endpoint,
    #[command(flatten)]
    network: NetworkFile,
}

impl AskQuote {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let (s3, genesis) = (self.endpoint.connect()?, self.network.genesis()?);
        let checker = Checker::new(genesis.key);
        check_gateway_serves(&s3, genesis.key).await?;
        let upkeep = Upkeep::new(self.network.visit()?).await?;
        let Walked { files, failures, _input } = self.selection.files(&s3).await?;
        let unsaved = stream::iter(&files).map(async |file| {
            let kept = file.kept_already(&s3, &checker, &upkeep).await?;
            anyhow::Ok(kept.is_none().then_some(file.size_bytes))
        });
        let sizes: Vec<_> = unsaved
            .buffered(CHECKS_AT_ONCE)
            .try_filter_map(async |it| Ok(it))
            .try_collect()
            .await?;
        let Quote { price, balance, outlook, .. } = s3.quote(&sizes).await?;

        let (size_bytes, saved) = (sizes.iter().sum(), files.len() - sizes.len());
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
        fail_if_any(files.iter().map(|_| Ok(())).chain(failures.into_iter().map(Err)))
    }
}
