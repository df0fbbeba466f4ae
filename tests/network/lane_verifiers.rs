//! Receipts run ahead of the ledger, and stand whatever happens to the verifiers meanwhile.

use std::fs;
use std::path::PathBuf;

use bytes::Bytes;
use cheat::{Treachery, corrupt};
use futures::future::join_all;
use protocol::calls::lanes::{EndOfLane, LaneEnd, MaskBatch, StrandedAt};
use protocol::calls::question::{Locate, Now};
use protocol::calls::tails::BatchesOf;
use protocol::calls::witness::LogMark;
use protocol::{
    Action, Certified, Contents, LaneId, LaneTerms, Place, PlacedBatch, Profile, Signed,
};
use rig::{
    BUCKET, Cable, PATIENCE, Process, Rig, Setup, random_bytes, small_profile, wait_for,
    wait_for_some,
};

use crate::cheating_lanes::{is_locked, kept, signed_by_all};
use crate::cheating_nodes::assert_only_these_were_ever_faulted;
use crate::cheating_tails::{LONG_WINDOW_SLOTS, Scene, placed};
use crate::damage::three_nodes;
use crate::gateways::first_answer;
use crate::repair::network_file_through;
use crate::rollbacks::{marks_of, reboot_verifiers};
use crate::verifiers::wait_until_it_answers;

const JOURNAL: [&str; 2] = ["secrets/lanes.sqlite", "secrets/lanes.sqlite-wal"];

/// Saves a few files in a row, so that the last are ahead of the ledger.
async fn save_some(rig: &Rig, prefix: &str) -> Vec<(String, Bytes)> {
    let files = Vec::from_iter((0..4).map(|it| (format!("{prefix}-{it}"), random_bytes(1000))));
    wait_for("a bucket", async || rig.s3().ensure_bucket(BUCKET).await.is_ok()).await;
    for (key, bytes) in &files {
        wait_for("an upload", async || rig.s3().put(BUCKET, key, bytes.clone()).await.is_ok())
            .await;
    }
    files
}

async fn assert_a_rebuild_finds(rig: &Rig, files: &[(String, Bytes)]) {
    let gateway = &rig.gateways()[0];
    gateway.kill().await;
    gateway.empty_data_dir();
    gateway.restart().await;
    for (key, bytes) in files {
        assert!(first_answer(&rig.s3(), key).await.as_ref() == Some(bytes), "{key}");
    }
}

#[tokio::test]
async fn receipts_stand_when_every_verifier_is_killed_and_one_loses_its_journal() {
    let rig = three_nodes().start().await;
    let (verifiers, files) = (rig.verifiers(), save_some(&rig, "before").await);
    join_all(verifiers.iter().map(Process::kill)).await;
    fs::remove_file(verifiers[0].file(JOURNAL[0])).unwrap();
    join_all(verifiers.iter().map(Process::restart)).await;
    assert_a_rebuild_finds(&rig, &files).await;

    // It votes in later lanes, which now need it.
    wait_until_it_answers(&rig, &verifiers[0]).await;
    rig.wait_for_windows(1).await;
    verifiers[3].kill().await;
    save_some(&rig, "after").await;
}

#[tokio::test]
async fn a_verifier_whose_journal_alone_is_put_back_learns_that_from_a_witness() {
    let rig = three_nodes().start().await;
    let verifiers = rig.verifiers();
    let (victim, [journal, log]) = (&verifiers[0], JOURNAL.map(|it| verifiers[0].file(it)));
    // Every receipt now has the victim's share.
    verifiers[3].kill().await;
    let mut files = save_some(&rig, "before").await;
    let copy = || [&journal, &log].map(|path| (path, fs::read(path).unwrap()));
    let copies = victim.while_frozen(copy).await;
    files.extend(save_some(&rig, "after").await);

    victim.kill().await;
    copies.into_iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    join_all([victim, &verifiers[3]].map(Process::restart)).await;
    wait_for("it to notice", async || victim.log().contains("in lanes have been rolled back"))
        .await;
    assert_a_rebuild_finds(&rig, &files).await;
    assert!(verifiers[1..].iter().all(|it| !it.log().contains("in lanes have been rolled back")));
}

/// Its run goes on after such a snapshot, so the test signs the mark that it would have forgotten.
#[tokio::test]
async fn so_does_one_that_is_resumed_from_a_snapshot_with_its_memory() {
    let rig = three_nodes().start().await;
    let (network, files) = (rig.network(), save_some(&rig, "file").await);
    let marks = marks_of(&rig, &rig.gateways()[0]);
    let mark = marks.iter().find(|it| it.statement.writes > 0).unwrap();
    let (victim, genesis) = (rig.process(&mark.author), network.genesis());
    let key = daemon::load_key(&victim.config::<verifier::Config>().key_file).unwrap();
    let forgotten = LogMark { writes: mark.statement.writes + 1000, ..mark.statement };
    let sent = codec::encode(&vec![Signed::new(forgotten, &genesis.key, &key)]);
    let cookies = net::Cookies { sent, received: <_>::default() };
    let peer = &genesis.committee.verifiers[genesis.committee.seat_of(&victim.id).unwrap()].peer;
    let answer = network.client().with_cookies(cookies.into()).call(peer, &Now, PATIENCE).await;
    assert!(answer.is_err(), "it has not noticed its lost votes");
    let has_given_up = async || victim.log().contains("in lanes have been rolled back");
    wait_for("it to give up its journal", has_given_up).await;
    assert_a_rebuild_finds(&rig, &files).await;
}

/// The gateway is left paused.
async fn save_without_the_last_verifier_and_lose_a_holder() -> (Rig, Vec<(String, Bytes)>) {
    // So long that the dead node is not replaced, and no lane closes by itself.
    let profile = Profile { window_slots: 3000, ..small_profile() };
    let rig = Setup { profile, ..Setup::default() }.start().await;
    rig.verifiers()[3].kill().await;
    let files = save_some(&rig, "file").await;
    let receipt = rig.s3().receipt(BUCKET, &files[3].0).await.unwrap();
    rig.gateways()[0].pause();
    rig.holders(&receipt)[0].kill().await;
    (rig, files)
}

#[tokio::test]
async fn a_rebuild_finds_files_whose_signers_are_too_few_and_whose_seal_lacks_a_node() {
    let (rig, files) = save_without_the_last_verifier_and_lose_a_holder().await;
    let verifiers = rig.verifiers();
    verifiers[3].restart().await;
    wait_until_it_answers(&rig, &verifiers[3]).await;
    verifiers[0].kill().await;
    assert_a_rebuild_finds(&rig, &files).await;
}

#[tokio::test]
async fn a_rebuild_finds_files_whose_signer_has_lost_its_journal_and_whose_seal_lacks_a_node() {
    let (rig, files) = save_without_the_last_verifier_and_lose_a_holder().await;
    let verifiers = rig.verifiers();
    verifiers[0].kill().await;
    fs::remove_file(verifiers[0].file(JOURNAL[0])).unwrap();
    join_all([&verifiers[0], &verifiers[3]].map(Process::restart)).await;
    assert_a_rebuild_finds(&rig, &files).await;
}

type Copies = Vec<(PathBuf, Vec<u8>)>;

fn read(paths: impl Iterator<Item = PathBuf>) -> Copies {
    paths.map(|path| (path.clone(), fs::read(path).unwrap_or_default())).collect()
}

fn write(copies: Copies) {
    copies.into_iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
}

fn journals(verifiers: &[Process]) -> Copies {
    read(verifiers.iter().flat_map(|it| JOURNAL.map(|name| it.file(name).into())))
}

/// Gives the journals from before the files.
async fn save_after_copying_the_journals(rig: &Rig) -> (Copies, Vec<(String, Bytes)>) {
    let verifiers = rig.verifiers();
    join_all(verifiers.iter().map(Process::freeze)).await;
    let older = journals(&verifiers);
    verifiers.iter().for_each(Process::resume);
    (older, save_some(rig, "file").await)
}

/// Kills the witnesses, and then the verifiers once they have answered from later blocks.
async fn stop_beyond_every_mark(rig: &Rig) {
    let (witnesses, verifiers) = ([rig.nodes(), rig.gateways()], rig.verifiers());
    join_all(witnesses.iter().flatten().filter(|it| it.pid().is_some()).map(Process::kill)).await;
    for verifier in &verifiers {
        let height = || verifier.metric("verifier_confirmed_height");
        let witnessed = height().await;
        wait_for("later blocks", async || height().await > witnessed + 4.0).await;
    }
    join_all(verifiers.iter().map(Process::kill)).await;
}

#[tokio::test]
async fn verifiers_that_learn_of_their_old_journals_before_they_serve_again_go_on() {
    let rig = three_nodes().start().await;
    let (older, files) = save_after_copying_the_journals(&rig).await;
    stop_beyond_every_mark(&rig).await;
    write(older);
    let verifiers = rig.verifiers();
    join_all(verifiers.iter().chain(&rig.nodes()).map(Process::restart)).await;
    let have_noticed = async || {
        assert!(verifiers.iter().all(|it| it.pid().is_some()), "one took itself to be on a fork");
        verifiers.iter().filter(|it| it.log().contains("in lanes have been rolled back")).count()
            >= 3
    };
    wait_for("a quorum to give their journals up", have_noticed).await;
    rig.gateways()[0].restart().await;
    assert_a_rebuild_finds(&rig, &files).await;
}

#[tokio::test]
async fn verifiers_whose_ledger_has_gone_on_without_their_votes_stop_until_those_are_back() {
    let rig = three_nodes().start().await;
    let (verifiers, nodes, gateway) = (rig.verifiers(), rig.nodes(), &rig.gateways()[0]);
    let (older, files) = save_after_copying_the_journals(&rig).await;
    // The verifiers cannot tell, but no batch is lost if they close a lane now.
    let has_the_batch = async |sector, PlacedBatch { segment, batch }| {
        let found = rig.network().ask(&Locate(sector), PATIENCE).await.unwrap().unwrap();
        let listed = rig.network().ask(&BatchesOf { sector, segment }, PATIENCE).await.unwrap();
        found.sealed_segments > segment || listed.is_some_and(|it| it.batches.contains(&batch))
    };
    for (key, _) in &files {
        for Certified { statement, .. } in rig.s3().receipt(BUCKET, key).await.unwrap().certificates
        {
            if let Contents::Batch(placed) = statement.contents {
                wait_for("its batch", async || has_the_batch(statement.sector, placed).await).await;
            }
        }
    }
    stop_beyond_every_mark(&rig).await;
    let latest = journals(&verifiers);
    write(older);

    // They serve with those journals while no witness shows a mark.
    let hidden = read(nodes.iter().map(|it| it.data_dir.join("log-mark.json")));
    hidden.iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
    join_all(verifiers.iter().chain(&nodes).map(Process::restart)).await;
    join_all(verifiers.iter().map(|it| wait_until_it_answers(&rig, it))).await;
    stop_beyond_every_mark(&rig).await;
    write(hidden);
    reboot_verifiers(&rig);

    let marks = marks_of(&rig, gateway);
    join_all(verifiers.iter().chain([gateway]).map(Process::restart)).await;
    // They wait for a node, so they close no lane before they have seen the gateway's marks.
    for verifier in marks.iter().map(|mark| rig.process(&mark.author)) {
        wait_for("a mark", async || verifier.log().contains("a witness has shown a mark")).await;
    }
    join_all(nodes.iter().map(Process::restart)).await;
    let has_stopped =
        |it: &&Process| it.pid().is_none() && it.log().contains("lost votes in lanes");
    wait_for("a quorum to stop", async || verifiers.iter().filter(has_stopped).count() >= 3).await;

    join_all(verifiers.iter().filter(|it| it.pid().is_some()).map(Process::kill)).await;
    write(latest);
    join_all(verifiers.iter().map(Process::restart)).await;
    assert_a_rebuild_finds(&rig, &files).await;
}

async fn receipts_stand_against(treachery: Treachery) {
    let rig = three_nodes().start().await;
    let liar = &rig.verifiers()[0];
    corrupt(liar, treachery, &[]).await;
    let votes = async |kind| liar.metric(&format!(r#"lane_votes_total{{kind="{kind}"}}"#)).await;
    wait_for("a lie", async || liar.metric("lies_total").await > 0.0).await;
    let files = save_some(&rig, "file").await;
    // Taking the lease again freezes the lane.
    rig.gateways()[0].kill().await;
    rig.gateways()[0].restart().await;
    wait_for("a false tip", async || votes("tip").await > 0.0).await;
    rig.wait_for_gateway().await;
    rig.wait_until_sealed().await;
    for (key, bytes) in files {
        let receipt = rig.s3().receipt(BUCKET, &key).await.unwrap();
        assert!(rig.read_by_receipt(&receipt).await.unwrap() == bytes, "{key}");
    }
}

#[tokio::test]
async fn an_empty_tip_hides_no_receipt() {
    receipts_stand_against(Treachery::Bursts).await;
}

#[tokio::test]
async fn bad_shares_and_an_invented_tip_change_nothing() {
    receipts_stand_against(Treachery::Equivocates).await;
}

/// A new lane, and its first batch, which has a receipt.
async fn lane_with_a_receipt(scene: &Scene) -> (LaneTerms, MaskBatch) {
    let payer = &scene.payer;
    let terms = payer.open_lane(&scene.open().await, 0).await.unwrap();
    let first = payer.sign(&terms, None, 2);
    payer.send(&terms, &first).await.unwrap();
    assert!(payer.has_receipt(&first).await, "a lane's first batch got no receipt");
    (terms, first)
}

#[tokio::test]
async fn verifiers_that_are_all_killed_sign_the_same_receipt_again_and_no_fork() {
    assert_they_sign_the_same_receipt_again(|_| ()).await;
}

#[tokio::test]
async fn so_do_verifiers_that_are_all_rebooted() {
    assert_they_sign_the_same_receipt_again(reboot_verifiers).await;
}

async fn assert_they_sign_the_same_receipt_again(meanwhile: fn(&Rig)) {
    let scene = Scene::honest(LONG_WINDOW_SLOTS).await;
    let (payer, verifiers) = (&scene.payer, scene.rig.verifiers());
    let (terms, first) = lane_with_a_receipt(&scene).await;
    join_all(verifiers.iter().map(Process::kill)).await;
    meanwhile(&scene.rig);
    let commits = payer.send(&terms, &first).await.unwrap();
    join_all(verifiers.iter().map(Process::restart)).await;
    join_all(verifiers.iter().map(|it| wait_until_it_answers(&scene.rig, it))).await;
    let fork = payer.sign(&terms, None, 2);
    assert!(!is_locked(payer, &terms, &fork, signed_by_all(&scene, &fork, &commits)).await);
    let certify = || payer.network.certify_batch(terms.id.sector, placed(&first));
    certify().await.unwrap();
    // A handover can outlast the ledger's list of batches, and then the whole segment is certified.
    let end = async || payer.network.ask(&EndOfLane(terms.id), PATIENCE).await.ok();
    let handover = scene.rig.replace_verifier(&verifiers[0]);
    let (end, _) = tokio::join!(wait_for_some("the lane to close", end), handover);
    assert_eq!(end, kept(&[&first]));
    wait_for("a certificate after the handover", async || {
        certify().await.is_ok() || payer.network.certify(terms.id.sector, 1).await.is_ok()
    })
    .await;
}

#[tokio::test]
async fn a_lane_waits_for_a_verifier_that_is_cut_off_while_a_liar_withholds_its_tip() {
    let scene = Scene::honest(LONG_WINDOW_SLOTS).await;
    let (rig, network, verifiers) = (&scene.rig, &scene.payer.network, scene.rig.verifiers());
    corrupt(&verifiers[0], Treachery::WithholdsTips, &[]).await;
    let (terms, first) = lane_with_a_receipt(&scene).await;
    verifiers[1].pause();
    network.submit(Action::Freeze(terms.id)).await.unwrap();
    assert!(network.ask(&EndOfLane(terms.id), rig.profile().window()).await.is_err());
    verifiers[1].resume();
    assert_eq!(scene.payer.close_lane(terms.id).await, kept(&[&first]));
    rig.wait_until_sealed().await;
    rig.wait_for_windows(0).await;
    assert_only_these_were_ever_faulted(rig, &[]).await;
}

/// Destroys every journal. Meanwhile all of a lane's nodes get a second batch, and the first of them
/// gets a third. Returns the first two.
async fn strand(scene: &Scene, restarts_the_node: bool) -> (LaneTerms, [MaskBatch; 2]) {
    let (payer, verifiers) = (&scene.payer, scene.rig.verifiers());
    let (terms, first) = lane_with_a_receipt(scene).await;
    join_all(verifiers.iter().map(Process::kill)).await;
    let second = payer.sign(&terms, Some(&first), 2);
    payer.send(&terms, &second).await.unwrap();
    payer.send_to(&terms, 0, &payer.sign(&terms, Some(&second), 2)).await.unwrap();
    verifiers.iter().for_each(|it| fs::remove_file(it.file(JOURNAL[0])).unwrap());
    let node = restarts_the_node.then(|| scene.rig.process(&terms.nodes[0].peer.key));
    join_all(node.iter().map(Process::kill)).await;
    join_all(verifiers.iter().chain(&node).map(Process::restart)).await;
    (terms, [first, second])
}

#[tokio::test]
async fn a_lane_closes_and_is_certified_again_when_every_journal_is_lost() {
    let scene = Scene::honest(LONG_WINDOW_SLOTS).await;
    let (terms, batches) = strand(&scene, false).await;
    assert_eq!(scene.payer.close_lane(terms.id).await, kept(&batches.each_ref()));
    scene.rig.wait_until_sealed().await;
    for batch in &batches {
        scene.payer.network.certify_batch(terms.id.sector, placed(batch)).await.unwrap();
    }
    scene.rig.wait_for_windows(0).await;
    assert_only_these_were_ever_faulted(&scene.rig, &[]).await;
}

#[tokio::test]
async fn a_disputed_lane_holds_up_no_handover_and_the_treasury_closes_it() {
    let scene = Scene::honest(LONG_WINDOW_SLOTS).await;
    let (rig, (terms, batches)) = (&scene.rig, strand(&scene, true).await);
    let has_listed = |node: &Process| node.log().contains("a lane is stranded");
    wait_for("the nodes' lists", async || rig.nodes().iter().all(has_listed)).await;
    rig.replace_verifier(&rig.verifiers()[0]).await;
    assert!(scene.payer.network.ask(&StrandedAt(terms.id), PATIENCE).await.unwrap().is_some());
    rig.cli(["treasury", "close-lane", &terms.id.sector.to_string()]).await.ok();
    assert_eq!(scene.payer.close_lane(terms.id).await, kept(&batches.each_ref()));
}

#[tokio::test]
async fn the_treasury_s_close_keeps_a_file_that_only_its_gateway_and_an_absent_node_know_of() {
    let rig = Setup::default().start().await;
    let (verifiers, files) = (rig.verifiers(), save_some(&rig, "file").await);
    let (key, bytes) = &files[3];
    let receipt = rig.s3().receipt(BUCKET, key).await.unwrap();
    let (nodes, Place { sector, index: segment, .. }) =
        (rig.holders(&receipt), receipt.claim.record.place);
    join_all(verifiers.iter().chain(&nodes).map(Process::kill)).await;
    verifiers.iter().for_each(|it| fs::remove_file(it.file(JOURNAL[0])).unwrap());
    nodes[..2].iter().for_each(Process::empty_data_dir);
    join_all(verifiers.iter().chain(&nodes[..2]).map(Process::restart)).await;

    let lane = LaneId { sector, segment };
    let end = wait_for_some("the lane to close", async || {
        _ = rig.cli(["treasury", "close-lane", &sector.to_string()]).await;
        rig.network().ask(&EndOfLane(lane), rig.profile().slot()).await.ok()
    });
    let has_it = |it: &proof::Batch| it.hash == receipt.claim.record.batch;
    let is_kept = matches!(end.await, LaneEnd::Kept(batches) if batches.iter().any(has_it));
    assert!(is_kept, "a batch that has a receipt was dropped");
    nodes[2].restart().await;
    wait_for("a read", async || rig.read(key).await.is_ok_and(|read| read == bytes)).await;
}

#[tokio::test]
async fn receipts_stand_when_one_verifier_is_gone_for_good_and_another_loses_its_journal() {
    let rig = three_nodes().start().await;
    let (verifiers, files) = (rig.verifiers(), save_some(&rig, "before").await);
    join_all(verifiers[..2].iter().map(Process::kill)).await;
    fs::remove_file(verifiers[0].file(JOURNAL[0])).unwrap();
    verifiers[0].restart().await;
    wait_until_it_answers(&rig, &verifiers[0]).await;
    rig.replace_verifier(&verifiers[1]).await;
    assert_a_rebuild_finds(&rig, &files).await;
    save_some(&rig, "after").await;
}

#[tokio::test]
async fn a_lane_keeps_its_batch_when_one_verifier_is_gone_for_good_and_another_loses_its_journal() {
    let scene = Scene::honest(LONG_WINDOW_SLOTS).await;
    let (rig, verifiers) = (&scene.rig, scene.rig.verifiers());
    let (terms, first) = lane_with_a_receipt(&scene).await;
    join_all(verifiers[..2].iter().map(Process::kill)).await;
    fs::remove_file(verifiers[0].file(JOURNAL[0])).unwrap();
    verifiers[0].restart().await;
    wait_until_it_answers(rig, &verifiers[0]).await;
    // The ledger may have forgotten the list by the end of the handover.
    let (end, _) =
        tokio::join!(scene.payer.close_lane(terms.id), rig.replace_verifier(&verifiers[1]));
    assert_eq!(end, kept(&[&first]));
    let sector = scene.payer.locate(terms.id.sector).await.unwrap();
    scene.keeps(&sector, placed(&first), &first.bytes).await;
    lane_with_a_receipt(&scene).await;
}

#[tokio::test]
async fn nodes_that_cannot_dial_any_verifier_take_batches_in_new_lanes_and_seal_them() {
    let (rig, cable) = (three_nodes().start().await, Cable::default());
    let network_file = network_file_through(&cable, &rig).await;
    for node in rig.nodes() {
        node.reconfigure(|it: &mut node::Config| it.network_file.clone_from(&network_file)).await;
    }
    save_some(&rig, "before").await;
    cable.cut();
    let bytes = random_bytes(20 * rig.profile().segment_bytes());
    rig.s3().put(BUCKET, "after", bytes.clone()).await.unwrap();
    rig.wait_until_sealed().await;
    assert!(rig.read("after").await.unwrap() == bytes);
}
