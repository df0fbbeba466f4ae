//! Sealed segments on disk, and a cache of unsealed ones. There is nothing about files here.
//!
//! Each disk is a row of equal *slots*, kept in a few large *shelf* files, and a *table* with one
//! checksummed record for each slot: whose segment it is, and its two roots. The tables are all
//! that is read at the start, and all that is kept in memory, so an opening costs one read.
//!
//! A slot's data is synced, and a new shelf's name with it, before its record is written, and the
//! record is synced before anyone is told. Freeing goes the other way. So after a crash a record
//! either fails its check, or names data that is whole.
//!
//! The table has a *mirror*. A record with one wrong bit is corrected from its checksum, and one with
//! more from the mirror. A slot that holds data and has no legible record in either is not reused.
//!
//! Several slots may have one segment, as when an old disk is attached. Any of them may be the only
//! sound one, or be on the only disk that stays, so all are kept, and a read tries each in turn.
//!
//! Methods that touch a disk block, and belong on a thread that may.

mod attach;
mod disk;
mod files;
pub(crate) mod gate;
mod index;
pub(crate) mod mount;
mod precedence;
mod record;
mod slots;
mod unsealed;
mod write;

use std::io;
use std::sync::{Arc, Mutex, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

use bytes::Bytes;
use proof::{Batch, DataRoot, Layout, Opening, SealedRoot};
use protocol::calls::node::{NodeError, Target};
use protocol::{PublicKey, ReplicaId, SectorId};

pub use attach::{OpenError, Stamp};
pub use disk::{SetAside, Space};
pub use index::Spot;
pub use record::{RECORD_BYTES, Record, Replica, Segment};
pub use unsealed::Room;
pub use write::Sealed;

use attach::Bay;
use disk::Disk;
use index::Index;

/// Why the store could not do as asked.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The segment, or another that is needed with it, is on none of the disks.
    #[error("not held")]
    NotHeld,
    /// The bytes on the disk do not match their root.
    #[error("the stored bytes have rotted")]
    Rotten,
    /// The disk refused.
    #[error("the disk failed: {0}")]
    Io(#[from] io::Error),
    /// No disk has room.
    #[error("no disk has room")]
    Full,
    /// A place in a replica is written once.
    #[error("that place already holds other bytes")]
    Taken,
}

impl From<StoreError> for NodeError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::NotHeld => Self::NotFound,
            StoreError::Rotten | StoreError::Io(_) => Self::Disk,
            StoreError::Full => Self::Full,
            StoreError::Taken => Self::Invalid,
        }
    }
}

/// All of a node's disks.
#[derive(Debug)]
pub struct Store {
    layout: Layout,
    stamp: Stamp,
    mounts: Option<mount::Mounts>,
    /// Never held across I/O, because proofs need it.
    state: RwLock<State>,
    /// Held to change or free a slot that is in use, so that it is not reused meanwhile.
    surgery: Mutex<()>,
    loading: Mutex<attach::Loading>,
}

#[derive(Debug)]
struct State {
    bays: Vec<Bay>,
    index: Index,
}

/// A segment that is held, and the way to it.
struct Held {
    record: Record,
    disk: Arc<Disk>,
    spot: Spot,
}

impl Store {
    /// The shape of every segment here.
    pub fn layout(&self) -> Layout {
        self.layout
    }

    /// How many disks are configured, attached or not.
    pub fn disk_count(&self) -> usize {
        self.state().bays.len()
    }

    /// The room on the disks that are attached.
    pub fn space(&self) -> Space {
        self.attached().iter().map(|(_, disk)| disk.space()).fold(Space::default(), |a, b| Space {
            used_segments: a.used_segments + b.used_segments,
            free_segments: a.free_segments + b.free_segments,
        })
    }

    /// How many of the used slots hold a further copy of some segment.
    pub fn duplicate_segments(&self) -> u64 {
        self.state().index.shadowed_count()
    }

    /// Whether the first disk is attached. Without it, pads and masked batches are out of reach.
    pub fn has_first_disk(&self) -> bool {
        self.state().disk(0).is_some()
    }

    /// Whether the first disk cannot be written, so that no batch can be masked.
    pub fn is_first_disk_read_only(&self) -> bool {
        self.state().disk(0).is_some_and(|disk| disk.is_read_only())
    }

    /// Has the first disk tested. It counts as read-only for as long as that fails.
    pub(crate) fn suspect_first_disk(&self) {
        self.state().disk(0).inspect(|disk| disk.suspect());
    }

    /// The room on the first disk, which also holds pads and masked batches.
    pub fn first_space(&self) -> Space {
        let disk = self.state().disk(0);
        disk.map(|disk| disk.space()).unwrap_or_default()
    }

    /// Takes room on the first disk out of use, for pads and masked batches.
    pub fn set_aside(&self, room: SetAside) {
        self.state().disk(0).inspect(|disk| disk.set_aside(room));
    }

    /// Runs a read of some other file on the first disk. The store's work waits for it if it is `urgent`.
    pub fn read_beside<T>(&self, urgent: bool, read: impl FnOnce() -> T) -> T {
        let disk = self.state().disk(0);
        match disk {
            Some(disk) => disk.read_first(urgent, read),
            None => read(),
        }
    }

    /// Runs a write of so many bytes to some other file on the first disk, letting proofs go first.
    pub(crate) fn write_beside<T>(
        &self,
        size_bytes: usize,
        write: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        let disk = self.state().disk(0);
        match disk {
            Some(disk) => disk.write_last(size_bytes, write),
            None => write(),
        }
    }

    /// One segment, with its replica, if it is held.
    pub fn segment(&self, replica: ReplicaId, index: u32) -> Option<(Replica, Segment)> {
        self.state().index.get(replica, index).map(|(record, _)| (record.replica, record.segment))
    }

    /// Whether a segment is held and would outlast a power cut. One that was found on a read-only
    /// disk at the start may have its record in the page cache alone.
    pub fn is_durable(&self, replica: ReplicaId, index: u32) -> bool {
        self.held(replica, index).is_ok_and(|held| held.disk.is_synced())
    }

    /// A replica's first `count` segments, if all of them are held.
    pub fn segments(&self, replica: ReplicaId, count: u32) -> Option<Vec<Segment>> {
        self.state().index.segments(replica, count)
    }

    /// A replica of this sector of which some part is held.
    pub fn replica_of(&self, sector: SectorId) -> Option<Replica> {
        self.state().index.replica_of(sector)
    }

    /// Every replica of this sector of which some part can be read, oldest first.
    pub fn replicas_of(&self, sector: SectorId) -> Vec<ReplicaId> {
        self.state().index.replicas_of(sector).collect()
    }

    /// How many of a replica's segments are held, from index `first` on.
    pub fn count_from(&self, replica: ReplicaId, first: u32) -> u64 {
        self.state().index.count_from(replica, first)
    }

    /// Every replica of which some part is held, with the index after its last segment.
    pub fn extents(&self) -> Vec<(ReplicaId, u32)> {
        self.state().index.extents().collect()
    }

    /// The segment that is held next after this place, going round at the end.
    pub fn segment_after(&self, replica: ReplicaId, index: u32) -> Option<(ReplicaId, u32)> {
        self.state().index.after(replica, index)
    }

    /// Where [`Self::open_leaf`] would read.
    pub fn spot(&self, target: &Target) -> Option<Spot> {
        let (segment, _) = self.layout.locate(target.leaf);
        self.state().index.get(target.replica, segment).map(|(_, spot)| spot)
    }

    /// Opens a leaf with one read. Other work on that disk waits for it if it is `urgent`.
    pub fn open_leaf(&self, target: &Target, urgent: bool) -> Result<Opening, StoreError> {
        let (index, part) = self.layout.locate(target.leaf);
        let segments = self.segments(target.replica, target.segments);
        let segments = segments.filter(|_| index < target.segments).ok_or(StoreError::NotHeld)?;
        let roots: Vec<_> = segments.iter().map(|segment| segment.sealed).collect();
        self.in_any_copy(&self.copies(target.replica, index), |held| {
            let block = held.disk.read_block(held.spot.slot, part.clone(), urgent)?;
            self.layout.open(target.leaf, &block, &roots).map_err(|_| StoreError::Rotten)
        })
    }

    /// A segment's sealed bytes. The reader knows best which root to hold them to, so they are
    /// checked here only to choose between copies.
    pub fn read(&self, replica: ReplicaId, index: u32) -> Result<Vec<u8>, StoreError> {
        let copies = self.copies(replica, index);
        self.in_any_copy(&copies, |held| {
            let is_best = |bytes: &Vec<u8>| {
                copies.len() == 1 || SealedRoot::of(bytes) == Ok(held.record.segment.sealed)
            };
            let sealed = self.layout.sealed(held.disk.read(held.spot.slot)?);
            sealed.ok().filter(is_best).ok_or(StoreError::Rotten)
        })
    }

    /// The slots that hold data and have no legible record.
    pub(crate) fn quarantined(&self) -> Vec<Spot> {
        let on_disk = |(disk, it): (u16, Arc<Disk>)| {
            it.quarantined_slots().into_iter().map(move |slot| Spot { disk, slot })
        };
        self.attached().into_iter().flat_map(on_disk).collect()
    }

    /// The sealed bytes in one of them, unchecked.
    pub(crate) fn read_quarantined(&self, spot: Spot) -> Result<Vec<u8>, StoreError> {
        let disk = self.state().disk(spot.disk).ok_or(StoreError::NotHeld)?;
        self.layout.sealed(disk.read(spot.slot)?).map_err(|_| StoreError::Rotten)
    }

    /// Tries each copy until one is sound, and has that one read first from then on.
    fn in_any_copy<T>(
        &self,
        copies: &[Held],
        read: impl Fn(&Held) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let (first, others) = copies.split_first().ok_or(StoreError::NotHeld)?;
        read(first).or_else(|failure| {
            let sound = others.iter().find_map(|held| Some((held, read(held).ok()?)));
            let (Held { record, spot, .. }, found) = sound.ok_or(failure)?;
            self.state_mut().index.promote(record.replica.id, record.segment.index, *spot);
            Ok(found)
        })
    }

    /// The copy that is read first.
    fn held(&self, replica: ReplicaId, index: u32) -> Result<Held, StoreError> {
        self.copies(replica, index).into_iter().next().ok_or(StoreError::NotHeld)
    }

    fn copies(&self, replica: ReplicaId, index: u32) -> Vec<Held> {
        let state = self.state();
        let held =
            |(record, spot): (_, Spot)| Some(Held { record, disk: state.disk(spot.disk)?, spot });
        state.index.copies(replica, index).into_iter().filter_map(held).collect()
    }

    fn attached(&self) -> Vec<(u16, Arc<Disk>)> {
        let state = self.state();
        (0..).zip(&state.bays).filter_map(|(number, bay)| Some((number, bay.disk()?))).collect()
    }

    fn state(&self) -> RwLockReadGuard<'_, State> {
        self.state.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn state_mut(&self) -> RwLockWriteGuard<'_, State> {
        self.state.write().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Segment {
    /// Decodes its sealed bytes on this node, and returns the plaintext and its batches, checked.
    pub fn decode(
        &self,
        replica: &Replica,
        node: &PublicKey,
        bytes: Vec<u8>,
    ) -> Result<(Bytes, Vec<Batch>), StoreError> {
        self.decode_with(replica, node, bytes, DataRoot::batches)
    }

    /// The same, with whatever `check` makes of a plaintext that matches its root.
    pub(crate) fn decode_with<T>(
        &self,
        replica: &Replica,
        node: &PublicKey,
        mut bytes: Vec<u8>,
        check: fn(&DataRoot, &[u8]) -> Option<T>,
    ) -> Result<(Bytes, T), StoreError> {
        let key = replica.key(node, self.index, &self.data);
        seal::unseal(&replica.seal, &key, &mut bytes).map_err(|_| StoreError::Rotten)?;
        match check(&self.data, &bytes) {
            Some(checked) => Ok((bytes.into(), checked)),
            // A placeholder for a lost segment. Corruption never decodes to zeros.
            None if bytes.iter().all(|&byte| byte == 0) => Err(StoreError::NotHeld),
            None => Err(StoreError::Rotten),
        }
    }
}

impl State {
    fn disk(&self, number: u16) -> Option<Arc<Disk>> {
        self.bays.get(usize::from(number))?.disk()
    }

    /// Fails unless this disk, which has just been written to, is still the one in its bay.
    fn check_attached(&self, number: u16, disk: &Arc<Disk>) -> io::Result<()> {
        let is_attached = self.disk(number).is_some_and(|attached| Arc::ptr_eq(&attached, disk));
        is_attached.then_some(()).ok_or_else(|| io::Error::other("it vanished during the write"))
    }
}
