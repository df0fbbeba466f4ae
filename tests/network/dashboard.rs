//! The dashboard and a lab's page in headless Chromium. The cases are in `tests/browser`, and leave
//! their screenshots in `target/tmp`.

use std::fs;
use std::process::Stdio;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use gateway::{Access, AccessKey, Scope, Tenants};
use net::{Limits, Router};
use protocol::calls::report::{GetStatus, NodeStatus, RecentWindows, Repairs, Status};
use protocol::calls::verifier::ReadClock;
use protocol::{Genesis, Peer, Profile, SecretKey};
use rig::{BUCKET, Ran, Rig, Setup, binary, random_bytes};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::TcpListener;

use crate::damage::three_nodes;
use crate::s3::{config, usage};

/// Starts the dashboard of this genesis, and runs one class of cases against it.
async fn browse(rig: &Rig, genesis: &Genesis, cases: &str) {
    fs::write(rig.path("shown.json"), serde_json::to_vec(genesis).unwrap()).unwrap();
    let mut dashboard = rig.command(binary());
    dashboard.args(["dashboard", "--listen=127.0.0.1:0", "--network=shown.json", "--json"]);
    let mut dashboard = dashboard.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let said = BufReader::new(dashboard.stdout.take().unwrap()).lines().next_line().await;
    let said: Value = serde_json::from_str(&said.unwrap().unwrap()).unwrap();

    let url = said["url"].as_str().unwrap();
    Ran::of(python(rig, &format!("dashboard.{cases}")).env("DASHBOARD", url)).await.ok();
}

fn python(rig: &Rig, cases: &str) -> tokio::process::Command {
    let mut python = rig.command("python3");
    python.env("PYTHONPATH", format!("{0}/browser:{0}/boto", env!("CARGO_MANIFEST_DIR")));
    python.env("SCREENSHOTS", env!("CARGO_TARGET_TMPDIR"));
    python.args(["-B", "-m", "unittest", cases]);
    python
}

#[tokio::test]
async fn a_labs_page_shows_its_credit_and_fresh_proofs_and_nothing_hostile_runs_in_it() {
    let rig = three_nodes().start().await;
    let ends = rig.save("priced", &random_bytes(10_000)).await.ends();
    let windows_left = ends.0 - rig.network().time().await.unwrap().window.0;
    let ends = SystemTime::now() + rig.profile().window() * windows_left;
    let (poor, s3) = rig.add_tenant("poor", usage(&rig).spent);
    s3.ensure_bucket(BUCKET).await.unwrap();
    s3.put(BUCKET, "priced", random_bytes(10_000)).await.unwrap();
    let pair = |key: AccessKey| json!([key.id, key.secret.expose()]);
    let scoped = |access, bucket| {
        let issue = |tenants: &mut Tenants| {
            tenants.issue_key("lab", Scope { access, bucket, ..Scope::default() })
        };
        pair(Tenants::edit(&config(&rig).tenants_file, issue).unwrap())
    };
    let nodes = rig.nodes().into_iter().map(|node| node.pid().unwrap().as_raw_nonzero());
    let given = json!({
        "poor": pair(poor),
        "reads_survey": scoped(Access::ReadOnly, Some("survey".into())),
        "writes": scoped(Access::WriteOnly, None),
        "nodes": Vec::from_iter(nodes),
        "ends_s": ends.duration_since(UNIX_EPOCH).unwrap().as_secs(),
        "term_s": (rig.profile().window() * rig.profile().term_windows).as_secs(),
    });
    Ran::of(python(&rig, "lab_page").env("GIVEN", given.to_string())).await.ok();
}

#[tokio::test]
async fn a_lab_manages_its_account_on_its_page() {
    let rig = three_nodes().start().await;
    rig.save("run 1/file", &random_bytes(10_000)).await;
    rig.cli(["gateway", "price", "2", "EUR", "--per=1", "--from=2020-01"]).await.ok();
    let csv = rig.cli(["statement", "all", "--csv"]).await.stdout;
    let given = json!({ "ends_s": 0, "spent": usage(&rig).spent, "csv": csv });
    Ran::of(python(&rig, "lab_office").env("GIVEN", given.to_string())).await.ok();
}

#[tokio::test]
async fn the_dashboard_follows_a_living_network_and_checks_its_receipts() {
    let rig = Setup::default().start().await;
    let receipt = rig.save("<b>plates.fits", &random_bytes(900_000)).await;
    fs::write(rig.path("receipt"), serde_json::to_vec(&receipt).unwrap()).unwrap();
    let holder = rig.holders(&receipt).remove(0);
    let pid = holder.pid().unwrap().as_raw_nonzero();
    fs::write(rig.path("holder"), format!("{} {pid}", holder.id)).unwrap();
    let pids = rig.nodes().into_iter().filter(|node| *node != holder);
    let pids: Vec<_> = pids.map(|node| node.pid().unwrap().as_raw_nonzero().to_string()).collect();
    fs::write(rig.path("other nodes"), pids.join(" ")).unwrap();
    rig.wait_for_windows(4).await;
    browse(&rig, rig.network().genesis(), "Living").await;
}

#[tokio::test]
async fn the_dashboard_stays_usable_with_3000_nodes_and_a_region_dark() {
    let rig = Setup::default().start().await;
    let (status, key) = (full_size(rig.status().await), SecretKey::generate());
    let began = Instant::now();
    let now = status.evidence.answered_at;
    let router = Router::new(())
        .route::<ReadClock>(move |(), _, _| std::future::ready(Some(now)))
        .route::<RecentWindows>(async |(), _, _| Some(Vec::new()))
        .route::<GetStatus>(move |(), _, _| {
            let done = (began.elapsed().as_secs_f64() * 50.0) as u64;
            let repairs =
                Repairs { queued: 3_988_800 - done, running: 11_200, done, ..Repairs::default() };
            std::future::ready(Some(Status { repairs, ..status.clone() }))
        });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut genesis = Genesis { profile: Profile::production(), ..rig.network().genesis().clone() };
    genesis.committee.verifiers.truncate(1);
    genesis.committee.verifiers[0].peer =
        Peer { key: key.public(), address: listener.local_addr().unwrap().to_string() };
    tokio::select! {
        _ = net::serve(listener, &key, router, Limits::default()) => panic!("it serves for ever"),
        () = browse(&rig, &genesis, "FullSize") => {}
    }
}

/// Made up: 15 regions of 200 nodes, of which one is dark and one has a hostile name.
fn full_size(small: Status) -> Status {
    let node = |index: u32| NodeStatus {
        id: SecretKey::generate().public(),
        address: format!("node-{index}.example:7000"),
        region: match index % 15 {
            0 => "<img src=x>&y".into(),
            region => format!("region-{region}"),
        },
        present: index % 15 != 7,
        replicas: 20_000,
        faulty_replicas: if index % 15 == 7 { 20_000 } else { 0 },
        segments: 480_000,
        ..small.nodes[0].clone()
    };
    let nodes = (0..3000).map(node).collect();
    let sealed_bytes = 3000 * 480_000 * (8 << 20);
    Status { nodes, sectors: 20_000_000, under_replicated: 4_000_000, sealed_bytes, ..small }
}
