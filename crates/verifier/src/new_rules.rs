//! Voting for each later version of the rules, while the verifier works as usual under the one in force.
//!
//! A release that lacks a version skips the votes for it. If it could go on past the block that
//! carries them, a later replay would change the rules where the network had not. So a verifier votes
//! only once its watermark keeps that release from starting, and it gives up that way back only when
//! 2f+1 have upgraded.

use std::time::Duration;

use daemon::FileError;
use futures::future::ready;
use futures::{StreamExt, stream::FuturesUnordered};
use ledger::RULES_VERSION;
use ledger::upgrade::Ready;
use protocol::calls::release::GetRelease;
use protocol::{Committee, Verifier};
use tokio::time::sleep;

use crate::shared::Shared;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const ASK_PAUSE: Duration = Duration::from_secs(1);

/// Returns only if the disk fails.
pub(crate) async fn vote(shared: &Shared) -> FileError {
    match until_in_force(shared).await {
        Ok(()) => std::future::pending().await,
        Err(error) => error,
    }
}

async fn until_in_force(shared: &Shared) -> Result<(), FileError> {
    let (mut heads, mut voted) = (shared.head.subscribe(), None::<Ready>);
    while heads.changed().await.is_ok() {
        let Some(head) = shared.seated_head() else { continue };
        let Some(wanted) = head.ledger.ready() else { break };
        if voted.is_none_or(|it| it.rules < wanted.rules) {
            if !has_upgraded_quorum(shared, head.ledger.committee(), wanted.rules).await {
                sleep(ASK_PAUSE).await;
                continue;
            }
            shared.watermark.require_rules(wanted.rules).await?;
        }
        if voted != Some(wanted) {
            let vote = wanted.signed(&head.ledger.genesis().key, shared.network.key());
            if head.consensus.submit(consensus::Class::Verifier, vote).is_ok() {
                voted = Some(wanted);
            }
        }
    }
    tracing::info!(rules = RULES_VERSION, "this release's rules are in force");
    Ok(())
}

/// Whether 2f+1 verifiers say that they know this version of the rules.
async fn has_upgraded_quorum(shared: &Shared, committee: &Committee, rules: u32) -> bool {
    let knows_them = async |Verifier { peer, .. }: &Verifier| {
        let asked = shared.network.client().call(peer, &GetRelease, CALL_TIMEOUT);
        peer.key == shared.network.key().public()
            || asked.await.is_ok_and(|release| release.rules >= rules)
    };
    let replies: FuturesUnordered<_> = committee.verifiers.iter().map(knows_them).collect();
    let upgraded = replies.filter(|&knows| ready(knows)).take(committee.quorum());
    upgraded.count().await == committee.quorum()
}
