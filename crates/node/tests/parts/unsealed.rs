//! Unsealed copies: what they serve, and when they give up their room.

use bytes::Bytes;
use node::DeletePermit;
use node::store::Room;
use proof::{Batch, CHUNK_BYTES, PAGE_BYTES};

use super::*;

const FOLDER: &str = "unsealed-1";
const SMALL: &[u32] = &[1, 2, 1, 3, 1, 1, 5, 1];
const FULL: &[u32] = &[16];

/// A segment with batches of so many pages.
fn plaintext(index: u32, pages: &[u32]) -> (Bytes, Vec<Batch>) {
    let mut noise = blake3::Hasher::new().update(&index.to_le_bytes()).finalize_xof();
    let (mut bodies, mut batches) = (Vec::new(), Vec::<Batch>::new());
    for &pages in pages {
        let mut body = vec![0; pages as usize * PAGE_BYTES];
        noise.fill(&mut body);
        batches.push(Batch::of(batches.last().map_or(0, Batch::end_page), &body).unwrap());
        bodies.push(body);
    }
    (layout().compose(&bodies).unwrap().into(), batches)
}

fn keep(store: &Store, index: u32, pages: &[u32], room: Room) {
    let (bytes, batches) = plaintext(index, pages);
    store.keep_unsealed((replica(1).id, index), bytes, &batches, room).unwrap();
}

fn kept(store: &Store) -> Vec<u32> {
    (0..100).filter(|&index| store.has_unsealed((replica(1).id, index))).collect()
}

fn files(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder.join(FOLDER)).unwrap().map(|it| it.unwrap().path()).collect()
}

/// How many ranges the copy serves, out of how many. Each that it serves must be right.
fn served(store: &Store, index: u32, pages: &[u32]) -> (usize, usize) {
    let (segment, batches) = plaintext(index, pages);
    let (mut served, mut asked) = (0, 0);
    for batch in batches {
        let end = batch.chunks().len() as u32;
        for chunks in [0..1, 1..3, 3..end, end - 1..end, 0..end] {
            asked += 1;
            let Some(got) = store.read_unsealed((replica(1).id, index), batch, chunks.clone())
            else {
                continue;
            };
            let start = batch.bytes().start + chunks.start as usize * CHUNK_BYTES;
            assert!(got.bytes == segment[start..][..chunks.len() * CHUNK_BYTES]);
            got.proof.verify(&batch.hash, batch.size_bytes(), chunks, &got.bytes).unwrap();
            served += 1;
        }
    }
    (served, asked)
}

#[test]
fn a_copy_serves_any_range_of_its_batches_also_after_a_restart_and_no_false_batch() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path());
    put(&store, 1, 0..2).unwrap();
    keep(&store, 0, SMALL, Room::Free);
    keep(&store, 1, FULL, Room::Free);
    drop(store);

    let store = open(folder.path());
    let true_batch = plaintext(0, SMALL).1[1];
    let lies = [(0, 2), (1, 1), (1, 3), (14, 2), (u32::MAX, 2), (1, u32::MAX), (1, 0)];
    for (first_page, pages) in lies {
        let batch = Batch { first_page, pages, ..true_batch };
        assert!(store.read_unsealed((replica(1).id, 0), batch, 0..1).is_none());
    }
    assert_eq!([served(&store, 0, SMALL), served(&store, 1, FULL)], [(40, 40), (5, 5)]);
}

#[test]
fn a_torn_or_rotten_copy_never_serves_a_wrong_byte_or_proof() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path());
    put(&store, 1, 0..1).unwrap();
    keep(&store, 0, SMALL, Room::Free);
    let path = &files(folder.path())[0];
    let sound = fs::read(path).unwrap();
    for offset in (0..15 * 32).step_by(32).chain((PAGE_BYTES..sound.len()).step_by(3001)) {
        let mut rotten = sound.clone();
        rotten[offset] ^= 1;
        for damaged in [&rotten[..], &sound[..offset]] {
            fs::write(path, damaged).unwrap();
            let (served, asked) = served(&store, 0, SMALL);
            assert!(served < asked, "byte {offset}");
        }
    }
    assert!(store.scrub(replica(1).id, 0).is_ok() && store.space().free_segments == 99);
}

#[test]
fn copies_count_as_free_room_and_give_it_to_new_segments_those_of_large_batches_first() {
    let folder = tempfile::tempdir().unwrap();
    let store = try_open("one", &[(folder.path(), 8)]).unwrap();
    put(&store, 1, 0..4).unwrap();
    (0..)
        .zip([SMALL, FULL, SMALL])
        .for_each(|(index, pages)| keep(&store, index, pages, Room::Free));
    assert_eq!((kept(&store), store.space().free_segments), (vec![0, 1, 2], 4));

    put(&store, 2, 0..2).unwrap();
    assert_eq!(kept(&store), [0, 2]);
    put(&store, 2, 2..4).unwrap();
    assert_eq!((store.unsealed_bytes(), files(folder.path()).len()), (0, 0));
    keep(&store, 0, SMALL, Room::OfLargerBatches);
    assert!(kept(&store).is_empty());
}

#[test]
fn only_a_new_segment_of_smaller_batches_takes_another_copy_s_room() {
    let folder = tempfile::tempdir().unwrap();
    let store = try_open("one", &[(folder.path(), 7)]).unwrap();
    put(&store, 1, 0..4).unwrap();
    (0..2).for_each(|index| keep(&store, index, FULL, Room::Free));
    keep(&store, 2, FULL, Room::OfLargerBatches);
    keep(&store, 3, SMALL, Room::Free);
    assert_eq!(kept(&store), [0, 1]);
    keep(&store, 3, SMALL, Room::OfLargerBatches);
    assert_eq!(kept(&store), [1, 3]);
}

#[test]
fn a_copy_goes_with_its_segment_even_if_a_crash_comes_between() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path());
    put(&store, 1, 0..3).unwrap();
    (0..3).for_each(|index| keep(&store, index, SMALL, Room::Free));
    let before = Vec::from_iter(files(folder.path()).into_iter().map(|it| (fs::read(&it), it)));
    store.delete(&[(replica(1).id, 1)], DeletePermit::FOR_TESTS).unwrap();
    assert_eq!((kept(&store), files(folder.path()).len()), (vec![0], 1));
    drop(store);

    before.into_iter().for_each(|(bytes, path)| fs::write(path, bytes.unwrap()).unwrap());
    fs::write(folder.path().join(FOLDER).join(".tmp-unfinished"), "torn").unwrap();
    let store = open(folder.path());
    assert_eq!(served(&store, 1, SMALL).0, 0);
    store.sweep_unsealed();
    assert_eq!((kept(&store), files(folder.path()).len()), (vec![0], 1));
}
