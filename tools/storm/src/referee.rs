//! Watches a storm from outside, as a lab would, while it uploads and reads.

use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use client::Network;
use client::s3::{Credentials, S3};
use gateway::Tenants;
use load::{Files, Latency, Outcome, Traffic};
use protocol::calls::question::Now;
use protocol::calls::report::{GetStatus, Status, Verdict, VerdictsOf};
use protocol::{Genesis, Tick, Window};
use rig::Role;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::figures::Figures;
use crate::findings::Findings;
use crate::member::Member;
use crate::news::{self, PATIENCE};
use crate::plan::{Plan, Port, key_of};
use crate::progress;
use crate::state::AMPLE;

const PAUSE: Duration = Duration::from_millis(100);
/// Rounds that were open while the verifiers starved are all decided after this many more.
const SETTLING_SLOTS: u32 = 15;
/// The nodes may be a long round trip away, and a window leaves 150,000 files.
const READ_BACK_AT_ONCE: usize = 256;

pub(crate) async fn play(plan: &Plan, home: &Path) -> Result<()> {
    let network = Network::new(news::genesis(plan).await?, &key_of("referee", 0));
    let outcome = async {
        match plan.sample {
            Some(_) => print_sample(plan).await,
            None => watch_window(plan, &network, home).await?.report(),
        }
    };
    tokio::select! {
        outcome = outcome => outcome,
        never = progress::print(plan, &network) => match never {},
    }
}

async fn all_figures(plan: &Plan) -> Result<Vec<Figures>> {
    news::wait_for(plan, plan.keepers(), |news| news.figures).await
}

async fn print_sample(plan: &Plan) -> Result<()> {
    let verifiers = all_figures(plan).await?;
    let appends = news::of_swarms(plan).await?.appends;
    let appends: Vec<_> = appends.iter().map(|it| it.sample(UNIX_EPOCH)).collect();
    let report = json!({
        "nodes": plan.nodes,
        "replicas": plan.replicas,
        "appends": Latency::of(&appends),
        "verifiers": verifiers,
    });
    println!("{report}");
    Ok(())
}

async fn watch_window<'a>(plan: &'a Plan, network: &Network, home: &Path) -> Result<Findings<'a>> {
    let (_gateway, s3) = start_gateway(plan, network.genesis(), home).await?;
    let ((opened, at_opening), (files, traffic)) =
        tokio::try_join!(first_slot(plan, network), start_traffic(plan, s3))?;
    eprintln!("the window is open, and uploads are running");

    let profile = plan.profile();
    let question = VerdictsOf { from: Window(0), until: Window(1) };
    let verdicts = network.ask(&question, profile.window() + PATIENCE).await?.verdicts;
    let (window_took, closed_at) = (opened.elapsed()?, traffic.elapsed());
    let swarms_at_close = news::of_swarms(plan).await?;
    let at_close = network.ask(&GetStatus, PATIENCE).await?;
    let cheaters = plan.cheaters_keys();
    let failed = verdicts.iter().filter(|verdict| !verdict.passed);
    let (caught, wronged): (Vec<&Verdict>, _) = failed.partition(|it| cheaters.contains(&it.node));
    eprintln!(
        "the window has closed after {window_took:.1?} with {} verdicts: {} cheaters and {} honest \
         nodes have not passed",
        verdicts.len(),
        caught.len(),
        wronged.len()
    );

    sleep(profile.grace()).await;
    eprintln!("the verifiers are being starved");
    let tick_before = tick(network).await?;
    sleep(Duration::from_secs(plan.starve_s)).await;
    let slots_while_starved = tick(network).await?.0 - tick_before.0;
    let verifiers = all_figures(plan).await?;
    wait_for_tick(network, tick(network).await?.after(SETTLING_SLOTS)).await?;
    let at_end = network.ask(&GetStatus, PATIENCE).await?;
    let later = VerdictsOf { from: Window(1), until: at_end.window };
    let appends = news::of_swarms(plan).await?.appends;
    eprintln!("reading every file back");
    Ok(Findings {
        plan,
        verdicts,
        later_verdicts: network.ask(&later, PATIENCE).await?.verdicts,
        found_wanting: swarms_at_close.found_wanting,
        tails: swarms_at_close.tails,
        proofs: swarms_at_close.proofs,
        appends: appends.iter().map(|it| it.sample(opened)).collect(),
        void_challenges: at_close.void_challenges - at_opening.void_challenges,
        at_end,
        window_took,
        closed_at,
        slots_while_starved,
        verifiers,
        record: traffic.stop().await?,
        lost_files: files.count_lost_with(READ_BACK_AT_ONCE).await,
    })
}

/// When the first slot that counted began, and how things stood.
async fn first_slot(plan: &Plan, network: &Network) -> Result<(SystemTime, Status)> {
    wait_for_tick(network, plan.first_slot()).await?;
    Ok((SystemTime::now(), network.ask(&GetStatus, PATIENCE).await?))
}

async fn tick(network: &Network) -> Result<Tick> {
    Ok(network.ask(&Now, PATIENCE).await?.tick)
}

pub(crate) async fn wait_for_tick(network: &Network, wanted: Tick) -> Result<()> {
    let reached = async {
        while tick(network).await? < wanted {
            sleep(PAUSE).await;
        }
        Ok(())
    };
    timeout(PATIENCE, reached).await.context("no slots are being judged")?
}

async fn start_gateway(plan: &Plan, genesis: &Genesis, home: &Path) -> Result<(Member, S3)> {
    let gateway = Member::lay_out(Role::Gateway, 0, &key_of("gateway", 0), home)?;
    let tenants_file = gateway.dir.join("tenants.toml");
    let key = Tenants::edit(&tenants_file, |tenants| tenants.enrol("lab", AMPLE))?;
    gateway.write_config(&gateway::Config {
        key_file: gateway.key_file(),
        network_file: gateway.network_file(genesis)?,
        tenants_file,
        data_dir: gateway.data_dir.clone(),
        shared_dir: None,
        postgres: None,
        postgres_ca_file: None,
        access_log_dir: None,
        access_log_bytes: None,
        listen: plan.listen(Port::Gateway, 0),
        metrics_listen: None,
        queue_bytes: None,
        // Every read must reach a node.
        host_names: Vec::new(),
        read_cache_bytes: Some(0),
        least_billed_bytes: 0,
        lost_sectors: Vec::new(),
        serve_incomplete_after_s: (),
        stop_timeout_s: None,
        read_only: false,
        tls: None,
    });
    gateway.restart().await;
    let endpoint = format!("http://{}", plan.address(Port::Gateway, 0));
    Ok((gateway, S3::new(&endpoint, Credentials::new(&key.id, key.secret.expose()))?))
}

async fn start_traffic(plan: &Plan, s3: S3) -> Result<(Files, Traffic)> {
    let ready = async {
        while !s3.is_ready().await {
            sleep(PAUSE).await;
        }
    };
    timeout(PATIENCE, ready).await.context("the gateway is not ready")?;
    let files = Files::new(s3).await?;
    let has_pads = async {
        while files.upload(1).await != Outcome::Right {
            sleep(PAUSE).await;
        }
    };
    timeout(PATIENCE, has_pads).await.context("the real nodes take no uploads")?;
    let traffic = Traffic::start(&files, plan.workload).await?;
    Ok((files, traffic))
}
