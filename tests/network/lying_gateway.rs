//! A lab need not take its gateway's word, and a node need not fear it.

use std::fs;

use cheat::{Liar, Lie, Payer};
use protocol::calls::lanes::LaneEnd;
use protocol::{Action, Profile, Signed};
use rig::{Ran, Rig, Setup, binary, random_bytes, small_profile};

use crate::cheating_lanes::is_locked;
use crate::cheating_nodes::assert_only_these_were_ever_faulted;
use crate::damage::three_nodes;
use crate::endings::wait_for_end_of_term;

/// A network that holds `file` and `other`, with fresh bytes in `new` beside it.
async fn with_files() -> Rig {
    let rig = three_nodes().start().await;
    for name in ["file", "other", "new"] {
        let bytes = random_bytes(70_000);
        fs::write(rig.path(name), &bytes).unwrap();
        if name != "new" {
            rig.save(name, &bytes).await;
        }
    }
    rig
}

pub(crate) async fn through(rig: &Rig, lie: Lie, args: &[&str]) -> Ran {
    let liar = Liar::start(rig, lie).await;
    Ran::of(rig.command(binary()).env("AWS_ENDPOINT_URL", liar.endpoint()).args(args)).await
}

#[tokio::test]
async fn put_counts_nothing_as_saved_on_a_false_receipt() {
    let (rig, put) = (with_files().await, ["put", "new", "s3://lab/file"]);
    for lie in [Lie::DropsUploads, Lie::AltersUploads, Lie::InventsNodes, Lie::Renames("other")] {
        through(&rig, lie, &put).await.fails_with("do not count it as saved");
    }
    through(&rig, Lie::Swaps("other"), &put).await.fails_with("another file's receipt");
    through(&rig, Lie::Nothing, &put).await.ok();
}

#[tokio::test]
async fn put_counts_nothing_as_saved_on_a_true_receipt_whose_term_is_over() {
    let profile = Profile { open_windows: 2, term_windows: 8, ..small_profile() };
    let (rig, bytes) = (Setup { profile, ..Setup::default() }.start().await, random_bytes(1000));
    fs::write(rig.path("file"), &bytes).unwrap();
    rig.make_bucket_without_renewal("lab").await;
    let receipt = rig.save("file", &bytes).await;
    let liar = Liar::start(&rig, Lie::ReplaysReceipt).await;
    let put = async || {
        let mut put = rig.command(binary());
        Ran::of(put.env("AWS_ENDPOINT_URL", liar.endpoint()).args(["put", "file", "s3://lab/"]))
            .await
    };
    put().await.ok();
    wait_for_end_of_term(&rig, &receipt).await;
    put().await.fails_with("an old receipt");
}

#[tokio::test]
async fn no_false_receipt_is_collected() {
    let (rig, collect) = (with_files().await, ["receipts", "s3://lab/file", "--receipts=kept"]);
    for lie in [Lie::InventsNodes, Lie::Renames("other")] {
        through(&rig, lie, &collect).await.fails_with("was not kept");
    }
    through(&rig, Lie::Swaps("other"), &collect).await.fails_with("another file's receipt");
    assert!(!rig.path("kept/lab").exists());
    through(&rig, Lie::Nothing, &collect).await.ok();
}

#[tokio::test]
async fn get_keeps_nothing_that_a_gateway_altered_or_swapped() {
    let (rig, get) = (with_files().await, ["get", "s3://lab/file", "out"]);
    for lie in [Lie::AltersDownloads, Lie::CutsDownloads, Lie::InventsNodes, Lie::Renames("other")]
    {
        through(&rig, lie, &get).await.fails_with("was not kept");
    }
    through(&rig, Lie::Swaps("other"), &get).await.fails_with("another file's receipt");
    assert!(!rig.path("out").exists());
    through(&rig, Lie::Nothing, &get).await.ok();
    assert!(fs::read(rig.path("out")).unwrap() == fs::read(rig.path("file")).unwrap());
}

#[tokio::test]
async fn verify_believes_no_receipt_that_a_gateway_made_up_or_swapped() {
    let rig = with_files().await;
    let credentials = rig.credentials();
    for lie in [Lie::Nothing, Lie::InventsNodes, Lie::Swaps("other"), Lie::Renames("other")] {
        let liar = Liar::start(&rig, lie).await;
        let s3 = client::s3::S3::new(&liar.endpoint(), credentials.clone()).unwrap();
        let receipt = s3.receipt(rig::BUCKET, "file").await.unwrap();
        fs::write(rig.path("receipt"), serde_json::to_vec(&receipt).unwrap()).unwrap();
        let verified = rig.cli(["verify", "receipt", "--data=file"]).await;
        assert_eq!(verified.succeeded, lie == Lie::Nothing, "{lie:?}");
    }
}

#[tokio::test]
async fn a_gateway_cannot_frame_a_node_with_another_batch_or_none() {
    let rig = three_nodes().start().await;
    rig.save("file", &random_bytes(1000)).await;
    let (framer, staked) = (Payer::new(&rig).await, rig.status().await.nodes);

    // The victim signed for other bytes than those that the verifiers are told of.
    let sector = framer.open().await.unwrap();
    let terms = framer.open_lane(&sector, 0).await.unwrap();
    let [batch, other] = [(); 2].map(|()| framer.sign(&terms, None, 2));
    let send = async |seat, call| framer.send_to(&terms, seat, call).await.unwrap();
    let (victims, second, third) = tokio::join!(send(0, &other), send(1, &batch), send(2, &batch));
    let mut altered = victims.clone();
    altered.statement.header = second.statement.header;
    let made_up =
        Signed::new(altered.statement, &rig.network().genesis().key, framer.network.key());
    let in_its_name = Signed { author: victims.author, ..made_up.clone() };
    for victims in [victims, altered, made_up, in_its_name] {
        assert!(
            !is_locked(&framer, &terms, &batch, vec![victims, second.clone(), third.clone()]).await
        );
    }

    // The gateway gives up, before a batch is locked and just after it has been sent.
    framer.network.submit(Action::CloseSector(sector.id)).await.unwrap();
    assert_eq!(framer.close_lane(terms.id).await, LaneEnd::Kept(Vec::new()));
    let sector = framer.open().await.unwrap();
    let terms = framer.open_lane(&sector, 0).await.unwrap();
    framer.send(&terms, &framer.sign(&terms, None, 2)).await.unwrap();
    framer.network.submit(Action::CloseSector(sector.id)).await.unwrap();

    rig.wait_for_windows(1).await;
    assert_only_these_were_ever_faulted(&rig, &[]).await;
    for (before, after) in staked.iter().zip(rig.status().await.nodes) {
        assert_eq!(after.collateral, before.collateral);
    }
}
