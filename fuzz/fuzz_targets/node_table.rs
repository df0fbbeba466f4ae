//! A node's table with any records in it, under good checksums, and any challenge to it.

#![no_main]

use arbitrary::Arbitrary;
use fuzz::Damage;
use node::DiskConfig;
use node::store::{Record, Replica, Segment, Stamp, Store};
use proof::{DataRoot, Layout, SealedRoot};
use protocol::calls::node::Target;
use protocol::{PublicKey, ReplicaId, SectorId};

const SEGMENT_BYTES: usize = 32 << 10;

#[derive(Arbitrary, Debug)]
struct Input {
    /// A sector, a replica's number and a segment's index.
    records: Vec<(u8, u8, u32)>,
    rot: Damage,
    /// A number of segments and a leaf.
    asked: (u32, u64),
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let (folder, layout) = (tempfile::tempdir().unwrap(), Layout::new(SEGMENT_BYTES).unwrap());
    let open = || {
        let disk = DiskConfig { path: folder.path().into(), capacity_bytes: 1 << 30 };
        Store::open(vec![disk], layout, Stamp { node: "a".into(), network: "b".into() }).unwrap()
    };
    drop(open());
    let table = input.records.iter().zip(0..).flat_map(|(it, slot)| record(it).encode(slot));
    let table = input.rot.to_bytes(&table.collect::<Vec<_>>());
    std::fs::write(folder.path().join("table-1"), table).unwrap();
    std::fs::write(folder.path().join("shelf-0"), [1; 4 * SEGMENT_BYTES]).unwrap();

    let (store, (segments, leaf)) = (open(), input.asked);
    for (replica, _) in store.extents() {
        store.segments(replica, segments);
        store.segment_after(replica, segments);
        drop(store.read(replica, segments));
        assert!(store.open_leaf(&Target::sealed(replica, segments, leaf), true).is_err());
    }
});

fn record(&(sector, number, index): &(u8, u8, u32)) -> Record {
    let id = ReplicaId { sector: SectorId(sector.into()), number: number.into() };
    let seal = seal::Params::new(SEGMENT_BYTES, 1).unwrap();
    Record {
        replica: Replica { id, owner: PublicKey([1; 32]), seal },
        segment: Segment { index, data: DataRoot([2; 32]), sealed: SealedRoot([3; 32]) },
        written_s: 0,
    }
}
