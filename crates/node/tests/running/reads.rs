//! Who may read what.

use proof::CHUNK_BYTES;
use protocol::calls::node::Warrant;
use protocol::calls::tails::{FetchPad, FetchPadOnBehalf};

use super::ledger::NOW;
use super::*;

/// Reads from the second segment on node 0, and checks whatever comes.
async fn read(
    rig: &Rig,
    caller: &SecretKey,
    chunks: Range<u32>,
    grant: Option<Signed<Grant>>,
) -> Result<(), NodeError> {
    let call = Read { replica: replica(0), segment: 1, batch: None, chunks: chunks.clone(), grant };
    let Chunks { bytes, proof } = rig.call(caller, 0, call).await?;
    assert_eq!(bytes, plaintext(1)[chunks.start as usize * CHUNK_BYTES..][..bytes.len()]);
    proof.verify(&roots(2)[1], SEGMENT_BYTES, chunks, &bytes).unwrap();
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_owner_verifiers_and_the_sector_s_nodes_may_read_and_others_may_not() {
    let rig = Rig::with_data().await;
    for caller in [&rig.owner, &rig.verifier, &rig.nodes[1].key] {
        assert_eq!(read(&rig, caller, 3..9, None).await, Ok(()));
    }
    for caller in [&SecretKey::generate(), &rig.nodes[3].key] {
        assert_eq!(read(&rig, caller, 3..9, None).await, Err(NodeError::Unauthorised));
    }
    for chunks in [3..3, 0..33, Range { start: 9, end: 3 }, 0..u32::MAX] {
        assert_eq!(read(&rig, &rig.owner, chunks, None).await, Err(NodeError::Invalid));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_grant_opens_only_what_the_owner_signed() {
    let (rig, guest) = (Rig::with_data().await, SecretKey::generate());
    let network = &rig.genesis.key;
    let grant = |index: usize| Grant { batch: roots(3)[index], chunks: 4..8 };
    let genuine = Signed::new(grant(1), network, &rig.owner);
    assert_eq!(read(&rig, &guest, 4..8, Some(genuine.clone())).await, Ok(()));

    let widened = Signed { statement: Grant { chunks: 0..32, ..grant(1) }, ..genuine.clone() };
    let refused = [
        (3..8, genuine.clone()),
        (4..9, genuine),
        (4..8, widened),
        (4..8, Signed::new(grant(2), network, &rig.owner)),
        (4..8, Signed::new(grant(1), network, &guest)),
        (4..8, Signed::new(grant(1), &NetworkKey([1; 96]), &rig.owner)),
    ];
    for (chunks, grant) in refused {
        assert_eq!(read(&rig, &guest, chunks, Some(grant)).await, Err(NodeError::Unauthorised));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_verifiers_may_challenge_or_fetch_sealed_bytes() {
    let rig = Rig::with_data().await;
    let fetch = FetchSealed { replica: replica(0), segment: 0 };
    let challenge = Challenge { round: RoundId(1), targets: Vec::new() };
    let forbidden = Some(net::Refusal::Forbidden.into());
    assert_eq!(rig.try_call(&rig.owner, 0, fetch).await.err(), forbidden);
    assert_eq!(rig.try_call(&rig.owner, 0, challenge).await.err(), forbidden);

    let sealed = rig.call(&rig.verifier, 0, fetch).await.unwrap();
    let listed = rig.call(&rig.verifier, 0, ListRoots { replica: replica(0), segments: 3 }).await;
    assert_eq!(proof::SealedRoot::of(&sealed), Ok(listed.unwrap().sealed[0]));
}

#[tokio::test(flavor = "multi_thread")]
async fn anyone_may_fetch_what_a_verifier_has_lately_signed_for_and_nothing_else() {
    let rig = Rig::with_data().await;
    let network = rig.genesis.key;
    let decoder = SecretKey::generate();
    let fetch = |segment| FetchSealed { replica: replica(0), segment };
    let warrant = |segment| Warrant { wanted: fetch(segment), expires: NOW };
    let signed = Signed::new(warrant(0), &network, &rig.verifier);
    let sealed = rig.call(&rig.verifier, 0, fetch(0)).await.unwrap();
    assert_eq!(rig.call(&decoder, 0, FetchOnBehalf(signed.clone())).await, Ok(sealed));

    let by_the_owner = Signed::new(warrant(0), &network, &rig.owner);
    let expired = Warrant { expires: Tick(NOW.0 - 1), ..warrant(0) };
    let expired = Signed::new(expired, &network, &rig.verifier);
    for forged in [Signed { statement: warrant(1), ..signed }, by_the_owner, expired] {
        let reply = rig.call(&decoder, 0, FetchOnBehalf(forged)).await;
        assert_eq!(reply, Err(NodeError::Unauthorised));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pad_goes_only_to_whoever_brings_a_verifiers_warrant_in_time() {
    let rig = Rig::with_data().await;
    let (decoder, wanted) = (SecretKey::generate(), FetchPad(protocol::PadId(0)));
    let fetch = async |author, expires| {
        let warrant = Signed::new(Warrant { wanted, expires }, &rig.genesis.key, author);
        rig.call(&decoder, 0, FetchPadOnBehalf(warrant)).await
    };
    let pad = rig.call(&rig.verifier, 0, wanted).await.unwrap();
    assert_eq!(fetch(&rig.verifier, NOW).await, Ok(pad));
    assert_eq!(fetch(&rig.owner, NOW).await, Err(NodeError::Unauthorised));
    assert_eq!(fetch(&rig.verifier, Tick(NOW.0 - 1)).await, Err(NodeError::Unauthorised));
}

#[tokio::test(flavor = "multi_thread")]
async fn rotten_bytes_are_never_served_and_are_healed_when_a_peer_can_be_found() {
    let rig = Rig::with_data().await;
    rig.book().halted = true;
    rig.rot(0);
    assert_eq!(read(&rig, &rig.owner, 0..1, None).await, Err(NodeError::Disk));
    let fetch = FetchSealed { replica: replica(0), segment: 1 };
    assert_eq!(rig.call(&rig.verifier, 0, fetch).await, Err(NodeError::Disk));
    assert!(!rig.proves(0).await);

    rig.book().halted = false;
    until(async || read(&rig, &rig.owner, 0..32, None).await.is_ok()).await;
    assert!(rig.proves(0).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_no_cores_to_decode_refuses_labs_and_still_serves_copies_and_verifiers() {
    let mut rig = Rig::with_data().await;
    // One decode then uses up its share for minutes.
    rig.nodes[0].config.seal_cores = 1e-7.try_into().ok();
    rig.restart(0).await;
    let lab_read = async |segment: u32, may_be_unsealed| {
        let batch = Some(proof::Batch::full(SEGMENT_BYTES, roots(3)[segment as usize]));
        let read = Read { replica: replica(0), segment, batch, chunks: 0..1, grant: None };
        rig.call(&rig.owner, 0, LabRead { read, is_patient: false, may_be_unsealed })
            .await
            .map(drop)
    };
    assert_eq!(lab_read(0, false).await, Ok(()));
    let (refused, copied, checked) =
        tokio::join!(lab_read(2, false), lab_read(2, true), read(&rig, &rig.verifier, 0..1, None));
    assert!(matches!(refused, Err(NodeError::Overloaded { .. })), "{refused:?}");
    assert_eq!([copied, checked], [Ok(()); 2]);
}
