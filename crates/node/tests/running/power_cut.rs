//! What a power cut would leave: only the contents and the names that were synced.
//!
//! This program defines `fsync` and `fdatasync` itself, so it sees each sync that a node makes.

#![allow(unsafe_code, reason = "it stands in for two functions of the C library")]

use std::collections::HashMap;
use std::ffi::{OsString, c_int};
use std::fs::{self, File};
use std::os::fd::BorrowedFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use proof::CHUNK_BYTES;
use protocol::calls::lanes::{AwaitEvidence, ExpectLane, RecallLane};
use protocol::calls::witness::{LogMark, Marks, RecallMark};

use super::*;

static WATCH: Mutex<Option<Watch>> = Mutex::new(None);

struct Watch {
    root: PathBuf,
    /// One after each sync.
    images: Vec<Image>,
    /// Kept open, so that no inode number is used twice.
    seen: HashMap<u64, File>,
}

/// What is durable, by inode.
#[derive(Clone, Default)]
struct Image {
    files: HashMap<u64, Bytes>,
    /// Each entry's name and inode, and whether it is a folder.
    folders: HashMap<u64, Vec<(OsString, u64, bool)>>,
}

impl Watch {
    fn note_sync(&mut self, descriptor: &Path) {
        let mut image = self.images.last().cloned().unwrap_or_default();
        let synced = fs::metadata(descriptor).unwrap();
        if synced.is_dir() {
            let entries = fs::read_dir(descriptor).unwrap().flatten().filter_map(|entry| {
                let file = File::open(entry.path()).ok()?;
                let found = file.metadata().ok()?;
                self.keep_open(file, found.ino());
                Some((entry.file_name(), found.ino(), found.is_dir()))
            });
            image.folders.insert(synced.ino(), entries.collect());
        } else {
            self.keep_open(File::open(descriptor).unwrap(), synced.ino());
            image.files.insert(synced.ino(), fs::read(descriptor).unwrap().into());
        }
        self.images.push(image);
    }

    fn keep_open(&mut self, file: File, inode: u64) {
        self.seen.entry(inode).or_insert(file);
    }
}

impl Image {
    fn write_out(&self, folder: u64, to: &Path) {
        fs::create_dir(to).unwrap();
        for (name, inode, is_folder) in self.folders.get(&folder).into_iter().flatten() {
            if *is_folder {
                self.write_out(*inode, &to.join(name));
            } else {
                fs::write(to.join(name), self.files.get(inode).cloned().unwrap_or_default())
                    .unwrap();
            }
        }
    }
}

fn sync(descriptor: c_int, call: fn(BorrowedFd) -> rustix::io::Result<()>) -> c_int {
    let link = PathBuf::from(format!("/proc/self/fd/{descriptor}"));
    if let Some(watch) = lock(&WATCH).as_mut()
        && fs::read_link(&link).is_ok_and(|path| path.starts_with(&watch.root))
    {
        watch.note_sync(&link);
    }
    // SAFETY: the caller keeps the descriptor open during the call.
    let Err(error) = call(unsafe { BorrowedFd::borrow_raw(descriptor) }) else { return 0 };
    // SAFETY: the C library returns this thread's own `errno`.
    unsafe { *__errno_location() = error.raw_os_error() };
    -1
}

unsafe extern "C" {
    fn __errno_location() -> *mut c_int;
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    sync(descriptor, |it| rustix::fs::fsync(it))
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    sync(descriptor, |it| rustix::fs::fdatasync(it))
}

fn latest_image() -> usize {
    lock(&WATCH).as_ref().unwrap().images.len() - 1
}

/// A node makes a missing data folder only beside its key.
fn move_to(config: &mut Config, home: &Path) {
    fs::copy(&config.key_file, home.join("key")).unwrap();
    (config.data_dir, config.key_file) = (home.join("data"), home.join("key"));
}

/// A rig whose node 0 has its syncs watched, and that node's home.
async fn watched_rig() -> (Rig, PathBuf) {
    let mut rig = Rig::start().await;
    rig.stop_and_wait(0).await;
    let root = rig.folder.path().canonicalize().unwrap().join("watched");
    fs::create_dir(&root).unwrap();
    *lock(&WATCH) = Some(Watch { root: root.clone(), images: Vec::new(), seen: HashMap::new() });
    move_to(&mut rig.nodes[0].config, &root);
    rig.restart(0).await;
    until(async || rig.free_pads(0).await == PADS).await;
    (rig, root)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_evidence_of_a_receipt_outlasts_a_power_cut_right_after_it() {
    let (mut rig, root) = watched_rig().await;
    rig.book().locks = true;
    let masked = rig.mask(0, full_batch(0)).await.unwrap();
    let receipt = rig.receipt_of(&masked).await;
    let mut forged = receipt.clone();
    forged.certificate.statement.ends.0 += 1;
    assert_eq!(rig.call(&rig.verifier, 0, receipt.clone()).await, Err(NodeError::Unauthorised));
    rig.call(&rig.owner, 0, receipt.clone()).await.unwrap();
    assert_eq!(rig.call(&rig.owner, 0, forged).await, Err(NodeError::Invalid));
    let image = lock(&WATCH).take().unwrap().images.pop().unwrap();
    rig.stop_and_wait(0).await;

    let left = root.with_file_name("cut");
    image.write_out(root.metadata().unwrap().ino(), &left);
    move_to(&mut rig.nodes[0].config, &left);
    rig.restart(0).await;
    let listed = rig.call(&rig.owner, 0, ListCertified { sector: SECTOR, segment: 0 }).await;
    assert_eq!(listed, Ok(vec![receipt.certificate]));
    assert_eq!(rig.call(&rig.verifier, 0, RecallMark).await.as_ref(), receipt.marks.0.first());
    rig.book().is_stranded = true;
    let Masked { placed, commitment, .. } = masked;
    let batches = vec![StoredBatch { batch: placed.batch, commitment, is_unopened: false }];
    let list = Action::ListLocked { batches, lock: rig.book().opened[0].lock.clone().into() };
    until(async || rig.has_sent(0, list.clone())).await;
}

/// Restarts node 0 on what it had synced by now.
async fn cut_power(rig: &mut Rig, root: &Path) {
    let image = lock(&WATCH).take().unwrap().images.pop().unwrap();
    rig.stop_and_wait(0).await;
    let left = root.with_file_name("cut");
    image.write_out(root.metadata().unwrap().ino(), &left);
    move_to(&mut rig.nodes[0].config, &left);
    rig.restart(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_that_a_node_has_combined_outlasts_a_power_cut_once_it_says_so() {
    let (mut rig, root) = watched_rig().await;
    rig.book().locks = true;
    let masked = rig.mask(0, full_batch(0)).await.unwrap();
    let (certificate, asked) =
        (rig.receipt_of(&masked).await.certificate, rig.evidence_of(&masked));
    assert_eq!(rig.call(&rig.verifier, 0, asked.clone()).await, Err(NodeError::Unauthorised));
    let mut other = asked.clone();
    other.header.batch.hash.0[0] ^= 1;
    assert_eq!(rig.call(&rig.owner, 0, other).await, Err(NodeError::Invalid));
    rig.book().saved = Some(certificate.statement.clone());
    rig.call(&rig.owner, 0, asked.clone()).await.unwrap();
    cut_power(&mut rig, &root).await;

    let recall = RecallLane { lane: owner::lane(0), from_page: 0 };
    let record = rig.call(&rig.verifier, 0, recall).await;
    assert_eq!(record.last, Some(certificate));
    assert_eq!(record.lock, Some(rig.book().opened[0].lock.clone()));
    assert_eq!(rig.call(&rig.verifier, 0, RecallMark).await.as_ref(), asked.marks.0.first());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_marks_that_came_with_a_node_s_receipt_shares_outlast_a_power_cut_once_it_says_so() {
    let (mut rig, root) = watched_rig().await;
    rig.book().locks = true;
    let masked = rig.mask(0, full_batch(0)).await.unwrap();
    let saved = rig.receipt_of(&masked).await.certificate.statement;
    let mark = LogMark { writes: 2, ..LogMark::default() };
    let mark = Signed::new(mark, &rig.genesis.key, &rig.verifier);
    rig.book().mark_after_share = Some(mark.clone());
    let asked = AwaitEvidence { marks: Marks::default(), ..rig.evidence_of(&masked) };
    let give_share = async {
        // The owner's call is there first, as it is for a real batch.
        rig.call(&rig.owner, 0, ExpectLane(owner::lane(0))).await.unwrap();
        rig.book().saved = Some(saved);
    };
    tokio::join!(rig.call(&rig.owner, 0, asked), give_share).0.unwrap();
    rig.book().mark_after_share = None;
    cut_power(&mut rig, &root).await;
    assert_eq!(rig.call(&rig.verifier, 0, RecallMark).await, Some(mark));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_power_cut_at_any_moment_loses_nothing_that_was_signed_for_or_committed() {
    let (mut rig, root) = watched_rig().await;
    let masked = rig.mask(0, full_batch(0)).await.unwrap();
    let signed = latest_image();
    rig.complete(0, &[masked]).await;
    let committed = latest_image();
    rig.edit_tails(0, |tails| tails.segments.clear());
    until(async || rig.masked_pages(0).await == 0).await;
    rig.stop_and_wait(0).await;
    let images = lock(&WATCH).take().unwrap().images;

    rig.book().halted = true;
    for (moment, image) in images.iter().enumerate() {
        let left = root.with_file_name(format!("cut-{moment}"));
        image.write_out(root.metadata().unwrap().ino(), &left);
        move_to(&mut rig.nodes[0].config, &left);
        rig.restart(0).await;
        let chunks = 0..(SEGMENT_BYTES / CHUNK_BYTES) as u32;
        let batch = Some(masked.placed.batch);
        let read = Read { replica: replica(0), segment: 0, batch, chunks, grant: None };
        let read = rig.call(&rig.owner, 0, read).await.map(|chunks| chunks.bytes);
        assert!(moment < signed || read == Ok(plaintext(0)), "cut {moment} lost a signed batch");

        let fetch = FetchSealed { replica: replica(0), segment: 0 };
        let is_sealed = rig.call(&rig.verifier, 0, fetch).await.is_ok();
        assert!(moment < committed || is_sealed, "cut {moment} lost a committed seal");
        assert_eq!(rig.holds(0, 1).await, is_sealed, "cut {moment} left a record without its data");
        rig.stop_and_wait(0).await;
    }
}
