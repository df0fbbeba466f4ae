//! Data roots that a ledger has left in its checkpoint's file.

use std::fs;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use ledger::{Ledger, synthetic};
use proof::DataRoot;
use protocol::{Genesis, SectorId};
use tempfile::{TempDir, tempdir};
use verifier::state::{
    Checkpoint, Digest, FetchParts, Loaded, Part, Shelf, Store, StoreError, scrub,
};

use crate::{FILE, lenders, recover};

/// These sectors have roots at first. The next shares a page with the last of them.
const WITH_ROOTS: u64 = 8000;
const LAST: SectorId = SectorId(WITH_ROOTS - 1);

fn roots(byte: u8) -> Vec<DataRoot> {
    vec![DataRoot([byte; 32]); 12]
}

/// A store that has been loaded, and a ledger that has all of its roots in memory.
struct Saved {
    folder: TempDir,
    store: Store,
    loaded: Arc<Checkpoint>,
    whole: Ledger,
}

impl Saved {
    fn new(genesis: &Genesis) -> Self {
        let (folder, mut whole) =
            (tempdir().unwrap(), synthetic::filled(genesis.clone(), 15, 2000));
        synthetic::give_data_roots(&mut whole, 0..LAST.0, &roots(0xa1));
        synthetic::give_data_roots(&mut whole, LAST.0..WITH_ROOTS, &roots(0xa2));
        Store::open(folder.path()).unwrap().save(whole.clone(), "0".into(), None).unwrap();
        let store = Store::open(folder.path()).unwrap();
        let loaded = load(&store, genesis).into();
        Self { folder, store, loaded, whole }
    }

    /// Saves a state in which one more sector has roots.
    fn save_next(&mut self) -> Result<Checkpoint, StoreError> {
        let mut ledger = self.loaded.ledger.clone();
        synthetic::give_data_roots(&mut ledger, WITH_ROOTS..WITH_ROOTS + 1, &roots(0xa3));
        self.store.save(ledger, "1".into(), Some(&self.loaded))
    }

    /// Flips a bit of the last sector's roots under the open store.
    fn damage(&self) {
        let path = self.folder.path().join(FILE);
        let bytes = fs::read(&path).unwrap();
        let place = bytes.windows(64).position(|it| it == [0xa2; 64]).unwrap();
        let file = fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(&[0xa0], place as u64).unwrap();
        // These push the page out of SQLite's own cache.
        (0..LAST.0 - 128)
            .step_by(128)
            .for_each(|id| _ = self.read(&self.loaded.ledger, SectorId(id)));
    }

    fn read(&self, ledger: &Ledger, sector: SectorId) -> Option<Option<Vec<DataRoot>>> {
        Some(self.store.disk().with_roots(ledger, sector)?.data_roots(sector).map(<[_]>::to_vec))
    }

    fn has_failed(&self) -> bool {
        self.store.disk().failed().now_or_never().is_some()
    }

    fn shelf(&self) -> Arc<Shelf> {
        let shelf = Shelf::default();
        shelf.read_from(self.store.disk());
        shelf.add(self.loaded.clone());
        shelf.into()
    }

    /// The page with the last sector's roots, as first saved, if the shelf serves it.
    async fn lend_last_page(&self) -> Option<bool> {
        let id = self.loaded.ledger.page_needed_for(LAST).unwrap();
        let page = self.whole.page(id).unwrap();
        let reply = self.shelf().fetch(FetchParts(vec![(Part::Page(id), Digest::of(&page))])).await;
        reply.0[0].as_ref().map(|bytes| *bytes == page)
    }
}

fn load(store: &Store, genesis: &Genesis) -> Checkpoint {
    match store.load(genesis).unwrap() {
        Loaded::Whole(checkpoint) => *checkpoint,
        Loaded::Partial(_) => panic!("the checkpoint is not whole"),
    }
}

#[tokio::test]
async fn roots_stay_in_the_file_and_outlast_a_change_to_their_page() {
    let (genesis, _) = lenders::network().await;
    let mut saved = Saved::new(&genesis);
    assert_eq!(saved.loaded.ledger.data_roots(LAST), None, "the roots are in memory");
    assert_eq!(saved.read(&saved.loaded.ledger, LAST), Some(Some(roots(0xa2))));
    assert_eq!(saved.read(&saved.loaded.ledger, LAST.after(1)), Some(None));

    let next = saved.save_next().unwrap();
    let mut expected = saved.whole.clone();
    synthetic::give_data_roots(&mut expected, WITH_ROOTS..WITH_ROOTS + 1, &roots(0xa3));
    let other = tempdir().unwrap();
    let expected = Store::open(other.path()).unwrap().save(expected, "1".into(), None).unwrap();
    assert_eq!(next.summary(), expected.summary());
    assert_eq!(saved.read(&saved.loaded.ledger, LAST), Some(Some(roots(0xa2))));
    assert_eq!(saved.read(&saved.loaded.ledger, LAST.after(1)), Some(None));
    assert_eq!(saved.lend_last_page().await, Some(true), "an earlier checkpoint is not served");
    assert!(!saved.has_failed());
}

#[tokio::test]
async fn a_damaged_page_is_given_to_nobody_and_is_fetched_again() {
    let (genesis, listeners) = lenders::network().await;
    let (mut ours, theirs) = (Saved::new(&genesis), Saved::new(&genesis));
    ours.damage();
    assert!(!ours.has_failed());
    assert_eq!(ours.read(&ours.loaded.ledger, LAST), None);
    assert!(ours.has_failed());
    assert_eq!(ours.lend_last_page().await, None);
    assert!(matches!(ours.save_next(), Err(StoreError::Unread(_))));

    for (seat, listener) in listeners.into_iter().enumerate().skip(1) {
        lenders::lend(seat, listener, theirs.shelf(), |_| ());
    }
    drop(ours.store);
    let healed = recover(&genesis, ours.folder.path(), 0).await.unwrap();
    assert_eq!(healed.summary(), theirs.loaded.summary());
}

#[tokio::test(start_paused = true)]
async fn damage_that_nobody_asks_about_is_found_within_a_day() {
    let (genesis, _) = lenders::network().await;
    let (saved, day) = (Saved::new(&genesis), Duration::from_secs(24 * 3600));
    _ = tokio::time::timeout(day, scrub(saved.store.disk())).await;
    assert!(!saved.has_failed());
    saved.damage();
    _ = tokio::time::timeout(day, scrub(saved.store.disk())).await;
    assert!(saved.has_failed());
}

/// Otherwise a verifier would load the file, fail to read from it, and load it again, for ever.
#[tokio::test]
async fn a_file_whose_index_hides_a_page_is_not_taken_for_whole() {
    let (genesis, _) = lenders::network().await;
    let Saved { folder, store, .. } = Saved::new(&genesis);
    drop(store);
    let whole = fs::read(folder.path().join(FILE)).unwrap();
    // The root of the index is the file's third page. Every search for the last page passes its last key.
    let root = 2 * 8192;
    let field =
        |at: usize| usize::from(u16::from_be_bytes([whole[root + at], whole[root + at + 1]]));
    let last_key = root + field(12 + 2 * (field(3) - 1));
    for place in last_key + 4..last_key + 12 {
        let (folder, mut damaged) = (tempdir().unwrap(), whole.clone());
        damaged[place] = 0x7f;
        fs::write(folder.path().join(FILE), damaged).unwrap();
        let store = Store::open(folder.path()).unwrap();
        if let Ok(Loaded::Whole(loaded)) = store.load(&genesis) {
            assert!(store.disk().with_roots(&loaded.ledger, LAST).is_some(), "byte {place}");
        }
    }
}

#[tokio::test]
async fn a_copy_has_the_roots_and_a_failed_copy_leaves_the_last_one() {
    let (genesis, _) = lenders::network().await;
    let (saved, folder) = (Saved::new(&genesis), tempdir().unwrap());
    let mut copy = Store::open(folder.path()).unwrap();
    copy.copy(&saved.loaded, &saved.store.disk()).unwrap();
    let read = copy.disk().with_roots(&saved.loaded.ledger, LAST).unwrap();
    assert_eq!(read.data_roots(LAST), Some(&roots(0xa2)[..]));

    saved.damage();
    let copied = copy.copy(&saved.loaded, &saved.store.disk());
    assert!(matches!(copied, Err(StoreError::Unread(_))));
    assert_eq!(load(&copy, &genesis).summary(), saved.loaded.summary());
}

#[tokio::test]
async fn a_store_that_is_dropped_frees_its_file_whoever_still_reads_from_it() {
    let (genesis, _) = lenders::network().await;
    let Saved { folder, store, loaded, .. } = Saved::new(&genesis);
    let disk = store.disk();
    drop(store);
    assert!(disk.with_roots(&loaded.ledger, LAST).is_none());
    assert_eq!(load(&Store::open(folder.path()).unwrap(), &genesis).summary(), loaded.summary());
}
