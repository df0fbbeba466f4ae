//! Receipts with nothing in them that opens a file, for a lab to show to others.
//!
//! A file's name and checksums are saved in one encrypted record with its keys, so they cannot be
//! proved without giving the keys away. What can be proved is that the network certified the
//! batches in which the file is said to lie. The rest is the word of whoever made the receipt.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use client::{Checker, VerifyError};
use jiff::Timestamp;
use proof::{CHUNK_BYTES, DataRoot};
use protocol::{Certified, Checksum, Form, Piece, Place, Receipt, Saved, SectorId, Window};
use serde::{Deserialize, Serialize};

/// What a reader must be told whenever one of these is found valid.
pub(super) const LIMITS: &str = "The network certified that these batches of ciphertext were saved on \
    three distinct nodes, and paid for. It did not certify which files they hold: names, sizes, \
    checksums and dates are the word of whoever made this. Nor does this show that they are kept today.";

/// A keyless receipt for one file. A fixity report has the same fields among its own, for many.
#[derive(Serialize, Deserialize)]
pub(super) struct KeylessReceipt {
    pub(super) files: Vec<StatedFile>,
    pub(super) certificates: Certificates,
}

#[derive(Serialize, Deserialize)]
pub(super) struct StatedFile {
    pub(super) url: String,
    pub(super) size_bytes: Option<u64>,
    pub(super) blake3: Vec<Checksum>,
    pub(super) end_window: Option<Window>,
    pub(super) end_date: Option<Timestamp>,
    /// Why an audit did not pass it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) problem: Option<String>,
    pub(super) location: Option<Location>,
}

/// Where a file lies. It is built field by field, so that no key or grant can come along.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Location {
    /// The batches that hold its directory entry.
    entry: Vec<SavedBatch>,
    pieces: Vec<SavedPiece>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SavedBatch {
    hash: DataRoot,
    place: Place,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SavedPiece {
    batch: SavedBatch,
    first_chunk: u32,
    size_bytes: u32,
}

/// Files share their certificates, so each is given once.
#[derive(Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct Certificates(BTreeMap<SectorId, Vec<Certified<Saved>>>);

/// What the certificates show of one file.
pub(super) struct Shown {
    /// The last window for which all its sectors are paid.
    pub(super) ends: Window,
    pub(super) form: Form,
    pub(super) sectors: BTreeSet<SectorId>,
}

impl KeylessReceipt {
    pub(super) fn of(receipt: &Receipt, end_date: Option<Timestamp>) -> Self {
        let entry = &receipt.claim.entry;
        let file = StatedFile {
            url: super::Place::of(receipt).to_string(),
            size_bytes: Some(entry.size_bytes()),
            blake3: entry.parts().iter().map(|part| part.checksum).collect(),
            end_window: Some(receipt.ends()),
            end_date,
            problem: None,
            location: Some(Location::of(receipt)),
        };
        let mut certificates = Certificates::default();
        certificates.extend(receipt.certificates.iter().cloned());
        Self { files: vec![file], certificates }
    }

    /// Checks every certificate, and that each file lies under them.
    pub(super) fn check(&self, checker: &Checker) -> Result<Vec<(&StatedFile, Shown)>> {
        ensure!(!self.files.is_empty(), "it names no file");
        for (sector, certificates) in &self.certificates.0 {
            for certificate in certificates {
                checker.check_certificate(certificate)?;
                ensure!(certificate.statement.sector == *sector, VerifyError::Mismatched);
            }
        }
        let check = |file| {
            let shown = self.check_file(file).with_context(|| file.printable_url())?;
            Ok((file, shown))
        };
        self.files.iter().map(check).collect()
    }

    fn check_file(&self, file: &StatedFile) -> Result<Shown> {
        let location = file.location.as_ref().context("the audit found no receipt that holds")?;
        let size_bytes = location.pieces.iter().map(|piece| u64::from(piece.size_bytes)).sum();
        ensure!(file.size_bytes == Some(size_bytes), "its size is not that of its pieces");
        for SavedPiece { batch, first_chunk, size_bytes } in &location.pieces {
            let piece = Piece { batch: None, first_chunk: *first_chunk, size_bytes: *size_bytes };
            let saved = self.certificates.covering(batch).next().ok_or(VerifyError::Batch)?;
            let batch = batch.place.batch(batch.hash, saved.segment_bytes as usize);
            let is_inside = piece.chunks().end as usize <= batch.size_bytes() / CHUNK_BYTES;
            ensure!(is_inside, VerifyError::Piece);
        }

        let batches = || location.entry.iter().chain(location.pieces.iter().map(|it| &it.batch));
        let mut form = Form::Sealed;
        for batch in batches() {
            ensure!(self.certificates.covering(batch).next().is_some(), VerifyError::Batch);
            let is_sealed = |it: &Saved| it.replicas.iter().all(|it| it.form == Form::Sealed);
            if !self.certificates.covering(batch).any(is_sealed) {
                form = Form::Masked;
            }
        }
        let sectors: BTreeSet<_> = batches().map(|batch| batch.place.sector).collect();
        let ends = sectors.iter().map(|sector| self.certificates.ends(*sector)).min().flatten();
        Ok(Shown { ends: ends.ok_or(VerifyError::Mismatched)?, form, sectors })
    }
}

impl StatedFile {
    /// The name comes from someone else, and must not be able to forge a line of the verdict.
    pub(super) fn printable_url(&self) -> String {
        self.url.replace(char::is_control, "?")
    }
}

impl Location {
    /// The receipt must have been verified.
    pub(super) fn of(receipt: &Receipt) -> Self {
        let claim = &receipt.claim;
        let placed = claim.placed_pieces().map(|placed| SavedPiece {
            batch: SavedBatch { hash: placed.batch, place: placed.proof.place.clone() },
            first_chunk: placed.piece.first_chunk,
            size_bytes: placed.piece.size_bytes,
        });
        let mut pieces: Vec<_> = placed.collect();
        let spill = pieces.split_off(claim.entry.parts().iter().map(|it| it.pieces.len()).sum());
        let record = SavedBatch { hash: claim.record.batch, place: claim.record.place.clone() };
        let entry = [record].into_iter().chain(spill.into_iter().map(|it| it.batch)).collect();
        Self { entry, pieces }
    }
}

impl Certificates {
    /// The last window that any of a sector's certificates says is paid for. A term never shortens.
    pub(super) fn ends(&self, sector: SectorId) -> Option<Window> {
        self.of_sector(sector).map(|saved| saved.ends).max()
    }

    fn covering<'a>(&'a self, batch: &'a SavedBatch) -> impl Iterator<Item = &'a Saved> {
        self.of_sector(batch.place.sector).filter(|saved| batch.place.is_under(saved, batch.hash))
    }

    fn of_sector(&self, sector: SectorId) -> impl Iterator<Item = &Saved> {
        self.0.get(&sector).into_iter().flatten().map(|certificate| &certificate.statement)
    }
}

impl Extend<Certified<Saved>> for Certificates {
    fn extend<I: IntoIterator<Item = Certified<Saved>>>(&mut self, certificates: I) {
        for certificate in certificates {
            let known = self.0.entry(certificate.statement.sector).or_default();
            if !known.iter().any(|known| known.statement == certificate.statement) {
                known.push(certificate);
            }
        }
    }
}
