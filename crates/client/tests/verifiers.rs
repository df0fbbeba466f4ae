//! One verifier of four can neither mislead a client nor hold it up.

use std::time::Duration;

use client::{CertifyError, Network, NoAnswer, SubmitError};
use protocol::calls::question::BalanceOf;
use protocol::calls::verifier::Refused;
use protocol::{
    Action, Committee, Credits, Effect, Peer, Rejection, ReplicaId, SecretKey, SectorId,
};
use standin::{Conduct, StandIn};

const OPEN: Action = Action::OpenSector { term_windows: 1 };
const LONG: Duration = Duration::from_secs(60);

async fn start() -> (StandIn, Network) {
    let standin = StandIn::start(3).await;
    let network = Network::new(standin.genesis.clone(), &SecretKey::generate());
    (standin, network)
}

fn verifier(standin: &StandIn, seat: usize) -> Peer {
    standin.genesis.committee.verifiers[seat].peer.clone()
}

async fn balance(network: &Network, timeout: Duration) -> Result<Credits, NoAnswer> {
    network.ask(&BalanceOf(network.key().public()), timeout).await
}

#[tokio::test]
async fn one_verifier_that_lies_or_hangs_changes_no_answer() {
    for conduct in [Conduct::Lying, Conduct::Paused] {
        let (standin, network) = start().await;
        standin.direct(&verifier(&standin, 0), conduct);
        assert_eq!(balance(&network, LONG).await, Ok(Credits::MAX_SUPPLY));
        assert_eq!(network.submit(OPEN).await, Ok(Effect::Opening(SectorId(0))));
        let certificate = network.certify(SectorId(0), 0).await.unwrap();
        assert!(certificate.is_genuine(&standin.genesis.key));
    }
}

#[tokio::test]
async fn one_verifier_is_not_believed_however_often_it_answers() {
    let (standin, network) = start().await;
    (1..4).for_each(|seat| standin.direct(&verifier(&standin, seat), Conduct::Paused));
    assert_eq!(balance(&network, Duration::from_secs(1)).await, Err(NoAnswer::Timeout));
}

#[tokio::test]
async fn two_verifiers_make_an_answer_but_not_a_quorums() {
    let (standin, network) = start().await;
    let question = BalanceOf(network.key().public());
    let of_a_quorum = |timeout| network.ask_until(Committee::quorum, &question, timeout);
    standin.direct(&verifier(&standin, 0), Conduct::Paused);
    assert_eq!(of_a_quorum(LONG).await, Ok(Credits::MAX_SUPPLY));
    standin.direct(&verifier(&standin, 1), Conduct::Paused);
    assert_eq!(balance(&network, LONG).await, Ok(Credits::MAX_SUPPLY));
    assert_eq!(of_a_quorum(Duration::from_secs(1)).await, Err(NoAnswer::Timeout));
}

#[tokio::test]
async fn a_release_takes_three_current_verifiers_whatever_the_retired_ones_say() {
    let (standin, network) = start().await;
    let certify = || network.certify_fates(vec![ReplicaId::FIRST]);
    assert_eq!(certify().await.unwrap().statement.epoch, 0);
    for seat in 0..4 {
        standin.unseat_verifier(seat).await;
    }
    let certified = certify().await.unwrap();
    assert!(certified.is_genuine(&standin.genesis.key));
    assert_eq!(certified.statement.epoch, 4);

    let current = standin.world.borrow().committee.verifiers.clone();
    current[..2].iter().for_each(|verifier| standin.direct(&verifier.peer, Conduct::Paused));
    assert!(tokio::time::timeout(Duration::from_secs(5), certify()).await.is_err());
}

#[tokio::test]
async fn a_transaction_is_spread_only_once_too_few_are_left_to_agree_on_the_past() {
    let (standin, network) = start().await;
    balance(&network, LONG).await.unwrap();
    (0..2).for_each(|seat| standin.direct(&verifier(&standin, seat), Conduct::Paused));
    let mut spread = std::pin::pin!(network.submit_and_spread(OPEN));
    assert!(tokio::time::timeout(Duration::from_secs(2), &mut spread).await.is_err());
    standin.direct(&verifier(&standin, 0), Conduct::Honest);
    assert_eq!(spread.await, Ok(Effect::Opening(SectorId(0))));
}

#[tokio::test]
async fn a_closed_sector_is_refused_for_good() {
    let (_standin, network) = start().await;
    network.submit(OPEN).await.unwrap();
    network.submit(Action::CloseSector(SectorId(0))).await.unwrap();
    assert_eq!(network.certify(SectorId(0), 1).await, Err(CertifyError::Refused(Refused)));
}

#[tokio::test]
async fn a_rejection_in_a_block_is_told_from_one_at_the_door() {
    let (standin, network) = start().await;
    let rejected = network.submit(Action::CloseSector(SectorId(7))).await;
    assert_eq!(rejected, Err(SubmitError::Rejected(Rejection::NotFound)));
    standin.change(|world| world.balance = Credits::ZERO);
    assert_eq!(network.submit(OPEN).await, Err(SubmitError::TurnedAway(Rejection::UnknownAuthor)));
}

#[tokio::test]
async fn a_transaction_that_is_dropped_is_sent_again_and_applies_once() {
    let (standin, network) = start().await;
    standin.change(|world| world.halted = true);
    let submitted = tokio::spawn(async move { network.submit(OPEN).await });
    standin.until(|world| !world.offers.is_empty()).await;
    standin.change(|world| world.halted = false);
    assert_eq!(submitted.await.unwrap(), Ok(Effect::Opening(SectorId(0))));
    assert_eq!(standin.world.borrow().offers.len(), 1);
}

#[tokio::test]
async fn one_survivor_of_the_genesis_leads_to_the_new_committee() {
    let (standin, network) = start().await;
    for seat in 1..4 {
        standin.replace_verifier(seat).await;
    }
    assert_eq!(balance(&network, LONG).await, Ok(Credits::MAX_SUPPLY));
    assert_eq!(*network.committee().borrow(), standin.world.borrow().committee);
}

#[tokio::test]
async fn former_verifiers_that_lie_together_are_not_believed() {
    let (standin, network) = start().await;
    for seat in 0..3 {
        standin.direct(&standin.unseat_verifier(seat).await, Conduct::Lying);
    }
    assert_eq!(balance(&network, LONG).await, Ok(Credits::MAX_SUPPLY));
}

#[tokio::test]
async fn the_committee_is_remembered_past_the_last_founder_and_a_liars_is_never_taken() {
    let (standin, network) = start().await;
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("committee.json");
    standin.direct(&verifier(&standin, 3), Conduct::Lying);
    network.remember_in(file.clone());
    tokio::spawn(network.clone().follow());
    for seat in 0..4 {
        standin.replace_verifier(seat).await;
        let epoch = seat as u32 + 1;
        assert_eq!(
            network.committee().wait_for(|it| it.epoch >= epoch).await.unwrap().epoch,
            epoch
        );
    }
    let restarted = Network::new(standin.genesis.clone(), network.key());
    let began = std::time::Instant::now();
    while restarted.committee().borrow().epoch < 4 {
        assert!(began.elapsed() < LONG, "the last committee never reached the file");
        tokio::time::sleep(Duration::from_millis(10)).await;
        restarted.remember_in(file.clone());
    }
    assert_eq!(balance(&restarted, LONG).await, Ok(Credits::MAX_SUPPLY));
}
