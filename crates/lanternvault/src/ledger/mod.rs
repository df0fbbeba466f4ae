//! Commands that ask the ledger something, or ask something of it.

mod accounts;
mod releases;
mod status;
mod treasury;
mod verdicts;

use std::fmt::Display;

pub(crate) use accounts::{Balance, Transfer};
use anyhow::{Context, Result, anyhow};
use client::{Network, SubmitError};
use lab::rejection::explain;
use protocol::calls::question::Now;
use protocol::{Action, Rejection};
use serde_json::json;
pub(crate) use status::ShowStatus;
pub(crate) use treasury::Treasury;
pub(crate) use verdicts::ListVerdicts;

use crate::options::ASK_TIMEOUT;
use crate::output::Output;

/// Submits an action, and says `done` once it has applied.
pub(crate) async fn act(
    network: &Network,
    action: Action,
    done: impl Display,
    out: Output,
) -> Result<()> {
    // Otherwise a network that is out of reach would take minutes to leave the outcome in doubt.
    network.ask(&Now, ASK_TIMEOUT).await.context("nothing was sent")?;
    submit(network, action).await?;
    out.show(json!({ "applied": true }), done)
}

/// Submits an action, so that the next command sees it.
pub(crate) async fn submit(network: &Network, action: Action) -> Result<()> {
    use SubmitError::{Rejected, TurnedAway};
    network.submit_and_spread(action.clone()).await.map(drop).map_err(|error| match error {
        Rejected(Rejection::MaintenanceTooSoon { windows })
        | TurnedAway(Rejection::MaintenanceTooSoon { windows }) => anyhow!(
            "rejected: the node's last maintenance is too recent, and the next may begin in {}; an \
             outage that is not announced costs the repair fee, if it lasts long enough",
            daemon::words::span(network.genesis().profile.window() * windows)
        ),
        error => explain(&action, error),
    })
}
