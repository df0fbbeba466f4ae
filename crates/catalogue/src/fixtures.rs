//! Catalogues and receipts for tests, here and in the layers above.

use std::sync::Arc;

use metadata::names::{Bucket, Serial};
use metadata::{File, Kind, Metadata, Rent};
use proof::{CHUNK_BYTES, DataTree};
use protocol::{Claim, Credits, Entry, FileKey, Place, Receipt, RecordProof, SectorId, Window};

use crate::Site;

pub fn file_in(folder: &tempfile::TempDir) -> Site {
    Site::Sqlite(folder.path().join("catalogue.sqlite"))
}

pub fn bucket() -> Bucket {
    Bucket { tenant: "lab".into(), name: "runs".into() }
}

pub fn file() -> Kind {
    Kind::File(File { size_bytes: 10, ..File::default() })
}

/// The catalogue does not check receipts, so this one proves nothing.
pub fn receipt(version: usize, key: &str, kind: Kind) -> Arc<Receipt> {
    let tree = DataTree::build(&[0; 64 * CHUNK_BYTES]).unwrap();
    let (batch, proof) = (tree.root(), tree.prove(0..1).unwrap());
    let place = Place::in_segments(SectorId(0), &[batch], 0, None).unwrap();
    let (first_chunk, before, after) = Default::default();
    let record =
        RecordProof { batch, place, key: FileKey([0; 32]), first_chunk, before, after, proof };
    let rent = kind.file().map(|_| Rent { paid: Window(100), renewal_price: Credits(3) });
    let metadata = Metadata { modified_ms: 0, charge: Credits(7), kind, rent };
    let label = metadata.into_label(bucket().key(key), Serial(version as i64));
    let claim =
        Claim { entry: Entry { label, content: None }, spill: None, record, pieces: vec![] };
    Arc::new(Receipt { claim, certificates: vec![] })
}
