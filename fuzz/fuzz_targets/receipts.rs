//! A damaged segment's directory, and a damaged receipt. Only the honest receipt may pass.

#![no_main]

use arbitrary::Arbitrary;
use archive::DirectoryKey;
use fuzz::Damage;
use fuzz::receipt::{SAVED, Tie, owner};
use protocol::Record;

#[derive(Arbitrary, Debug)]
enum Input {
    /// To the record before it is filed, and to the end of the segment afterwards.
    Directory(Damage, Damage),
    Encoded(Damage),
    Json(Damage),
}

libfuzzer_sys::fuzz_target!(|input: (Tie, Input)| {
    let (tie, input) = input;
    let (network, honest) = tie.honest();
    let receipt = match input {
        Input::Directory(record, end) => return read_directory(&record, &end),
        Input::Encoded(damage) => damage.to_value(honest),
        Input::Json(damage) => {
            serde_json::from_slice(&damage.to_bytes(&serde_json::to_vec(honest).unwrap())).ok()
        }
    };
    if let Some(receipt) = receipt.filter(|receipt| receipt != honest) {
        let _shown_unchecked = (receipt.replicas().count(), receipt.claim.entry.size_bytes());
        assert!(client::verify(&receipt, network).is_err());
    }
});

fn read_directory(record: &Damage, end: &Damage) {
    let honest = Record::Entry(SAVED.1.claim.entry.clone());
    let record = record.to_value(&honest).unwrap_or(honest);
    let (key, mut segment) = (DirectoryKey::of(&owner()), vec![0; record.size_bytes() + 64]);
    key.write(&[record], &mut segment);
    let segment = end.to_bytes(&segment);
    key.has_records(&segment);
    key.read(&segment);
}
