//! One disk, through crashes and rot.

use std::os::unix::fs::{MetadataExt, symlink};

use node::store::{RECORD_BYTES, Record};
use tempfile::tempdir;

use super::*;

#[test]
fn a_grown_replica_proves_against_its_old_and_new_commitments_after_a_restart() {
    let folder = tempdir().unwrap();
    let store = open(folder.path());
    put(&store, 1, 0..2).unwrap();
    put(&store, 2, 0..1).unwrap();
    put(&store, 1, 2..5).unwrap();
    drop(store);

    let store = open(folder.path());
    assert_whole(&store, 1, 2);
    assert_whole(&store, 1, 5);
    assert_whole(&store, 2, 1);
    for (segments, leaf) in [(6, 0), (2, layout().leaves(2)), (0, 0), (u32::MAX, u64::MAX)] {
        assert!(matches!(prove(&store, 1, segments, leaf), Err(StoreError::NotHeld)));
    }
}

#[test]
fn a_place_is_written_once() {
    let folder = tempdir().unwrap();
    let store = open(folder.path());
    put(&store, 1, 0..1).unwrap();
    assert!(matches!(store.put(&replica(1), &[sealed(2, 0)]), Err(StoreError::Taken)));
    put(&store, 1, 0..1).unwrap();
    assert_whole(&store, 1, 1);
    assert_eq!(store.space().used_segments, 1);
}

#[test]
fn a_crash_at_any_point_of_a_write_leaves_the_segment_whole_or_absent() {
    let folder = tempdir().unwrap();
    let (shelf_path, table_path) = (folder.path().join(SHELF), folder.path().join(TABLE));
    put(&open(folder.path()), 1, 0..2).unwrap();
    let (shelf, table) = (fs::read(&shelf_path).unwrap(), fs::read(&table_path).unwrap());

    let slot = layout().stored_bytes();
    let in_data = (slot..2 * slot).step_by(4099).map(|data| (data, RECORD_BYTES));
    let in_record = (RECORD_BYTES..=2 * RECORD_BYTES).step_by(8).map(|record| (2 * slot, record));
    for (data_bytes, table_bytes) in in_data.chain(in_record) {
        fs::write(&shelf_path, &shelf[..data_bytes]).unwrap();
        fs::write(&table_path, &table[..table_bytes]).unwrap();
        fs::write(folder.path().join(MIRROR), &table[..RECORD_BYTES]).unwrap();
        let store = open(folder.path());
        let finished = table_bytes == table.len();
        assert_eq!(store.segment(replica(1).id, 1).is_some(), finished);
        assert_whole(&store, 1, 1 + u32::from(finished));
        put(&store, 1, 1..2).unwrap();
        assert_whole(&store, 1, 2);
        assert_eq!(store.space().used_segments, 2);
    }
}

#[test]
fn data_that_cannot_be_synced_gets_no_record_and_the_disk_takes_no_more() {
    // Writing to the first succeeds and syncing it fails. The second is always full.
    for device in ["/dev/null", "/dev/full"] {
        let folder = tempdir().unwrap();
        let store = open(folder.path());
        symlink(device, folder.path().join(SHELF)).unwrap();
        assert!(matches!(put(&store, 1, 0..1), Err(StoreError::Io(_))));

        fs::remove_file(folder.path().join(SHELF)).unwrap();
        assert!(matches!(put(&store, 1, 0..1), Err(StoreError::Full)));
        assert_eq!((store.space().free_segments, store.extents()), (0, vec![]));
        drop(store);
        assert_eq!(open(folder.path()).extents(), []);
    }
}

#[test]
fn a_flipped_bit_costs_one_block_until_the_segment_is_put_again() {
    let folder = tempdir().unwrap();
    let store = open(folder.path());
    put(&store, 1, 0..1).unwrap();
    let (_, first_block) = layout().locate(0);
    for offset in [first_block.start, first_block.end - 1] {
        flip_bit(&folder.path().join(SHELF), offset);
        assert!(matches!(prove(&store, 1, 1, 0), Err(StoreError::Rotten)));
        assert!(matches!(store.scrub(replica(1).id, 0), Err(StoreError::Rotten)));
        prove(&store, 1, 1, layout().leaves(1) - 1).unwrap();
        put(&store, 1, 0..1).unwrap();
        assert_whole(&store, 1, 1);
    }
}

#[test]
fn a_truncated_or_deleted_shelf_is_missed_at_once_and_can_be_refilled() {
    let folder = tempdir().unwrap();
    let store = open(folder.path());
    put(&store, 1, 0..2).unwrap();
    let shelf = folder.path().join(SHELF);
    File::options().write(true).open(&shelf).unwrap().set_len(SEGMENT_BYTES as u64 + 999).unwrap();
    prove(&store, 1, 2, 0).unwrap();
    assert!(matches!(prove(&store, 1, 2, layout().leaves(1)), Err(StoreError::Io(_))));

    fs::remove_file(&shelf).unwrap();
    assert!(matches!(prove(&store, 1, 2, 0), Err(StoreError::Io(_))));
    put(&store, 1, 0..2).unwrap();
    assert_whole(&store, 1, 2);
}

#[test]
fn a_flipped_bit_in_a_record_loses_nothing_even_on_a_disk_that_has_no_mirror() {
    let folder = tempdir().unwrap();
    let table = folder.path().join(TABLE);
    let store = open(folder.path());
    (1..=2).for_each(|sector| put(&store, sector, 0..1).unwrap());
    store.delete(&[(replica(1).id, 0)], node::DeletePermit::FOR_TESTS).unwrap();
    drop(store);
    let sound = fs::read(&table).unwrap();
    for offset in (0..sound.len()).step_by(7) {
        let _ = fs::remove_file(folder.path().join(MIRROR));
        flip_bit(&table, offset);
        let store = open(folder.path());
        assert_eq!((store.extents(), store.space().used_segments), (vec![(replica(2).id, 1)], 1));
        assert_eq!(fs::read(&table).unwrap(), sound);
    }
}

#[test]
fn either_copy_of_the_table_restores_the_other() {
    let folder = tempdir().unwrap();
    put(&open(folder.path()), 1, 0..3).unwrap();
    for damage in [Some(vec![0; 3 * RECORD_BYTES]), Some(vec![7; 999]), Some(Vec::new()), None] {
        for file in [TABLE, MIRROR].map(|name| folder.path().join(name)) {
            match &damage {
                Some(bytes) => fs::write(file, bytes).unwrap(),
                None => fs::remove_file(file).unwrap(),
            }
            let store = open(folder.path());
            assert_whole(&store, 1, 3);
            assert_eq!(store.space().used_segments, 3);
        }
    }
}

#[test]
fn a_stale_mirror_brings_back_nothing_that_was_deleted() {
    let folder = tempdir().unwrap();
    let store = open(folder.path());
    put(&store, 1, 0..2).unwrap();
    let stale = fs::read(folder.path().join(MIRROR)).unwrap();
    store.delete(&[(replica(1).id, 0)], node::DeletePermit::FOR_TESTS).unwrap();
    put(&store, 2, 0..1).unwrap();
    drop(store);
    fs::write(folder.path().join(MIRROR), stale).unwrap();
    assert_eq!(open(folder.path()).extents(), [(replica(2).id, 1)]);
}

#[test]
fn a_slot_with_no_legible_record_is_kept_until_its_segment_is_stored_again() {
    let folder = tempdir().unwrap();
    let spoil = |slot: usize| {
        for name in [TABLE, MIRROR] {
            let table = File::options().write(true).create(true).truncate(false).clone();
            let table = table.open(folder.path().join(name)).unwrap();
            table.write_all_at(&[7; 64], (slot * RECORD_BYTES) as u64).unwrap();
        }
    };
    let store = open(folder.path());
    (1..=3).for_each(|sector| put(&store, sector, 0..1).unwrap());
    (0..2).for_each(spoil);
    store.scrub(replica(1).id, 0).unwrap();
    drop(store);

    let store = open(folder.path());
    assert_eq!(store.extents(), [(replica(1).id, 1), (replica(3).id, 1)]);
    put(&store, 4, 0..1).unwrap();
    let shelf = fs::read(folder.path().join(SHELF)).unwrap();
    assert!(shelf[layout().stored_bytes()..].starts_with(&sealed(2, 0).stored), "it was reused");
    put(&store, 2, 0..1).unwrap();
    assert_eq!(store.space().used_segments, 4);
    drop(store);
    assert_whole(&open(folder.path()), 2, 1);
}

/// A record may lie across two of the disk's sectors, of which a power cut lets only one be written.
#[test]
fn a_torn_record_in_either_table_leaves_the_segment_whole_or_absent() {
    let folder = tempdir().unwrap();
    put(&open(folder.path()), 1, 0..2).unwrap();
    let [table, shelf] = [TABLE, SHELF].map(|name| fs::read(folder.path().join(name)).unwrap());
    for cut in (RECORD_BYTES + 16..2 * RECORD_BYTES).step_by(16) {
        for unwritten in [RECORD_BYTES..cut, cut..2 * RECORD_BYTES] {
            let mut torn = table.clone();
            torn[unwritten].fill(0);
            let (torn, whole) = (&torn[..], &table[..]);
            for (main, mirror) in [(torn, &table[..RECORD_BYTES]), (whole, torn)] {
                for (name, bytes) in [(TABLE, main), (MIRROR, mirror), (SHELF, &shelf)] {
                    fs::write(folder.path().join(name), bytes).unwrap();
                }
                let store = open(folder.path());
                assert_eq!(store.segment(replica(1).id, 1).is_some(), main == whole);
                put(&store, 1, 1..2).unwrap();
                assert_whole(&store, 1, 2);
                assert_eq!(store.space().used_segments, 2);
            }
        }
    }
}

#[test]
fn deleting_frees_the_disk_for_good_and_spares_the_rest() {
    let folder = tempdir().unwrap();
    let shelf = || fs::metadata(folder.path().join(SHELF)).unwrap();
    let store = open(folder.path());
    put(&store, 1, 0..4).unwrap();
    put(&store, 2, 0..4).unwrap();
    assert_eq!(
        store
            .delete(&[(replica(1).id, 0), (replica(2).id, 1)], node::DeletePermit::FOR_TESTS)
            .unwrap(),
        7
    );
    assert_eq!(shelf().len(), 5 * layout().stored_bytes() as u64);
    assert!(shelf().blocks() * 512 < 2 * SEGMENT_BYTES as u64);
    drop(store);

    let store = open(folder.path());
    assert_eq!(store.extents(), [(replica(2).id, 1)]);
    put(&store, 3, 0..4).unwrap();
    assert_eq!(shelf().len(), 5 * layout().stored_bytes() as u64);
    assert_whole(&store, 2, 1);
    assert_whole(&store, 3, 4);
}

#[test]
fn the_scrubber_s_walk_visits_every_segment_and_goes_round() {
    let folder = tempdir().unwrap();
    let store = open(folder.path());
    [(1, 0..2), (2, 3..4)].into_iter().for_each(|(at, them)| put(&store, at, them).unwrap());
    let (one, two) = (replica(1).id, replica(2).id);
    let walk = std::iter::successors(Some((one, 0)), |&(id, at)| store.segment_after(id, at));
    assert_eq!(walk.take(4).collect::<Vec<_>>(), [(one, 0), (one, 1), (two, 3), (one, 0)]);
}

/// Only the table is written in full. The shelves are sparse, and hold just the last segment.
#[test]
fn a_disk_with_12_tb_of_production_segments_takes_and_proves_one_more() {
    let profile = protocol::Profile::production();
    let layout = Layout::new(profile.segment_bytes()).unwrap();
    let held = 12_000_000_000_000_u64.div_ceil(profile.segment_bytes() as u64) as u32;
    let folder = tempdir().unwrap();
    let open = || {
        let disk = DiskConfig { path: folder.path().into(), capacity_bytes: 14_000_000_000_000 };
        Store::open(vec![disk], layout, Stamp { node: "one".into(), network: "test".into() })
    };
    drop(open().unwrap());

    let (root, stored) = layout.store(&vec![7; profile.segment_bytes()]).unwrap();
    let record = |slot: u32| Record {
        replica: Replica { seal: profile.seal, ..replica((slot / profile.sector_segments).into()) },
        segment: Segment {
            index: slot % profile.sector_segments,
            data: DataRoot([0; 32]),
            sealed: root,
        },
        written_s: 0,
    };
    let table: Vec<_> = (0..held).map(|slot| record(slot).encode(slot)).collect();
    fs::write(folder.path().join(TABLE), table.concat()).unwrap();

    let store = open().unwrap();
    assert!(store.extents().len() < profile.node_replicas as usize);
    let Record { replica, segment, .. } = record(held);
    store.put(&replica, &[Sealed { segment, stored }]).unwrap();
    assert_eq!(store.space().used_segments, u64::from(held) + 1);
    let (segments, leaf) = (segment.index + 1, layout.leaves(segment.index) + 300);
    let opening = store.open_leaf(&Target::sealed(replica.id, segments, leaf), true).unwrap();
    let commitment = Commitment::of(&vec![root; segments as usize]);
    opening.verify(&commitment, &layout, segments, leaf).unwrap();
}
