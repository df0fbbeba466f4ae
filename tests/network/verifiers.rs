//! Whatever befalls the verifiers costs time, and never a receipt or an honest node's record.

use std::time::Duration;

use protocol::calls::question::Now;
use rig::{Cable, Process, Rig, Setup, free_address, random_bytes, wait_for};

use crate::repair::put_on;

pub(crate) async fn wait_until_it_answers(rig: &Rig, verifier: &Process) {
    let network = rig.network();
    let committee = &network.genesis().committee;
    let peer = &committee.verifiers[committee.seat_of(&verifier.id).unwrap()].peer;
    let now = async || network.client().call(peer, &Now, rig::PATIENCE).await;
    wait_for("a verifier to answer", async || matches!(now().await, Ok(Some(_)))).await;
}

pub(crate) async fn assert_nobody_was_faulted(rig: &Rig) {
    rig.wait_for_windows(1).await;
    let faults: Vec<_> = rig.verdicts().await.into_iter().filter(|it| !it.passed).collect();
    assert_eq!(faults, []);
}

#[tokio::test]
async fn verifiers_that_are_paused_in_turn_or_together_fault_nobody() {
    let rig = Setup::default().start().await;
    let (verifiers, pause) = (rig.verifiers(), rig.profile().deadline() * 3 / 2);
    rig.save("before", &random_bytes(1000)).await;
    for paused in [&verifiers[..1], &verifiers[1..3], &verifiers[..], &verifiers[..3]] {
        paused.iter().for_each(Process::pause);
        tokio::time::sleep(pause).await;
        paused.iter().for_each(Process::resume);
        rig.save("after", &random_bytes(1000)).await;
    }
    assert_nobody_was_faulted(&rig).await;
}

#[tokio::test]
async fn verifiers_whose_disks_are_emptied_or_ruined_in_turn_forget_nothing() {
    let rig = Setup::default().start().await;
    let (verifiers, bytes) = (rig.verifiers(), random_bytes(1000));
    rig.save("before", &bytes).await;
    rig.wait_for_windows(1).await;
    let verdicts = rig.verdicts().await;
    let harms: [fn(&Process); 5] = [
        Process::lose_ledger,
        |verifier| verifier.corrupt("checkpoint"),
        Process::lose_ledger,
        |verifier| verifier.corrupt("checkpoint"),
        |verifier| {
            Process { data_dir: verifier.dir.join("secrets/blocks"), ..verifier.clone() }
                .corrupt("")
        },
    ];
    for (verifier, harm) in verifiers.iter().cycle().zip(harms) {
        verifier.kill().await;
        harm(verifier);
        rig.save("meanwhile", &random_bytes(1000)).await;
        verifier.restart().await;
        wait_until_it_answers(&rig, verifier).await;
    }
    assert_eq!(rig.read("before").await.unwrap(), bytes);
    assert_eq!(rig.verdicts().await[..verdicts.len()], verdicts);
    assert_nobody_was_faulted(&rig).await;
}

#[tokio::test]
async fn verifiers_whose_links_fill_up_fault_nobody() {
    let (rig, cable) = (Setup::default().start().await, Cable::default());
    for verifier in rig.verifiers() {
        let (public, behind) = (verifier.config::<verifier::Config>().listen, free_address());
        verifier.reconfigure(|config: &mut verifier::Config| config.listen = behind).await;
        cable.lead(public, behind).await;
        wait_until_it_answers(&rig, &verifier).await;
    }
    for node in rig.nodes() {
        put_on(&cable, &rig, &node, |_| ()).await;
    }
    // Enough sectors that a proof takes several packets.
    rig.save("file", &random_bytes(8 << 20)).await;
    rig.wait_for_windows(1).await;

    for sixteenths in 1..=4 {
        cable.fill(rig.profile().deadline() * sixteenths / 16);
        tokio::time::sleep(rig.profile().window() * 2).await;
    }
    cable.fill(Duration::ZERO);
    assert_nobody_was_faulted(&rig).await;
}
