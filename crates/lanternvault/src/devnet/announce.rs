//! Telling shells, programs and people that the network is ready.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use gateway::Tenants;
use serde_json::{Value, json};

use super::found::TENANT;
use super::member::{Member, Role};
use super::plan::Plan;
use super::processes::Processes;
use crate::options::{write_json, write_text};
use crate::output::Output;

/// Writes `env`, and then `devnet.json`, which is what programs wait for.
pub(super) fn ready(plan: &Plan, processes: &Processes, out: Output) -> Result<()> {
    write_envs(plan)?;
    let described = processes.started().iter().map(|(member, pid)| describe(member, *pid));
    let gateways = plan.members_in(Role::Gateway);
    let description = json!({
        "s3_endpoints": gateways.iter().map(Member::s3_endpoint).collect::<Vec<_>>(),
        "window_s": seconds(plan.profile.window()),
        "grace_s": seconds(plan.profile.grace()),
        "deadline_s": seconds(plan.profile.deadline()),
        "processes": described.collect::<Result<Vec<_>>>()?,
    });
    write_json(&description_file(plan), &description)?;
    out.show(description, what_to_try(plan))
}

/// `devnet.json` names processes by their ids, so it must not outlive them.
pub(super) fn withdraw(plan: &Plan) -> Result<()> {
    let file = description_file(plan);
    match fs::remove_file(&file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot remove {}", file.display())),
    }
}

fn description_file(plan: &Plan) -> PathBuf {
    plan.dir.join("devnet.json")
}

fn describe(member: &Member, pid: u32) -> Result<Value> {
    Ok(json!({
        "role": member.role.to_string(),
        "id": member.id()?,
        "region": member.region,
        "pid": pid,
        "data_dir": member.data_dir(),
        "argv": member.argv("run")?,
        "dir": member.dir,
        "metrics": format!("http://{}/metrics", member.metrics_listen()),
    }))
}

fn seconds(time: std::time::Duration) -> Value {
    if time.subsec_nanos() == 0 { time.as_secs().into() } else { time.as_secs_f64().into() }
}

/// Writes each shard's `env`, and the network's, which is that of the first.
pub(super) fn write_envs(plan: &Plan) -> Result<()> {
    let gateways = plan.first_gateways();
    for gateway in gateways.iter().filter(|gateway| gateway.shard.dir != plan.dir) {
        write_text(&gateway.shard.env_file(), &env(plan, gateway)?)?;
    }
    write_text(&plan.env_file(), &env(plan, &gateways[0])?)
}

fn env(plan: &Plan, gateway: &Member) -> Result<String> {
    let tenants = Tenants::read(&gateway.shard.tenants_file())?;
    let is_unlimited = |id: &&str| tenants.scope_of(id).is_some_and(gateway::Scope::is_unlimited);
    let mut ids = tenants.keys_of(TENANT).filter(is_unlimited);
    let key = ids.find_map(|id| Some((id, tenants.owner_of(id)?.1.expose())));
    let (id, secret) = key.with_context(|| {
        format!(
            "`{TENANT}` has no access key: run `lanternvault gateway tenant issue-key {TENANT}`"
        )
    })?;
    let variables = [
        ("AWS_ENDPOINT_URL", gateway.s3_endpoint()),
        ("AWS_ACCESS_KEY_ID", id.into()),
        ("AWS_SECRET_ACCESS_KEY", secret.into()),
        ("AWS_REGION", "us-east-1".into()),
        ("AWS_DEFAULT_REGION", "us-east-1".into()),
        ("LANTERNVAULT_NETWORK", for_shell(&plan.network_file())),
        ("LANTERNVAULT_RECEIPTS", for_shell(&gateway.shard.dir.join("receipts"))),
        ("LANTERNVAULT_KEY", for_shell(&plan.treasury_key_file())),
        ("LANTERNVAULT_GATEWAY", for_shell(&gateway.config_file())),
    ];
    Ok(variables.map(|(name, value)| format!("export {name}={value}\n")).concat())
}

fn what_to_try(plan: &Plan) -> String {
    let env = for_shell(&plan.env_file());
    let binary = std::env::current_exe().unwrap_or_default();
    let folder = for_shell(binary.parent().unwrap_or(&binary));
    format!(
        "The network is ready. In another shell, try:

    source {env}
    export PATH={folder}:$PATH
    echo hello > hello.txt
    lanternvault put hello.txt s3://demo/
    lanternvault receipt s3://demo/hello.txt --out hello.receipt
    lanternvault verify hello.receipt --data hello.txt
    lanternvault status
    lanternvault dashboard
    aws s3 cp s3://demo/hello.txt -

Ctrl-C stops it, and the same command resumes it."
    )
}

/// Quotes only if it must, so that simple readers of `env` get by.
pub(super) fn for_shell(path: &Path) -> String {
    let text = path.to_string_lossy();
    match text.chars().all(|c| c.is_ascii_alphanumeric() || "/._-".contains(c)) {
        true => text.into_owned(),
        false => format!("'{}'", text.replace('\'', r"'\''")),
    }
}
