//! A running verifier whose checkpoint has rotted under it gives no wrong data roots, and mends itself.

use std::fs;
use std::os::unix::fs::FileExt;

use futures::future::join_all;
use proof::DataRoot;
use protocol::calls::tails::DataRootsOf;
use protocol::{Profile, SectorId};
use rig::{Process, Rig, Setup, random_bytes, small_profile, wait_for, wait_for_some};
use verifier::state::Store;

use crate::backups::hurry_checkpoints;
use crate::damage::three_nodes;
use crate::verifiers::{assert_nobody_was_faulted, wait_until_it_answers};

const FILES: [&str; 2] = ["checkpoint.sqlite", "checkpoint.sqlite-wal"];
/// Where an SQLite file says how many of its pages are to be cached.
const CACHE_SIZE_OFFSET: u64 = 48;
const RELOADING: &str = "checking the checkpoint";

/// The first answer that is not "ask again".
async fn roots_from(rig: &Rig, verifier: &Process, sector: SectorId) -> Option<Vec<DataRoot>> {
    let network = rig.network();
    let committee = &network.genesis().committee;
    let peer = &committee.verifiers[committee.seat_of(&verifier.id).unwrap()].peer;
    let ask =
        async || network.client().call(peer, &DataRootsOf(sector), rig::PATIENCE).await.ok()?;
    wait_for_some("a sector's data roots", ask).await
}

/// So small a checkpoint would otherwise stay in SQLite's cache, which would hide any damage.
async fn restart_without_a_cache(rig: &Rig, verifier: &Process) {
    verifier.stop().await;
    drop(Store::open(&verifier.data_dir).unwrap());
    let file = fs::File::options().write(true).open(verifier.data_dir.join(FILES[0])).unwrap();
    file.write_all_at(&1u32.to_be_bytes(), CACHE_SIZE_OFFSET).unwrap();
    verifier.restart().await;
    wait_until_it_answers(rig, verifier).await;
}

fn rot(verifier: &Process, root: DataRoot) {
    for path in FILES.map(|name| verifier.data_dir.join(name)) {
        let file = fs::File::options().write(true).open(&path).unwrap();
        for at in memchr::memmem::find_iter(&fs::read(&path).unwrap(), &root.0) {
            file.write_all_at(&[root.0[0] ^ 1], at as u64).unwrap();
        }
    }
}

#[tokio::test]
async fn verifiers_mend_data_roots_that_rot_under_one_of_them_or_under_all() {
    let profile = Profile { sector_segments: 1, ..small_profile() };
    let (rig, bytes) = (Setup { profile, ..three_nodes() }.start().await, random_bytes(200_000));
    let (verifiers, receipt) = (rig.verifiers(), rig.save("file", &bytes).await);
    let sector = receipt.claim.placed_pieces().next().unwrap().proof.place.sector;
    rig.wait_until_tails_are_deleted().await;
    let roots = roots_from(&rig, &verifiers[0], sector).await.unwrap();
    hurry_checkpoints(&rig, |_| ()).await;
    let height = verifiers[0].metric("verifier_height").await;
    for verifier in &verifiers {
        let has_the_roots = async || verifier.metric("verifier_checkpoint_height").await > height;
        wait_for("a checkpoint", has_the_roots).await;
    }
    join_all(verifiers.iter().map(|it| restart_without_a_cache(&rig, it))).await;

    let pids = Vec::from_iter(verifiers.iter().map(Process::pid));
    for damaged in [&verifiers[..1], &verifiers[..]] {
        let reloads = || damaged.iter().map(|it| it.log().matches(RELOADING).count());
        let before = Vec::from_iter(reloads());
        join_all(damaged.iter().map(|it| it.while_frozen(|| rot(it, roots[0])))).await;
        for answer in join_all(damaged.iter().map(|it| roots_from(&rig, it, sector))).await {
            assert_eq!(answer.as_ref(), Some(&roots));
        }
        assert!(reloads().zip(before).all(|(now, before)| now > before), "no damage was found");
    }
    assert!(verifiers.iter().map(Process::pid).eq(pids), "a verifier has ended");
    rig.wait_for_gateway().await;
    rig.save("later", &random_bytes(1000)).await;
    assert_eq!(rig.read("file").await.unwrap(), bytes);
    assert_nobody_was_faulted(&rig).await;
}
