//! Masking, sealing and deleting a tail, under a ledger that may be wrong.

use deleting::AUDITS;
use proof::{Batch, CHUNK_BYTES, PageRoots, Tie};
use protocol::calls::directory::FindReplicas;
use protocol::calls::lanes::ExpectLane;
use protocol::calls::question::{FateOf, Redeemable, RedeemableBy, RosterOf};

use super::*;

fn pages(fill: u8, count: usize) -> Bytes {
    vec![fill; count * PAGE_BYTES].into()
}

/// How many segments of replica 0 are in their term, by the contents of a node's `retention-1`.
fn noted_segments(file: &[u8]) -> Option<u32> {
    type Note = (Option<(u32, Window, u64)>, Option<(u64, u32, u32)>);
    let notes: std::collections::BTreeMap<ReplicaId, Note> = codec::decode(file.get(32..)?).ok()?;
    Some(notes.get(&replica(0))?.0?.0)
}

impl Rig {
    /// Segment 0 is filling, and node 0 has noted that it has two saved batches.
    pub(crate) async fn with_tail() -> (Self, [Masked; 2]) {
        let rig = Self::start().await;
        let first = rig.mask(0, first_batch(0, pages(1, 2))).await.unwrap();
        let next = Upload { first_page: 2, ..first_batch(0, pages(2, 1)) };
        let batches = [first, rig.mask(0, next).await.unwrap()];
        for masked in &batches {
            assert!(rig.proves_masked(masked).await);
        }
        rig.edit_sector(|sector| {
            sector.segments = 1;
            sector.seats.iter_mut().for_each(|seat| seat.unsealed = 1);
        });
        rig.list(0, &batches, Stage::Filling);
        let notes = rig.nodes[0].config.data_dir.join("retention-1");
        // An audit may write a note with no segments before the node has seen the tail.
        until(async || std::fs::read(&notes).is_ok_and(|it| noted_segments(&it) == Some(1))).await;
        let vitals = async || rig.call(&rig.nodes[0].key, 0, GetVitals).await;
        until(async || vitals().await.tails.filling_segments == 1).await;
        (rig, batches)
    }

    pub(crate) async fn proves_masked(&self, masked: &Masked) -> bool {
        let pages = masked.placed.batch.pages;
        let leaf = Layout::PAGE.leaves(pages) - 1;
        let targets = vec![Target::masked(masked.replica, masked.placed, masked.pad, leaf)];
        let challenge = Challenge { round: RoundId(rand::random()), targets };
        let opening = self.call(&self.verifier, 0, challenge).await.openings.remove(0);
        opening
            .map(|it| {
                it.without_tie(pages)
                    .verify(&masked.commitment, &Layout::PAGE, pages, leaf)
                    .unwrap()
            })
            .is_some()
    }

    pub(crate) async fn read_batch(
        &self,
        caller: &SecretKey,
        Masked { placed, .. }: &Masked,
        grant: Option<Signed<Grant>>,
    ) -> Result<(), NodeError> {
        let PlacedBatch { segment, batch } = *placed;
        let call = Read { replica: replica(0), segment, batch: Some(batch), chunks: 1..3, grant };
        let Chunks { bytes, proof } = self.call(caller, 0, call).await?;
        proof.verify(&batch.hash, batch.size_bytes(), 1..3, &bytes).unwrap();
        Ok(())
    }

    pub(crate) async fn read_segment(&self, caller: &SecretKey) -> Result<Bytes, NodeError> {
        let chunks = 0..(SEGMENT_BYTES / CHUNK_BYTES) as u32;
        let call = Read { replica: replica(0), segment: 0, batch: None, chunks, grant: None };
        Ok(self.call(caller, 0, call).await?.bytes)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_of_a_masked_batch_needs_and_checks_only_its_own_pages() {
    let rig = Rig::start().await;
    let masked = rig.mask(0, first_batch(0, pages(1, 2))).await.unwrap();
    assert!(rig.proves_masked(&masked).await);
    for file in std::fs::read_dir(rig.nodes[0].config.data_dir.join("tails-1")).unwrap() {
        let file = std::fs::File::options().write(true).open(file.unwrap().path()).unwrap();
        if let Some(offset) = file.metadata().unwrap().len().checked_sub(32) {
            std::os::unix::fs::FileExt::write_all_at(&file, &[0; 32], offset).unwrap();
        }
    }
    assert_eq!(rig.read_batch(&rig.verifier, &masked, None).await, Ok(()));
    let batch = Some(masked.placed.batch);
    let damaged = Read { replica: replica(0), segment: 0, batch, chunks: 3..5, grant: None };
    assert_eq!(rig.call(&rig.verifier, 0, damaged).await.err(), Some(NodeError::Disk));
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_owner_is_signed_for_and_verifiers_get_what_the_signature_commits_to() {
    let rig = Rig::start().await;
    rig.open_lane(0, 0);
    let stranger = rig.call(&SecretKey::generate(), 0, rig.sign(first_batch(0, pages(1, 2)))).await;
    assert_eq!(stranger.unwrap_err(), NodeError::Unauthorised);
    assert_eq!(rig.mask(0, first_batch(0, vec![0; 100].into())).await, Err(NodeError::Invalid));

    for first_page in [0, 2] {
        let plaintext = pages(first_page as u8, 2);
        let upload = Upload { first_page, ..first_batch(0, plaintext.clone()) };
        let masked @ Masked { replica, placed, pad, .. } = rig.mask(0, upload).await.unwrap();
        assert!(rig.proves_masked(&masked).await);
        let mask = pad.mask(&rig.genesis.key, &rig.nodes[0].peer.key, replica, &placed);
        let pad_bytes = rig.call(&rig.verifier, 0, FetchPad(pad)).await.unwrap();
        let mut bytes = plaintext.to_vec();
        mask.apply(&pad_bytes[placed.batch.bytes()], &mut bytes).unwrap();
        assert_eq!(PageRoots::of(&bytes).commitment(), masked.commitment);

        let (tie, layout) =
            (Tie { mask, pad_root: DataRoot::of(&pad_bytes) }, Layout::new(SEGMENT_BYTES).unwrap());
        let targets =
            (0..Layout::PAGE.leaves(2)).map(|it| Target::masked(replica, placed, pad, it));
        let challenge = Challenge { round: RoundId(1), targets: targets.collect() };
        for (leaf, opening) in (0..).zip(rig.call(&rig.verifier, 0, challenge).await.openings) {
            tie.verify(&opening.unwrap(), &masked.commitment, &layout, leaf).unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn masking_and_reading_go_on_while_the_ledger_is_halted() {
    let (rig, batches) = Rig::with_tail().await;
    rig.open_lane(0, 1);
    rig.call(&rig.owner, 0, ExpectLane(owner::lane(1))).await.unwrap();
    rig.book().halted = true;
    let masked = rig.mask(0, first_batch(1, pages(3, 8))).await.unwrap();
    assert_eq!(masked.placed.batch, Batch::full(SEGMENT_BYTES, DataRoot::of(&pages(3, 8))));
    rig.read_batch(&rig.owner, &batches[1], None).await.unwrap();
    assert!(data_root(&batches).matches(&rig.read_segment(&rig.verifier).await.unwrap()));
}

#[tokio::test(flavor = "multi_thread")]
async fn masked_pages_go_only_once_they_are_sealed_and_unlisted_and_a_grant_reads_both_forms() {
    let (mut rig, batches) = Rig::with_tail().await;
    let guest = SecretKey::generate();
    let grant = Grant { batch: batches[1].placed.batch.hash, chunks: 1..3 };
    let grant = Some(Signed::new(grant, &rig.genesis.key, &rig.owner));
    let check_reads = async |rig: &Rig| {
        assert_eq!(rig.read_batch(&guest, &batches[1], grant.clone()).await, Ok(()));
        let other = rig.read_batch(&guest, &batches[0], grant.clone()).await;
        assert_eq!(other, Err(NodeError::Unauthorised));
        assert!(data_root(&batches).matches(&rig.read_segment(&rig.verifier).await.unwrap()));
    };
    check_reads(&rig).await;

    rig.complete(0, &batches).await;
    rig.list(0, &batches, Stage::Committed);
    rig.restart(0).await;
    rig.wait_for_calls::<RosterOf>(12).await;
    assert!(rig.proves_masked(&batches[0]).await);
    // A failed check makes the segment complete again.
    rig.complete(0, &batches).await;

    rig.edit_tails(0, |tails| tails.segments.clear());
    until(async || rig.masked_pages(0).await == 0).await;
    check_reads(&rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_forgets_or_releases_a_tail_cannot_destroy_it_within_its_term() {
    let (mut rig, batches) = Rig::with_tail().await;
    rig.edit_tails(0, |tails| tails.segments.clear());
    rig.book().batches.clear();
    rig.book().ticks_passed = 1000;
    rig.release_everything_in(1);
    rig.restart(0).await;
    rig.wait_for_calls::<FateOf>(AUDITS / 4).await;
    assert_eq!(rig.trash(0).await.in_term_segments, 1);
    assert_eq!(rig.call(&rig.owner, 0, FindReplicas(SECTOR)).await.numbers.0, [0]);
    for masked in &batches {
        rig.read_batch(&rig.owner, masked, None).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forked_ledger_that_asks_for_a_shorter_seal_gets_none_and_no_batch_is_lost() {
    let (rig, batches) = Rig::with_tail().await;
    rig.complete(0, &batches).await;
    rig.edit_tails(0, |tails| tails.segments.clear());
    until(async || rig.masked_pages(0).await == 0).await;

    rig.list(0, &batches[..1], Stage::Complete(data_root(&batches[..1])));
    rig.wait_for_calls::<RosterOf>(AUDITS).await;
    let list = ListHeldRoots { replica: replica(0) };
    assert_eq!(rig.call(&rig.owner, 0, list).await[0], Some(data_root(&batches)));
    assert!(rig.seal_commits(0, 0).iter().all(|&root| root == rig.seal_commits(0, 0)[0]));
    for masked in &batches {
        rig.read_batch(&rig.owner, masked, None).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn saved_batches_that_a_forked_ledger_leaves_out_of_the_seal_outlast_the_trash_period() {
    let (rig, batches) = Rig::with_tail().await;
    rig.wait_for_calls::<RosterOf>(AUDITS).await;
    rig.complete(0, &batches[..1]).await;
    rig.edit_tails(0, |tails| tails.segments.clear());
    until(async || rig.masked_pages(0).await == 1).await;
    rig.wait_for_calls::<RosterOf>(AUDITS).await;
    for masked in &batches {
        rig.read_batch(&rig.owner, masked, None).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_lane_is_begun_while_a_seal_needs_the_cores_to_be_in_time() {
    let (rig, batches) = Rig::with_tail().await;
    assert!(!rig.is_too_busy_for(1).await);
    // This takes a few seconds, and is wanted in one.
    let seal = seal::Params::new(SEGMENT_BYTES, 1024).unwrap();
    let due = ledger::NOW.after(2 + 1000 / rig.genesis.profile.slot_ms);
    let tail = rig.tail(&batches, Stage::Complete(data_root(&batches)));
    rig.edit_tails(0, |tails| tails.segments = vec![TailSegment { seal, due, ..tail }]);
    until(async || rig.is_too_busy_for(1).await).await;
    until(async || rig.mask(0, first_batch(1, pages(3, 1))).await.is_ok()).await;
}

/// A liar can keep one honest verifier believing that it is level, and the two of them are f+1.
#[tokio::test(flavor = "multi_thread")]
async fn a_liar_and_a_verifier_that_is_cut_off_cannot_take_a_node_back_to_an_old_list() {
    let rig = Rig::with_verifiers(4).await;
    let masked = rig.mask(0, first_batch(0, pages(1, 2))).await.unwrap();
    rig.book().freeze_two_verifiers();
    rig.complete(0, &[masked]).await;
    rig.list(0, &[masked], Stage::Committed);
    // Long enough for the node to have asked twice whether the ledger has gone back in time.
    let watched_until = std::time::Instant::now() + Duration::from_secs(25);
    while std::time::Instant::now() < watched_until {
        let tails = rig.call(&rig.nodes[0].key, 0, GetVitals).await.tails;
        assert_eq!(tails.complete_segments + tails.committed_segments, 1, "it forgot its tail");
        sleep(Duration::from_millis(10)).await;
    }
    assert!(rig.proves_masked(&masked).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_follows_a_ledger_that_has_really_gone_back_to_an_old_list() {
    let (rig, _) = Rig::with_tail().await;
    rig.edit_tails(0, |tails| {
        tails.version = 0;
        tails.segments.clear();
    });
    let vitals = async || rig.call(&rig.nodes[0].key, 0, GetVitals).await;
    until(async || vitals().await.tails.filling_segments == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sending_a_batch_again_costs_no_write() {
    let rig = Rig::start().await;
    let send = async || rig.mask(0, first_batch(0, pages(1, 2))).await.unwrap();
    let masked = send().await;
    let files = std::fs::read_dir(rig.nodes[0].config.data_dir.join("tails-1")).unwrap();
    let file = files.flatten().find(|it| it.metadata().unwrap().len() > 0).unwrap().path();
    let modified = || file.metadata().unwrap().modified().unwrap();
    let written = modified();
    sleep(Duration::from_millis(20)).await;
    assert_eq!((send().await.commitment, modified()), (masked.commitment, written));
}

#[tokio::test(flavor = "multi_thread")]
async fn batches_that_no_lane_keeps_cannot_take_the_room_that_a_seal_needs() {
    let (rig, batches) = Rig::with_tail().await;
    let capacity_pages = rig.nodes[0].config.capacity_bytes / PAGE_BYTES as u64;
    for segment in 1.. {
        rig.edit_tails(0, |tails| tails.segments.truncate(1));
        if rig.mask(0, full_batch(segment)).await == Err(NodeError::Full) {
            break;
        }
        assert!(rig.masked_pages(0).await < capacity_pages, "the disk is full");
    }
    rig.complete(0, &batches).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peer_is_served_a_segment_of_its_own_tail_only_once_it_is_faulty() {
    let (rig, batches) = Rig::with_tail().await;
    let peer = &rig.nodes[1].key;
    assert_eq!(rig.read_batch(peer, &batches[0], None).await, Err(NodeError::Unauthorised));
    rig.complete(0, &batches).await;
    assert_eq!(rig.read_segment(peer).await, Err(NodeError::Unauthorised));
    rig.edit_sector(|sector| sector.seats[1].passing = false);
    assert!(rig.read_segment(peer).await.is_ok());
    rig.edit_sector(|sector| sector.seats[1].passing = true);
    assert_eq!(rig.read_segment(peer).await, Err(NodeError::Unauthorised));
}

#[tokio::test(flavor = "multi_thread")]
async fn pads_are_replaced_after_a_change_of_seal() {
    let rig = Rig::start().await;
    let seal = seal::Params::new(SEGMENT_BYTES, 2).unwrap();
    rig.edit_tails(0, |tails| tails.seal = Some(seal));
    let folder = rig.nodes[0].config.data_dir.join("pads-1");
    until(async || {
        let pads = rig.edit_tails(0, |tails| tails.pads.clone());
        pads.iter().map(|pad| pad.seal).eq([seal; PADS as usize])
            && std::fs::read_dir(&folder).unwrap().count() == PADS as usize
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_was_all_tail_on_a_vanished_disk_is_never_given_up() {
    let (rig, _) = Rig::with_tail().await;
    rig.edit_sector(|sector| sector.seats[1].passing = false);
    std::fs::rename(&rig.nodes[0].config.data_dir, rig.folder.path().join("loose")).unwrap();
    let give_up = || Action::GiveUp(vec![replica(0)]);
    rig.wait_for_calls::<RosterOf>(AUDITS / 2).await;
    assert!(!rig.has_sent(0, give_up()));
    rig.edit_sector(|sector| sector.seats[1].passing = true);
    rig.wait_for_calls::<RosterOf>(AUDITS / 2).await;
    assert!(!rig.has_sent(0, give_up()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tail_is_not_offered_for_redemption_until_its_disk_is_back() {
    let (rig, _) = Rig::with_tail().await;
    let (folder, loose) = (&rig.nodes[0].config.data_dir, rig.folder.path().join("loose"));
    std::fs::rename(folder, &loose).unwrap();
    rig.book().redeemable =
        vec![Redeemable { replica: replica(0), segments: 1, sealed_segments: 0 }];
    rig.wait_for_calls::<RedeemableBy>(32).await;
    let has_offered = || rig.has_sent(0, Action::Redeem(vec![replica(0)]));
    assert!(!has_offered(), "it offered a copy that it cannot show");
    std::fs::rename(loose, folder).unwrap();
    until(async || has_offered()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_masked_tail_is_not_offered_for_redemption_in_place_of_a_seal() {
    let (rig, _) = Rig::with_tail().await;
    let copy = Redeemable { replica: replica(0), segments: 1, sealed_segments: 1 };
    rig.book().redeemable = vec![copy];
    rig.wait_for_calls::<RedeemableBy>(32).await;
    let has_offered = || rig.has_sent(0, Action::Redeem(vec![replica(0)]));
    assert!(!has_offered(), "it offered a copy whose seal it cannot show");
    rig.book().redeemable = vec![Redeemable { sealed_segments: 0, ..copy }];
    until(async || has_offered()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_tail_of_a_replaced_replica_does_not_count_against_the_ration() {
    let (mut rig, _) = Rig::with_tail().await;
    // It may then owe one seal.
    rig.nodes[0].config.seal_cores = 0.0001.try_into().ok();
    rig.restart(0).await;
    let vitals = async || rig.call(&rig.nodes[0].key, 0, GetVitals).await.tails;
    until(async || matches!(vitals().await, it if (it.pad_ration, it.filling_segments) == (1, 1)))
        .await;
    assert_eq!(rig.free_pads(0).await, 0);
    rig.edit_sector(|sector| {
        sector.seats[0].replica = replica(3);
        sector.seats[0].node = rig.nodes[3].peer.clone();
    });
    until(async || rig.free_pads(0).await == 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_segment_counts_against_the_ration_until_it_is_sealed_and_not_until_it_is_checked() {
    let (mut rig, batches) = Rig::with_tail().await;
    // It may then owe one seal.
    rig.nodes[0].config.seal_cores = 0.0001.try_into().ok();
    rig.restart(0).await;
    let vitals = async || rig.call(&rig.nodes[0].key, 0, GetVitals).await.tails;
    until(async || matches!(vitals().await, it if (it.pad_ration, it.filling_segments) == (1, 1)))
        .await;
    let another = async || rig.mask(0, first_batch(1, pages(3, 1))).await.map(drop);
    assert_eq!(another().await, Err(NodeError::NoPad));

    rig.complete(0, &batches).await;
    rig.list(0, &batches, Stage::Committed);
    until(async || vitals().await.committed_segments == 1).await;
    assert_eq!(another().await, Ok(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_masked_segment_is_served_whole_although_the_ledger_forgot_its_batches_before_the_node_saw_them()
 {
    let (mut rig, [first, second]) = Rig::with_tail().await;
    let upload = |first_page| Upload { first_page, ..first_batch(0, pages(first_page as u8, 1)) };
    let unmarked = rig.mask(0, upload(3)).await.unwrap();
    let _unsaved = rig.mask(0, upload(4)).await.unwrap();
    rig.stop_and_wait(0).await;
    let root = data_root(&[first, second, unmarked]);
    rig.edit_tails(0, |tails| tails.segments.clear());
    rig.book().batches.clear();
    rig.book().data_roots = Some(vec![root]);
    rig.restart(0).await;
    assert!(root.matches(&rig.read_segment(&rig.verifier).await.unwrap()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_filling_segment_s_lane_is_closed_before_its_damage_is_reported() {
    let (rig, [first, _]) = Rig::with_tail().await;
    let tails = rig.nodes[0].config.data_dir.join("tails-1");
    std::fs::rename(tails, rig.folder.path().join("lost")).unwrap();
    assert!(!rig.proves_masked(&first).await);
    let report = Action::ReportDamage { replica: replica(0), segments: SegmentSet::only(0) };
    until(async || rig.has_sent(0, report.clone())).await;
    let book = rig.book();
    let mut earlier = book.actions.iter().take_while(|(_, action)| *action != report);
    assert!(
        earlier.any(|(_, it)| *it == Action::Freeze(owner::lane(0))),
        "the lane was still open"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sound_masked_batch_is_proved_although_its_pad_has_just_rotted() {
    let (rig, [first, _]) = Rig::with_tail().await;
    let pads = std::fs::read_dir(rig.nodes[0].config.data_dir.join("pads-1")).unwrap();
    let name = format!("pad-{}-", first.pad);
    let is_lent = |it: &std::fs::DirEntry| it.file_name().to_string_lossy().starts_with(&name);
    let pad = pads.flatten().find(is_lent).unwrap().path();
    // The scrubber may get there first once, but not every time.
    for _ in 0..8 {
        std::fs::write(&pad, []).unwrap();
        assert!(rig.proves_masked(&first).await, "the pad's rot cost an opening");
    }
}
