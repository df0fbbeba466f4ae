//! What is signed, kept for a term, or exchanged with a node of an earlier release keeps its bytes.
//!
//! `golden.txt` has a line for each value. Add lines to it, and change none: a new format takes a
//! new kind or a new name, beside the old one.

use std::fmt::Write;

use codec::byte_string::print;
use proof::{Batch, Commitment, DataRoot, Layout, SealedRoot, SectorRoot};
use protocol::calls::node::{Challenge, Read, Target};
use protocol::calls::question::Fate;
use protocol::calls::verifier::Fates;
use protocol::calls::witness::LogMark;
use protocol::*;

const NETWORK: NetworkKey = NetworkKey([1; 96]);
const REPLICA: ReplicaId = ReplicaId { sector: SectorId(300), number: 4 };
const BATCH: Batch = Batch { first_page: 2, pages: 3, hash: DataRoot([2; 32]) };
const PLACED: PlacedBatch = PlacedBatch { segment: 5, batch: BATCH };

fn key() -> SecretKey {
    SecretKey::from_seed([3; 32])
}

fn peer() -> Peer {
    Peer { key: key().public(), address: "node.example:7000".into() }
}

fn saved(contents: Contents, form: Form) -> Vec<u8> {
    let commitment = Commitment([4; 32]);
    let saved = Saved {
        sector: REPLICA.sector,
        owner: key().public(),
        segment_bytes: 16 << 20,
        contents,
        replicas: [0, 1, 4].map(|number| SavedReplica {
            node: peer().key,
            number,
            commitment,
            form,
        }),
        ends: Window(35_040),
        contacts: vec![peer()],
    };
    saved.to_sign(&NETWORK)
}

fn entry(content: Option<Vec<Part>>) -> Entry {
    let label = Label {
        tenant: "lab".into(),
        bucket: "surveys".into(),
        key: "2027/a.dat".into(),
        version: 1 << 40,
        sha256: Some(Sha256([5; 32])),
        metadata: vec![6, 7],
    };
    Entry { label, content }
}

fn transaction(action: Action) -> Vec<u8> {
    let transaction = Transaction { expires: Tick(900), salt: 8, action };
    codec::encode(&Signed::new(transaction, &NETWORK, &key()))
}

fn call<C: Call>(call: C) -> Vec<u8> {
    codec::encode(&(C::NAME, call))
}

fn values() -> Vec<(&'static str, Vec<u8>)> {
    let sealed = Contents::Segments { count: 32, data_root: SectorRoot([9; 32]) };
    let verifier = Verifier { peer: peer(), consensus_address: "node.example:7001".into() };
    let grant = Signed::new(Grant { batch: BATCH.hash, chunks: 1..9 }, &NETWORK, &key());
    let fates = [Fate::Keep, Fate::Closed { segments: 7 }, Fate::Released].map(|it| (REPLICA, it));
    let fates = Fates { nonce: [10; 16], epoch: 1, window: Window(11), fates: fates.into() };
    let piece = |batch| Piece { batch, first_chunk: 12, size_bytes: 1300 };
    let pieces = vec![piece(Some(BATCH.hash)), piece(None)];
    let part = Part { key: FileKey([14; 32]), checksum: Checksum([15; 32]), pieces };
    let file = entry(Some(vec![part.clone()]));
    let targets =
        vec![Target::sealed(REPLICA, 32, 1600), Target::masked(REPLICA, PLACED, PadId(17), 18)];
    let read = Read {
        replica: REPLICA,
        segment: 5,
        batch: Some(BATCH),
        chunks: 1..9,
        grant: Some(grant.clone()),
    };
    let commit = SealCommit { replica: REPLICA, segment: 5, root: SealedRoot([19; 32]) };
    let offer = NodeOffer { address: peer().address, capacity_segments: 2000 };
    let (lane, layout) =
        (LaneId { sector: REPLICA.sector, segment: 5 }, Layout::new(1 << 20).unwrap());
    let batch = Batch { first_page: 0, ..BATCH };
    let first = LaneBatch { batch, is_last: true, commitments: [Commitment([4; 32]); REPLICAS] };
    let chain = Chain::EMPTY.then(lane, &layout, &first).unwrap();
    vec![
        ("masked certificate", saved(Contents::Batch(PLACED), Form::Masked)),
        ("sealed certificate", saved(sealed, Form::Sealed)),
        ("committee", Committee { epoch: 1, verifiers: vec![verifier] }.to_sign(&NETWORK)),
        ("round", RoundOpened { round: RoundId(21), block: [22; 32] }.to_sign(&NETWORK)),
        ("fates", fates.to_sign(&NETWORK)),
        ("grant", codec::encode(&grant)),
        ("file record", codec::encode(&Record::Entry(file.clone()))),
        ("tombstone record", codec::encode(&Record::Entry(entry(None)))),
        ("spilled record", codec::encode(&Record::spilled(&file, part))),
        ("challenge", call(Challenge { round: RoundId(21), targets })),
        ("read", call(read)),
        ("offer", transaction(Action::Offer(offer))),
        ("commit seals", transaction(Action::CommitSeals(vec![commit]))),
        ("give up", transaction(Action::GiveUp(vec![REPLICA]))),
        ("redeem", transaction(Action::Redeem(vec![REPLICA]))),
        (
            "log mark",
            LogMark { height: 2300, block: [24; 32], run: 25, journal: 26, writes: 27 }
                .to_sign(&NETWORK),
        ),
        (
            "announce release",
            transaction(Action::AnnounceRelease(Release { version: "0.2.0".into(), rules: 10 })),
        ),
        ("batch header", Chain::EMPTY.header(lane, batch, true).to_sign(&NETWORK)),
        ("locked", Locked { lane, epoch: 1, chain }.to_sign(&NETWORK)),
        ("open lane", transaction(Action::OpenLane { lane, lease: Some(LeaseId(28)) })),
    ]
}

#[test]
fn every_value_has_the_bytes_that_it_had_when_it_was_released() {
    let mut lines = String::new();
    for (name, bytes) in values() {
        writeln!(lines, "{name}: {}", print(&bytes)).unwrap();
    }
    assert!(lines == include_str!("golden.txt"), "the values are now:\n{lines}");
}
