//! `renewal`, and the warning that a lab's credit will not last.

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use daemon::words::date;
use protocol::{Credits, Outlook};
use serde_json::json;

use super::Place;
use super::retry::{despite_outages, despite_refusals};
use crate::options::Endpoint;
use crate::output::{Output, count, note};

#[derive(Args)]
pub struct SetRenewal {
    /// A whole bucket.
    #[arg(value_name = "s3://BUCKET")]
    place: Place,
    /// With none, it says whether renewal is on.
    change: Option<Change>,
    #[command(flatten)]
    endpoint: Endpoint,
}

#[derive(Clone, Copy, ValueEnum)]
enum Change {
    /// Renew its files from the lab's credit, as every new bucket does.
    On,
    /// Let its files end on their dates.
    Off,
    /// Renew the files that are due now, whether renewal is on or off, or none if credit is short.
    Now,
}

impl SetRenewal {
    pub async fn run(self, out: Output) -> Result<()> {
        let (place, s3) = (&self.place, self.endpoint.connect()?);
        let bucket = &place.bucket;
        ensure!(place.key.is_empty(), "renewal is for a whole bucket: name s3://{bucket}");
        let renewal = despite_refusals(async || match self.change {
            None => s3.renewal(bucket).await,
            Some(Change::On) => s3.switch_renewal(bucket, true).await,
            Some(Change::Off) => s3.switch_renewal(bucket, false).await,
            Some(Change::Now) => despite_outages(async || s3.renew_now(bucket).await).await,
        });
        let is_on = renewal.await.with_context(|| place.to_string())?.is_on;
        if let Ok(account) = s3.account().await {
            warn_if_credit_is_short(&account.outlook);
        }
        let done = matches!(self.change, Some(Change::Now)).then_some("no file is due any more; ");
        let state = match is_on {
            true => "on: its files are renewed from your credit",
            false => "off: its files end on the dates that `ls` shows",
        };
        out.show(
            json!({ "url": place.to_string(), "renews": is_on }),
            format_args!("{}renewal of {place} is {state}", done.unwrap_or_default()),
        )
    }
}

pub(crate) fn warn_if_overdue(outlook: &Outlook) {
    if let Some(paid_until) = outlook.overdue {
        note(format_args!(
            "warning: the gateway has failed to renew files that are paid for only until {}: tell \
             whoever runs it, or keep them with `renew --days` and a key of your own",
            date(paid_until),
        ));
    }
}

/// The gateway's own credit may be what is short.
pub fn warn_if_credit_is_short(outlook: &Outlook) {
    warn_if_overdue(outlook);
    if let Some(limit) = outlook.limit.filter(|limit| limit.shortfall > Credits::ZERO) {
        note(format_args!(
            "warning: your credit pays for your files only until {}, and after {} they start to be \
             lost: ask whoever runs the gateway for at least {}",
            date(limit.lasts_until),
            date(limit.grace_until),
            count(limit.shortfall.0, "credit"),
        ));
    }
}
