//! The segments on a node's disk, read and damaged without the node's help.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::Result;
use node::store::{RECORD_BYTES, Record, Replica};
use proof::{DataRoot, Layout};
use protocol::{PlacedBatch, Profile, SectorId};
use rig::Process;

use crate::harm::Files;

/// A small network's nodes have one data file each.
const DATA_FILE: &str = "shelf-0";
const UNSEALED_FOLDER: &str = "unsealed-1";
const TABLE_FILE: &str = "table-1";
/// A masked batch's file starts with the length of its header, and that with its replica and place.
const HEADER_LENGTH_BYTES: usize = 4;

/// What one node has on disk.
pub(super) struct Holdings {
    pub(super) masked: BTreeSet<(SectorId, PlacedBatch)>,
    pub(super) sealed: BTreeSet<(SectorId, u32)>,
}

impl Holdings {
    /// The masked batches come first, so that none is missed because it was sealed meanwhile.
    pub(super) fn of(node: &Process, profile: &Profile) -> Self {
        let masked = masked_batches(node).map(|(_, sector, placed)| (sector, placed)).collect();
        let sealed = Disk::open(node, profile).iter().flat_map(Disk::segments).collect();
        Self { masked, sealed }
    }

    pub(super) fn has_batch(&self, sector: SectorId, placed: PlacedBatch) -> bool {
        self.masked.contains(&(sector, placed)) || self.sealed.contains(&(sector, placed.segment))
    }
}

/// Each batch that a node has written in full, with its file.
fn masked_batches(node: &Process) -> impl Iterator<Item = (PathBuf, SectorId, PlacedBatch)> {
    let files = fs::read_dir(Files::Tails.folder(node)).into_iter().flatten().flatten();
    files.filter_map(|file| {
        let bytes = fs::read(file.path()).ok()?;
        let (replica, placed): (Replica, PlacedBatch) =
            codec::decode_prefix(bytes.get(HEADER_LENGTH_BYTES..)?).ok()?;
        (bytes.len() > placed.batch.size_bytes()).then(|| (file.path(), replica.id.sector, placed))
    })
}

/// Flips the last bit of a node's masked copy of the batch with this hash, and returns whether it has one.
pub(super) fn flip_a_masked_bit(node: &Process, sector: SectorId, hash: DataRoot) -> Result<bool> {
    let found = masked_batches(node).find(|it| (it.1, it.2.batch.hash) == (sector, hash));
    let Some((path, ..)) = found else { return Ok(false) };
    let file = File::options().read(true).write(true).open(path)?;
    flip_a_bit_at(&file, file.metadata()?.len() - 1)?;
    Ok(true)
}

fn flip_a_bit_at(file: &File, offset: u64) -> Result<()> {
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset)?;
    Ok(file.write_all_at(&[byte[0] ^ 1], offset)?)
}

/// One node's sealed segments.
pub(super) struct Disk {
    data: File,
    unsealed: PathBuf,
    /// Each segment that has an entry and some bytes, with its offset in the data file.
    segments: Vec<(u64, Record)>,
}

impl Disk {
    /// Returns `None` if the node has never stored anything.
    pub(super) fn open(node: &Process, profile: &Profile) -> Option<Self> {
        let stored_bytes = Layout::new(profile.segment_bytes()).ok()?.stored_bytes();
        let table = fs::read(node.data_dir.join(TABLE_FILE)).ok()?;
        let data =
            File::options().read(true).write(true).open(node.data_dir.join(DATA_FILE)).ok()?;
        let has_bytes = |offset| {
            let mut bytes = [0; 32];
            data.read_exact_at(&mut bytes, offset).is_ok() && bytes != [0; 32]
        };
        let entries = (0..).step_by(stored_bytes).zip(table.chunks(RECORD_BYTES));
        let entries = entries.filter(|(offset, _)| has_bytes(*offset));
        let segments =
            entries.filter_map(|(offset, entry)| Some((offset, codec::decode_prefix(entry).ok()?)));
        Some(Self {
            segments: segments.collect(),
            data,
            unsealed: node.data_dir.join(UNSEALED_FOLDER),
        })
    }

    /// The sector and the index of each segment.
    fn segments(&self) -> impl Iterator<Item = (SectorId, u32)> {
        self.segments.iter().map(|(_, entry)| (entry.replica.id.sector, entry.segment.index))
    }

    /// Flips one bit in the segment with this root, and returns whether the disk has it. It deletes
    /// any unsealed copy, from which the segment could still be read.
    pub(super) fn flip_a_bit(&self, root: DataRoot) -> Result<bool> {
        let mut copies =
            self.segments.iter().filter(|(_, entry)| entry.segment.data == root).peekable();
        let has_it = copies.peek().is_some();
        for (offset, Record { replica: Replica { id, .. }, segment, .. }) in copies {
            flip_a_bit_at(&self.data, *offset)?;
            let name = format!("copy-{}-{}-{}-", id.sector, id.number, segment.index);
            for file in fs::read_dir(&self.unsealed).into_iter().flatten().flatten() {
                if file.file_name().to_string_lossy().starts_with(&name) {
                    fs::remove_file(file.path())?;
                }
            }
        }
        Ok(has_it)
    }
}
