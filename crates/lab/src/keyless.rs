//! Receipts with nothing in them that opens a file, for a lab to show to others.
//!
//! One holds a file's [`Description`], and the path from the commitment to it to a certificate. So
//! the name, size, checksums and pieces are those that were saved, and nobody can change them later.
//! Without the keys, it cannot show that the pieces decrypt to bytes with those checksums.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};

use anyhow::{Context, Result, ensure};
use client::{Checker, VerifyError};
use jiff::Timestamp;
use proof::{Batch, CHUNK_BYTES, DataRoot, RangeProof};
use protocol::{
    Certified, Checksum, Description, Form, Place, PublicKey, Receipt, Record, Salt, Saved,
    SectorId, Sha256, VersionId, Window,
};
use serde::{Deserialize, Serialize};
use sha2::Digest;

/// What a reader must be told whenever one of these is found valid.
pub(super) const LIMITS: &str = "The network certified that each file's ciphertext was saved on three \
    distinct nodes and paid for, together with its name, size and checksums, which nobody can have \
    changed since. That the ciphertext decrypts to bytes with those checksums is the word of the \
    gateway that saved it. Dates are the word of whoever made this, and it does not show that the \
    files are kept today.";

const READ_BYTES: u64 = 1 << 20;

/// A keyless receipt for one file. A fixity report has the same fields among its own, for many.
#[derive(Serialize, Deserialize)]
pub(super) struct KeylessReceipt {
    pub(super) files: Vec<StatedFile>,
    pub(super) certificates: Certificates,
}

/// What people read. All that its proof also says must agree with that.
#[derive(Serialize, Deserialize)]
pub(super) struct StatedFile {
    pub(super) url: String,
    version: Option<String>,
    size_bytes: Option<u64>,
    pub(super) sha256: Option<Sha256>,
    blake3: Vec<Checksum>,
    pub(super) end_window: Option<Window>,
    pub(super) end_date: Option<Timestamp>,
    /// Why an audit did not pass it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) problem: Option<String>,
    proof: Option<FileProof>,
}

/// Ties a file to certificates. It is built field by field, so that no key or grant can come along.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct FileProof {
    description: Description,
    salt: Salt,
    commitment: CommitmentProof,
    /// Of the batch of each piece that is described.
    places: Vec<Place>,
}

/// Places the commitment to a description in its batch.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CommitmentProof {
    batch: DataRoot,
    place: Place,
    first_chunk: u32,
    /// The ciphertext between the start of that chunk and the commitment.
    #[serde(with = "codec::blob")]
    before: Vec<u8>,
    /// The ciphertext between the commitment and the end of its last chunk.
    #[serde(with = "codec::blob")]
    after: Vec<u8>,
    proof: RangeProof,
}

/// Files share their certificates, so each is given once.
#[derive(Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct Certificates(BTreeMap<SectorId, Vec<Certified<Saved>>>);

/// A file, and what the certificates show of it.
pub(super) struct Shown<'a> {
    pub(super) stated: &'a StatedFile,
    pub(super) description: &'a Description,
    /// Who saved the description, and so vouches for it.
    pub(super) gateway: PublicKey,
    /// The last window for which all its sectors are paid.
    pub(super) ends: Window,
    pub(super) form: Form,
    pub(super) sectors: BTreeSet<SectorId>,
}

impl KeylessReceipt {
    /// `computed` is the lab's own hash of the bytes, for a file whose entry has none.
    pub(super) fn of(
        receipt: &Receipt,
        computed: Option<Sha256>,
        end_date: Option<Timestamp>,
    ) -> Self {
        let entry = &receipt.claim.entry;
        let file = StatedFile {
            url: super::Place::of(receipt).to_string(),
            version: Some(entry.label.version_id().to_string()),
            size_bytes: Some(entry.size_bytes()),
            sha256: entry.label.sha256.or(computed),
            blake3: entry.parts().iter().map(|part| part.checksum).collect(),
            end_window: Some(receipt.ends()),
            end_date,
            problem: None,
            proof: Some(FileProof::of(receipt)),
        };
        let mut certificates = Certificates::default();
        certificates.extend(receipt.certificates.iter().cloned());
        Self { files: vec![file], certificates }
    }

    /// Checks every certificate, and that each file is described under them as it is stated.
    pub(super) fn check(&self, checker: &Checker) -> Result<Vec<Shown<'_>>> {
        ensure!(!self.files.is_empty(), "it names no file");
        for (sector, certificates) in &self.certificates.0 {
            for certificate in certificates {
                checker.check_certificate(certificate)?;
                ensure!(certificate.statement.sector == *sector, VerifyError::Mismatched);
            }
        }
        let check = |file| self.check_file(file).with_context(|| printable(&file.url));
        self.files.iter().map(check).collect()
    }

    fn check_file<'a>(&self, stated: &'a StatedFile) -> Result<Shown<'a>> {
        let proof = stated.proof.as_ref().context("the audit found no receipt that holds")?;
        let FileProof { description, commitment, places, .. } = proof;
        let (home, mut form) = self.certificates.batch_at(&commitment.place, commitment.batch)?;
        ensure!(proof.is_in(&home), "this is not the description that was saved");
        stated.check_against(description)?;

        let pieces = || description.parts().iter().flat_map(|part| &part.pieces);
        ensure!(pieces().count() == places.len(), VerifyError::Mismatched);
        for (piece, place) in pieces().zip(places) {
            let hash = piece.batch.unwrap_or(home.hash);
            let (batch, piece_form) = self.certificates.batch_at(place, hash)?;
            let is_inside = piece.chunks().end as usize <= batch.size_bytes() / CHUNK_BYTES;
            ensure!(is_inside, VerifyError::Piece);
            if piece_form == Form::Masked {
                form = Form::Masked;
            }
        }

        let sectors = places.iter().chain([&commitment.place]).map(|place| place.sector);
        let sectors: BTreeSet<_> = sectors.collect();
        let ends = sectors.iter().map(|sector| self.certificates.ends(*sector)).min().flatten();
        let saved = self.certificates.of_sector(commitment.place.sector).next();
        let (saved, ends) = saved.zip(ends).ok_or(VerifyError::Mismatched)?;
        Ok(Shown { stated, description, gateway: saved.owner, ends, form, sectors })
    }
}

impl StatedFile {
    fn check_against(&self, saved: &Description) -> Result<()> {
        ensure!(saved.content.is_some(), "what was saved under this name is not a file");
        let name = super::Place { bucket: saved.bucket.clone(), key: saved.key.clone() };
        let blake3 = saved.parts().iter().map(|part| &part.blake3);
        for (what, agrees) in [
            ("name", self.url == name.to_string()),
            ("version", self.version == Some(VersionId(saved.version).to_string())),
            ("size", self.size_bytes == Some(saved.size_bytes())),
            ("SHA-256", saved.sha256.is_none() || self.sha256 == saved.sha256),
            ("BLAKE3", self.blake3.iter().eq(blake3)),
        ] {
            ensure!(agrees, "its {what} is not the one that was saved");
        }
        Ok(())
    }
}

impl Shown<'_> {
    /// Whether these bytes have all the checksums that were saved, and any that is only stated.
    pub(super) fn matches(&self, mut data: impl Read) -> io::Result<bool> {
        let (mut whole, mut bytes) = (sha2::Sha256::new(), Vec::new());
        for part in self.description.parts() {
            let (mut rest, mut blake3) =
                (data.by_ref().take(part.size_bytes()), blake3::Hasher::new());
            while rest.by_ref().take(READ_BYTES).read_to_end(&mut bytes)? > 0 {
                blake3.update(&bytes);
                whole.update(&bytes);
                bytes.clear();
            }
            if rest.limit() > 0 || blake3.finalize() != part.blake3.0 {
                return Ok(false);
            }
        }
        let has_ended = data.take(1).read_to_end(&mut bytes)? == 0;
        Ok(has_ended && self.stated.sha256.is_none_or(|it| whole.finalize()[..] == it.0))
    }
}

/// Names come from someone else, and must not be able to forge a line of the verdict.
pub(super) fn printable(name: &str) -> String {
    name.replace(char::is_control, "?")
}

impl FileProof {
    /// The receipt must have been verified.
    pub(super) fn of(receipt: &Receipt) -> Self {
        let (claim, at) = (&receipt.claim, &receipt.claim.record);
        let record = claim.encrypted_record();
        let commitment = CommitmentProof {
            batch: at.batch,
            place: at.place.clone(),
            first_chunk: at.first_chunk,
            before: [&at.before, &record[..record.len() - Record::COMMITMENT_BYTES]].concat(),
            after: at.after.clone(),
            proof: at.proof.clone(),
        };
        let pieces = claim.entry.parts().iter().map(|part| part.pieces.len()).sum();
        let places = claim.pieces.iter().take(pieces).map(|piece| piece.place.clone()).collect();
        Self { description: claim.entry.description(), salt: Salt::of(&at.key), commitment, places }
    }

    /// Whether this batch holds the commitment to the description.
    fn is_in(&self, batch: &Batch) -> bool {
        let CommitmentProof { first_chunk, before, after, proof, .. } = &self.commitment;
        let commitment = self.description.hash().commit(&self.salt);
        let bytes = [before, &commitment.0[..], after].concat();
        let chunks = *first_chunk..first_chunk.saturating_add((bytes.len() / CHUNK_BYTES) as u32);
        proof.verify(&batch.hash, batch.size_bytes(), chunks, &bytes).is_ok()
    }
}

impl Certificates {
    /// The last window that any of a sector's certificates says is paid for. A term never shortens.
    pub(super) fn ends(&self, sector: SectorId) -> Option<Window> {
        self.of_sector(sector).map(|saved| saved.ends).max()
    }

    /// The batch with this hash and its form, if it is certified to be in this place.
    fn batch_at(&self, place: &Place, hash: DataRoot) -> Result<(Batch, Form), VerifyError> {
        let covering = || self.of_sector(place.sector).filter(|saved| place.is_under(saved, hash));
        let segment_bytes = covering().next().ok_or(VerifyError::Batch)?.segment_bytes;
        let is_sealed = |it: &Saved| it.replicas.iter().all(|it| it.form == Form::Sealed);
        let form = if covering().any(is_sealed) { Form::Sealed } else { Form::Masked };
        Ok((place.batch(hash, segment_bytes as usize), form))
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
