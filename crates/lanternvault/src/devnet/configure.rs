//! Keys and configuration files. What is there already is left alone, so edits last.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use protocol::Verifier;

use super::member::{Member, Role};
use super::plan::Plan;
use crate::options::write_text;

/// Nothing is set aside: the nodes share whatever room this machine has.
const NODE_CAPACITY_BYTES: u64 = 64 << 30;

pub(super) fn write_missing(plan: &Plan) -> Result<()> {
    if !plan.network_file().exists() {
        make_keys(plan)?;
    }
    for member in plan.members().iter().filter(|member| !member.config_file().exists()) {
        let config = match member.role {
            Role::Gateway => toml::to_string(&gateway(plan, member)),
            Role::Verifier => toml::to_string(&verifier(plan, member)?),
            Role::Node => toml::to_string(&node(plan, member)),
            Role::Decoder => toml::to_string(&decoder(member)?),
        };
        write_text(&member.config_file(), &config?)?;
    }
    Ok(())
}

fn make_keys(plan: &Plan) -> Result<()> {
    let members = plan.members().into_iter().map(|member| member.key_file());
    let operators = plan.members_in(Role::Node).into_iter().map(|node| node.operator_key_file());
    let files = members.chain(operators).chain([plan.treasury_key_file()]);
    for file in files.filter(|file| !Path::exists(file)) {
        daemon::create_key(&file)?;
    }
    let gateways = plan.members_in(Role::Gateway);
    for sharing in gateways.chunk_by(|a, b| a.shard.is_shared && a.shard == b.shard) {
        share_key(sharing, Member::key_file)?;
    }
    plan.nodes_by_operator().iter().try_for_each(|it| share_key(it, Member::operator_key_file))
}

/// Gives them all the first one's key.
fn share_key(members: &[Member], file: fn(&Member) -> PathBuf) -> Result<()> {
    let key = std::fs::read(file(&members[0]))?;
    members[1..].iter().try_for_each(|other| daemon::write_atomically(&file(other), &key))?;
    Ok(())
}

pub(super) fn founders(plan: &Plan) -> Result<Vec<Verifier>> {
    let founder = |member: &Member| {
        let consensus_address = member.address_of(member.consensus_listen());
        Ok(Verifier { peer: member.peer()?, consensus_address })
    };
    plan.members_in(Role::Verifier).iter().map(founder).collect()
}

fn gateway(plan: &Plan, member: &Member) -> gateway::Config {
    gateway::Config {
        key_file: member.key_file(),
        network_file: plan.network_file(),
        tenants_file: member.shard.tenants_file(),
        data_dir: member.data_dir(),
        shared_dir: member.shard.shared_dir(),
        postgres: member.shard.postgres.clone(),
        postgres_ca_file: member.shard.postgres_ca_file.clone(),
        access_log_dir: Some(member.shard.tenants_file().with_file_name("access-log")),
        access_log_bytes: None,
        listen: member.listen(),
        metrics_listen: Some(member.metrics_listen()),
        host_names: member.host.iter().cloned().collect(),
        queue_bytes: None,
        read_cache_bytes: plan.read_cache_bytes,
        least_billed_bytes: 0,
        lost_sectors: Vec::new(),
        serve_incomplete_after_s: (),
        stop_timeout_s: None,
        read_only: false,
        tls: member.shard.tls.clone(),
    }
}

pub(super) fn verifier(plan: &Plan, member: &Member) -> Result<verifier::Config> {
    let mut decoders = plan.members_in(Role::Decoder);
    decoders.retain(|decoder| decoder.works_for == Some(member.key_file()));
    Ok(verifier::Config {
        key_file: member.key_file(),
        network_file: plan.network_file(),
        data_dir: member.data_dir(),
        secrets_dir: member.secrets_dir(),
        listen: member.listen(),
        consensus_listen: member.consensus_listen(),
        metrics_listen: member.metrics_listen(),
        timing: Default::default(),
        keep_blocks: None,
        max_log_mb: None,
        backlog_mb_per_s: None,
        decoders: decoders.iter().map(Member::peer).collect::<Result<_>>()?,
        founders: founders(plan)?,
    })
}

fn decoder(member: &Member) -> Result<verifier::DecoderConfig> {
    let verifier = member.works_for.as_ref().context("a decoder works for a verifier")?;
    Ok(verifier::DecoderConfig {
        key_file: member.key_file(),
        verifier: daemon::load_key(verifier)?.public(),
        listen: member.listen(),
        metrics_listen: Some(member.metrics_listen()),
    })
}

fn node(plan: &Plan, member: &Member) -> node::Config {
    let nodes_here = plan.members_in(Role::Node).iter().filter(|it| it.host == member.host).count();
    let share = plan.cores.get() as f64 / nodes_here as f64;
    node::Config {
        key_file: member.key_file(),
        network_file: plan.network_file(),
        data_dir: member.data_dir(),
        capacity_bytes: NODE_CAPACITY_BYTES,
        listen: member.listen(),
        public_address: member.host.as_ref().map(|_| member.address_of(member.listen())),
        metrics_listen: Some(member.metrics_listen()),
        seal_cores: share.try_into().ok().filter(|_| nodes_here > 1),
        pads: None,
        extra_disks: Vec::new(),
    }
}
