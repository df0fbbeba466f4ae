//! Uploads and proofs.

use protocol::calls::node::StoreInLanes;
use protocol::calls::question::{EndOf, TermsOf};

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn three_nodes_keep_three_different_seals_and_no_plaintext() {
    let rig = Rig::with_data().await;
    rig.save(3..24).await;
    let shelves = [0, 1, 2].map(|node| std::fs::read(rig.shelf(node)).unwrap());
    assert!(shelves[0] != shelves[1] && shelves[1] != shelves[2] && shelves[2] != shelves[0]);
    for (node, shelf) in shelves.iter().enumerate() {
        assert!(rig.proves(node).await);
        assert!(!shelf.windows(12).any(|bytes| bytes == b"in the clear"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_owner_s_bytes_as_the_ledger_names_them_are_sealed() {
    let rig = Rig::start().await;
    rig.set_terms(append(0), 0, 0..1);
    let stranger = rig.call(&SecretKey::generate(), 0, store(0..1)).await;
    assert_eq!(stranger, Err(NodeError::Unauthorised));

    let (other, short) = (plaintext(5), plaintext(0).slice(1..));
    let bad = [
        Store { segments: vec![other.clone()], ..store(0..1) },
        Store { roots: vec![DataRoot::of(&other)], segments: vec![other], sector: SECTOR },
        Store { roots: vec![DataRoot::of(&short)], segments: vec![short], sector: SECTOR },
        Store { roots: vec![], ..store(0..1) },
        store(0..2),
        store(0..0),
        store(0..25),
    ];
    for store in bad {
        assert_eq!(rig.call(&rig.owner, 0, store).await, Err(NodeError::Invalid));
    }
    assert!(rig.book().actions.is_empty() && !rig.shelf(0).exists());
    assert_eq!(rig.call(&rig.owner, 0, store(0..1)).await, Ok(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_in_lanes_is_checked_and_committed_like_any_other() {
    let rig = Rig::start().await;
    rig.set_terms(append(0), 0, 0..2);
    let stranger = rig.call(&SecretKey::generate(), 0, StoreInLanes(store(0..2))).await;
    assert_eq!(stranger, Err(NodeError::Unauthorised));
    assert_eq!(rig.call(&rig.owner, 0, StoreInLanes(store(0..2))).await, Ok(()));
    assert_eq!(rig.commits(0, append(0)).len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_stores_make_the_same_commitment_and_fill_one_slot_even_across_a_restart() {
    let mut rig = Rig::start().await;
    rig.set_terms(append(0), 0, 0..1);
    let stores = (0..4).map(|_| rig.call(&rig.owner, 0, store(0..1)));
    assert_eq!(futures::future::join_all(stores).await, [Ok(()); 4]);
    rig.restart(0).await;
    assert_eq!(rig.call(&rig.owner, 0, store(0..1)).await, Ok(()));

    let commits = rig.commits(0, append(0));
    assert!(commits.len() >= 2 && commits.iter().all(|commit| *commit == commits[0]));
    let slot_bytes = Layout::new(SEGMENT_BYTES).unwrap().stored_bytes();
    assert_eq!(std::fs::read(rig.shelf(0)).unwrap().len(), slot_bytes);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_duplicate_joins_the_seal_and_both_end_when_the_ledger_refuses() {
    let rig = Rig::start().await;
    rig.edit_sector(|sector| sector.seal = seal::Params::new(SEGMENT_BYTES, 1024).unwrap());
    rig.set_terms(append(0), 0, 0..1);
    let idle = rig.room(0).await;
    let duplicate = async {
        until(async || rig.book().times_asked::<EndOf>() > 0).await;
        rig.call(&rig.owner, 0, store(0..1)).await
    };
    let refuse = async {
        until(async || rig.book().times_asked::<TermsOf>() > 1).await;
        assert!(rig.room(0).await.prompt_segments >= idle.prompt_segments - 1);
        rig.book().over.insert(append(0));
    };
    let (first, second, ()) = tokio::join!(rig.call(&rig.owner, 0, store(0..1)), duplicate, refuse);
    assert_eq!([first, second], [Err(NodeError::NotAdmitted); 2]);
    until(async || rig.room(0).await == idle).await;
    assert!(rig.book().actions.is_empty() && !rig.shelf(0).exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_ends_stores_that_came_together_and_frees_the_segments_that_wait() {
    let rig = Rig::start().await;
    rig.edit_sector(|sector| sector.seal = seal::Params::new(SEGMENT_BYTES, 1024).unwrap());
    rig.set_terms(append(0), 0, 0..4);
    let idle = rig.room(0).await;
    let stores = (0..2).map(|_| rig.call(&rig.owner, 0, store(0..4)));
    let refuse = async {
        until(async || rig.book().times_asked::<EndOf>() > 0).await;
        rig.book().over.insert(append(0));
    };
    let (replies, ()) = tokio::join!(futures::future::join_all(stores), refuse);
    assert_eq!(replies, [Err(NodeError::NotAdmitted); 2]);
    until(async || rig.room(0).await == idle).await;
    assert!(rig.book().actions.is_empty() && !rig.shelf(0).exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_sync_is_declined_and_never_committed() {
    let rig = Rig::start().await;
    std::os::unix::fs::symlink("/dev/null", rig.shelf(0)).unwrap();
    rig.set_terms(append(0), 0, 0..1);
    assert_eq!(rig.call(&rig.owner, 0, store(0..1)).await, Err(NodeError::Disk));
    assert!(rig.has_sent(0, Action::Decline(append(0))));
    until(async || rig.room(0).await.segments == 0).await;
    assert_eq!(rig.call(&rig.owner, 0, store(0..1)).await, Err(NodeError::Full));
    assert_eq!(rig.commits(0, append(0)), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_node_proves_at_once_but_takes_no_work_until_the_ledger_speaks() {
    let mut rig = Rig::with_data().await;
    rig.book().halted = true;
    rig.restart(0).await;
    assert!(rig.proves(0).await);
    assert_eq!(rig.room(0).await.segments, 0);
    assert_eq!(rig.call(&rig.owner, 0, store(3..4)).await, Err(NodeError::Busy));
    let unheld = ListRoots { replica: replica(9), segments: 1 };
    assert_eq!(rig.call(&rig.owner, 0, unheld).await, Err(NodeError::Busy));

    rig.book().halted = false;
    until(async || rig.call(&rig.owner, 0, unheld).await == Err(NodeError::NotFound)).await;
    rig.save(3..4).await;
}

/// Each takes one byte to send and 32 to hold, so one request could take 2 GB.
#[tokio::test(flavor = "multi_thread")]
async fn a_stranger_s_million_empty_segments_are_not_decoded() {
    let hollow = Store { segments: vec![Bytes::new(); 1 << 20], ..store(0..1) };
    let reply = Rig::start().await.try_call(&SecretKey::generate(), 0, hollow).await;
    assert_eq!(reply, Err(net::Refusal::Malformed.into()));
}
