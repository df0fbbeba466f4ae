//! Damage to each kind of file that a node has, when no other node is left.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use proof::CHUNK_BYTES;
use protocol::calls::question::{Role, RosterOf};

use super::deleting::AUDITS;
use super::*;

/// A lone node with three sealed segments, and a fourth that is still masked.
struct Survivor {
    rig: Rig,
    tail: Masked,
}

impl Survivor {
    async fn stopped() -> Self {
        let rig = Rig::saved_until(99_000).await;
        let tail = rig.mask(0, full_batch(3)).await.unwrap();
        assert!(rig.proves_masked(&tail).await);
        rig.list(0, &[tail], Stage::Filling);
        let mut survivor = Self { rig, tail };
        until(async || survivor.batch_file().with_extension("saved").exists()).await;
        for node in 0..4 {
            survivor.rig.stop_and_wait(node).await;
        }
        survivor
    }

    fn file(&self, name: &str) -> PathBuf {
        self.rig.nodes[0].config.data_dir.join(name)
    }

    fn batch_file(&self) -> PathBuf {
        let files = fs::read_dir(self.file("tails-1")).unwrap().flatten();
        files.max_by_key(|it| it.metadata().map_or(0, |it| it.len())).unwrap().path()
    }

    fn pad_file(&self) -> PathBuf {
        let name = format!("pad-{}-", self.tail.pad);
        let mut files = fs::read_dir(self.file("pads-1")).unwrap().flatten();
        files.find(|it| it.file_name().to_string_lossy().starts_with(&name)).unwrap().path()
    }

    async fn serves(&self, segment: u32) -> bool {
        let chunks = 0..(SEGMENT_BYTES / CHUNK_BYTES) as u32;
        let batch = (segment == 3).then_some(self.tail.placed.batch);
        let read = Read { replica: replica(0), segment, batch, chunks, grant: None };
        let reply = self.rig.call(&self.rig.owner, 0, read).await;
        reply.is_ok_and(|chunks| chunks.bytes == plaintext(segment))
    }

    async fn serves_everything(&self) -> bool {
        let served = join_all((0..4).map(|segment| self.serves(segment))).await;
        served.into_iter().all(|is_served| is_served) && self.rig.holds(0, 3).await
    }
}

fn flip_bit(file: &Path, offset: usize) {
    let mut bytes = fs::read(file).unwrap();
    bytes[offset] ^= 0x80;
    fs::write(file, bytes).unwrap();
}

fn size_bytes(file: &Path) -> usize {
    fs::metadata(file).unwrap().len() as usize
}

/// The ledger is halted, so the node has nothing but its own disk.
#[tokio::test(flavor = "multi_thread")]
async fn a_flipped_bit_in_any_metadata_costs_the_last_survivor_nothing() {
    let mut survivor = Survivor::stopped().await;
    survivor.rig.book().halted = true;
    let mut places = Vec::new();
    for entry in fs::read_dir(survivor.file("")).unwrap().flatten() {
        let path = entry.path();
        let is_unfinished = entry.file_name().to_string_lossy().starts_with(".tmp");
        if !is_unfinished && path.is_file() && !path.ends_with("shelf-0") {
            let last = size_bytes(&path) - 1;
            places.extend([0, last / 7, last / 2, last].map(|offset| (path.clone(), offset)));
        }
    }
    assert!(places.len() >= 3 * 4, "{places:?}");
    for path in [survivor.batch_file(), survivor.pad_file()] {
        let last = size_bytes(&path) - SEGMENT_BYTES - 1;
        places.extend([0, 3, 4, 30, last - 40, last].map(|offset| (path.clone(), offset)));
    }
    let sound = Vec::from_iter(places.iter().map(|(path, _)| fs::read(path).unwrap()));
    for ((path, offset), sound) in places.into_iter().zip(sound) {
        fs::write(&path, sound).unwrap();
        flip_bit(&path, offset);
        survivor.rig.restart(0).await;
        assert!(survivor.serves_everything().await, "byte {offset} of {path:?}");
        survivor.rig.stop_and_wait(0).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_survivor_mends_a_pad_and_a_merkle_path_by_itself() {
    let mut survivor = Survivor::stopped().await;
    let shelf = survivor.file("shelf-0");
    let sound = fs::read(&shelf).unwrap();
    for file in [&shelf, &survivor.pad_file()] {
        flip_bit(file, size_bytes(file) - 1);
    }
    survivor.rig.restart(0).await;
    until(async || survivor.serves_everything().await && fs::read(&shelf).unwrap() == sound).await;
    let actions = &survivor.rig.book().actions;
    assert!(!actions.iter().any(|(_, action)| matches!(action, Action::ReportDamage { .. })));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flipped_bit_in_data_costs_only_its_own_segment_or_batch_and_deletes_nothing() {
    let mut survivor = Survivor::stopped().await;
    let places = [(survivor.file("shelf-0"), 100), (survivor.batch_file(), SEGMENT_BYTES)];
    places.iter().for_each(|(file, offset)| flip_bit(file, *offset));
    survivor.rig.restart(0).await;
    survivor.rig.wait_for_calls::<RosterOf>(2).await;
    let served = join_all((0..4).map(|segment| survivor.serves(segment))).await;
    assert_eq!(served, [false, true, true, false]);
    survivor.rig.stop_and_wait(0).await;

    places.iter().for_each(|(file, offset)| flip_bit(file, *offset));
    survivor.rig.restart(0).await;
    assert!(survivor.serves_everything().await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_with_no_header_and_no_marker_is_kept_and_comes_back_with_the_ledger() {
    let mut survivor = Survivor::stopped().await;
    let file = survivor.batch_file();
    let mut bytes = fs::read(&file).unwrap();
    let header_bytes = bytes.len() - SEGMENT_BYTES;
    bytes[..header_bytes].fill(0);
    fs::write(&file, bytes).unwrap();
    fs::remove_file(file.with_extension("saved")).unwrap();
    survivor.rig.book().halted = true;
    survivor.rig.restart(0).await;
    assert!(!survivor.serves(3).await);
    let quarantined = |it: &Survivor| fs::read_dir(it.file("quarantine")).unwrap().count();
    assert_eq!(quarantined(&survivor), 1);

    survivor.rig.book().halted = false;
    until(async || survivor.serves_everything().await && quarantined(&survivor) == 0).await;
    assert!(survivor.rig.proves_masked(&survivor.tail).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_with_no_header_comes_back_from_an_old_first_disk_too() {
    for folder in ["tails-1", "quarantine"] {
        let mut survivor = Survivor::stopped().await;
        let (file, old) = (survivor.batch_file(), survivor.rig.folder.path().join("old disk"));
        let mut bytes = fs::read(&file).unwrap();
        bytes[..64].fill(0);
        fs::remove_file(&file).unwrap();
        fs::create_dir_all(survivor.file(folder)).unwrap();
        fs::write(survivor.file(folder).join(file.file_name().unwrap()), bytes).unwrap();
        let config = &mut survivor.rig.nodes[0].config;
        fs::rename(&config.data_dir, &old).unwrap();
        config.extra_disks = vec![node::DiskConfig { path: old, capacity_bytes: 0 }];
        survivor.rig.restart(0).await;
        until(async || survivor.serves_everything().await).await;
    }
}

/// A write that a power cut interrupts leaves any part of the file, with zeros or nothing for the rest.
#[tokio::test(flavor = "multi_thread")]
async fn a_torn_batch_neither_stops_the_node_nor_displaces_the_whole_one() {
    let mut survivor = Survivor::stopped().await;
    survivor.rig.book().halted = true;
    let whole = fs::read(survivor.batch_file()).unwrap();
    for kept in [1, 4, 100, 512, 4096, whole.len() - 4096] {
        let mut padded = whole[..kept].to_vec();
        padded.resize(whole.len(), 0);
        let mut without_start = whole.clone();
        without_start[..kept].fill(0);
        for bytes in [&whole[..kept], &padded, &without_start] {
            let name = format!("tails-1/batch-{:016x}", rand::random::<u64>());
            fs::write(survivor.file(&name), bytes).unwrap();
        }
    }
    for _ in 0..2 {
        survivor.rig.restart(0).await;
        assert!(survivor.serves_everything().await);
        survivor.rig.stop_and_wait(0).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flipped_bit_in_the_notes_deletes_nothing_that_is_in_its_term() {
    let mut rig = Rig::saved_until(99_000).await;
    rig.release_everything_in(1);
    until(async || rig.trash(0).await.in_term_segments == 3).await;
    rig.stop_and_wait(0).await;
    flip_bit(&rig.nodes[0].config.data_dir.join("retention-1"), 0);
    rig.restart(0).await;
    rig.wait_for_calls::<RosterOf>(AUDITS).await;
    assert!(rig.holds(0, 3).await, "saved segments were deleted within their term");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_key_has_rotted_refuses_to_start_and_harms_nothing() {
    let mut survivor = Survivor::stopped().await;
    let config = survivor.rig.nodes[0].config.clone();
    let sound = fs::read(&config.key_file).unwrap();
    let other_digit = if sound[0] == b'0' { b"1" } else { b"0" };
    fs::write(&config.key_file, [other_digit, &sound[1..]].concat()).unwrap();
    assert!(node::run(config.clone()).await.unwrap_err().to_string().contains("check the key"));
    fs::write(&config.key_file, sound).unwrap();
    survivor.rig.restart(0).await;
    assert!(survivor.serves_everything().await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_started_without_its_first_disk_serves_its_tails_once_that_is_mounted() {
    let mut survivor = Survivor::stopped().await;
    let (folder, root) = (survivor.file(""), survivor.rig.folder.path().to_owned());
    survivor.rig.book().halted = true;
    fs::rename(&folder, root.join("unmounted")).unwrap();
    survivor.rig.restart(0).await;
    fs::rename(&folder, root.join("mount-point")).unwrap();
    fs::rename(root.join("unmounted"), &folder).unwrap();
    until(async || survivor.serves_everything().await).await;
}

/// This disk never had the last of the data roots, so only the ledger can list them.
#[tokio::test(flavor = "multi_thread")]
async fn a_last_survivor_whose_disk_is_older_than_the_sector_s_end_is_a_source_for_the_rest() {
    let mut rig = Rig::with_data().await;
    rig.stop(1).await;
    rig.stop(2).await;
    rig.edit_sector(|sector| {
        sector.segments = 4;
        sector.data_root = SectorRoot::of(&roots(4));
    });
    rig.book().data_roots = Some(roots(4));
    rig.assign_repair(3);
    until(async || rig.holds(3, 3).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_survivor_finds_the_segments_whose_records_have_rotted_in_both_tables() {
    let mut rig = Rig::with_data().await;
    for node in 0..4 {
        rig.stop_and_wait(node).await;
    }
    let files = fs::read_dir(&rig.nodes[0].config.data_dir).unwrap().flatten();
    let tables =
        Vec::from_iter(files.filter(|it| it.file_name().to_string_lossy().contains("table")));
    assert_eq!(tables.len(), 2);
    for table in tables.iter().map(fs::DirEntry::path) {
        fs::write(&table, vec![0xa5; size_bytes(&table)]).unwrap();
    }
    rig.book().data_roots = Some(roots(3));
    rig.restart(0).await;
    until(async || rig.holds(0, 3).await).await;
    assert!(rig.proves(0).await);
}

/// Release 0.2.1 never synced a spare pad, and made none for a pad that was not in use.
#[tokio::test(flavor = "multi_thread")]
async fn a_spare_pad_that_is_torn_or_missing_is_made_again() {
    let mut survivor = Survivor::stopped().await;
    let pad = survivor.pad_file();
    let spare = survivor.file("spare-pads-1").join(pad.file_name().unwrap());
    for harm in [|it: &Path| fs::write(it, [0; 100]), |it: &Path| fs::remove_file(it)] {
        harm(&spare).unwrap();
        survivor.rig.restart(0).await;
        until(async || fs::read(&spare).is_ok_and(|it| it == fs::read(&pad).unwrap())).await;
        survivor.rig.stop_and_wait(0).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rotten_pad_costs_no_opening_although_every_pad_masks_a_full_segment() {
    lose_the_pads_of_full_segments(Rig::start().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_it_on_a_disk_that_is_nearly_full() {
    let mut rig = Rig::start().await;
    rig.stop_and_wait(0).await;
    rig.nodes[0].config.capacity_bytes = (5 * PADS as usize * SEGMENT_BYTES) as u64;
    rig.restart(0).await;
    lose_the_pads_of_full_segments(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_it_if_the_node_starts_without_the_pad() {
    let mut rig = Rig::start().await;
    let masked = rig.mask(0, full_batch(0)).await.unwrap();
    let data_dir = rig.nodes[0].config.data_dir.clone();
    until(async || fs::read_dir(data_dir.join("spare-pads-1")).unwrap().count() > 0).await;
    rig.stop_and_wait(0).await;
    // A link to nowhere lists no pads, and keeps them from being sealed again first.
    fs::remove_dir_all(data_dir.join("pads-1")).unwrap();
    std::os::unix::fs::symlink("nowhere", data_dir.join("pads-1")).unwrap();
    rig.restart(0).await;
    until(async || rig.proves_masked(&masked).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pad_has_its_spare_before_it_is_lent_and_no_lane_writes_that_again() {
    let mut rig = Rig::start().await;
    let folder = rig.nodes[0].config.data_dir.join("spare-pads-1");
    let spares = || {
        let files = fs::read_dir(&folder).unwrap().flatten();
        BTreeMap::from_iter(files.map(|it| (it.path(), it.metadata().unwrap().modified().unwrap())))
    };
    // This is how earlier releases left pads that were not in use.
    rig.stop_and_wait(0).await;
    fs::remove_dir_all(&folder).unwrap();
    rig.restart(0).await;
    until(async || rig.free_pads(0).await == PADS).await;
    let before = spares();
    assert_eq!(before.len(), PADS as usize, "it lends a pad that has no spare");
    rig.mask(0, full_batch(0)).await.unwrap();
    assert_eq!(spares(), before);
}

async fn lose_the_pads_of_full_segments(rig: Rig) {
    let mut batches = Vec::new();
    for segment in 0..PADS {
        until(async || rig.mask(0, full_batch(segment)).await.map(|it| batches.push(it)).is_ok())
            .await;
    }
    let folder = rig.nodes[0].config.data_dir.join("pads-1");
    // A file in the folder's place keeps the pads from being sealed again first.
    fs::rename(&folder, rig.folder.path().join("lost")).unwrap();
    fs::write(&folder, []).unwrap();
    for masked in &batches {
        assert!(rig.proves_masked(masked).await, "the pad's rot cost an opening");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_that_has_rotted_and_is_still_legible_is_fetched_again() {
    let mut rig = Rig::start().await;
    rig.book().locks = true;
    let masked = rig.mask(0, first_batch(0, plaintext(0).slice(..PAGE_BYTES))).await.unwrap();
    let receipt = rig.receipt_of(&masked).await;
    rig.call(&rig.owner, 0, receipt.clone()).await.unwrap();
    rig.stop_and_wait(0).await;

    let files = fs::read_dir(rig.nodes[0].config.data_dir.join("certificates-1")).unwrap();
    let file = files.flatten().map(|it| it.path()).find(|it| it.extension().is_none()).unwrap();
    let mut rotten = receipt.certificate.clone();
    rotten.statement.ends.0 ^= 1;
    fs::write(file, codec::encode(&rotten)).unwrap();
    rig.book().saved = Some(receipt.certificate.statement.clone());
    rig.list(0, &[masked], Stage::Filling);
    rig.restart(0).await;
    let list = ListCertified { sector: SECTOR, segment: 0 };
    until(async || rig.call(&rig.owner, 0, list).await == Ok(vec![receipt.certificate.clone()]))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_that_is_sent_again_is_signed_for_only_once_its_copy_is_sound() {
    let rig = Rig::start().await;
    let send = async || rig.mask(0, full_batch(0)).await.unwrap();
    send().await;
    let files = fs::read_dir(rig.nodes[0].config.data_dir.join("tails-1")).unwrap();
    let file = files.flatten().map(|it| it.path()).find(|it| size_bytes(it) > 0).unwrap();
    flip_bit(&file, size_bytes(&file) - 1);
    assert!(rig.proves_masked(&send().await).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_copy_whose_records_have_all_rotted_is_found_once_a_reader_asks_for_it() {
    let mut rig = Rig::with_data().await;
    for node in 0..4 {
        rig.stop_and_wait(node).await;
    }
    for table in ["table-1", "table-mirror-1"].map(|it| rig.nodes[0].config.data_dir.join(it)) {
        fs::write(&table, vec![0xa5; size_bytes(&table)]).unwrap();
    }
    let node = rig.nodes[3].peer.clone();
    rig.book().sectors.entry(SECTOR).and_modify(|sector| {
        sector.retired.push(sector.seats[0].clone());
        (sector.seats[0].replica, sector.seats[0].node) = (replica(3), node);
    });
    rig.book().data_roots = Some(roots(3));
    rig.restart(0).await;
    until(async || rig.holds(0, 3).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_is_a_copy_on_standby_which_the_ledger_does_not_list() {
    let mut rig = Rig::with_data().await;
    for node in 0..4 {
        rig.stop_and_wait(node).await;
    }
    for table in ["table-1", "table-mirror-1"].map(|it| rig.nodes[0].config.data_dir.join(it)) {
        fs::write(&table, vec![0xa5; size_bytes(&table)]).unwrap();
    }
    let node = rig.nodes[3].peer.clone();
    rig.book().sectors.entry(SECTOR).and_modify(|sector| {
        (sector.seats[0].replica, sector.seats[0].node) = (replica(3), node);
    });
    rig.book().roles.insert(replica(0), Role::Standby { ends: Window(99_000) });
    rig.book().wanted = SegmentSet::first(3);
    rig.book().data_roots = Some(roots(3));
    rig.restart(0).await;
    let enough = rig.book().times_asked::<RosterOf>() + 16;
    until(async || rig.holds(0, 3).await || rig.book().times_asked::<RosterOf>() >= enough).await;
    assert!(rig.holds(0, 3).await, "the copy stays in quarantine");
}

/// Nobody would know to ask for it, and the sector may fall short long after the records rotted.
#[tokio::test(flavor = "multi_thread")]
async fn and_it_is_offered_although_no_reader_asks_for_it() {
    let mut rig = Rig::with_data().await;
    rig.wait_for_calls::<RosterOf>(12).await;
    for node in 0..4 {
        rig.stop_and_wait(node).await;
    }
    for table in ["table-1", "table-mirror-1"].map(|it| rig.nodes[0].config.data_dir.join(it)) {
        fs::write(&table, vec![0xa5; size_bytes(&table)]).unwrap();
    }
    let node = rig.nodes[3].peer.clone();
    rig.book().sectors.entry(SECTOR).and_modify(|sector| {
        (sector.seats[0].replica, sector.seats[0].node) = (replica(3), node);
    });
    rig.book().data_roots = Some(roots(3));
    rig.restart(0).await;
    rig.wait_for_calls::<RosterOf>(2).await;

    let segments = SegmentSet::first(3);
    rig.book().roles.insert(replica(0), Role::Standby { ends: Window(99_000) });
    rig.book().wanted = segments;
    until(async || rig.has_sent(0, Action::OfferSegments { sector: SECTOR, segments })).await;
}
