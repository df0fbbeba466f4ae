//! A gateway that is told to stop.

use futures::future::join_all;
use rig::{BUCKET, Process, Rig, Setup, random_bytes, wait_for};

use crate::gateway_faults::{halt_ledger, put_and_hang_up};
use crate::s3::{assert_refused, usage};

async fn with_stop_timeout(timeout_s: u32) -> Rig {
    let rig = Setup::default().start().await;
    let set = |config: &mut gateway::Config| config.stop_timeout_s = Some(timeout_s);
    rig.gateways()[0].reconfigure(set).await;
    wait_for("the gateway", async || rig.s3().is_ready().await).await;
    rig.s3().ensure_bucket(BUCKET).await.unwrap();
    rig
}

async fn until_stopping(gateway: &Process) {
    // The first stop was for the change to its configuration.
    let is_heard = async || gateway.log().matches("finishing").count() == 2;
    wait_for("the signal to be heard", is_heard).await;
}

#[tokio::test]
async fn a_gateway_that_is_stopped_finishes_the_writes_that_it_took_and_takes_no_more() {
    let (rig, bytes) = (with_stop_timeout(60).await, random_bytes(100_000));
    let (gateway, s3) = (&rig.gateways()[0], rig.s3());
    rig.save("earlier", &bytes).await;
    let paused = halt_ledger(&rig);
    put_and_hang_up(&rig, "abandoned", &bytes, 1).await;
    let put = async |n: u32| s3.put(BUCKET, &n.to_string(), bytes.clone()).await;
    let meanwhile = async {
        until_stopping(gateway).await;
        assert!(!s3.is_ready().await);
        assert_refused(s3.put(BUCKET, "late", random_bytes(10)).await, (503, "ServiceUnavailable"));
        assert!(rig.read("earlier").await.unwrap() == bytes);
        paused.iter().for_each(Process::resume);
    };
    let (answers, ()) = tokio::join!(join_all((0..20).map(put)), async {
        wait_for("the writes", async || gateway.metric("writes_in_flight").await == 21.0).await;
        tokio::join!(gateway.stop(), meanwhile);
    });
    assert_eq!(answers, vec![Ok(()); 20]);
    assert_eq!(usage(&rig).versions, 22);
}

#[tokio::test]
async fn a_halted_ledger_holds_up_a_stop_for_a_while_or_until_a_second_signal() {
    for (timeout_s, is_told_twice) in [(3, false), (60, true)] {
        let rig = with_stop_timeout(timeout_s).await;
        let gateway = &rig.gateways()[0];
        halt_ledger(&rig);
        put_and_hang_up(&rig, "stuck", &random_bytes(10), 1).await;
        tokio::join!(gateway.stop(), async {
            until_stopping(gateway).await;
            if is_told_twice {
                gateway.stop().await;
            }
        });
        assert_eq!(gateway.log().contains("stopping with writes in flight"), !is_told_twice);
    }
}
