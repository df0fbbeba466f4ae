//! Unsealed copies serve labs' ordinary reads, and nothing else.

use std::fs;

use proof::Batch;

use super::*;

/// The segment whose copy node 0 keeps. [`Rig::rot`] damages the one before it.
const KEPT: u32 = 2;
const ROTTEN: u32 = 1;

fn copies(rig: &Rig, node: usize) -> Vec<PathBuf> {
    let files = fs::read_dir(rig.nodes[node].config.data_dir.join("unsealed-1"));
    let paths = files.into_iter().flatten().flatten().map(|it| it.path());
    paths.filter(|it| it.to_string_lossy().contains("/copy-")).collect()
}

fn read_of(node: usize, segment: u32) -> Read {
    let batch = Some(Batch::full(SEGMENT_BYTES, roots(3)[segment as usize]));
    Read { replica: replica(node), segment, batch, chunks: 5..9, grant: None }
}

async fn lab_read(
    rig: &Rig,
    caller: &SecretKey,
    (node, segment): (usize, u32),
    may_be_unsealed: bool,
) -> Result<(), NodeError> {
    let call = LabRead { read: read_of(node, segment), is_patient: true, may_be_unsealed };
    let Chunks { bytes, proof } = rig.call(caller, node, call).await?;
    proof.verify(&roots(3)[segment as usize], SEGMENT_BYTES, 5..9, &bytes).unwrap();
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sound_copy_of_a_rotten_seal_serves_only_a_lab_that_allows_it() {
    let rig = Rig::with_data().await;
    assert!((0..3).all(|node| copies(&rig, node).len() == 1), "one holder keeps each segment");
    let node = SECTOR.unsealed_seat(ROTTEN);
    rig.book().halted = true;
    rig.rot(node);

    let (place, damaged) = ((node, ROTTEN), Err(NodeError::Disk));
    assert_eq!(lab_read(&rig, &rig.owner, place, true).await, Ok(()));
    assert_eq!(lab_read(&rig, &rig.owner, place, false).await, damaged);
    assert_eq!(lab_read(&rig, &rig.verifier, place, true).await, damaged);
    for caller in [&rig.owner, &rig.verifier] {
        assert_eq!(rig.call(caller, node, read_of(node, ROTTEN)).await.map(drop), damaged);
    }
    assert!(!rig.proves(node).await);
    let stranger = lab_read(&rig, &SecretKey::generate(), place, true).await;
    assert!(stranger.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_torn_copy_makes_no_liar_and_is_written_again() {
    let rig = Rig::with_data().await;
    let path = &copies(&rig, 0)[0];
    let sound = fs::read(path).unwrap();
    let mut torn = sound.clone();
    torn[2 * PAGE_BYTES..].fill(0);
    fs::write(path, torn).unwrap();
    until(async || {
        assert_eq!(lab_read(&rig, &rig.owner, (0, KEPT), true).await, Ok(()));
        fs::read(path).is_ok_and(|it| it == sound)
    })
    .await;
    assert!(rig.proves(0).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_goes_when_its_replica_goes() {
    let rig = Rig::saved_until(0).await;
    assert!((0..3).all(|node| copies(&rig, node).len() == 1));
    rig.release_everything_in(1);
    until(async || (0..3).all(|node| copies(&rig, node).is_empty())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_node_gives_the_room_of_its_copy_to_a_repair() {
    let mut rig = Rig::with_data().await;
    let slot_bytes = Layout::new(SEGMENT_BYTES).unwrap().stored_bytes() as u64;
    // Its pads, its replica, and room for exactly one more.
    rig.nodes[0].config.capacity_bytes = u64::from(3 * PADS + 3 + 3) * slot_bytes;
    rig.restart(0).await;
    rig.wait_for_calls::<protocol::calls::question::RosterOf>(8).await;
    assert_eq!(copies(&rig, 0).len(), 1);

    rig.assign_repair(3);
    rig.book().terms.last_mut().unwrap().0 = rig.nodes[0].peer.key;
    until(async || !rig.commits(0, replica(3)).is_empty()).await;
    assert!(copies(&rig, 0).is_empty() && rig.proves(0).await);
}
