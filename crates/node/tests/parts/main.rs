//! A node's parts, each alone.

mod agenda;
mod disks;
mod store;
mod unsealed;

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use node::DiskConfig;
use node::store::{Replica, Sealed, Segment, Stamp, Store, StoreError};
use proof::{Commitment, DataRoot, Layout};
use protocol::calls::node::Target;
use protocol::{PublicKey, ReplicaId, SectorId};

const SEGMENT_BYTES: usize = 64 << 10;
const TABLE: &str = "table-1";
const MIRROR: &str = "table-mirror-1";
const SHELF: &str = "shelf-0";

fn layout() -> Layout {
    Layout::new(SEGMENT_BYTES).unwrap()
}

fn key(number: u8) -> PublicKey {
    PublicKey([number; 32])
}

fn replica(sector: u64) -> Replica {
    let id = ReplicaId { sector: SectorId(sector), number: 1 };
    Replica { id, owner: key(9), seal: seal::Params::new(SEGMENT_BYTES, 1).unwrap() }
}

/// Bytes that are different for each place. The store does not care that they are no seal.
fn sealed(sector: u64, index: u32) -> Sealed {
    let mut bytes = vec![0; SEGMENT_BYTES];
    blake3::Hasher::new().update(&codec::encode(&(sector, index))).finalize_xof().fill(&mut bytes);
    let (root, stored) = layout().store(&bytes).unwrap();
    Sealed { segment: Segment { index, data: DataRoot::of(&bytes), sealed: root }, stored }
}

fn try_open(node: &str, disks: &[(&Path, u64)]) -> Result<Store, node::store::OpenError> {
    let disk = |&(path, segments): &(&Path, u64)| DiskConfig {
        path: PathBuf::from(path),
        capacity_bytes: segments * layout().stored_bytes() as u64,
    };
    let stamp = Stamp { node: node.into(), network: "test".into() };
    Store::open(disks.iter().map(disk).collect(), layout(), stamp)
}

fn open(folder: &Path) -> Store {
    try_open("one", &[(folder, 100)]).unwrap()
}

fn put(store: &Store, sector: u64, indexes: std::ops::Range<u32>) -> Result<(), StoreError> {
    store.put(&replica(sector), &indexes.map(|index| sealed(sector, index)).collect::<Vec<_>>())
}

/// Opens a leaf, and checks the opening as a verifier would.
fn prove(store: &Store, sector: u64, segments: u32, leaf: u64) -> Result<(), StoreError> {
    let opening = store.open_leaf(&Target::sealed(replica(sector).id, segments, leaf), true)?;
    let roots: Vec<_> = (0..segments).map(|index| sealed(sector, index).segment.sealed).collect();
    opening.verify(&Commitment::of(&roots), &layout(), segments, leaf).unwrap();
    Ok(())
}

fn assert_whole(store: &Store, sector: u64, segments: u32) {
    for index in 0..segments {
        store.scrub(replica(sector).id, index).unwrap();
        prove(store, sector, segments, layout().leaves(index) + 300).unwrap();
    }
}

fn flip_bit(file: &Path, offset: usize) {
    let byte = fs::read(file).unwrap()[offset];
    File::options().write(true).open(file).unwrap().write_at(&[byte ^ 1], offset as u64).unwrap();
}
