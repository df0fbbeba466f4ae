//! Ruling out, lane by lane, that a restart has taken back our votes.
//!
//! Only a lane's owner and its three nodes witness its latest receipt, so no share of all nodes is sure
//! to include one. A tip that lacked such a batch could close the lane without it.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::Instant;

use daemon::lock;
use ledger::Ledger;
use protocol::LaneId;
use protocol::calls::witness::Awaited;
use tokio::time::sleep;

use super::Voter;
use crate::shared::{Head, Shared};
use crate::witnesses::{ASK_PAUSE, WARNING_INTERVAL, ask_nodes};

/// Waits for a seat, and withholds the tip of every lane in which we may have lost votes.
pub(super) async fn doubt_unclosed_lanes(shared: &Shared) {
    let mut heads = shared.head.subscribe();
    let doubt = |voter: &mut Voter, head: &Head| {
        voter.unwitnessed = head.ledger.lanes().map(|lane| lane.terms.id).collect();
        voter.unwitnessed.retain(|&id| shared.continuity.doubts(id));
    };
    while shared.step_in_lanes(doubt).is_none() {
        _ = heads.changed().await;
    }
}

/// Returns once no tip is withheld. All of a lane's nodes are asked, and one reply is enough, since
/// each has synced the marks that cover every receipt.
pub(super) async fn hear_their_nodes(shared: &Shared) {
    let (mut heard, mut warned, mut has_asked) = (HashSet::new(), Instant::now(), false);
    loop {
        // A mark that has yet to be checked may still cost us the journal.
        let is_settled = shared.witnesses.are_all_checked();
        let release = |voter: &mut Voter, Head { ledger, .. }: &Head| {
            let is_unheard = |&id: &LaneId| {
                ledger.awaited_nodes(id).next().is_some()
                    && ledger.awaited_nodes(id).all(|(_, node)| !heard.contains(&node.key))
            };
            voter
                .unwitnessed
                .retain(|id| !is_settled || (shared.continuity.doubts(*id) && is_unheard(id)));
            voter.unwitnessed.clone()
        };
        let before = heard.len();
        if let Some((lanes, head)) = shared.step_in_lanes(release) {
            // A journal that was given up must be gone before a later run can inherit our trust in it.
            shared.lanes.synced().await;
            shared.continuity.doubt_only(&lanes);
            shared.lanes.vote_soon();
            *lock(&shared.witnesses.awaited) = held_up(&lanes, &head.ledger).filter(|_| has_asked);
            has_asked = true;
            let Some(first) = lanes.first() else { return };
            let nodes = lanes.iter().flat_map(|&id| head.ledger.awaited_nodes(id));
            let nodes: HashMap<_, _> = nodes.map(|(_, node)| (node.key, node)).collect();
            if warned.elapsed() > WARNING_INTERVAL {
                warned = Instant::now();
                let nodes = head.ledger.awaited_nodes(*first).map(|(_, it)| it.key.to_string());
                tracing::warn!(
                    lanes = lanes.len(),
                    sector = %first.sector,
                    nodes = Vec::from_iter(nodes).join(" "),
                    "this verifier helps to close a lane from before its start only once one of the \
                     lane's nodes answers: start one. Or, if no older copy of its `secrets_dir` has been \
                     put back, run `lanternvault verifier resume --not-restored`"
                );
            }
            drop(head);
            ask_nodes(shared, &Vec::from_iter(nodes.into_values()), &mut heard).await;
        }
        if heard.len() == before {
            sleep(ASK_PAUSE).await;
        }
    }
}

/// A lane needs no tips until it is frozen.
fn held_up(lanes: &BTreeSet<LaneId>, ledger: &Ledger) -> Option<Awaited> {
    let frozen = lanes.iter().filter(|&&id| ledger.lane(id).is_some_and(|lane| lane.is_frozen));
    let first = *frozen.clone().next()?;
    let nodes = ledger.awaited_nodes(first).map(|(_, node)| node.key).collect();
    Some(Awaited::Lanes { lanes: frozen.count() as u32, sector: first.sector, nodes })
}
