use client::{VerifyError, verify, verify_with_data};
use serde_json::Value;
use standin::SEGMENT_BYTES;

use super::*;

/// A whole segment, a piece in another batch than the entry's, and a piece beside the entry.
async fn saved_file() -> (Rig, Receipt, Vec<u8>) {
    let (rig, bytes) = (Rig::ready(6).await, random_bytes(SEGMENT_BYTES + 50_000));
    let neighbour = rig.draft(&random_bytes(30_000)).await.unwrap();
    let neighbour = rig.archive.save(label("neighbour"), Some(vec![neighbour]));
    let (_, receipt) = tokio::join!(neighbour, rig.save("file", &bytes));
    (rig, receipt.unwrap(), bytes)
}

/// Every value that differs from this one in one leaf, one member or one element.
fn mutations(value: &Value) -> Vec<Value> {
    let with = |place: &dyn Fn(&mut Value)| {
        let mut changed = value.clone();
        place(&mut changed);
        changed
    };
    let mut all = Vec::new();
    match value {
        Value::Null => all.extend([Value::from("00".repeat(32)), Value::Array(Vec::new())]),
        Value::Bool(truth) => all.push((!truth).into()),
        Value::Number(number) => {
            let number = number.as_u64().unwrap();
            all.extend([number + 1, number.wrapping_sub(1), u32::MAX.into()].map(Value::from));
        }
        Value::String(text) => {
            let flip = |at: usize| {
                let other = if &text[at..=at] == "0" { "1" } else { "0" };
                Value::from([&text[..at], other, &text[at + 1..]].concat())
            };
            all.extend(
                text.len().checked_sub(1).into_iter().flat_map(|last| [flip(0), flip(last)]),
            );
            all.push(format!("{text}00").into());
        }
        Value::Array(items) => {
            for (at, item) in items.iter().enumerate() {
                all.extend(mutations(item).iter().map(|new| with(&|it| it[at] = new.clone())));
                all.push(with(&|it| _ = it.as_array_mut().unwrap().remove(at)));
                all.push(with(&|it| it.as_array_mut().unwrap().push(item.clone())));
            }
        }
        Value::Object(members) => {
            for (name, member) in members {
                all.extend(mutations(member).iter().map(|new| with(&|it| it[name] = new.clone())));
                all.push(with(&|it| _ = it.as_object_mut().unwrap().remove(name)));
            }
            all.extend([Value::Null, with(&|it| it["extra"] = 1.into())]);
        }
    }
    all
}

#[tokio::test]
async fn a_receipt_fails_if_anything_in_it_is_changed() {
    let (rig, receipt, _) = saved_file().await;
    assert_eq!(receipt.claim.pieces.len(), 3);
    // Having seen the true certificates must not make it any easier to please.
    let checker = client::Checker::new(rig.standin.genesis.key);
    let is_valid = |json: &Value| {
        let receipt = serde_json::from_value(json.clone());
        receipt.is_ok_and(|receipt| checker.verify(&receipt).is_ok())
    };
    let json = serde_json::to_value(&receipt).unwrap();
    assert!(is_valid(&json));
    let changed = mutations(&json);
    assert!(changed.len() > 500);
    assert_eq!(changed.into_iter().find(is_valid), None);
}

#[tokio::test]
async fn a_receipt_is_for_exactly_one_file_on_one_network() {
    let (rig, receipt, bytes) = saved_file().await;
    let network = rig.standin.genesis.key;
    let flipped = [0, SEGMENT_BYTES, bytes.len() - 1].map(|at| {
        let mut bytes = bytes.clone();
        bytes[at] ^= 1;
        bytes
    });
    let resized = [bytes[..bytes.len() - 1].to_vec(), [&bytes[..], &[0]].concat()];
    for other in flipped.iter().chain(&resized) {
        let verdict = verify_with_data(&receipt, &network, &other[..]);
        assert!(matches!(verdict, Err(VerifyError::OtherBytes)));
    }
    let another = StandIn::start(0).await.genesis.key;
    assert!(matches!(verify(&receipt, &another), Err(VerifyError::Forged)));
}

#[tokio::test]
async fn a_deletion_is_not_an_empty_file() {
    let rig = Rig::ready(3).await;
    let deletion = rig.archive.save(label("gone"), None).await.unwrap();
    verify(&deletion, &rig.standin.genesis.key).unwrap();
    assert!(verify_with_data(&deletion, &rig.standin.genesis.key, &b""[..]).is_err());
}

#[tokio::test]
async fn a_certificate_must_name_three_nodes_even_if_the_network_signed_it() {
    let standin = StandIn::start(3).await;
    standin.change(|world| world.nodes[2] = world.nodes[0].clone());
    let network = Network::new(standin.genesis.clone(), &SecretKey::generate());
    network.submit(protocol::Action::OpenSector { term_windows: 1 }).await.unwrap();
    let (_, mut receipt, _) = saved_file().await;
    let certificate = network.certify(protocol::SectorId(0), 0).await.unwrap();
    let protocol::RecordProof { place, batch, .. } = &mut receipt.claim.record;
    *place = protocol::Place::in_segments(Default::default(), &[*batch], 0, None).unwrap();
    if let protocol::Link::Segments { count, .. } = &mut place.link {
        *count = 0;
    }
    (receipt.claim.entry.content, receipt.claim.pieces) = (None, Vec::new());
    receipt.certificates = vec![certificate];
    assert!(matches!(verify(&receipt, &standin.genesis.key), Err(VerifyError::NotThreeNodes)));
}

#[tokio::test]
async fn a_receipt_does_not_let_its_holder_read_the_neighbours() {
    let (rig, mut receipt, _) = saved_file().await;
    receipt.claim.entry.content.as_mut().unwrap()[0].pieces[1].first_chunk -= 1;
    let stolen = read(&rig.stranger(), &receipt, SEGMENT_BYTES..SEGMENT_BYTES + 1).await;
    assert!(matches!(stolen, Err(ReadError::Unavailable { .. })));
}

#[tokio::test]
async fn a_false_sha256_is_caught_by_whoever_has_the_bytes() {
    let rig = Rig::ready(3).await;
    let true_one = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";
    for stated in [true_one, &"0".repeat(64)] {
        let label = Label { sha256: Some(stated.parse().unwrap()), ..label("file") };
        let drafts = vec![rig.draft(b"abc").await.unwrap()];
        let receipt = rig.archive.save(label, Some(drafts)).await.unwrap();
        let checked = verify_with_data(&receipt, &rig.standin.genesis.key, &b"abc"[..]);
        assert_eq!(checked.is_ok(), stated == true_one);
    }
}

#[tokio::test]
async fn a_file_that_is_checked_on_several_threads_has_every_part_checked() {
    let rig = Rig::ready(3).await;
    let sizes = [SEGMENT_BYTES + 1, 0, 5000].into_iter().chain(1..9);
    let (parts, mut drafts) = (Vec::from_iter(sizes.map(random_bytes)), Vec::new());
    for part in &parts {
        drafts.push(rig.draft(part).await.unwrap());
    }
    let receipt = rig.archive.save(label("file"), Some(drafts)).await.unwrap();
    let checker = client::Checker::new(rig.standin.genesis.key);
    let check = |bytes: &[u8]| {
        checker.verify_with_ranges(&receipt, |from| bytes.get(from as usize..).unwrap_or_default())
    };
    let whole = parts.concat();
    check(&whole).unwrap();
    let altered = (0..parts.len()).filter_map(|number| {
        let mut parts = parts.clone();
        *parts[number].last_mut()? ^= 1;
        Some(parts.concat())
    });
    for other in altered.chain([whole[..whole.len() - 1].into(), [&whole[..], &[0]].concat()]) {
        assert!(matches!(check(&other), Err(VerifyError::OtherBytes)));
    }
}
