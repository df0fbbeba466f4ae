//! Commands that ask the ledger something, or ask something of it.

mod accounts;
mod releases;
mod status;
mod treasury;
mod verdicts;

use std::fmt::Display;

pub(crate) use accounts::{Balance, Transfer};
use anyhow::{Context, Result, anyhow};
use client::{Network, PATIENCE_SLOTS, SubmitError};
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

/// A rejection comes with what to do about it.
pub(crate) fn explain(action: &Action, error: SubmitError) -> anyhow::Error {
    match error {
        SubmitError::Rejected(reason) | SubmitError::TurnedAway(reason) => {
            let advice = advice(action, reason).map(|advice| format!("; {advice}"));
            anyhow!("rejected: {reason}{}", advice.unwrap_or_default())
        }
        unknown => anyhow!(
            "{unknown}. It may still apply later, even if the ledger does not show it now, so \
             repeating it could do it twice. First wait until the verifiers have been working for \
             {PATIENCE_SLOTS} slots, when it has expired, and then look at the ledger"
        ),
    }
}

fn advice(action: &Action, reason: Rejection) -> Option<&'static str> {
    use {Action::*, Rejection::*};
    Some(match (reason, action) {
        (Unauthorised, RegisterNode { .. }) => "the treasury must `admit` this operator first",
        (
            Unauthorised,
            Stake { .. } | Withdraw { .. } | Leave { .. } | AnnounceMaintenance { .. },
        ) => "pass --key with the key of the node's operator",
        (Unauthorised | UnknownAuthor, AcceptTreasury) => {
            "the treasury must first name this key with `treasury rotate`"
        }
        (RegionNotAssigned, _) => "use the region that the treasury gave to `treasury admit`",
        (Unauthorised, _) => "pass --key with the treasury's key",
        (Unaffordable { .. }, _) => "have the treasury `issue` more, or someone `transfer` it",
        (TooManyNodes, _) => "ask the treasury to `admit` it for more",
        (KeyInUse, RegisterNode { .. }) => "`node status` shows the node that has it",
        (KeyInUse, _) => "make another with `lanternvault key new`",
        (Busy, ReplaceVerifier { .. }) => "or `treasury cancel-replacement` first",
        (Busy, CloseStranded(_)) => "its nodes have a window to list their batches",
        (NotFound, CloseStranded(_)) => "that sector has no stranded lane",
        (NotFound, CancelReplacement) => "no replacement is under way",
        (NotFound, Renew { .. }) => "its term may be over",
        (NotFound, _) => "`lanternvault status` lists the nodes and the verifiers",
        (Malformed, _) => "check the amounts, names and addresses",
        (NotDead, _) => "only a node that has stopped answering can be evicted",
        (UnsafeSeal, _) => "ask for more rounds",
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use client::NoAnswer;
    use protocol::{Credits, PublicKey};

    use super::*;

    #[test]
    fn a_transfer_that_got_no_answer_says_that_it_may_yet_apply() {
        let transfer = Action::Transfer { to: PublicKey([1; 32]), amount: Credits(5) };
        let said = explain(&transfer, NoAnswer::Timeout.into()).to_string();
        assert!(said.contains("may still apply later") && said.contains("twice"), "{said}");
    }
}
