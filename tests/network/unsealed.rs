//! An unsealed copy serves a lab's reads, and hides no damage.

use rig::{BUCKET, Process, random_bytes, wait_for};

use crate::audit::{AUDIT, report};
use crate::damage::three_nodes;

#[tokio::test]
async fn audits_and_verifiers_find_a_rotten_seal_although_its_copy_is_sound() {
    let (rig, bytes) = (three_nodes().start().await, random_bytes(1000));
    rig.save("file", &bytes).await;
    rig.wait_until_tails_are_deleted().await;
    let reads_from = async |source: &str| {
        let (name, mut sum) = (format!("node_lab_reads_total{{source=\"{source}\"}}"), 0.0);
        for node in rig.nodes() {
            sum += node.metric(&name).await;
        }
        sum
    };
    let lab = rig.s3_with_caches(0);
    assert!(lab.get(BUCKET, "file").await.unwrap() == bytes);
    assert!(reads_from("unsealed").await > 0.0);

    // Paused, so that none heals from one whose turn has yet to come.
    rig.nodes().iter().for_each(Process::pause);
    rig.nodes().iter().for_each(|node| node.corrupt("shelf"));
    rig.nodes().iter().for_each(Process::resume);
    assert!(lab.get(BUCKET, "file").await.unwrap() == bytes);
    let served = reads_from("unsealed").await;
    assert!(lab.bypassing_cache().get(BUCKET, "file").await.is_err());
    assert!(!rig.cli([&AUDIT[..], &["--read"]].concat()).await.succeeded);
    assert_eq!(report(&rig)["files"][0]["was_read"], false);

    wait_for("the verifiers to fault every node", async || {
        let verdicts = rig.verdicts().await;
        rig.nodes().iter().all(|node| verdicts.iter().any(|it| it.node == node.id && !it.passed))
    })
    .await;
    assert_eq!(reads_from("unsealed").await, served);
}
