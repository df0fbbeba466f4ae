//! What a node remembers about how long its replicas must be kept, and which are in the trash.
//!
//! The ledger can be wrong: a bug can fork it, and a backup can take it back in time. So the node
//! notes each term that the ledger has confirmed, and holds the ledger to it afterwards.
//!
//! The trash is only a mark here. Its segments stay in the store, where they take up room and are
//! read and proved like any other. Losing this file can only put off the emptying of the trash,
//! and the terms of all that the ledger still lists are noted again at the next audit.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use daemon::{blocking, lock};
use protocol::{Profile, ReplicaId, Window};
use serde::{Deserialize, Serialize};

/// What is in a node's trash: segments that the ledger has released, and that are not yet deleted.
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
}

/// A node's notes on all its replicas.
pub(crate) struct Retention {
    file: PathBuf,
    window: Duration,
    trash_period: Duration,
    notes: Mutex<BTreeMap<ReplicaId, Note>>,
    /// The checksum of the file as last written. It is locked while the file is being written.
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
    pub(crate) fn open(file: PathBuf, profile: &Profile) -> Self {
        let notes = std::fs::read(&file).and_then(|bytes| decode(&bytes)).unwrap_or_else(|error| {
            if error.kind() != ErrorKind::NotFound {
                tracing::error!(%error, ?file, "the terms of replicas must be learned again");
            }
            BTreeMap::new()
        });
        Self {
            file,
            window: profile.window(),
            trash_period: profile.window().saturating_mul(profile.trash_windows),
            notes: Mutex::new(notes),
            written: Mutex::default(),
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
        let body = codec::encode(&*lock(&self.notes));
        let checksum = blake3::hash(&body);
        if *written != Some(checksum) || !self.file.exists() {
            daemon::write_atomically(&self.file, &[checksum.as_bytes(), &body[..]].concat())?;
            *written = Some(checksum);
        }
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

    /// Takes a replica out of the trash, since the ledger wants all that is held of it.
    pub(crate) fn restore(&self, replica: ReplicaId) {
        if lock(&self.notes).get_mut(&replica).and_then(|note| note.trashed.take()).is_some() {
            tracing::warn!(%replica, "the ledger wants a replica again, so it leaves the trash");
        }
    }

    /// How many of the replica's segments to keep, if any may be deleted now. The others that the
    /// ledger has released are in the trash from now on.
    pub(crate) fn release(&self, release: Release, now_s: u64) -> Option<u32> {
        let Release { replica, wanted, window, whereabouts } = release;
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
        let since_s = earlier.map_or(now_s, |trashed| trashed.since_s);
        let has_waited = Duration::from_secs(now_s.saturating_sub(since_s)) > self.trash_period;
        let some_stays = !has_waited || in_term > wanted;
        note.trashed = some_stays.then_some(Trashed { since_s, first: wanted, in_term });
        has_waited.then_some(wanted.max(in_term))
    }

    /// Forgets the replicas that the node no longer has anything to do with.
    pub(crate) fn retain(&self, is_relevant: impl Fn(ReplicaId) -> bool) {
        lock(&self.notes).retain(|&replica, _| is_relevant(replica));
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

fn decode(bytes: &[u8]) -> io::Result<BTreeMap<ReplicaId, Note>> {
    let parts = bytes.split_first_chunk::<{ blake3::OUT_LEN }>();
    let intact = parts.filter(|(checksum, body)| blake3::hash(body) == **checksum);
    let notes = intact.and_then(|(_, body)| codec::decode(body).ok());
    notes.ok_or_else(|| io::Error::other("the file is damaged"))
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
        Retention::open(folder.path().join("retention"), &Profile::production())
    }

    fn release(wanted: u32, window: Window, whereabouts: Whereabouts) -> Release {
        Release { replica: REPLICA, wanted, window, whereabouts }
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
    fn the_week_starts_again_after_a_restore_a_wider_release_or_damage_to_the_file() {
        let folder = tempfile::tempdir().unwrap();
        let (retention, file) = (reopen(&folder), folder.path().join("retention"));
        let keep =
            |wanted, day| retention.release(release(wanted, Window(1), Unknown), day * DAY_S);
        assert_eq!(keep(2, 0), None);
        retention.restore(REPLICA);
        assert_eq!(retention.trash(|_, _| 1), Trash::default());
        assert_eq!([keep(2, 10), keep(0, 20), keep(0, 30)], [None, None, Some(0)]);

        retention.write_if_changed().unwrap();
        let mut bytes = std::fs::read(&file).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        std::fs::write(file, bytes).unwrap();
        assert_eq!(reopen(&folder).release(release(0, Window(1), Unknown), 40 * DAY_S), None);
    }
}
