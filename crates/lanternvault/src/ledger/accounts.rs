//! `balance` and `transfer`.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use daemon::words::{date, span};
use lab::warn_if_credit_is_short;
use protocol::calls::question::BalanceOf;
use protocol::{Action, Credits, PublicKey, Quote};
use serde_json::json;

use super::act;
use crate::options::{ASK_TIMEOUT, Endpoint, Signer};
use crate::output::{Output, count, size};
use crate::values;

#[derive(Args)]
pub(crate) struct Balance {
    /// An account's public key. By default that of --key, or with none, the lab's own credit.
    #[arg(value_parser = values::public_key)]
    account: Option<PublicKey>,
    /// Show the lab's credit at its gateway, even if a key is named.
    #[arg(long, conflicts_with = "account")]
    lab: bool,
    #[command(flatten)]
    endpoint: Endpoint,
    #[command(flatten)]
    signer: Signer,
}

impl Balance {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        if self.lab || (self.account.is_none() && !self.signer.has_key()) {
            let Quote { balance, set_aside, spent, stored_bytes, outlook, .. } =
                self.endpoint.connect()?.account().await?;
            warn_if_credit_is_short(&outlook);
            let [left, paid, price] =
                [balance, spent, outlook.renewal_price].map(|amount| count(amount.0, "credit"));
            let lasts_until = outlook.overdue.or(outlook.limit.map(|it| it.lasts_until)).map(date);
            let renewals = lasts_until.as_ref().map(|date| {
                let period = span(Duration::from_secs(outlook.renewal_s));
                format!("; at {price} every {period}, that keeps your files until {date}")
            });
            let locked = (set_aside > Credits::ZERO)
                .then(|| format!(", and {} set aside for locks", count(set_aside.0, "credit")));
            return out.show(
                json!({
                    "balance": balance, "spent": spent, "stored_bytes": stored_bytes,
                    "renewal_price": outlook.renewal_price, "renewal_s": outlook.renewal_s,
                    "reserve": outlook.reserve, "set_aside": set_aside, "lasts_until": lasts_until,
                }),
                format_args!(
                    "{left} left, after {paid} for {}{}{}",
                    size(stored_bytes),
                    locked.unwrap_or_default(),
                    renewals.unwrap_or_default()
                ),
            );
        }
        let network = match self.account {
            Some(_) => self.signer.file.visit()?,
            None => self.signer.connect()?,
        };
        let account = self.account.unwrap_or(network.key().public());
        let balance = network.ask(&BalanceOf(account), ASK_TIMEOUT).await?;
        out.show(json!({ "account": account, "balance": balance }), count(balance.0, "credit"))
    }
}

#[derive(Args)]
pub(crate) struct Transfer {
    /// The public key of the account that gets it.
    #[arg(value_parser = values::public_key)]
    to: PublicKey,
    /// How much.
    credits: u64,
    /// Give it even though that account has no credit, as one with a mistyped key would not.
    // It lets a new account get its first credit. Off by default, since a gift to a mistyped key is
    // lost, and the check of a key's form catches only 15 slips in 16. Use it once you have checked
    // the key. The gain was not measured. See journal/operators.md.
    #[arg(long)]
    first: bool,
    #[command(flatten)]
    signer: Signer,
}

impl Transfer {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let Self { to, credits, first, signer } = self;
        let network = signer.connect()?;
        ensure!(
            first || network.ask(&BalanceOf(to), ASK_TIMEOUT).await? > Credits::ZERO,
            "that account is empty, and a gift to a mistyped key is lost: check it, and add --first"
        );
        let done = format!("gave {} to {to}", count(credits, "credit"));
        act(&network, Action::Transfer { to, amount: Credits(credits) }, done, out).await
    }
}
