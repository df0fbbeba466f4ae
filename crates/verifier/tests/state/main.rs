//! Checkpoints: on disk, damaged, and fetched from peers who may lie, die or move on.

mod lenders;
mod roots;

use std::collections::HashSet;
use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;
use client::Network;
use daemon::lock;
use ledger::{Ledger, synthetic};
use protocol::{Action, Credits, Genesis, PublicKey, Signed, Tick, Transaction};
use tempfile::{TempDir, tempdir};
use tokio::task::AbortHandle;
use verifier::state::{Checkpoint, Digest, FetchParts, Recovery, Shelf, Store, StoreError};

/// A verifier whose ledger moves on.
struct History {
    folder: TempDir,
    latest: Arc<Checkpoint>,
    shelf: Arc<Shelf>,
}

impl History {
    fn new(genesis: &Genesis) -> Self {
        let (folder, ledger) = (tempdir().unwrap(), synthetic::filled(genesis.clone(), 15, 100));
        let latest = Store::open(folder.path()).unwrap().save(ledger, "0".into(), None).unwrap();
        let mut history = Self { folder, latest: latest.into(), shelf: Arc::default() };
        history.advance(1);
        history
    }

    /// Checkpoints a block that issues credit, and forgets all earlier checkpoints.
    fn advance(&mut self, blocks: u64) {
        let mut ledger = self.latest.ledger.clone();
        let height = ledger.height() + blocks;
        let action = Action::Issue { to: PublicKey([height as u8; 32]), amount: Credits(1) };
        let transaction = Transaction { expires: Tick(1), salt: height, action };
        let signed = Signed::new(transaction, &ledger.genesis().key, &lenders::key(0));
        ledger.apply(height, [1; 32], &[codec::encode(&signed).into()]);
        let mut store = Store::open(self.folder.path()).unwrap();
        let saved = store.save(ledger, height.to_string().into(), Some(&self.latest));
        self.latest = saved.unwrap().into();
        self.shelf.clear();
        self.shelf.add(self.latest.clone());
    }

    fn copy_of_disk(&self) -> TempDir {
        let copy = tempdir().unwrap();
        fs::copy(self.folder.path().join(FILE), copy.path().join(FILE)).unwrap();
        copy
    }

    fn assert_is(&self, found: Option<Checkpoint>) {
        let found = found.expect("a checkpoint");
        let pages = |ledger: &Ledger| ledger.changed_pages(None).collect::<Vec<_>>();
        assert_eq!(found.anchor, self.latest.anchor);
        assert!(pages(&found.ledger) == pages(&self.latest.ledger));
    }
}

const FILE: &str = "checkpoint.sqlite";

/// Tries as a verifier does, which may first have to set a damaged file aside.
async fn recover(genesis: &Genesis, folder: &Path, at_least: u64) -> Option<Checkpoint> {
    let network = Network::new(genesis.clone(), &lenders::key(0));
    let attempt = async || Recovery { network: &network, folder }.run(at_least).await.unwrap().1;
    match attempt().await {
        None => attempt().await,
        found => found,
    }
}

/// Three honest lenders, and a count of the parts that they have served.
async fn honest_network() -> (Genesis, History, Arc<AtomicUsize>) {
    let (genesis, listeners) = lenders::network().await;
    let (history, served) = (History::new(&genesis), Arc::new(AtomicUsize::new(0)));
    for (seat, listener) in listeners.into_iter().enumerate().skip(1) {
        let served = served.clone();
        let count = move |reply: &mut Vec<_>| _ = served.fetch_add(reply.len(), Relaxed);
        lenders::lend(seat, listener, history.shelf.clone(), count);
    }
    (genesis, history, served)
}

#[tokio::test]
async fn a_restart_needs_no_peers() {
    let (genesis, _) = lenders::network().await;
    let mut history = History::new(&genesis);
    history.advance(1);
    history.assert_is(recover(&genesis, history.folder.path(), 0).await);
}

#[tokio::test]
async fn an_old_disk_fetches_only_the_pages_that_differ() {
    let (genesis, mut history, served) = honest_network().await;
    let (old, ancient) = (history.copy_of_disk(), history.copy_of_disk());
    history.advance(1);
    assert_eq!(recover(&genesis, old.path(), 0).await.unwrap().ledger.height(), 1);
    history.assert_is(recover(&genesis, old.path(), 2).await);
    history.advance(10_000);
    history.assert_is(recover(&genesis, ancient.path(), 0).await);
    assert!(served.load(Relaxed) < 20, "of over a thousand pages");
}

#[tokio::test]
async fn flipped_bits_lead_to_a_sync_and_never_to_a_wrong_state() {
    let (genesis, history, served) = honest_network().await;
    let whole = fs::read(history.folder.path().join(FILE)).unwrap();
    // SQLite's header, the heads of its first pages, and bytes all over the file.
    let heads = (0..6).flat_map(|page| [0, 4, 8, 8191].map(|offset| page * 8192 + offset));
    for place in heads.chain((100..whole.len()).step_by(whole.len() / 24)) {
        let (folder, mut damaged) = (tempdir().unwrap(), whole.clone());
        damaged[place] ^= 0x10;
        fs::write(folder.path().join(FILE), damaged).unwrap();
        history.assert_is(recover(&genesis, folder.path(), 0).await);
    }
    assert!(served.load(Relaxed) > 0);
}

/// The checkpoint files in a folder, and in the folders that they were set aside in.
fn copies_in(folder: &Path) -> Vec<Vec<u8>> {
    let folders = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    folders.chain([folder.into()]).filter_map(|folder| fs::read(folder.join(FILE)).ok()).collect()
}

#[tokio::test]
async fn a_checkpoint_that_cannot_be_read_is_kept_whatever_replaces_it() {
    let (genesis, history, _) = honest_network().await;
    let (alone, _) = lenders::network().await;
    let whole = fs::read(history.folder.path().join(FILE)).unwrap();
    // SQLite notices the first two. Only the digest can notice a changed record.
    let head = history.latest.ledger.changed_pages(None).find_map(|(_, page)| page).unwrap();
    let record = whole.windows(head.len()).position(|bytes| bytes == head).unwrap() + 8;
    for damaged_bytes in [0..100, 3 * 8192..4 * 8192, record..record + 1] {
        for genesis in [&genesis, &alone] {
            let (folder, mut damaged) = (tempdir().unwrap(), whole.clone());
            damaged[damaged_bytes.clone()].iter_mut().for_each(|byte| *byte ^= 1);
            fs::write(folder.path().join(FILE), &damaged).unwrap();
            let network = Network::new(genesis.clone(), &lenders::key(0));
            let recovery = Recovery { network: &network, folder: folder.path() };
            if let (mut store, None) = recovery.run(0).await.unwrap() {
                store.save(Ledger::new(genesis.clone()), "0".into(), None).unwrap();
            }
            assert!(copies_in(folder.path()).contains(&damaged), "{damaged_bytes:?}");
        }
    }
}

#[tokio::test]
async fn an_intact_checkpoint_of_another_build_stops_the_verifier_and_stays_in_place() {
    let (genesis, history, _) = honest_network().await;
    let folder = history.copy_of_disk();
    let database = rusqlite::Connection::open(folder.path().join(FILE)).unwrap();
    database.execute("INSERT INTO pages VALUES (200, 0, x'00')", []).unwrap();
    drop(database);
    let manifest = Store::open(folder.path()).unwrap().manifest().unwrap();
    let (ledger, anchor) = (history.latest.ledger.clone(), history.latest.anchor.clone());
    let digest = Digest::of(&codec::encode(&Checkpoint { ledger, anchor, manifest }.summary()));
    let database = rusqlite::Connection::open(folder.path().join(FILE)).unwrap();
    database.execute("UPDATE seal SET digest = ?", [digest.0]).unwrap();
    drop(database);

    let before = copies_in(folder.path());
    let network = Network::new(genesis, &lenders::key(0));
    let recovered = Recovery { network: &network, folder: folder.path() }.run(0).await;
    assert!(matches!(recovered, Err(StoreError::Incompatible(_))));
    assert!(copies_in(folder.path()) == before);
}

#[tokio::test]
async fn one_verifiers_word_is_not_enough() {
    let (genesis, mut listeners) = lenders::network().await;
    let (history, mut invented) = (History::new(&genesis), History::new(&genesis));
    invented.advance(5);
    let folder = tempdir().unwrap();
    let mut lend = |seat, history: &History| {
        lenders::lend(seat, listeners.pop().unwrap(), history.shelf.clone(), |_| ())
    };
    lend(3, &invented);
    lend(2, &history);
    assert!(recover(&genesis, folder.path(), 0).await.is_none());
    lend(1, &history);
    history.assert_is(recover(&genesis, folder.path(), 0).await);
}

#[tokio::test]
async fn a_sync_outlasts_a_liar_a_death_and_new_checkpoints() {
    let (genesis, mut listeners) = lenders::network().await;
    let history = Arc::new(Mutex::new(History::new(&genesis)));
    let shelf = lock(&history).shelf.clone();
    let mut listener = || listeners.pop().unwrap();

    lenders::lend(3, listener(), shelf.clone(), |reply| reply.fill(Some(Bytes::from("forged"))));
    let dying = Arc::new(OnceLock::<AbortHandle>::new());
    let own_end = dying.clone();
    let lender = lenders::lend(2, listener(), shelf.clone(), move |_| own_end.wait().abort());
    dying.get_or_init(|| lender.abort_handle());
    let moving = history.clone();
    lenders::lend(1, listener(), shelf, move |_| {
        let mut history = lock(&moving);
        if history.latest.ledger.height() < 6 {
            history.advance(1);
        }
    });

    let folder = tempdir().unwrap();
    let found = recover(&genesis, folder.path(), 0).await;
    lock(&history).assert_is(found);
}

#[tokio::test]
async fn a_part_that_a_liar_forged_is_asked_of_the_others() {
    let (genesis, mut listeners) = lenders::network().await;
    let (history, forged) = (History::new(&genesis), Arc::new(Mutex::new(Vec::new())));
    let noted = forged.clone();
    lenders::lend(3, listeners.pop().unwrap(), history.shelf.clone(), move |reply| {
        lock(&noted).extend(reply.iter_mut().filter_map(|part| part.replace("forged".into())));
    });
    for seat in [2, 1] {
        lenders::lend(seat, listeners.pop().unwrap(), history.shelf.clone(), |_| ());
    }
    history.assert_is(recover(&genesis, tempdir().unwrap().path(), 0).await);
    let distinct: HashSet<_> = lock(&forged).iter().cloned().collect();
    assert_eq!(distinct.len(), lock(&forged).len());
}

/// Each reply may take 15 s, so a part at a time would outlast any checkpoint.
#[tokio::test]
async fn a_liar_that_serves_one_part_at_a_time_is_not_asked_for_the_rest() {
    let (genesis, mut listeners) = lenders::network().await;
    let (history, withheld) = (History::new(&genesis), Arc::new(Mutex::new(Vec::new())));
    let noted = withheld.clone();
    lenders::lend(3, listeners.pop().unwrap(), history.shelf.clone(), move |reply| {
        lock(&noted).extend(reply.drain(1..).flatten());
    });
    for seat in [2, 1] {
        lenders::lend(seat, listeners.pop().unwrap(), history.shelf.clone(), |_| ());
    }
    history.assert_is(recover(&genesis, tempdir().unwrap().path(), 0).await);
    let distinct: HashSet<_> = lock(&withheld).iter().cloned().collect();
    assert_eq!(distinct.len(), lock(&withheld).len());
}

#[test]
fn a_reply_of_a_million_absent_parts_is_not_decoded() {
    let hollow = codec::encode(&vec![None::<Bytes>; 1 << 20]);
    assert!(codec::decode::<<FetchParts as protocol::Call>::Reply>(&hollow).is_err());
}
