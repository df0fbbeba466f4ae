//! Telling a restart from a restore.
//!
//! A disk that was put back looks like one that was not. But the machine's memory outlives a process,
//! and is in no copy of a disk. So before each answer a verifier notes there how far its watermark and
//! its journal of lanes have come. A later run that finds exactly that on its disk has lost nothing,
//! and inherits all that the witnesses had settled.
//!
//! A note that is ahead of the disk is itself a witness of the rollback.
//!
//! A note that is missing, torn or different costs only the wait for witnesses. One that is out of date
//! could vouch for an old disk, so a note that cannot be brought up to date is erased. A backup of
//! files can bring an old note back with its disk, so a note vouches only in the file that it was written to.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, Mutex};

use consensus::Attestation;
use daemon::lock;
use protocol::{LaneId, NetworkKey, PublicKey};
use rustix::fs::{FsWord, OFlags};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

const MEMORY: &str = "/dev/shm";
const PREFIX: &str = "lanternvault-verifier-";
const TMPFS_MAGIC: FsWord = 0x0102_1994;

/// Empty where a sandbox hides it. The rest of an [`Origin`] then has to do.
static BOOT: LazyLock<Vec<u8>> =
    LazyLock::new(|| fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default());

/// Where this verifier keeps its note. It goes by the key, so that a run on any copy of the folders
/// outdates all other copies.
pub fn note_file(network: &NetworkKey, verifier: PublicKey) -> PathBuf {
    let name = blake3::hash(&codec::encode(&(network, verifier)));
    Path::new(MEMORY).join(format!("{PREFIX}{name}"))
}

/// How far a verifier's disk has come.
#[derive(Clone, Copy)]
pub(crate) struct Position {
    pub(crate) watermark: Option<Attestation>,
    pub(crate) journal: u64,
    /// Of all runs together.
    pub(crate) writes: u64,
}

#[derive(Serialize, Deserialize)]
struct Note {
    /// The note is litter once this is gone.
    key_file: PathBuf,
    /// The watermark's height and digest. The two differ only while it is being written.
    states: [(u64, [u8; 32]); 2],
    journal: u64,
    writes: u64,
    /// The lanes in which votes may have been lost before the note was begun. `None` is all of them.
    doubted_lanes: Option<BTreeSet<LaneId>>,
}

/// Where and when a note was written, which tells it from a copy.
#[derive(Serialize, Deserialize)]
struct Origin {
    boot: Vec<u8>,
    device: u64,
    inode: u64,
    /// A restore in place keeps all of the above. But it moves the file's ctime, which no tool can set.
    unix_second: i64,
}

impl Origin {
    /// Both times come straight from the kernel, so that a preloaded library cannot shift just one.
    fn of_a_write_to(file: &File) -> io::Result<Self> {
        let stat = rustix::fs::fstat(file)?;
        let unix_second = clock_gettime(ClockId::Realtime).tv_sec;
        Ok(Self { boot: BOOT.clone(), device: stat.st_dev, inode: stat.st_ino, unix_second })
    }

    fn is_last_write_to(&self, file: &File) -> bool {
        // The kernel reads its own clock for the write, perhaps on the other side of a full second.
        rustix::fs::fstat(file).is_ok_and(|stat| {
            (&self.boot, self.device, self.inode) == (&*BOOT, stat.st_dev, stat.st_ino)
                && self.unix_second.abs_diff(stat.st_ctime) <= 1
        })
    }
}

pub(crate) struct Continuity {
    path: PathBuf,
    /// The journal's writes before this run.
    earlier_writes: u64,
    /// Whether the note that we found was ahead of the disk.
    was_put_back: bool,
    /// The height that the note shows us to have answered from, if the disk is older.
    pub(crate) lost_height: Option<u64>,
    state: Mutex<State>,
}

struct State {
    note: Note,
    file: Option<File>,
    basis: Option<Basis>,
}

/// Why the disk is known to have all of the ledger that we have answered from.
#[derive(Clone, Copy, PartialEq)]
enum Basis {
    /// It matched the note, or witnesses have been heard.
    Evidence,
    /// The operator says so.
    Operator,
}

impl Continuity {
    /// Compares the disk with the note, and changes no note until the disk is known to be the latest.
    pub(crate) fn open(path: PathBuf, key_file: &Path, disk: Position) -> Self {
        let file = open(&path, false).inspect_err(|error| {
            if error.kind() != ErrorKind::NotFound || !Path::new(MEMORY).exists() {
                tracing::warn!(%error, ?path, "it can keep no note, so each start waits for nodes");
            }
        });
        let (file, state) = (file.ok(), state_of(disk.watermark));
        let found = file.as_ref().and_then(read);
        let was_put_back = found.as_ref().is_some_and(|(_, note)| {
            state.0 < note.states[0].0
                || (disk.journal == note.journal && disk.writes < note.writes)
        });
        // A devnet that was copied to another folder has the same keys, but is a network of its own.
        // And to delete the watermark is the operator's way to give up what it stood for.
        let key_file = std::path::absolute(key_file).unwrap_or_default();
        let lost_height = found
            .as_ref()
            .filter(|(_, note)| note.key_file == key_file && disk.watermark.is_some())
            .map(|(_, note)| note.states[0].0)
            .filter(|&height| state.0 < height);
        if was_put_back {
            tracing::warn!(note = ?path, "`secrets_dir` is older than this verifier left it on this machine");
        }
        let found = found.and_then(|(origin, note)| {
            let is_original = file.as_ref().is_some_and(|file| origin.is_last_write_to(file));
            if !is_original {
                tracing::warn!(?path, "it ignores its note, which was restored or changed");
            }
            is_original.then_some(note)
        });
        // A write to the journal is noted after it is made, and before anything rests on it.
        let found = found.filter(|note| {
            note.states.contains(&state)
                && disk.journal == note.journal
                && matches!(disk.writes.checked_sub(note.writes), Some(0 | 1))
        });
        let basis = found.is_some().then_some(Basis::Evidence);
        let note = Note {
            key_file,
            states: [state; 2],
            journal: disk.journal,
            writes: disk.writes,
            doubted_lanes: found.and_then(|note| note.doubted_lanes),
        };
        let state = State { note, file, basis }.into();
        let this = Self { path, earlier_writes: disk.writes, was_put_back, lost_height, state };
        this.update(|_| ());
        this
    }

    /// Whether no witness need be waited for before we vote and answer.
    pub(crate) fn is_unbroken(&self) -> bool {
        lock(&self.state).basis.is_some()
    }

    /// Whether we may have lost votes in this lane, which was unclosed when we started.
    pub(crate) fn doubts(&self, lane: LaneId) -> bool {
        lock(&self.state).note.doubted_lanes.as_ref().is_none_or(|lanes| lanes.contains(&lane))
    }

    /// Notes that only these lanes are still in doubt.
    pub(crate) fn doubt_only(&self, lanes: &BTreeSet<LaneId>) {
        self.update(|state| {
            let earlier = state.note.doubted_lanes.as_ref();
            state.note.doubted_lanes = Some(earlier.map_or_else(|| lanes.clone(), |it| it & lanes));
        });
    }

    /// Has `write` move the watermark to a state that we are about to answer from.
    pub(crate) fn move_watermark<E>(
        &self,
        to: Attestation,
        write: impl FnOnce() -> Result<(), E>,
    ) -> Result<(), E> {
        self.update(|state| {
            state.basis.get_or_insert(Basis::Evidence);
            state.note.states[1] = state_of(Some(to));
        });
        write()?;
        self.update(|state| state.note.states[0] = state.note.states[1]);
        Ok(())
    }

    /// Notes this run's latest write to the journal, before any vote that rests on it leaves.
    pub(crate) fn saw_journal(&self, id: u64, writes: u64) {
        self.update(|State { note, .. }| {
            (note.journal, note.writes) = (id, self.earlier_writes + writes);
        });
    }

    /// A witness is ahead of the disk, so a run elsewhere may have outdated the note. The operator's
    /// word stands, since a power cut sets the watermark back by a moment.
    pub(crate) fn saw_a_later_mark(&self) {
        let mut state = lock(&self.state);
        if state.basis == Some(Basis::Evidence) {
            (state.basis, state.note.doubted_lanes) = (None, None);
            state.erase(&self.path);
        }
    }

    /// Takes the operator's word that nothing was put back, unless the note shows otherwise.
    pub(crate) fn take_operators_word(&self) -> bool {
        if !self.was_put_back {
            self.update(|state| {
                state.basis = Some(Basis::Operator);
                state.note.doubted_lanes = Some(BTreeSet::new());
            });
        }
        !self.was_put_back
    }

    fn update(&self, change: impl FnOnce(&mut State)) {
        let mut state = lock(&self.state);
        change(&mut state);
        if state.basis.is_some() && state.write(&self.path).is_err() {
            state.erase(&self.path);
        }
    }
}

impl State {
    fn write(&mut self, path: &Path) -> io::Result<()> {
        // Cleaners delete what they find in this folder.
        let file = match self.file.take() {
            Some(file) if file.metadata().is_ok_and(|it| it.nlink() > 0) => file,
            _ => open(path, true)?,
        };
        let body = codec::encode(&(Origin::of_a_write_to(&file)?, &self.note));
        let length = (body.len() as u64).to_le_bytes();
        let bytes = [&length[..], blake3::hash(&body).as_bytes(), &body].concat();
        self.file.insert(file).write_all_at(&bytes, 0)
    }

    fn erase(&mut self, path: &Path) {
        self.file = None;
        _ = fs::remove_file(path);
    }
}

/// Deletes this user's notes of verifiers whose keys are gone, as a devnet's are with its folder.
pub(crate) fn remove_litter() {
    for entry in fs::read_dir(MEMORY).into_iter().flatten().flatten() {
        let is_gone =
            |(_, note): (Origin, Note)| note.key_file.try_exists().is_ok_and(|exists| !exists);
        if entry.file_name().to_string_lossy().starts_with(PREFIX)
            && open(&entry.path(), false).ok().as_ref().and_then(read).is_some_and(is_gone)
        {
            _ = fs::remove_file(entry.path());
        }
    }
}

fn state_of(watermark: Option<Attestation>) -> (u64, [u8; 32]) {
    watermark.map_or_else(Default::default, |state| (state.height, state.digest))
}

/// Opens a file that only we can have written, and that is in memory.
fn open(path: &Path, create: bool) -> io::Result<File> {
    if rustix::fs::statfs(path.parent().ok_or(ErrorKind::NotFound)?)?.f_type != TMPFS_MAGIC {
        return Err(io::Error::other("its folder is no tmpfs"));
    }
    let mut options = File::options();
    options.read(true).write(true).create(create).mode(0o600);
    let file = options.custom_flags(OFlags::NOFOLLOW.bits().cast_signed()).open(path)?;
    let found = file.metadata()?;
    let is_ours = found.is_file() && found.uid() == rustix::process::geteuid().as_raw();
    is_ours.then_some(file).ok_or_else(|| io::Error::other("it belongs to another user"))
}

fn read(mut file: &File) -> Option<(Origin, Note)> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).ok()?;
    let (length, rest) = bytes.split_first_chunk()?;
    let (hash, rest) = rest.split_first_chunk::<32>()?;
    let body = rest.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)?;
    codec::decode(body).ok().filter(|_| blake3::hash(body) == *hash)
}

#[cfg(test)]
mod tests;
