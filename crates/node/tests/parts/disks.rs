//! Disks that fill, vanish and return.

use node::store::SetAside;
use tempfile::tempdir;

use super::*;

#[test]
fn a_replica_keeps_to_one_disk_until_that_is_full_and_then_all_are_used() {
    let (first, second) = (tempdir().unwrap(), tempdir().unwrap());
    let store = try_open("one", &[(first.path(), 3), (second.path(), 2)]).unwrap();
    (0..3).for_each(|index| put(&store, 1, index..index + 1).unwrap());
    assert!(!second.path().join(SHELF).exists());
    put(&store, 1, 3..5).unwrap();
    assert_whole(&store, 1, 5);
    assert!(matches!(put(&store, 2, 0..1), Err(StoreError::Full)));
    assert_eq!(store.space().free_segments, 0);
}

#[test]
fn a_vanished_disk_is_missed_at_once_and_offered_no_more_until_it_returns() {
    let root = tempdir().unwrap();
    let (folder, elsewhere) = (root.path().join("disk"), root.path().join("loose"));
    let store = open(&folder);
    put(&store, 1, 0..2).unwrap();
    assert!(!store.check_disks());

    fs::rename(&folder, &elsewhere).unwrap();
    assert!(prove(&store, 1, 2, 0).is_err());
    assert!(store.check_disks());
    assert_eq!((store.absent_disks(), store.space()), (1, Default::default()));
    assert!(!folder.exists());

    fs::rename(&elsewhere, &folder).unwrap();
    assert!(store.check_disks());
    assert_whole(&store, 1, 2);
}

#[test]
fn an_emptied_folder_takes_no_write_until_it_is_known_to_be_empty() {
    let folder = tempdir().unwrap();
    let store = open(folder.path());
    put(&store, 1, 0..1).unwrap();
    [TABLE, SHELF].iter().for_each(|file| fs::remove_file(folder.path().join(file)).unwrap());
    assert!(put(&store, 1, 1..2).is_err());

    assert!(store.check_disks());
    assert_eq!(store.extents(), []);
    put(&store, 1, 0..2).unwrap();
    assert_whole(&store, 1, 2);
}

#[test]
fn a_segment_moved_off_a_failing_disk_is_the_one_that_counts_after_a_restart() {
    let (failing, sound) = (tempdir().unwrap(), tempdir().unwrap());
    let disks = [(failing.path(), 9), (sound.path(), 5)];
    let store = try_open("one", &disks).unwrap();
    put(&store, 1, 0..1).unwrap();
    let old_table = fs::read(failing.path().join(TABLE)).unwrap();
    fs::remove_file(failing.path().join(SHELF)).unwrap();
    fs::create_dir(failing.path().join(SHELF)).unwrap();
    assert!(put(&store, 1, 0..1).is_err());
    put(&store, 1, 0..1).unwrap();
    drop(store);

    for order in [disks, [disks[1], disks[0]]] {
        fs::write(failing.path().join(TABLE), &old_table).unwrap();
        let store = try_open("one", &order).unwrap();
        assert_whole(&store, 1, 1);
        assert_eq!((store.space().used_segments, store.duplicate_segments()), (2, 1));
    }
    let store = try_open("one", &disks).unwrap();
    assert_eq!(store.spot(&Target::sealed(replica(1).id, 1, 0)).unwrap().disk, 1);
    store.delete(&[(replica(1).id, 0)], node::DeletePermit::FOR_TESTS).unwrap();
    assert_eq!(store.space().used_segments, 0);
}

#[test]
fn a_place_that_was_reused_while_its_disk_was_absent_costs_that_disk_nothing() {
    let (absent, present) = (tempdir().unwrap(), tempdir().unwrap());
    put(&open(absent.path()), 1, 0..1).unwrap();
    open(present.path()).put(&replica(1), &[sealed(2, 0)]).unwrap();
    let both = try_open("one", &[(absent.path(), 9), (present.path(), 9)]).unwrap();
    assert_eq!(both.space().used_segments, 2);
    drop(both);
    assert_whole(&open(absent.path()), 1, 1);
}

#[test]
fn two_segments_that_claim_one_place_are_both_freed_with_it() {
    let (first, second) = (tempdir().unwrap(), tempdir().unwrap());
    put(&open(first.path()), 1, 0..1).unwrap();
    open(second.path()).put(&replica(1), &[sealed(2, 0)]).unwrap();
    let both = try_open("one", &[(first.path(), 9), (second.path(), 9)]).unwrap();
    for (keep, used) in [(1, 2), (0, 0)] {
        both.delete(&[(replica(1).id, keep)], node::DeletePermit::FOR_TESTS).unwrap();
        assert_eq!(both.space().used_segments, used);
    }
}

#[test]
fn another_node_s_disk_is_left_alone() {
    let (theirs, ours) = (tempdir().unwrap(), tempdir().unwrap());
    put(&open(theirs.path()), 1, 0..1).unwrap();
    assert!(try_open("two", &[(theirs.path(), 9)]).is_err());
    assert_eq!(try_open("two", &[(ours.path(), 9), (theirs.path(), 9)]).unwrap().absent_disks(), 1);
    assert_whole(&open(theirs.path()), 1, 1);
}

#[test]
fn an_owed_segment_goes_to_a_disk_that_has_recovered_though_its_own_disk_is_still_dead() {
    let (dead, recovered) = (tempdir().unwrap(), tempdir().unwrap());
    let store = try_open("one", &[(dead.path(), 9), (recovered.path(), 5)]).unwrap();
    put(&store, 1, 0..1).unwrap();
    fs::remove_file(dead.path().join(SHELF)).unwrap();
    for disk in [&dead, &recovered] {
        fs::create_dir(disk.path().join(SHELF)).unwrap();
        assert!(matches!(put(&store, 1, 1..2), Err(StoreError::Io(_))));
    }
    assert!(matches!(store.put_owed(&replica(1), &sealed(1, 1)), Err(StoreError::Io(_))));

    fs::remove_dir(recovered.path().join(SHELF)).unwrap();
    store.put_owed(&replica(1), &sealed(1, 1)).unwrap();
    store.scrub(replica(1).id, 1).unwrap();
}

#[test]
fn slots_that_could_be_neither_filled_nor_erased_come_back_when_the_disk_does() {
    let folder = tempdir().unwrap();
    let store = try_open("one", &[(folder.path(), 3)]).unwrap();
    put(&store, 1, 0..1).unwrap();
    put(&store, 2, 0..1).unwrap();
    let (table, aside) = (folder.path().join(TABLE), folder.path().join("aside"));
    let while_unwritable = |work: &dyn Fn()| {
        fs::rename(&table, &aside).unwrap();
        work();
        fs::rename(&aside, &table).unwrap();
    };

    while_unwritable(&|| {
        (0..5).for_each(|_| assert!(store.put_owed(&replica(1), &sealed(1, 1)).is_err()));
    });
    store.put_owed(&replica(1), &sealed(1, 1)).unwrap();
    assert_whole(&store, 1, 2);

    while_unwritable(&|| {
        assert!(store.delete(&[(replica(2).id, 0)], node::DeletePermit::FOR_TESTS).is_err())
    });
    store.check_disks();
    assert_eq!(store.space().used_segments, 2);
    drop(store);
    assert_eq!(open(folder.path()).extents(), [(replica(1).id, 2)]);
}

/// The file system is shared with other tests, so the figures are far apart.
#[test]
fn the_room_for_batches_to_come_is_kept_on_a_file_system_that_is_smaller_than_the_capacity() {
    let folder = tempdir().unwrap();
    let store = try_open("one", &[(folder.path(), 1 << 40)]).unwrap();
    let segments = 1 << 36;
    store.set_aside(SetAside { segments, unwritten_segments: 0 });
    assert!(store.space().free_segments > 0);
    store.set_aside(SetAside { segments, unwritten_segments: segments });
    assert_eq!(store.space().free_segments, 0);
    store.put_owed(&replica(1), &sealed(1, 0)).unwrap();
}

/// Two disks that each have the same three segments, as after `cp -a`.
fn a_disk_and_its_copy() -> [tempfile::TempDir; 2] {
    let disks = [tempdir().unwrap(), tempdir().unwrap()];
    put(&open(disks[0].path()), 1, 0..3).unwrap();
    for file in [TABLE, MIRROR, SHELF] {
        fs::copy(disks[0].path().join(file), disks[1].path().join(file)).unwrap();
    }
    disks
}

#[test]
fn two_disks_with_the_same_segments_make_up_for_each_other_and_neither_is_erased() {
    let uses: [fn(&Store, u32); 3] = [
        |store, index| store.scrub(replica(1).id, index).unwrap(),
        |store, index| prove(store, 1, 3, layout().leaves(index)).unwrap(),
        |store, index| {
            assert!(
                sealed(1, index).segment.data.matches(&store.read(replica(1).id, index).unwrap())
            )
        },
    ];
    let [rotten, partial] = a_disk_and_its_copy();
    flip_bit(&rotten.path().join(SHELF), 5);
    let shelf = File::options().write(true).open(partial.path().join(SHELF)).unwrap();
    shelf.set_len(layout().stored_bytes() as u64).unwrap();
    let contents = || {
        [&rotten, &partial]
            .map(|it| [TABLE, SHELF].map(|name| fs::read(it.path().join(name)).unwrap()))
    };
    let before = contents();
    for order in [[&rotten, &partial], [&partial, &rotten]] {
        for check in uses {
            let store = try_open("one", &order.map(|it| (it.path(), 9))).unwrap();
            (0..3).for_each(|index| check(&store, index));
            assert!(contents() == before, "a disk was changed");
        }
    }
}

#[test]
fn either_of_two_disks_with_the_same_segments_can_be_unplugged() {
    for unplugged in 0..2 {
        let disks = a_disk_and_its_copy();
        let store = try_open("one", &disks.each_ref().map(|it| (it.path(), 9))).unwrap();
        fs::remove_dir_all(&disks[unplugged]).unwrap();
        assert!(store.check_disks());
        assert_whole(&store, 1, 3);
    }
}
