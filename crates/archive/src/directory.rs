//! The end of a batch, where its entries are.
//!
//! ```text
//! pieces | random padding | record 0 | record 1 | … | salt, 16 bytes | trailer, 16 bytes
//! ```
//!
//! Each record, and the trailer, has a key of its own, made from the gateway's secret, the salt and
//! its number. So the gateway can open them all, and a receipt only one. The trailer is twelve zeros
//! and the records' total length. A record ends with a commitment to its file's description, which
//! is not encrypted, so that a keyless receipt can point to it.

use std::ops::Range;

use proof::{CHUNK_BYTES, DataTree};
use protocol::{FileKey, Place, Record, RecordProof, SecretKey};

const SALT_BYTES: usize = 16;
const TRAILER_ZEROS: [u8; 12] = [0; 12];
const TRAILER_NUMBER: u32 = u32::MAX;
/// What an empty directory takes.
pub(crate) const FOOTER_BYTES: usize = SALT_BYTES + TRAILER_ZEROS.len() + size_of::<u32>();

/// Opens every directory that one gateway has written.
pub struct DirectoryKey([u8; 32]);

/// Where a record lies in its batch.
pub struct Filed {
    key: FileKey,
    bytes: Range<usize>,
}

/// All of a [`RecordProof`] that is known before its batch is saved.
#[derive(Clone)]
pub struct RecordEdges {
    key: FileKey,
    first_chunk: u32,
    before: Vec<u8>,
    after: Vec<u8>,
    proof: proof::RangeProof,
}

impl DirectoryKey {
    /// The one that follows from a gateway's own key.
    pub fn of(gateway: &SecretKey) -> Self {
        Self(blake3::derive_key("lanternvault directory key 1", &gateway.seed()))
    }

    /// Encrypts records onto the end of a batch.
    pub fn write(&self, records: &[Record], batch: &mut [u8]) -> Vec<Filed> {
        let salt: [u8; SALT_BYTES] = rand::random();
        let keys = (0..).map(|number| self.key(&salt, number));
        let records: Vec<_> = keys.zip(records).map(|(key, it)| (key, it.encrypt(&key))).collect();
        let records_bytes: usize = records.iter().map(|(_, record)| record.len()).sum();
        let mut trailer = [&TRAILER_ZEROS[..], &(records_bytes as u32).to_le_bytes()].concat();
        self.key(&salt, TRAILER_NUMBER).apply(0, 0, &mut trailer);
        let footer = batch.len() - FOOTER_BYTES;
        batch[footer..].copy_from_slice(&[&salt[..], &trailer].concat());

        let mut end = footer - records_bytes;
        let file = |(key, record): (FileKey, Vec<u8>)| {
            let bytes = end..end + record.len();
            batch[bytes.clone()].copy_from_slice(&record);
            end = bytes.end;
            Filed { key, bytes }
        };
        records.into_iter().map(file).collect()
    }

    /// Whether a batch that ends with these bytes has any records of ours.
    pub fn has_records(&self, end_of_batch: &[u8]) -> bool {
        self.footer(end_of_batch).is_some_and(|(_, records_bytes)| records_bytes > 0)
    }

    /// Every record of a batch, or `None` if it has no directory that this version can read.
    pub fn read(&self, batch: &[u8]) -> Option<Vec<(Record, Filed)>> {
        let (salt, records_bytes) = self.footer(batch)?;
        let footer = batch.len() - FOOTER_BYTES;
        let (mut records, mut start) = (Vec::new(), footer.checked_sub(records_bytes)?);
        while start < footer {
            let key = self.key(salt, records.len() as u32);
            let decrypt = |size_bytes| {
                let mut bytes = batch[start..footer].get(..size_bytes)?.to_vec();
                key.apply(0, 0, &mut bytes);
                Some(bytes)
            };
            let size_bytes =
                Record::HEAD_BYTES + Record::body_bytes(&decrypt(Record::HEAD_BYTES)?)?;
            let record = codec::decode(&decrypt(size_bytes)?[Record::HEAD_BYTES..]).ok()?;
            let end =
                Some(start + size_bytes + Record::COMMITMENT_BYTES).filter(|&it| it <= footer)?;
            records.push((record, Filed { key, bytes: start..end }));
            start = end;
        }
        Some(records)
    }

    /// The salt, and the records' total length.
    fn footer<'a>(&self, batch: &'a [u8]) -> Option<(&'a [u8], usize)> {
        let (salt, trailer) = batch.last_chunk::<FOOTER_BYTES>()?.split_at(SALT_BYTES);
        let mut trailer = trailer.to_vec();
        self.key(salt, TRAILER_NUMBER).apply(0, 0, &mut trailer);
        let length = trailer.strip_prefix(&TRAILER_ZEROS)?.try_into().ok()?;
        Some((salt, u32::from_le_bytes(length) as usize))
    }

    fn key(&self, salt: &[u8], number: u32) -> FileKey {
        FileKey(blake3::keyed_hash(&self.0, &[salt, &number.to_le_bytes()].concat()).into())
    }
}

impl Filed {
    /// Its proof so far, given its batch and that one's tree.
    pub fn edges(&self, batch: &[u8], tree: &DataTree) -> RecordEdges {
        let (first, end) = (self.bytes.start / CHUNK_BYTES, self.bytes.end.div_ceil(CHUNK_BYTES));
        RecordEdges {
            key: self.key,
            first_chunk: first as u32,
            before: batch[first * CHUNK_BYTES..self.bytes.start].to_vec(),
            after: batch[self.bytes.end..end * CHUNK_BYTES].to_vec(),
            proof: tree.prove(first as u32..end as u32).expect("a record is within its batch"),
        }
    }
}

impl RecordEdges {
    /// The whole proof, once the batch has its place.
    pub fn placed(self, batch: proof::DataRoot, place: Place) -> RecordProof {
        let Self { key, first_chunk, before, after, proof } = self;
        RecordProof { batch, place, key, first_chunk, before, after, proof }
    }
}
