//! Proof that a catalogue is as its gateway left it, kept where no disk's history can reach.
//!
//! A disk that was rolled back looks exactly like one that was not. But the machine's memory outlives
//! a process, and is gone after any reboot. So a gateway that shares its catalogue with no other
//! notes there its lease, its run once that is level, and each version as it is recorded. A
//! catalogue that has all three has everything before them. A later run also notes the lease that it
//! asks for, since it may stop before the ledger has answered. Leeway that was given up is noted too.
//!
//! The gateway's process also locks its witness. Whoever gets that lock next knows that the process
//! has ended, even if the catalogue is lost, and so has nobody to outwait.
//!
//! A gateway that shares its catalogue has seen only its own writes: see [`super::vouching`].

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use metadata::names::Serial;
use protocol::{LeaseId, Tick};
use rustix::fs::OFlags;

use super::sql::{Db, exists};
use super::{Catalogue, Result, RunId};

const MEMORY: &str = "/dev/shm";
const LEASE_AT: u64 = 0;
const RUN_AT: u64 = 8;
const VERSION_AT: u64 = 16;
const LEEWAY_FLOOR_AT: u64 = 24;
const NEXT_LEASE_AT: u64 = 32;
const UNHEEDED_AT: u64 = 40;
const BEATS_AT: u64 = 48;
const JOINED_AT: u64 = 56;
/// Two leases under which only holders of the lock have answered, with all before them outwaited.
const SOLE_LEASES_AT: [u64; 2] = [64, 72];
const STAMPS_AT: u64 = 80;

pub struct Witness {
    file: File,
    is_shared: bool,
    has_lock: bool,
}

impl Witness {
    /// `None` if this machine has no such place that is ours alone.
    pub fn of(owner: &str) -> Option<Self> {
        let name = format!("lanternvault-{}", blake3::hash(owner.as_bytes()));
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600);
        options.custom_flags(OFlags::NOFOLLOW.bits().cast_signed());
        let file = options.open(Path::new(MEMORY).join(name)).ok()?;
        let is_ours = file.metadata().ok()?.uid() == rustix::process::geteuid().as_raw();
        is_ours.then(|| Self { has_lock: file.try_lock().is_ok(), file, is_shared: false })
    }

    /// The same, for one of several gateways on a catalogue.
    pub fn of_one_among_several(owner: &str) -> Option<Self> {
        Some(Self { is_shared: true, ..Self::of(&format!("{owner}, sharing"))? })
    }

    pub fn is_shared(&self) -> bool {
        self.is_shared
    }

    /// The last run that was level here, and the count of its last stamp.
    pub fn last_stamp(&self) -> Option<(u64, u64)> {
        let run = self.word(RUN_AT).filter(|run| *run != 0)?;
        Some((run, self.word(STAMPS_AT).unwrap_or_default()))
    }

    /// For a witness that is from a snapshot of the machine. It then vouches for no catalogue.
    pub fn dismiss(&self) -> Result<()> {
        Ok(self.file.write_all_at(&0_u64.to_le_bytes(), RUN_AT)?)
    }

    pub(crate) fn saw_beats(&self, beats: i64) -> io::Result<()> {
        self.file.write_all_at(&beats.to_le_bytes(), BEATS_AT)
    }

    /// Notes a run that has joined, and gives the one before it if that never became level.
    pub(crate) fn replace_joined(&self, run: RunId) -> io::Result<Option<u64>> {
        let before = self.word(JOINED_AT);
        self.file.write_all_at(&run.0.to_le_bytes(), JOINED_AT).map(|()| before)
    }

    /// The last run that was level here, and its lease, if the database has all that it wrote.
    pub(crate) fn last_run_in(&self, db: Db) -> Result<Option<(u64, LeaseId)>> {
        let [Some(lease), Some(run), Some(version)] =
            [LEASE_AT, RUN_AT, VERSION_AT].map(|at| self.word(at))
        else {
            return Ok(None);
        };
        let [floor, unheeded] = self.leeway();
        let beats = self.word(BEATS_AT).filter(|_| self.is_shared).unwrap_or_default();
        let sql = "SELECT 1 FROM runs WHERE id = ?1 AND level = 1 AND beats >= ?5
                   AND (?2 = 0 OR EXISTS (SELECT 1 FROM claims WHERE version = ?2))
                   AND EXISTS (SELECT 1 FROM head WHERE (leeway_floor, unheeded) >= (?3, ?4))";
        Ok(exists(db, sql, (run, version, floor, unheeded, beats))?
            .then_some((run, LeaseId(lease))))
    }

    /// The lock lasts until every clone has been dropped.
    pub fn try_clone(&self) -> io::Result<Self> {
        Ok(Self { file: self.file.try_clone()?, ..*self })
    }

    /// Whether no gateway can still be answering under this lease or an earlier one.
    pub fn saw_the_end_of(&self, lease: LeaseId) -> bool {
        self.is_sole() && SOLE_LEASES_AT.iter().any(|&at| self.word(at) == Some(lease.0))
    }

    /// Notes a lease that is ours alone if we get it, and the ended one that it is to follow.
    pub fn saw_sole_leases(&self, leases: [LeaseId; 2]) -> Result<()> {
        if self.is_sole() {
            let words = leases.map(|lease| lease.0.to_le_bytes());
            self.file.write_all_at(words.as_flattened(), SOLE_LEASES_AT[0])?;
        }
        Ok(())
    }

    fn is_sole(&self) -> bool {
        self.has_lock && !self.is_shared
    }

    /// The lease that a run has asked for since the last was level, if any has.
    pub fn next_lease(&self) -> Option<LeaseId> {
        self.word(NEXT_LEASE_AT).filter(|word| *word != 0).map(LeaseId)
    }

    /// The lease to ask for, and the one that it follows. They stay the same until a run is level.
    pub fn leases_to_take(&self) -> Result<[LeaseId; 2]> {
        let held = self.word(LEASE_AT).ok_or_else(|| io::Error::other("its witness is empty"))?;
        let next = self.next_lease().unwrap_or_else(|| LeaseId(rand::random()));
        self.file.write_all_at(&next.0.to_le_bytes(), NEXT_LEASE_AT)?;
        Ok([next, LeaseId(held)])
    }

    pub(crate) fn saw(&self, version: Serial) -> io::Result<()> {
        self.file.write_all_at(&version.0.to_le_bytes(), VERSION_AT)
    }

    /// The floor only rises, and for one floor the unheeded seats only grow.
    pub(crate) fn saw_leeway(&self, floor: Tick, unheeded: u64) -> io::Result<()> {
        let [floor, unheeded] = self.leeway().max([floor.0, unheeded]);
        self.file.write_all_at(&floor.to_le_bytes(), LEEWAY_FLOOR_AT)?;
        self.file.write_all_at(&unheeded.to_le_bytes(), UNHEEDED_AT)
    }

    fn leeway(&self) -> [u64; 2] {
        [LEEWAY_FLOOR_AT, UNHEEDED_AT].map(|at| self.word(at).unwrap_or_default())
    }

    fn word(&self, at: u64) -> Option<u64> {
        let mut bytes = [0; 8];
        self.file.read_exact_at(&mut bytes, at).ok().map(|()| u64::from_le_bytes(bytes))
    }
}

impl Catalogue {
    /// From now on, versions are witnessed. The catalogue must be level, under this lease.
    pub fn call_witness(&self, witness: Witness, run: RunId, lease: LeaseId) {
        let begun = witness.file.set_len(0).and_then(|()| {
            witness.saw(Serial(0))?;
            witness.file.write_all_at(&run.0.to_le_bytes(), RUN_AT)?;
            witness.file.write_all_at(&lease.0.to_le_bytes(), LEASE_AT)
        });
        if begun.is_ok() && witness.saw_sole_leases([lease; 2]).is_ok() {
            _ = self.witness.set(witness);
        }
    }

    /// Comes before a stamp with this count is shown to anyone.
    pub fn witness_stamp(&self, count: u64) -> Result<()> {
        let note = |it: &Witness| it.file.write_all_at(&count.to_le_bytes(), STAMPS_AT);
        Ok(self.witness.get().map_or(Ok(()), note)?)
    }

    /// The lease under which the catalogue has every acknowledged write, if the witness shows one.
    pub async fn witnessed_lease(&self, witness: &Witness) -> Result<Option<LeaseId>> {
        let [latest, before] = self.leases().await?;
        let lease = if witness.next_lease() == Some(latest) { before } else { latest };
        let witness = witness.try_clone()?;
        let last = self.db.read(move |db: Db| witness.last_run_in(db)).await?;
        Ok(last.map(|(_, witnessed)| witnessed).filter(|witnessed| *witnessed == lease))
    }
}
