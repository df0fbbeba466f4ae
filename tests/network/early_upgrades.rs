//! A member that is upgraded before the ledger changes nothing, so that it can go back.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::SystemTime;

use protocol::calls::question::{Now, Time};
use protocol::calls::release::{ReleaseOf, RulesInForce};
use protocol::calls::verifier::ReadClock;
use protocol::{Tick, Window};
use rig::{Stored, wait_for};
use tokio::task::JoinSet;

const UNMIGRATED: &str = "the catalogue is an earlier release's";

#[tokio::test]
async fn a_gateway_leaves_its_catalogue_as_it_is_while_the_ledger_is_the_previous_releases() {
    assert_is_not_migrated("stored/rules-9-restored.tar.xz", false).await;
}

#[tokio::test]
async fn and_while_upgraded_verifiers_have_not_changed_the_rules_of_release_0_2() {
    assert_is_not_migrated("stored/rules-10.tar.xz", true).await;
}

async fn assert_is_not_migrated(stored: &str, has_rules_10: bool) {
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join(stored);
    let stored = Stored::unpack(&archive);
    let gateway = &stored.rig.gateways()[0];
    // These verifiers tell the time. Those of release 0.1 know neither of the later questions.
    let (mut verifiers, clocks_read) = (JoinSet::new(), Arc::<AtomicUsize>::default());
    for verifier in stored.rig.verifiers() {
        let config: verifier::Config = verifier.config();
        let mut router = net::Router::new(clocks_read.clone())
            .route::<Now>(|_, _, _| async { Some(Time { tick: Tick(1000), window: Window(60) }) })
            .route::<ReadClock>(|count: Arc<AtomicUsize>, _, _| async move {
                count.fetch_add(1, Ordering::Relaxed);
                Some(SystemTime::now().into())
            });
        if has_rules_10 {
            router = router
                .route::<ReleaseOf>(|_, _, _| async { Some(None) })
                .route::<RulesInForce>(|_, _, _| async { Some(10) });
        }
        let key = daemon::load_key(&config.key_file).unwrap();
        let listener = tokio::net::TcpListener::bind(config.listen).await.unwrap();
        verifiers.spawn(net::serve(listener, &key, router, <_>::default()));
    }

    for start in 1..=2 {
        gateway.restart().await;
        wait_for("it to open its catalogue", async || gateway.log().contains(UNMIGRATED)).await;
        // A gateway reads one verifier's clock each second.
        clocks_read.store(0, Ordering::Relaxed);
        wait_for("it to hear the verifiers", async || clocks_read.load(Ordering::Relaxed) > 4)
            .await;
        gateway.kill().await;
        assert_eq!(gateway.log().matches(UNMIGRATED).count(), start, "it has been migrated");
    }
}
