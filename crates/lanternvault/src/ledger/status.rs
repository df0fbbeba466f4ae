//! `status`.

use std::fmt;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use client::health::{HealthError, NetworkHealth};
use client::s3::{Credentials, S3};
use client::{Network, NoAnswer};
use daemon::words::span;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use lab::timestamp;
use protocol::calls::report::{NodeStatus, Repairs, Status};
use protocol::calls::traffic::GetTraffic;
use protocol::calls::verifier::LacksShare;
use protocol::calls::witness::{Awaited, ListAwaited};
use protocol::{Peer, PublicKey};
use serde::Serialize;
use serde_json::json;

use super::releases::Releases;
use crate::options::{ASK_TIMEOUT, NetworkFile, warn_if_insecure};
use crate::output::{Output, count, proved_at, size};

const NODES_TO_CALL: usize = 16;
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Args)]
pub(crate) struct ShowStatus {
    #[command(flatten)]
    network: NetworkFile,
    /// A gateway, which is asked what its uploads are waiting for.
    #[arg(long, env = "AWS_ENDPOINT_URL", value_name = "URL")]
    endpoint_url: Option<String>,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    status: Status,
    releases: Releases,
    /// What needs a person, in words.
    warnings: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    uploads_wait_for: Option<String>,
}

impl ShowStatus {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let network = self.network.visit()?;
        warn_if_insecure(&network.genesis().profile);
        let report = match self.report(&network).await {
            Ok(report) => report,
            Err(error) => {
                let error = HealthError::from(error);
                let (releases, witnesses) =
                    tokio::join!(Releases::of_verifiers(&network), missing_witnesses(&network));
                let causes = Vec::from_iter(witnesses);
                let text = match causes.is_empty() {
                    true => "no status".into(),
                    false => format!("no status: {}", causes.join("\n")),
                };
                let warnings = [causes, vec![error.to_string()]].concat();
                out.show(json!({ "warnings": warnings, "releases": releases }), text)?;
                return Err(error.into());
            }
        };
        out.show(&report, &report)
    }

    /// Each of the later questions waits for verifiers that hang, so they are all asked at once.
    async fn report(&self, network: &Network) -> Result<Report, NoAnswer> {
        let status = NetworkHealth::latest_status(network, ASK_TIMEOUT).await?;
        let judged = async {
            let health = NetworkHealth::of(status.clone(), network, ASK_TIMEOUT).await?;
            let unproven = [health.warning(), health.shortfall(), silence(network, &health).await];
            Ok((health.status, unproven.into_iter().flatten()))
        };
        let (judged, releases, shareless, witnesses) = tokio::join!(
            judged,
            Releases::of_all(network, &status),
            shareless(network, &status),
            missing_witnesses(network)
        );
        let (status, unproven) = judged?;
        let warnings = unproven.chain(status.repairs.warnings()).chain(awaited(&status));
        let warnings = warnings.chain(shareless).chain(witnesses).collect();
        Ok(Report { status, releases, warnings, uploads_wait_for: self.holdup().await })
    }

    async fn holdup(&self) -> Option<String> {
        // The question is not signed.
        S3::new(self.endpoint_url.as_ref()?, Credentials::new("", "")).ok()?.holdup().await
    }
}

/// Verifiers that hear no node blame none, so the ledger shows such an outage only once its proofs
/// are stale. As soon as they are late, we call some of the nodes ourselves.
async fn silence(network: &Network, health: &NetworkHealth) -> Option<String> {
    let (profile, status) = (&network.genesis().profile, &health.status);
    let age = Duration::from_millis(health.now.0.saturating_sub(status.evidence.answered_at.0));
    let holders: Vec<_> = status.nodes.iter().filter(|node| node.replicas > 0).collect();
    let is_late = age > profile.slot() + profile.deadline();
    if !is_late || health.not_proving.is_some() || holders.is_empty() {
        return None;
    }
    let answers = async |node: &&NodeStatus| {
        network.client().call(&node.peer(), &GetTraffic, CALL_TIMEOUT).await.is_ok()
    };
    let sample = holders.iter().step_by(holders.len().div_ceil(NODES_TO_CALL));
    let calls: FuturesUnordered<_> = sample.map(answers).collect();
    let called = count(calls.len() as u64, "node");
    (!calls.any(std::future::ready).await).then(|| {
        format!(
            "no node answers: the latest proof is {} old, and this machine could reach none of {called} \
             that hold data",
            span(age)
        )
    })
}

/// The ledger does not record this, so each verifier is asked.
async fn shareless(network: &Network, status: &Status) -> Vec<String> {
    let warnings = status.committee.verifiers.iter().map(async |verifier| {
        let lacks_it =
            network.client().call(&verifier.peer, &LacksShare, CALL_TIMEOUT).await.ok()?;
        lacks_it.then(|| {
            format!(
                "verifier {} has no share of the network's key, so it signs nothing: have the \
                 treasury replace it, while 2f+1 others have theirs",
                verifier.peer.key
            )
        })
    });
    join_all(warnings).await.into_iter().flatten().collect()
}

/// Verifiers that wait to start have no ledger to answer from, so each is asked.
async fn missing_witnesses(network: &Network) -> Vec<String> {
    let list =
        |nodes: &[PublicKey]| Vec::from_iter(nodes.iter().map(|it| it.to_string())).join(" ");
    let committee = network.committee().borrow().clone();
    const RESUME: &str = "run `verifier resume --not-restored` there if its disk was not put back";
    let warnings = committee.verifiers.iter().map(async |verifier| {
        let awaited = network.client().call(&verifier.peer, &ListAwaited, CALL_TIMEOUT).await;
        let wait = match awaited.ok()?? {
            Awaited::Start { lacking, silent, nodes } => format!(
                "answers nothing until {lacking} of {} can show that it was not rolled back: start \
                 them, or {RESUME}. They include {}",
                count(silent.into(), "silent node"),
                list(&nodes)
            ),
            Awaited::Lanes { lanes, sector, nodes } => format!(
                "cannot close {} until more of their nodes answer: start them, or {RESUME}. Those of sector {sector} are {}",
                count(lanes.into(), "lane"),
                list(&nodes)
            ),
        };
        Some(format!("verifier {} has restarted, and {wait}", verifier.peer.key))
    });
    join_all(warnings).await.into_iter().flatten().collect()
}

fn awaited(status: &Status) -> impl Iterator<Item = String> {
    let next = status.next_committee.iter();
    next.flat_map(|next| next.newcomers_since(&status.committee)).map(|newcomer| {
        format!(
            "verifier {} takes over once it and all who stay are up: if it never will be, name \
             another, or `treasury cancel-replacement`",
            newcomer.peer.key
        )
    })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Status { window, sectors, under_replicated, sealed_bytes, .. } = self.status;
        let (sectors, sealed) = (count(sectors, "sector"), size(sealed_bytes));
        let masked = size(self.status.masked_bytes);
        writeln!(
            f,
            "window {window}: {sectors}, {under_replicated} under-replicated, {sealed} sealed, \
             {masked} masked"
        )?;
        let Repairs { queued, running, done, unchecked, .. } = self.status.repairs;
        writeln!(
            f,
            "repairs: {queued} queued, {running} running, {done} done, {unchecked} unchecked"
        )?;
        let holders = self.status.nodes.iter().filter(|node| node.replicas > 0);
        if let Some(time) = holders.map(|it| it.evidence.swept_since).min().and_then(timestamp) {
            writeln!(f, "the replicas that pass were {}", proved_at(time))?;
        }
        for warning in &self.warnings {
            writeln!(f, "warning: {warning}")?;
        }
        if let Some(holdup) = &self.uploads_wait_for {
            writeln!(f, "the gateway's uploads are waiting for {holdup}")?;
        }
        writeln!(f, "treasury: {}", self.status.treasury)?;
        write!(f, "\n{:64}  {:21}  release", "verifier", "address")?;
        for verifier in &self.status.committee.verifiers {
            let Peer { key, address } = &verifier.peer;
            write!(f, "\n{key}  {address:21}  {}", self.releases.name(key))?;
        }
        write!(
            f,
            "\n\n{:64}  {:10}  state    replicas  faulty   balance  release",
            "node", "region"
        )?;
        for node in &self.status.nodes {
            let NodeStatus { id, region, replicas, faulty_replicas, balance, .. } = node;
            let (region, state) = (region.escape_debug().to_string(), node.state());
            write!(
                f,
                "\n{id}  {region:10}  {state:7}  {replicas:8}  {faulty_replicas:6}  {balance:8}"
            )?;
            write!(f, "  {}", self.releases.name(id))?;
        }
        Ok(())
    }
}
