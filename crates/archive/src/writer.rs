//! Cutting a stream of bytes into pieces. A writer holds at most one segment of it.

use std::fs::File;
use std::io::{self, Read};
use std::sync::Arc;

use protocol::{Checksum, FileKey, Part, Piece};

use super::batch::{PieceRef, PlainPiece};
use super::budget::Reservation;
use super::driver::{Placement, Sender};
use super::planner::SMALL_BYTES;
use super::{Archive, SaveError};

/// Takes the bytes of one file, or of one part of it. If it is dropped, no file comes of them, and
/// bytes that do not fill a segment never leave the gateway.
pub struct Writer {
    archive: Archive,
    tenant: String,
    key: FileKey,
    checksum: blake3::Hasher,
    missing_bytes: u64,
    buffer: Vec<u8>,
    /// For the buffer. A bulk writer reserves it as it begins each piece.
    memory: Option<Reservation>,
    pieces: Vec<PieceRef>,
    is_bulk: bool,
}

/// Bytes that are saved or on their way, and that no entry need name yet.
#[derive(Clone)]
pub struct Draft {
    pub(crate) key: FileKey,
    pub(crate) checksum: Checksum,
    pub(crate) pieces: Arc<[PieceRef]>,
    /// The bytes after `pieces`, while they may still be waiting for a batch.
    pub(crate) end: Option<End>,
}

/// The end of a file, which is given its place only when a batch leaves.
#[derive(Clone)]
pub(crate) struct End {
    pub(crate) placement: Placement,
    /// Whether it is queued with the records.
    pub(crate) is_short: bool,
}

impl Archive {
    /// Starts on so many bytes, or says at once why they could not be saved.
    pub fn writer(&self, tenant: &str, size_bytes: u64) -> Result<Writer, SaveError> {
        self.0.driver.refusal().map_or(Ok(()), Err)?;
        if size_bytes >= self.segment_bytes() as u64 {
            return Ok(self.bulk_writer(tenant, size_bytes));
        }
        let memory = self.0.shared_budget.take(tenant, size_bytes as usize)?;
        Ok(Writer::new(self, tenant, size_bytes, Some(memory)))
    }

    /// Like [`Archive::writer`], for bytes that are on the disk: it waits for memory.
    pub async fn next_writer(&self, tenant: &str, size_bytes: u64) -> Writer {
        if size_bytes >= self.segment_bytes() as u64 {
            return self.bulk_writer(tenant, size_bytes);
        }
        let memory = self.0.shared_budget.wait(tenant, size_bytes as usize).await;
        Writer::new(self, tenant, size_bytes, Some(memory))
    }

    /// Starts on a large file, or on a part of one. It takes no memory that small files need, and
    /// none of them waits behind it.
    pub fn bulk_writer(&self, tenant: &str, size_bytes: u64) -> Writer {
        Writer::new(self, tenant, size_bytes, None)
    }
}

impl Writer {
    fn new(archive: &Archive, tenant: &str, size_bytes: u64, memory: Option<Reservation>) -> Self {
        Self {
            archive: archive.clone(),
            tenant: tenant.to_owned(),
            key: FileKey::generate(),
            checksum: blake3::Hasher::new(),
            missing_bytes: size_bytes,
            buffer: Vec::new(),
            is_bulk: memory.is_none(),
            memory,
            pieces: Vec::new(),
        }
    }

    /// Takes the next bytes. For a large file, it waits while the network is behind.
    pub async fn write(&mut self, mut bytes: &[u8]) -> Result<(), SaveError> {
        if bytes.len() as u64 > self.missing_bytes {
            return Err(SaveError::WrongSize);
        }
        let segment_bytes = self.archive.segment_bytes();
        while !bytes.is_empty() {
            if self.buffer.is_empty() {
                self.begin_piece().await?;
            }
            let (taken, rest) = bytes.split_at(bytes.len().min(segment_bytes - self.buffer.len()));
            self.buffer.extend_from_slice(taken);
            self.checksum.update(taken);
            self.advance(taken.len());
            bytes = rest;
        }
        Ok(())
    }

    /// Takes all the bytes, with the hasher that they have been through. If they make one piece, they
    /// are neither copied nor hashed again.
    pub async fn write_whole(
        &mut self,
        bytes: Vec<u8>,
        hashed: &blake3::Hasher,
    ) -> Result<(), SaveError> {
        let size_bytes = bytes.len();
        let is_whole = self.checksum.count() == 0 && size_bytes as u64 == self.missing_bytes;
        if !is_whole || size_bytes > self.archive.segment_bytes() {
            return self.write(&bytes).await;
        }
        self.begin_piece().await?;
        (self.buffer, self.checksum) = (bytes, hashed.clone());
        self.advance(size_bytes);
        Ok(())
    }

    /// Takes the bytes that are missing from a file, or all that it has. Each piece is read straight
    /// into its buffer and hashed, on another thread.
    pub async fn write_file<E>(&mut self, file: File) -> Result<(), E>
    where
        E: From<SaveError> + From<io::Error>,
    {
        let file = Arc::new(file);
        while self.missing_bytes > 0 {
            if self.buffer.is_empty() {
                self.begin_piece().await?;
            }
            let room_bytes = self.archive.segment_bytes() - self.buffer.len();
            let mut rest = file.clone().take(self.missing_bytes.min(room_bytes as u64));
            let (mut buffer, mut checksum) =
                (std::mem::take(&mut self.buffer), Box::new(self.checksum.clone()));
            let read = move || {
                let read_bytes = rest.read_to_end(&mut buffer)?;
                checksum.update(&buffer[buffer.len() - read_bytes..]);
                io::Result::Ok((buffer, checksum, read_bytes))
            };
            let (buffer, checksum, read_bytes) = daemon::blocking(read).await?;
            (self.buffer, self.checksum) = (buffer, *checksum);
            if read_bytes == 0 {
                break;
            }
            self.advance(read_bytes);
        }
        Ok(())
    }

    /// Counts bytes that were added to the buffer, and sends that on its way if it is full.
    fn advance(&mut self, added_bytes: usize) {
        self.missing_bytes -= added_bytes as u64;
        let is_full = self.buffer.len() == self.archive.segment_bytes();
        if let Some(memory) = self.memory.take_if(|_| is_full) {
            let piece = self.cut();
            self.pieces.push(self.archive.0.driver.add_full(&self.tenant, piece, memory));
        }
    }

    /// The checksum of the bytes so far.
    pub fn checksum(&self) -> Checksum {
        Checksum(self.checksum.finalize().into())
    }

    /// Sends the last bytes on their way.
    pub fn finish(mut self) -> Result<Draft, SaveError> {
        if self.missing_bytes > 0 {
            return Err(SaveError::WrongSize);
        }
        let checksum = self.checksum();
        let rest = self.cut();
        let Self { archive, tenant, key, memory, pieces, is_bulk, .. } = self;
        let end = memory.filter(|_| !rest.bytes.is_empty()).map(|memory| {
            let is_short = rest.bytes.len() <= SMALL_BYTES;
            let sender = Sender { tenant: &tenant, is_bulk };
            End { placement: archive.0.driver.add_end(sender, rest, memory), is_short }
        });
        Ok(Draft { key, checksum, pieces: pieces.into(), end })
    }

    async fn begin_piece(&mut self) -> Result<(), SaveError> {
        let shared = &self.archive.0;
        let segment_bytes = self.archive.segment_bytes();
        let size_bytes = self.missing_bytes.min(segment_bytes as u64) as usize;
        if self.is_bulk {
            self.memory = Some(shared.bulk_budget.wait(&self.tenant, size_bytes).await);
        }
        // Once one piece is refused, the rest would be paid for in vain.
        let in_reach = shared.queue_bytes / segment_bytes;
        let mut recent = self.pieces.iter().rev().take(in_reach);
        recent.find_map(|piece| piece.status.refusal()).map_or(Ok(()), Err)?;
        self.buffer.reserve_exact(size_bytes);
        Ok(())
    }

    fn cut(&mut self) -> PlainPiece {
        PlainPiece {
            bytes: std::mem::take(&mut self.buffer).into(),
            key: self.key,
            number: self.pieces.len(),
        }
    }
}

impl Draft {
    /// How much of an entry it takes to name these bytes, once they are saved.
    pub fn entry_bytes(&self) -> usize {
        codec::encode(&self.part()).len()
    }

    /// Waits until its end is in batches, and adds that to its pieces.
    pub async fn await_end(&mut self) -> Result<(), SaveError> {
        if let Some(end) = &self.end {
            let rest = end.placement.wait().await.clone()?;
            self.pieces = self.pieces.iter().cloned().chain(rest).collect();
            self.end = None;
        }
        Ok(())
    }

    /// The draft as an entry names it, once all its pieces are packed.
    pub(crate) fn part(&self) -> Part {
        let name = |piece: &PieceRef| Piece {
            batch: piece.status.packed.get().map(|packed| packed.hash),
            first_chunk: piece.first_chunk,
            size_bytes: piece.size_bytes,
        };
        let pieces = self.pieces.iter().map(name).collect();
        Part { key: self.key, checksum: self.checksum, pieces }
    }
}
