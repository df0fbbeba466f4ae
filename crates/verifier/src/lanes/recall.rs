//! Ruling out, lane by lane, that a restart has taken back our votes.
//!
//! Only a lane's owner and its three nodes witness its latest receipt, so no share of all nodes is sure
//! to include one. A tip that lacked such a batch could close the lane without it. So we ask those
//! nodes for their marks and their receipts, and bring the ledger any receipt that it lacks.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::Instant;

use daemon::lock;
use futures::StreamExt;
use ledger::{Lane, Ledger};
use protocol::calls::lanes::{LaneRecord, RecallLane};
use protocol::calls::witness::{Awaited, RecallMark};
use protocol::{LaneId, Peer, PublicKey, Vote};
use tokio::time::sleep;

use super::Voter;
use super::inquiry::{Inquiry, Testimony};
use crate::shared::{Head, Shared};
use crate::votes;
use crate::witnesses::{ASK_PAUSE, ASK_TIMEOUT, NODES_AT_ONCE, WARNING_INTERVAL, ask_nodes};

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

/// Returns once no tip is withheld. All of a lane's nodes are asked, and one whole record is enough,
/// since each node has synced the certificate of every batch that was acknowledged.
pub(super) async fn hear_their_nodes(shared: &Shared) {
    let (mut inquiries, mut marked) = (BTreeMap::<LaneId, Inquiry>::new(), HashSet::new());
    let (mut warned, mut has_asked) = (Instant::now(), false);
    loop {
        // A mark that has yet to be checked may still cost us the journal.
        let is_settled = shared.witnesses.are_all_checked();
        let release = |voter: &mut Voter, Head { ledger, .. }: &Head| {
            let mut lanes = std::mem::take(&mut voter.unwitnessed);
            lanes.retain(|&id| {
                let inquiry = inquiries.entry(id).or_default();
                let is_open_to_doubt = |lane: &Lane| {
                    let own_page = voter.certified_end_page(id).unwrap_or_default();
                    let awaited = ledger.awaited_nodes(id).map(|(_, node)| node.key);
                    shared.continuity.doubts(id)
                        && !inquiry.allows_tip(awaited, own_page.max(lane.chain.end_page))
                };
                !is_settled || ledger.lane(id).is_some_and(is_open_to_doubt)
            });
            voter.unwitnessed.clone_from(&lanes);
            lanes
        };
        let mut has_news = false;
        if let Some((lanes, head)) = shared.step_in_lanes(release) {
            // A journal that was given up must be gone before a later run can inherit our trust in it.
            shared.lanes.synced().await;
            shared.continuity.doubt_only(&lanes);
            shared.lanes.vote_soon();
            let awaited = held_up(&lanes, &head.ledger).filter(|_| has_asked);
            lock(&shared.witnesses.awaited).clone_from(&awaited);
            has_asked = true;
            if lanes.is_empty() {
                return;
            }
            if let Some(awaited) = awaited.filter(|_| warned.elapsed() > WARNING_INTERVAL) {
                warned = Instant::now();
                warn_of(&awaited);
            }
            inquiries.retain(|id, _| lanes.contains(id));
            submit_recalled(shared, &head, &inquiries);
            let ledger = head.ledger.clone();
            drop(head);
            has_news = inquire(shared, &ledger, &mut inquiries, &mut marked).await;
        }
        if !has_news {
            sleep(ASK_PAUSE).await;
        }
    }
}

/// An open lane's batches reach the ledger from the verifiers that remember them.
fn submit_recalled(shared: &Shared, head: &Head, inquiries: &BTreeMap<LaneId, Inquiry>) {
    for (&id, inquiry) in inquiries {
        let frozen = head.ledger.lane(id).filter(|lane| lane.is_frozen);
        if let Some(batches) = frozen.and_then(|lane| inquiry.advance(&lane.chain)) {
            votes::submit(head, shared.network.key(), Vote::Advance(id, batches));
        }
    }
}

/// Asks the nodes that have yet to be heard, first for their marks, and says whether any has replied.
async fn inquire(
    shared: &Shared,
    ledger: &Ledger,
    inquiries: &mut BTreeMap<LaneId, Inquiry>,
    marked: &mut HashSet<PublicKey>,
) -> bool {
    let mut unheard = Vec::new();
    for (lane, inquiry) in inquiries.iter().filter_map(|(&id, it)| Some((ledger.lane(id)?, it))) {
        let nodes = ledger.awaited_nodes(lane.terms.id).map(|(_, node)| (lane, node));
        unheard.extend(nodes.filter(|(_, node)| !inquiry.has_heard(&node.key)));
    }
    let nodes: HashMap<_, _> = unheard.iter().map(|(_, node)| (node.key, node.clone())).collect();
    ask_nodes(shared, &Vec::from_iter(nodes.into_values()), marked).await;
    unheard.retain(|(_, node)| marked.contains(&node.key));
    let ask = async |(lane, node): (&Lane, Peer)| {
        Some((lane.terms.id, node.key, testimony(shared, lane, &node).await?))
    };
    let calls = Vec::from_iter(unheard.into_iter().map(ask));
    let replies: Vec<_> =
        futures::stream::iter(calls).buffer_unordered(NODES_AT_ONCE).collect().await;
    let has_news = replies.iter().any(Option::is_some);
    for (id, node, said) in replies.into_iter().flatten() {
        inquiries.entry(id).or_default().hear(node, said);
    }
    has_news
}

async fn testimony(shared: &Shared, lane: &Lane, node: &Peer) -> Option<Testimony> {
    let (network, terms, from) = (shared.network.genesis().key, lane.terms.clone(), lane.chain);
    let call = RecallLane { lane: terms.id, from_page: from.end_page };
    let record = match shared.network.client().call(node, &call, ASK_TIMEOUT).await {
        Ok(record) => record,
        // A node that has yet to be upgraded has only its marks to show, which cover its receipts. To
        // need all three such nodes would let one that is down hold up every lane at an upgrade.
        Err(net::Error::Refused(net::Refusal::UnknownCall)) => {
            let mark = shared.network.client().call(node, &RecallMark, ASK_TIMEOUT).await.ok()?;
            LaneRecord { is_whole: mark.is_some(), ..<_>::default() }
        }
        Err(_) => return None,
    };
    Some(shared.workers.answers.run(move || Testimony::check(&network, &terms, from, record)).await)
}

/// A lane needs no tips until it is frozen.
fn held_up(lanes: &BTreeSet<LaneId>, ledger: &Ledger) -> Option<Awaited> {
    let frozen = lanes.iter().filter(|&&id| ledger.lane(id).is_some_and(|lane| lane.is_frozen));
    let first = *frozen.clone().next()?;
    let nodes = ledger.awaited_nodes(first).map(|(_, node)| node.key).collect();
    Some(Awaited::Lanes { lanes: frozen.count() as u32, sector: first.sector, nodes })
}

fn warn_of(awaited: &Awaited) {
    let Awaited::Lanes { lanes, sector, nodes } = awaited else { return };
    tracing::warn!(
        lanes,
        %sector,
        nodes = Vec::from_iter(nodes.iter().map(ToString::to_string)).join(" "),
        "this verifier helps to close a lane from before its start only once one of the lane's nodes \
         answers from a disk that has all of it, or all three answer: start them. Or, if no older \
         copy of its `secrets_dir` has been put back, run `lanternvault verifier resume \
         --not-restored`"
    );
}
