//! `status`.

use std::fmt;

use anyhow::Result;
use clap::Args;
use client::health::{HealthError, NetworkHealth};
use protocol::calls::report::{NodeStatus, Repairs, Status};
use serde::Serialize;
use serde_json::json;

use crate::options::{ASK_TIMEOUT, NetworkFile, warn_if_insecure};
use crate::output::{Output, count, size};

#[derive(Args)]
pub(crate) struct ShowStatus {
    #[command(flatten)]
    network: NetworkFile,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    status: Status,
    /// What needs a person, in words.
    warnings: Vec<String>,
}

impl ShowStatus {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let network = self.network.visit()?;
        warn_if_insecure(&network.genesis().profile);
        let health = match NetworkHealth::fetch(&network, ASK_TIMEOUT).await {
            Ok(health) => health,
            Err(error) => {
                let error = HealthError::from(error);
                out.show(json!({ "warnings": [error.to_string()] }), "no status")?;
                return Err(error.into());
            }
        };
        let unproven = health.warning().into_iter().chain(health.shortfall());
        let status = health.status;
        let warnings = unproven.chain(status.repairs.warnings()).chain(awaited(&status)).collect();
        let report = Report { status, warnings };
        out.show(&report, &report)
    }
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
        for warning in &self.warnings {
            writeln!(f, "warning: {warning}")?;
        }
        writeln!(f, "treasury: {}", self.status.treasury)?;
        write!(f, "\n{:64}  address", "verifier")?;
        for verifier in &self.status.committee.verifiers {
            write!(f, "\n{}  {}", verifier.peer.key, verifier.peer.address)?;
        }
        write!(f, "\n\n{:64}  {:10}  state    replicas  faulty   balance", "node", "region")?;
        for node in &self.status.nodes {
            let NodeStatus { id, region, replicas, faulty_replicas, balance, .. } = node;
            let (region, state) = (region.escape_debug().to_string(), node.state());
            write!(
                f,
                "\n{id}  {region:10}  {state:7}  {replicas:8}  {faulty_replicas:6}  {balance:8}"
            )?;
        }
        Ok(())
    }
}
