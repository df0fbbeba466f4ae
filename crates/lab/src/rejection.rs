//! What to tell a person whose action the ledger did not apply.

use anyhow::anyhow;
use client::{PATIENCE_SLOTS, SubmitError};
use protocol::{Action, Rejection};

/// A rejection comes with what to do about it.
pub fn explain(action: &Action, error: SubmitError) -> anyhow::Error {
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
