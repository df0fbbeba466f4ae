//! A committee of real verifiers, with real consensus, against made-up nodes.

mod nodes;
mod rig;
mod uplink;

use std::sync::Arc;

use client::CertifyBatchError;
use futures::future::join_all;
use protocol::calls::faults::FaultsOf;
use protocol::calls::lanes::{LaneError, SignedBatch, TermsOf};
use protocol::calls::question::{BalanceOf, ConfirmLease, LeaseConfirmation, Locate, Now};
use protocol::calls::report::{GetStatus, VerdictsOf};
use protocol::calls::tails::Uncertified;
use protocol::{Action, Certified, Chain, Credits, Effect, LaneId, Saved, Signed};

use nodes::{Conduct, Node, placed};
use rig::{PATIENCE, Rig, eventually};

const FUNDS: Credits = Credits(100_000_000);

async fn three_nodes(rig: &Rig) -> Vec<Arc<Node>> {
    let to = rig.treasury.key().public();
    rig.treasury.submit(Action::Issue { to, amount: FUNDS }).await.unwrap();
    let nodes = join_all((0..3).map(|region| Node::start(rig, region))).await;
    let status = async || rig.treasury.ask(&GetStatus, PATIENCE).await.ok();
    eventually(async || status().await.filter(|it| it.nodes.iter().all(|node| node.present))).await;
    nodes
}

/// Has the nodes mask one full segment in a new sector, and waits for its receipt.
async fn append(rig: &Rig, nodes: &[Arc<Node>]) -> Result<Certified<Saved>, CertifyBatchError> {
    let lab = &rig.treasury;
    let opening = lab.submit(Action::OpenSector { term_windows: 10_000 }).await.unwrap();
    let Effect::Opening(sector) = opening else { panic!("{opening:?}") };
    let lane = LaneId { sector, segment: 0 };
    lab.ask(&Locate(sector), PATIENCE).await.unwrap().unwrap();
    lab.submit(Action::OpenLane { lane, lease: None }).await.unwrap();
    let terms = lab.ask(&TermsOf(lane), PATIENCE).await.unwrap().unwrap();
    let seat_of = |node: &Node| terms.seat_of(&node.network.key().public()).unwrap();
    let header = Chain::EMPTY.header(lane, placed().batch, true);
    let signed = SignedBatch {
        header: Signed::new(header, &lab.genesis().key, lab.key()),
        commits: nodes.iter().map(|node| node.mask(lane.replica(seat_of(node)), &header)).collect(),
    };
    let lock = lab.lock_batch(&terms, |_| vec![signed.clone()], 0).await.unwrap();
    let of_a_peer = nodes[0].open(&terms, seat_of(&nodes[0]), lock.clone());
    assert_eq!(nodes[1].network.open_batch(&terms, &of_a_peer).await, Err(LaneError::Invalid));
    let open = async |node: &Arc<Node>| {
        lab.open_batch(&terms, &node.open(&terms, seat_of(node), lock.clone())).await
    };
    if join_all(nodes.iter().map(open)).await.iter().any(Result::is_err) {
        lab.submit(Action::Freeze(lane)).await.unwrap();
    }
    lab.certify_batch(sector, placed()).await
}

/// Appends a segment, and waits until all three nodes have sealed it.
async fn save(rig: &Rig, nodes: &[Arc<Node>]) -> Certified<Saved> {
    let receipt = append(rig, nodes).await.unwrap();
    assert!(receipt.is_genuine(&rig.treasury.genesis().key));
    join_all(nodes.iter().map(|node| node.commit_seal())).await;
    rig.treasury.certify(receipt.statement.sector, 1).await.unwrap()
}

/// Who passed the window that is open, once it has closed.
async fn verdicts(rig: &Rig, nodes: &[Arc<Node>]) -> Vec<bool> {
    let from = rig.treasury.ask(&Now, PATIENCE).await.unwrap().window.after(1);
    let page =
        rig.treasury.ask(&VerdictsOf { from, until: from.after(1) }, PATIENCE).await.unwrap();
    let passed = |node: &Arc<Node>| {
        page.verdicts.iter().find(|it| it.node == node.network.key().public()).unwrap().passed
    };
    nodes.iter().map(passed).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn with_one_verifier_down_a_segment_is_saved_and_only_cheaters_are_faulted() {
    let mut rig = Rig::start().await;
    rig.slots_pass(3, 1).await;
    rig.members[3].stop().await;
    let nodes = three_nodes(&rig).await;
    assert!(save(&rig, &nodes).await.is_genuine(&rig.treasury.genesis().key));
    assert_eq!(verdicts(&rig, &nodes).await, [true; 3]);

    nodes[0].behave(Conduct::ProvesAnotherRound);
    nodes[1].behave(Conduct::OpensAnotherLeaf);
    assert_eq!(verdicts(&rig, &nodes).await, [false, false, true]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_proves_but_will_not_serve_is_faulted() {
    let rig = Rig::start().await;
    let nodes = three_nodes(&rig).await;
    nodes[1].behave(Conduct::WillNotServe);
    save(&rig, &nodes).await;
    eventually(async || (verdicts(&rig, &nodes).await == [true, false, true]).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fake_mask_gets_no_receipt() {
    let rig = Rig::start().await;
    let nodes = three_nodes(&rig).await;
    nodes[2].behave(Conduct::CommitsToPlaintext);
    assert_eq!(append(&rig, &nodes).await, Err(Uncertified::Refused.into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fake_seal_costs_collateral_and_is_not_counted() {
    let rig = Rig::start().await;
    let nodes = three_nodes(&rig).await;
    let sector = append(&rig, &nodes).await.unwrap().statement.sector;
    nodes[2].behave(Conduct::CommitsToPlaintext);
    join_all(nodes.iter().map(|node| node.commit_seal())).await;
    let forger = nodes[2].network.key().public();
    eventually(async || {
        let faults = rig.treasury.ask(&FaultsOf(forger), PATIENCE).await.ok()?;
        let seats = rig.treasury.ask(&Locate(sector), PATIENCE).await.ok()??.seats;
        let has_paid = faults.iter().any(|(_, it)| it.forfeit_for_forgery > Credits::ZERO);
        let is_alone = seats.iter().all(|it| (it.unsealed > 0) == (it.node.key == forger));
        (has_paid && is_alone).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_halted_ledger_is_still_read_but_a_verifier_alone_confirms_only_leases() {
    let mut rig = Rig::start().await;
    join_all((0..4).map(|index| rig.slots_pass(index, 1))).await;
    rig.members[3].stop().await;
    rig.members[2].stop().await;
    // Longer than the word of those that stopped holds.
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    let asked = std::time::Instant::now();
    assert!(rig.ask(0, &Now).await.is_some());
    // For all it knows, the other is a liar and the ledger has gone on, so it lets others answer first.
    assert!(asked.elapsed() >= rig.treasury.genesis().profile.slot());
    rig.members[1].stop().await;
    eventually(async || rig.ask(0, &Now).await.is_none().then_some(())).await;
    assert!(rig.ask(0, &ConfirmLease(rig.treasury.key().public())).await.is_some());

    rig.members[1..].iter_mut().for_each(rig::Member::start);
    join_all((0..4).map(|index| rig.slots_pass(index, 2))).await;
}

/// For all that these two can tell, the other two have ended the handover and seated a newcomer.
#[tokio::test(flavor = "multi_thread")]
async fn verifiers_that_may_have_missed_a_handover_confirm_no_lease() {
    let mut rig = Rig::start().await;
    let old = rig.members[0].verifier.peer.key;
    let new = rig.newcomer().verifier;
    rig.treasury.submit(Action::ReplaceVerifier { old, new }).await.unwrap();
    join_all((0..4).map(|index| rig.slots_pass(index, 2))).await;
    let question = ConfirmLease(rig.treasury.key().public());
    eventually(async || rig.ask(1, &question).await).await;

    rig.members[2].stop().await;
    rig.members[3].stop().await;
    tokio::time::sleep(LeaseConfirmation::CURRENT_FOR).await;
    // A pulse that was on its way as they stopped is no newer than that.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert_eq!(rig.ask(1, &question).await, None);

    rig.members[2].start();
    eventually(async || rig.ask(1, &question).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_founder_that_starts_on_the_chain_of_a_committee_that_is_gone_catches_up() {
    let mut rig = Rig::start().await;
    for leaving in 0..2 {
        let old = rig.members[leaving].verifier.peer.key;
        let mut newcomer = rig.newcomer();
        newcomer.start();
        let new = newcomer.verifier.clone();
        rig.members.push(newcomer);
        rig.treasury.submit(Action::ReplaceVerifier { old, new }).await.unwrap();
        rig.slots_pass(4 + leaving, 2).await;
        rig.members[leaving].stop().await;
    }
    let height = rig.members[5].metric("verifier_height").await.unwrap();
    for member in &rig.members[2..] {
        let saved = async || member.metric("verifier_checkpoint_height").await;
        eventually(async || saved().await.filter(|&saved| saved >= height)).await;
    }
    for member in &mut rig.members[2..] {
        member.stop().await;
    }

    // With nobody to offer it a checkpoint, it begins to replay from the genesis.
    rig.members[2].lose_ledger();
    rig.members[2].start();
    let resumptions = "verifier_stage_seconds_count{stage=\"recover\"}";
    eventually(async || rig.members[2].metric(resumptions).await).await;
    rig.members[3..].iter_mut().for_each(rig::Member::start);
    rig.slots_pass(2, 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_emptied_verifier_and_a_newcomer_catch_up_and_then_carry_the_network() {
    let mut rig = Rig::start().await;
    let nodes = three_nodes(&rig).await;
    for member in &rig.members {
        eventually(async || member.metric("verifier_checkpoint_height").await.filter(|&it| it > 0))
            .await;
    }
    let (lab, old) = (rig.treasury.key().public(), rig.members[0].verifier.peer.key);
    rig.members[1].stop().await;
    rig.members[1].lose_ledger();
    rig.members[1].start();
    assert!(eventually(async || rig.ask(1, &BalanceOf(lab)).await).await >= FUNDS);

    let mut newcomer = rig.newcomer();
    newcomer.start();
    let new = newcomer.verifier.clone();
    rig.members.push(newcomer);
    rig.treasury.submit(Action::ReplaceVerifier { old, new }).await.unwrap();
    rig.slots_pass(4, 2).await;
    rig.members[0].stop().await;
    rig.members[2].stop().await;
    assert!(save(&rig, &nodes).await.is_genuine(&rig.treasury.genesis().key));
}
