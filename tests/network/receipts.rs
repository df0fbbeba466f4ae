//! What a receipt shows, with the network gone.

use std::collections::BTreeSet;
use std::fs;

use rig::{Ran, Rig, Setup, binary, random_bytes};
use serde_json::Value;

/// Runs `verify` with nothing to go on but the network's key.
pub(crate) async fn verify(rig: &Rig, receipt: &Value, data: Option<&[u8]>) -> Ran {
    fs::write(rig.path("receipt"), receipt.to_string()).unwrap();
    let key = rig.network().genesis().key.to_string();
    let mut command = rig.command(binary());
    command.env_clear().envs(rig::clock_variables());
    command.args(["verify", "receipt", "--json", "--network-key", &key]);
    if let Some(data) = data {
        fs::write(rig.path("data"), data).unwrap();
        command.arg("--data=data");
    }
    Ran::of(&mut command).await
}

pub(crate) fn is_rejected(ran: &Ran) -> bool {
    !ran.succeeded && serde_json::from_str::<Value>(&ran.stdout).unwrap()["valid"] == false
}

/// Every copy of `value` that differs from it in one place, with the name of that place.
pub(crate) fn changes(value: &Value) -> Vec<(String, Value)> {
    let mut found = Vec::new();
    let mut pointers = vec![String::new()];
    while let Some(pointer) = pointers.pop() {
        let mut changed = value.clone();
        match changed.pointer_mut(&pointer).unwrap() {
            Value::Object(fields) => {
                pointers.extend(fields.keys().map(|name| format!("{pointer}/{name}")));
                fields.insert("extra".into(), 0.into());
            }
            Value::Array(items) => {
                pointers.extend((0..items.len()).map(|index| format!("{pointer}/{index}")));
                items.pop().map(drop).unwrap_or_else(|| items.push(0.into()));
            }
            Value::String(text) => match text.pop() {
                Some(last) => text.push(if last == '0' { '1' } else { '0' }),
                None => text.push_str("00"),
            },
            Value::Number(number) => *number = (number.as_u64().unwrap() ^ 1).into(),
            other => *other = 0.into(),
        }
        found.push((pointer, changed));
    }
    found
}

#[tokio::test]
async fn a_receipt_verifies_offline_and_fails_on_any_change() {
    let rig = Setup::default().start().await;
    let files = [random_bytes(3000), random_bytes(150_000)];
    let receipts = [rig.save("small", &files[0]).await, rig.save("large", &files[1]).await];
    rig.stop().await;

    for (receipt, bytes) in receipts.iter().zip(&files) {
        let receipt = serde_json::to_value(receipt).unwrap();
        let verdict: Value = verify(&rig, &receipt, Some(bytes)).await.json();
        assert_eq!(verdict["valid"], true);
        let replicas = verdict["replicas"].as_array().unwrap();
        assert!(!replicas.is_empty());
        for three in replicas.chunks(3) {
            let distinct = |field| {
                three.iter().map(|one| one[field].as_str().unwrap()).collect::<BTreeSet<_>>()
            };
            assert_eq!(
                ["sector", "node", "commitment"].map(|field| distinct(field).len()),
                [1, 3, 3]
            );
        }

        for (place, changed) in changes(&receipt) {
            assert!(is_rejected(&verify(&rig, &changed, None).await), "{place} may be changed");
        }
        let flipped = [0, bytes.len() / 2, bytes.len() - 1].map(|at| {
            let mut other = bytes.to_vec();
            other[at] ^= 1;
            other
        });
        let resized = [bytes[..bytes.len() - 1].to_vec(), [&bytes[..], &[0]].concat()];
        for other in flipped.iter().chain(&resized) {
            assert!(is_rejected(&verify(&rig, &receipt, Some(other)).await));
        }
    }
}
