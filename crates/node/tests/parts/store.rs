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
fn a_rotten_record_loses_only_its_own_segment_and_none_if_a_scrub_comes_first() {
    let folder = tempdir().unwrap();
    let store = open(folder.path());
    (1..=3).for_each(|sector| put(&store, sector, 0..1).unwrap());
    flip_bit(&folder.path().join(TABLE), 50);
    flip_bit(&folder.path().join(TABLE), RECORD_BYTES + 50);
    store.scrub(replica(1).id, 0).unwrap();
    drop(store);
    assert_eq!(open(folder.path()).extents(), [(replica(1).id, 1), (replica(3).id, 1)]);
}

#[test]
fn deleting_frees_the_disk_for_good_and_spares_the_rest() {
    let folder = tempdir().unwrap();
    let shelf = || fs::metadata(folder.path().join(SHELF)).unwrap();
    let store = open(folder.path());
    put(&store, 1, 0..4).unwrap();
    put(&store, 2, 0..4).unwrap();
    assert_eq!(store.delete(&[(replica(1).id, 0), (replica(2).id, 1)]).unwrap(), 7);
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
