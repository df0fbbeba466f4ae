//! Founding a network, by the same steps that people on separate machines would take.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use anyhow::{Context, Result};
use client::Network;
use futures::future::{try_join, try_join_all};
use gateway::Tenants;
use itertools::Itertools;
use protocol::calls::question::BalanceOf;
use protocol::calls::report::StatusOf;
use protocol::{Action, Credits, NetworkKey, PublicKey, SecretKey};

use super::configure::founders;
use super::member::{Member, Role};
use super::plan::Plan;
use super::processes::Processes;
use crate::ledger::submit;
use crate::options::write_json;
use crate::roles::registration;
use crate::setup::genesis;

pub(super) const TENANT: &str = "lab";
/// About 100 TB for two years on `rig`, and still exact in any reader of JSON.
const AMPLE: Credits = Credits(1_000_000_000_000_000);
const OPERATOR_CREDIT: Credits = Credits(1_000_000_000_000);
/// Once one founder has finished the ceremony, all have saved their shares. One that has missed
/// another's last word finishes only when they both run, so it is waited for no longer than this.
pub(super) const STRAGGLER_PATIENCE: Duration = Duration::from_secs(5);

/// Has the verifiers make the network's key, and writes the genesis.
pub(super) async fn hold_ceremony(plan: &Plan, processes: &mut Processes) -> Result<()> {
    let verifiers = plan.members_in(Role::Verifier);
    // Those who finished an interrupted ceremony would not wait for the rest. Nothing rests on it.
    for dir in verifiers.iter().flat_map(|verifier| [verifier.data_dir(), verifier.secrets_dir()]) {
        if dir.exists() {
            fs::remove_dir_all(&dir).with_context(|| dir.display().to_string())?;
        }
    }
    verifiers.iter().try_for_each(|verifier| processes.start(verifier, "ceremony"))?;
    let printed = processes.finish(STRAGGLER_PATIENCE).await?;
    let key = printed.trim().parse().context("the ceremony printed no key")?;
    write_genesis(plan, key)
}

pub(super) fn write_genesis(plan: &Plan, key: NetworkKey) -> Result<()> {
    let treasury = daemon::load_key(&plan.treasury_key_file())?.public();
    write_json(
        &plan.network_file(),
        &genesis(key, treasury, plan.profile.clone(), founders(plan)?)?,
    )
}

pub(super) fn treasury(plan: &Plan) -> Result<Network> {
    let key = daemon::load_key(&plan.treasury_key_file())?;
    Ok(Network::open(&plan.network_file(), &key)?)
}

/// Gives each shard a tenant, with ample credit.
pub(super) fn add_first_tenant(plan: &Plan) -> Result<()> {
    for Member { shard, .. } in plan.first_gateways() {
        fs::create_dir_all(&shard.dir).with_context(|| shard.dir.display().to_string())?;
        if Tenants::read(&shard.tenants_file())?.names().all(|name| name != TENANT) {
            Tenants::edit(&shard.tenants_file(), |tenants| tenants.enrol(TENANT, AMPLE))?;
        }
    }
    Ok(())
}

/// Puts every node on the ledger, and funds the gateways.
pub(super) async fn enrol(plan: &Plan, treasury: &Network) -> Result<()> {
    treasury.time().await?;
    let (nodes, gateways) = (plan.members_in(Role::Node), plan.members_in(Role::Gateway));
    let keys = nodes.iter().map(|node| daemon::load_key(&node.operator_key_file()));
    let nodes = Vec::from_iter(nodes.iter().zip(keys.collect::<Result<Vec<_>, _>>()?));
    let quotas = nodes.iter().counts_by(|(node, key)| (key.public(), &node.region));
    let registered = nodes
        .iter()
        .map(|(node, key)| register(node, key, quotas[&(key.public(), &node.region)], treasury));
    let accounts = gateways.iter().map(Member::id).collect::<Result<BTreeSet<_>>>()?;
    let funded = accounts.into_iter().map(|account| fund(account, AMPLE, treasury));
    try_join(try_join_all(registered), try_join_all(funded)).await.map(drop)
}

/// `key` is its operator's, who has `quota` nodes in its region.
async fn register(node: &Member, key: &SecretKey, quota: usize, treasury: &Network) -> Result<()> {
    let is_registered = async || -> Result<bool> {
        Ok(treasury.ask(&StatusOf(node.id()?), super::START_TIMEOUT).await?.is_some())
    };
    if is_registered().await? {
        return Ok(());
    }
    let (operator, genesis) = (key.public(), treasury.genesis());
    let (region, nodes) = (node.region.clone(), quota.try_into()?);
    let name = format!("Operator of {}", node.dir.file_name().unwrap_or_default().display());
    let admitted = submit(treasury, Action::AdmitOperator { operator, name, region, nodes });
    try_join(admitted, fund(operator, OPERATOR_CREDIT, treasury)).await?;
    let config = daemon::read_config(&node.config_file())?;
    let action = registration(&config, genesis, operator, node.region.clone(), None)?;
    match submit(&Network::new(genesis.clone(), key), action).await {
        // What an interrupted start had sent may have applied since we asked.
        Err(_) if is_registered().await? => Ok(()),
        outcome => outcome.with_context(|| format!("cannot register {}", node.dir.display())),
    }
}

async fn fund(account: PublicKey, amount: Credits, treasury: &Network) -> Result<()> {
    if treasury.ask(&BalanceOf(account), super::START_TIMEOUT).await? == Credits::ZERO {
        submit(treasury, Action::Issue { to: account, amount }).await?;
    }
    Ok(())
}
