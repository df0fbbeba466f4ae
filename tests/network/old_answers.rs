//! f liars and one verifier that is cut off are f+1, and can agree on an old answer. So f+1 verifiers
//! alone must decide nothing that cannot be undone.

use std::time::Duration;

use client::health::{Condition, Footprint, HealthChecker, HealthError};
use client::{Network, NoAnswer, Reader};
use protocol::SecretKey;
use protocol::calls::tails::TailsOf;
use rig::{PATIENCE, Rig, random_bytes};
use tokio::net::TcpListener;

use crate::damage::three_nodes;

/// The network, for a client that reaches two of its four verifiers. The others never answer it.
async fn half_of(rig: &Rig) -> (Network, TcpListener) {
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut genesis = rig.network().genesis().clone();
    for verifier in &mut genesis.committee.verifiers[..2] {
        verifier.peer.address = silent.local_addr().unwrap().to_string();
    }
    (Network::new(genesis, &SecretKey::generate()), silent)
}

#[tokio::test]
async fn two_verifiers_of_four_neither_call_a_file_safe_nor_give_a_node_its_first_list() {
    let rig = three_nodes().start().await;
    let file = Footprint::of(&rig.save("file", &random_bytes(1000)).await);
    let (half, _silent) = half_of(&rig).await;
    let checker =
        |network: &Network, timeout| HealthChecker::new(Reader::new(network.clone()), timeout);
    checker(&rig.network(), PATIENCE).check_file_and_repairs(&file).await.unwrap();
    rig.network().next_tails(None).await.unwrap();
    let health = checker(&half, PATIENCE).check_file(&file).await.unwrap();
    assert!(health.condition() == Condition::Proven);
    half.ask(&TailsOf { node: half.key().public(), known: None }, PATIENCE).await.unwrap();

    let impatient = checker(&half, Duration::from_secs(10));
    let (health, tails) =
        tokio::join!(impatient.check_file_and_repairs(&file), half.next_tails(None));
    assert!(matches!(health, Err(HealthError::UnknownSector(_))), "they vouched for a file");
    assert_eq!(tails, Err(NoAnswer::Timeout));
}
