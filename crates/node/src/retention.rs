//! What a node remembers about how long its replicas must be kept, and which are in the trash.
//!
//! The ledger can be wrong: a bug can fork it, and so can verifiers that are put back from snapshots. So the node
//! notes each term that the ledger has confirmed, and holds the ledger to it afterwards.
//!
//! The trash is only a mark here. Its segments stay in the store, where they take up room and are
//! read and proved like any other.
//!
//! The ledger may never repeat what a note says, so the notes are kept in two files. If neither can
//! be parsed, both go into quarantine, and the trash is not emptied while they are there.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use daemon::{blocking, lock};
use protocol::{Profile, ReplicaId, Window};
use serde::{Deserialize, Serialize};

use crate::rot::{Quarantine, correct_one_bit};

const FILE_NAMES: [&str; 2] = ["retention-1", "retention-mirror-1"];
const NAME_PREFIX: &str = "retention-";
/// A flipped bit is looked for only in a file so short that the search takes under a second.
const MAX_CORRECTED_BYTES: usize = 4 << 10;

type Notes = BTreeMap<ReplicaId, Note>;

/// What is in a node's trash: segments that the ledger has released or put on standby, and that are
/// not yet deleted.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trash {
    /// All of them.
    pub segments: u64,
    /// Those that were saved and whose term is not over. They are kept until it is, or until they
    /// are seen to have been replaced.
    pub in_term_segments: u64,
}

/// What has become of the data of a replica that the ledger has released.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Whereabouts {
    /// The ledger no longer has the sector.
    Gone,
    /// Three other replicas have been seen to hold the same data.
    Replaced,
    /// Neither is known.
    Unknown,
}

/// The ledger's certified word that a node may delete some or all of a replica.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Release {
    pub(crate) replica: ReplicaId,
    /// How many segments, from the start, the ledger still wants.
    pub(crate) wanted: u32,
    /// The window in which the ledger said so.
    pub(crate) window: Window,
    pub(crate) whereabouts: Whereabouts,
    /// How far the verifiers' clocks are ahead of ours.
    pub(crate) skew_s: i64,
}

/// A node's notes on all its replicas.
pub(crate) struct Retention {
    files: [PathBuf; 2],
    quarantine: Quarantine,
    /// Whether some notes may be missing, so that no term can be ruled out.
    has_lost_notes: AtomicBool,
    window: Duration,
    trash_period: Duration,
    notes: Mutex<Notes>,
    /// The checksum of the files as last written. It is locked while they are being written.
    written: Mutex<Option<blake3::Hash>>,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct Note {
    term: Option<Term>,
    trashed: Option<Trashed>,
}

/// The most that the ledger has ever confirmed of a replica.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Term {
    segments: u32,
    ends: Window,
    /// By the node's own clock, that window cannot close before this time.
    earliest_end_s: u64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Trashed {
    since_s: u64,
    /// The segments from this index on are in the trash.
    first: u32,
    /// Those before this index were still in their term at the last audit.
    in_term: u32,
}

/// The node's clock, in seconds since 1970.
pub(crate) fn now_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs())
}

impl Retention {
    /// Reads the notes. It blocks.
    pub(crate) fn open(data_dir: &Path, profile: &Profile) -> Self {
        let retention = Self {
            files: FILE_NAMES.map(|name| data_dir.join(name)),
            quarantine: Quarantine::in_folder(data_dir),
            has_lost_notes: AtomicBool::new(true),
            window: profile.window(),
            trash_period: profile.window().saturating_mul(profile.trash_windows),
            notes: Mutex::default(),
            written: Mutex::default(),
        };
        if let Err(error) = retention.take_in(retention.read_files(), None) {
            tracing::error!(%error, "cannot read the terms of replicas");
        }
        retention
    }

    /// The contents of each file, or `None` if it does not exist.
    fn read_files(&self) -> [Option<io::Result<Vec<u8>>>; 2] {
        self.files.each_ref().map(|file| match std::fs::read(file) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            read => Some(read),
        })
    }

    /// Adds what the files say to the notes, unless that is what was `written` last. They may be
    /// those of a disk that has just come back. The files may be overwritten once this succeeds.
    fn take_in(
        &self,
        contents: [Option<io::Result<Vec<u8>>>; 2],
        written: Option<blake3::Hash>,
    ) -> io::Result<()> {
        let mut illegible = Vec::new();
        let mut has_sound_copy = false;
        for (file, read) in self.files.iter().zip(contents) {
            let Some(read) = read else { continue };
            let Some((checksum, found)) = read.ok().and_then(decode_correcting) else {
                illegible.push(file);
                continue;
            };
            has_sound_copy = true;
            if Some(checksum) != written {
                merge(&mut lock(&self.notes), found);
            }
        }
        if !has_sound_copy && !illegible.is_empty() {
            self.has_lost_notes.store(true, Ordering::Relaxed);
            illegible.into_iter().try_for_each(|file| self.quarantine.take(file))?;
        }
        let has_lost_notes = !self.quarantine.files(NAME_PREFIX)?.is_empty();
        self.has_lost_notes.store(has_lost_notes, Ordering::Relaxed);
        Ok(())
    }

    /// Adds the terms that are noted in a folder that once was `data_dir`. It blocks.
    pub(crate) fn copy_in(&self, old_data_dir: &Path) {
        let files =
            FILE_NAMES.iter().filter_map(|name| std::fs::read(old_data_dir.join(name)).ok());
        for (_, mut found) in files.filter_map(decode_correcting) {
            found.values_mut().for_each(|note| note.trashed = None);
            merge(&mut lock(&self.notes), found);
        }
    }

    /// How long released segments that were never seen to be saved are kept.
    pub(crate) fn trash_period(&self) -> Duration {
        self.trash_period
    }

    /// Makes the notes durable. A failure is only logged, since a full disk must still be able to
    /// delete.
    pub(crate) async fn save(self: &Arc<Self>) {
        let retention = self.clone();
        if let Err(error) = blocking(move || retention.write_if_changed()).await {
            tracing::warn!(%error, "cannot write down the terms of replicas");
        }
    }

    fn write_if_changed(&self) -> io::Result<()> {
        let mut written = lock(&self.written);
        let found = self.read_files();
        let hashes = found.each_ref().map(|it| Some(blake3::hash(it.as_ref()?.as_ref().ok()?)));
        self.take_in(found, *written)?;
        let body = codec::encode(&*lock(&self.notes));
        let checksum = blake3::hash(&body);
        let bytes = [checksum.as_bytes(), &body[..]].concat();
        let right = Some(blake3::hash(&bytes));
        for (file, _) in self.files.iter().zip(hashes).filter(|(_, hash)| *hash != right) {
            daemon::write_atomically(file, &bytes)?;
        }
        *written = Some(checksum);
        Ok(())
    }

    /// Notes that, in window `now`, the ledger had these segments saved until `ends`. Nothing that
    /// it says later takes that back.
    pub(crate) fn confirm(
        &self,
        replica: ReplicaId,
        segments: u32,
        ends: Window,
        now: Window,
        now_s: u64,
    ) {
        let left = self.window.saturating_mul(ends.0.saturating_sub(now.0));
        let earliest_end_s = now_s.saturating_add(left.as_secs());
        let mut notes = lock(&self.notes);
        let note = notes.entry(replica).or_default();
        let term = note.term.get_or_insert(Term { segments, ends, earliest_end_s });
        term.segments = term.segments.max(segments);
        if ends > term.ends {
            term.ends = ends;
            term.earliest_end_s = term.earliest_end_s.max(earliest_end_s);
        }
    }

    /// Has a new replica kept for as long as the old one whose segments it takes over.
    pub(crate) fn pass_term_on(&self, old: ReplicaId, new: ReplicaId) {
        let mut notes = lock(&self.notes);
        let term = notes.get(&old).and_then(|note| note.term);
        merge(&mut notes, Notes::from([(new, Note { term, trashed: None })]));
    }

    /// Counts all of a replica as trash that is in its term, since the ledger wants it kept but does
    /// not allow for its room.
    pub(crate) fn stand_by(&self, replica: ReplicaId, now_s: u64) {
        let mut notes = lock(&self.notes);
        let note = notes.entry(replica).or_default();
        let in_term = note.term.map_or(0, |term| term.segments);
        let since_s = note.trashed.filter(|it| it.first == 0).map_or(now_s, |it| it.since_s);
        note.trashed = Some(Trashed { since_s, first: 0, in_term });
    }

    /// Takes a replica out of the trash, since the ledger wants all that is held of it.
    pub(crate) fn restore(&self, replica: ReplicaId) {
        if lock(&self.notes).get_mut(&replica).and_then(|note| note.trashed.take()).is_some() {
            tracing::warn!(%replica, "the ledger wants a replica again, so it leaves the trash");
        }
    }

    /// How many of the replica's segments to keep, if any may be deleted now. The others that the
    /// ledger has released are in the trash from now on.
    pub(crate) fn release(&self, release: Release, now_s: u64) -> Option<u32> {
        let Release { replica, wanted, window, whereabouts, skew_s } = release;
        // A period begins by the later of the two clocks, and ends by the earlier.
        let theirs_s = now_s.saturating_add_signed(skew_s);
        let (now_s, latest_s) = (now_s.min(theirs_s), now_s.max(theirs_s));
        let mut notes = lock(&self.notes);
        let note = notes.entry(replica).or_default();
        let is_over = |term: &Term| window > term.ends && now_s >= term.earliest_end_s;
        let has_ended = whereabouts == Whereabouts::Gone && note.term.as_ref().is_some_and(is_over);
        if has_ended || whereabouts == Whereabouts::Replaced {
            return Some(wanted);
        }

        let in_term = note.term.filter(|term| !is_over(term)).map_or(0, |term| term.segments);
        // Segments that are released later get a whole period too.
        let earlier = note.trashed.filter(|trashed| trashed.first <= wanted);
        if earlier.is_none() {
            tracing::warn!(%replica, first = wanted, in_term, "released segments go to the trash");
        }
        let since_s = earlier.map_or(latest_s, |trashed| trashed.since_s);
        let has_waited = Duration::from_secs(now_s.saturating_sub(since_s)) > self.trash_period
            && !self.has_lost_notes.load(Ordering::Relaxed);
        let some_stays = !has_waited || in_term > wanted;
        note.trashed = some_stays.then_some(Trashed { since_s, first: wanted, in_term });
        has_waited.then_some(wanted.max(in_term))
    }

    /// Forgets the replicas that the node no longer has anything to do with.
    pub(crate) fn retain(&self, is_relevant: impl Fn(ReplicaId) -> bool) {
        lock(&self.notes).retain(|&replica, _| is_relevant(replica));
    }

    /// The replicas that have a note, in order.
    pub(crate) fn replicas(&self) -> Vec<ReplicaId> {
        lock(&self.notes).keys().copied().collect()
    }

    /// Counts the trash, given how many segments of a replica are held from an index on.
    pub(crate) fn trash(&self, count_from: impl Fn(ReplicaId, u32) -> u64) -> Trash {
        let mut trash = Trash::default();
        for (&replica, note) in lock(&self.notes).iter() {
            let Some(Trashed { first, in_term, .. }) = note.trashed else { continue };
            let segments = count_from(replica, first);
            trash.segments += segments;
            trash.in_term_segments +=
                segments.saturating_sub(count_from(replica, first.max(in_term)));
        }
        trash
    }
}

/// Each term becomes the longer of the two.
fn merge(notes: &mut Notes, found: Notes) {
    for (replica, other) in found {
        let note = notes.entry(replica).or_insert(other);
        note.term = [note.term, other.term].into_iter().flatten().reduce(|a, b| Term {
            segments: a.segments.max(b.segments),
            ends: a.ends.max(b.ends),
            earliest_end_s: a.earliest_end_s.max(b.earliest_end_s),
        });
    }
}

fn decode_correcting(mut bytes: Vec<u8>) -> Option<(blake3::Hash, Notes)> {
    decode(&bytes).or_else(|| {
        tracing::warn!("a file with the terms of replicas is damaged");
        (bytes.len() <= MAX_CORRECTED_BYTES).then(|| correct_one_bit(&mut bytes, decode))?
    })
}

fn decode(bytes: &[u8]) -> Option<(blake3::Hash, Notes)> {
    let (checksum, body) = bytes.split_first_chunk::<{ blake3::OUT_LEN }>()?;
    let hash = blake3::hash(body);
    (hash == *checksum).then(|| codec::decode(body).ok())?.map(|notes| (hash, notes))
}

#[cfg(test)]
mod tests {
    use super::Whereabouts::{Gone, Replaced, Unknown};
    use super::*;

    const REPLICA: ReplicaId = ReplicaId::FIRST;
    const DAY_S: u64 = 24 * 3600;
    /// Thirty days of `production` windows.
    const ENDS: Window = Window(30 * 48);

    /// Three segments were saved at time 0, for thirty days.
    fn saved(folder: &tempfile::TempDir) -> Retention {
        let retention = reopen(folder);
        retention.confirm(REPLICA, 3, ENDS, Window(0), 0);
        retention
    }

    fn reopen(folder: &tempfile::TempDir) -> Retention {
        Retention::open(folder.path(), &Profile::production())
    }

    fn release(wanted: u32, window: Window, whereabouts: Whereabouts) -> Release {
        Release { replica: REPLICA, wanted, window, whereabouts, skew_s: 0 }
    }

    #[test]
    fn a_clock_that_jumps_does_not_empty_the_trash() {
        const JUMP_S: u64 = 700 * DAY_S;
        let folder = tempfile::tempdir().unwrap();
        let retention = reopen(&folder);
        let at = |ours_s: u64, theirs_s: u64| {
            let skew_s = theirs_s.cast_signed() - ours_s.cast_signed();
            retention.release(Release { skew_s, ..release(0, Window(1), Unknown) }, ours_s)
        };
        assert_eq!([at(0, JUMP_S), at(JUMP_S, JUMP_S), at(2 * JUMP_S, JUMP_S)], [None; 3]);
        assert_eq!([at(JUMP_S, 2 * JUMP_S), at(2 * JUMP_S, 2 * JUMP_S)], [None, Some(0)]);
    }

    #[test]
    fn a_term_has_ended_only_when_the_ledger_and_the_clock_both_say_so() {
        let folder = tempfile::tempdir().unwrap();
        let at_once = |release, now_s| saved(&folder).release(release, now_s);
        assert_eq!(at_once(release(0, ENDS.after(1), Gone), 30 * DAY_S), Some(0));
        assert_eq!(at_once(release(0, ENDS.after(1), Gone), 29 * DAY_S), None);
        assert_eq!(at_once(release(0, ENDS, Gone), 99 * DAY_S), None);
        assert_eq!(at_once(release(0, ENDS.after(1), Unknown), 30 * DAY_S), None);
        assert_eq!(at_once(release(0, Window(1), Replaced), 1), Some(0));
    }

    #[test]
    fn a_ledger_that_goes_back_takes_back_neither_a_renewal_nor_an_append() {
        let folder = tempfile::tempdir().unwrap();
        let retention = saved(&folder);
        retention.confirm(REPLICA, 5, ENDS.after(ENDS.0), Window(0), 0);
        retention.confirm(REPLICA, 3, ENDS, Window(0), 0);
        let ended = release(0, ENDS.after(1), Gone);
        assert_eq!(retention.release(ended, 31 * DAY_S), None);
        assert_eq!(retention.release(ended, 59 * DAY_S), Some(5));
    }

    #[test]
    fn the_trash_gives_up_after_a_week_only_what_was_never_saved_even_across_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let (retention, closed) = (saved(&folder), release(1, Window(1), Unknown));
        assert_eq!(retention.release(closed, DAY_S), None);
        retention.write_if_changed().unwrap();

        let retention = reopen(&folder);
        let trash = retention.trash(|_, first| (first..5).len() as u64);
        assert_eq!(trash, Trash { segments: 4, in_term_segments: 2 });
        assert_eq!(retention.release(closed, 8 * DAY_S), None);
        assert_eq!(retention.release(closed, 8 * DAY_S + 1), Some(3));
    }

    #[test]
    fn the_week_starts_again_after_a_restore_or_a_wider_release() {
        let folder = tempfile::tempdir().unwrap();
        let retention = reopen(&folder);
        let keep =
            |wanted, day| retention.release(release(wanted, Window(1), Unknown), day * DAY_S);
        assert_eq!(keep(2, 0), None);
        retention.restore(REPLICA);
        assert_eq!(retention.trash(|_, _| 1), Trash::default());
        assert_eq!([keep(2, 10), keep(0, 20), keep(0, 30)], [None, None, Some(0)]);
    }

    /// Whether a replica that is released in its term is still kept after the trash period.
    fn keeps_the_term(retention: &Retention) -> bool {
        let released = release(0, Window(1), Unknown);
        retention.release(released, DAY_S);
        retention.release(released, 20 * DAY_S) != Some(0)
    }

    #[test]
    fn no_term_is_forgotten_for_a_flipped_bit_in_a_lone_file_or_the_loss_of_either() {
        let folder = tempfile::tempdir().unwrap();
        let [main, mirror] = FILE_NAMES.map(|name| folder.path().join(name));
        saved(&folder).write_if_changed().unwrap();
        let sound = std::fs::read(&main).unwrap();
        for file in [&main, &mirror] {
            std::fs::write(file, [7; 50]).unwrap();
            assert!(keeps_the_term(&reopen(&folder)));
            reopen(&folder).write_if_changed().unwrap();
            assert_eq!(std::fs::read(file).unwrap(), sound);
        }
        std::fs::remove_file(mirror).unwrap();
        for bit in 0..sound.len() * 8 {
            let mut rotten = sound.clone();
            rotten[bit / 8] ^= 1 << (bit % 8);
            std::fs::write(&main, rotten).unwrap();
            let retention = reopen(&folder);
            assert!(keeps_the_term(&retention) && lock(&retention.notes)[&REPLICA].term.is_some());
        }
    }

    #[test]
    fn the_trash_is_not_emptied_until_the_operator_removes_notes_that_cannot_be_read() {
        let folder = tempfile::tempdir().unwrap();
        for name in FILE_NAMES {
            std::fs::write(folder.path().join(name), [7; 50]).unwrap();
        }
        reopen(&folder).write_if_changed().unwrap();
        assert!(keeps_the_term(&reopen(&folder)));
        std::fs::remove_dir_all(folder.path().join("quarantine")).unwrap();
        assert!(!keeps_the_term(&reopen(&folder)));
    }

    #[test]
    fn the_notes_on_a_disk_that_comes_back_are_not_overwritten() {
        let folder = tempfile::tempdir().unwrap();
        let started_without_it = reopen(&folder);
        started_without_it.write_if_changed().unwrap();
        saved(&folder).write_if_changed().unwrap();
        started_without_it.restore(REPLICA);
        started_without_it.write_if_changed().unwrap();
        assert!(keeps_the_term(&started_without_it) && keeps_the_term(&reopen(&folder)));
    }
}
