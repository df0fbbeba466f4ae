//! What a devnet consists of. It is settled at the first start, and kept in the folder.

use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use protocol::{Committee, Profile, REPLICAS};
use serde::{Deserialize, Serialize};

use super::member::Role;
use super::plan::Plan;
use super::ports::{self, Claim};
use super::shard::Shard;
use crate::options::{find_profile, read_json, write_json};
use crate::output::{count, note};

const PLAN_FILE: &str = "plan.json";

#[derive(Args)]
pub(super) struct Shape {
    /// `rig`, `production` or a profile file. [default: rig]
    #[arg(long)]
    profile: Option<String>,
    /// How many nodes, each with an operator of its own. [default: 8]
    #[arg(long, value_parser = value_parser!(u16).range(REPLICAS as i64..=3000))]
    nodes: Option<u16>,
    /// How many regions they are dealt over. [default: 4]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    regions: Option<u16>,
    /// How many verifiers: 4, 7, 10 and so on. [default: 4]
    #[arg(long)]
    verifiers: Option<u16>,
    /// How many gateways. They share one catalogue, so all show the same files. [default: 1]
    #[arg(long, value_parser = value_parser!(u16).range(1..=64))]
    gateways: Option<u16>,
    /// Keep the gateways' catalogue in this empty PostgreSQL database. [default: in SQLite]
    // Off by default, since it needs a server, and gateways on one machine can share SQLite. Use it
    // to try what gateways on several machines run on. See `postgres` in
    // crates/gateway/src/config.rs for the figures, and journal/sharing-a-catalogue.md.
    #[arg(long, value_name = "URL")]
    postgres: Option<String>,
    /// The size of each gateway's read cache, at the first start. With 0, every read goes to the
    /// nodes. [default: 512]
    #[arg(long, value_name = "MIB")]
    read_cache_mib: Option<u16>,
    /// The first of one block of ports, and the first S3 endpoint. [default: a free block]
    #[arg(long, value_name = "PORT", value_parser = value_parser!(u16).range(1..))]
    base_port: Option<u16>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Settled {
    dir: PathBuf,
    profile: Profile,
    nodes: u16,
    regions: u16,
    verifiers: u16,
    gateways: u16,
    postgres: Option<String>,
    read_cache_mib: Option<u16>,
    base_port: u16,
}

impl Settled {
    /// The folder's plan, made now if it has none, and a hold on its ports.
    pub(super) fn settle(dir: PathBuf, shape: &Shape) -> Result<(Self, Claim)> {
        let file = dir.join(PLAN_FILE);
        if file.exists() {
            let plan: Self = read_json(&file, "a devnet's plan")?;
            let home = plan.dir.display();
            ensure!(plan.dir == dir, "this network's files name {home}: move the folder back");
            plan.check_unchanged(shape)?;
            let claim = Claim::of(plan.base_port, plan.port_count())?;
            return Ok((plan, claim));
        }
        let mut plan = Self::new(dir, shape)?;
        let claim = match shape.base_port {
            Some(base) => Claim::of(base, plan.port_count())?,
            None => Claim::any(plan.port_count())?,
        };
        plan.base_port = claim.base;
        plan.check_ports()?;
        write_json(&file, &plan)?;
        Ok((plan, claim))
    }

    fn new(dir: PathBuf, shape: &Shape) -> Result<Self> {
        let plan = Self {
            dir,
            profile: find_profile(shape.profile.as_deref().unwrap_or("rig"))?,
            nodes: shape.nodes.unwrap_or(8),
            regions: shape.regions.unwrap_or(4),
            verifiers: shape.verifiers.unwrap_or(4),
            gateways: shape.gateways.unwrap_or(1),
            postgres: shape.postgres.clone(),
            read_cache_mib: shape.read_cache_mib,
            base_port: 0,
        };
        Committee::check_size(plan.verifiers.into()).context("--verifiers")?;
        Ok(plan)
    }

    fn check_unchanged(&self, shape: &Shape) -> Result<()> {
        let profile = shape.profile.as_deref().map(find_profile).transpose()?;
        let counts = [
            (shape.nodes, self.nodes),
            (shape.regions, self.regions),
            (shape.verifiers, self.verifiers),
            (shape.gateways, self.gateways),
        ];
        let same = counts.iter().all(|(asked, has)| asked.is_none_or(|asked| asked == *has))
            && (shape.postgres.is_none() || shape.postgres == self.postgres)
            && profile.is_none_or(|profile| profile == self.profile);
        ensure!(
            same,
            "there is already {self}: leave out the options to resume it, or pass another --dir"
        );
        if shape.base_port.is_some_and(|base| base != self.base_port) {
            note(format_args!("this network keeps the ports that it has, from {}", self.base_port));
        }
        Ok(())
    }

    pub(super) fn check_ports(&self) -> Result<()> {
        ports::check_free(self.base_port, self.port_count())
    }

    /// Gateways first, so that the base port is an S3 endpoint.
    pub(super) fn plan(&self) -> Plan {
        let mut plan = Plan::new(self.dir.clone(), self.profile.clone(), self.base_port);
        let is_shared = self.gateways > 1 || self.postgres.is_some();
        let shard =
            Shard { is_shared, postgres: self.postgres.clone(), ..Shard::at(self.dir.clone()) };
        plan.read_cache_bytes = self.read_cache_mib.map(|mib| usize::from(mib) << 20);
        for (role, count) in self.counts() {
            for index in 0..count {
                let member = plan.add(role, None);
                member.shard = shard.clone();
                member.region = format!("region-{}", index % self.regions);
            }
        }
        plan
    }

    fn counts(&self) -> [(Role, u16); 3] {
        [(Role::Gateway, self.gateways), (Role::Verifier, self.verifiers), (Role::Node, self.nodes)]
    }

    fn port_count(&self) -> u16 {
        self.counts().iter().map(|(role, count)| role.ports() * count).sum()
    }
}

impl fmt::Display for Settled {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "a `{}` network of {} in {}, {} and {}, in {}",
            self.profile.name,
            count(self.nodes.into(), "node"),
            count(self.regions.into(), "region"),
            count(self.verifiers.into(), "verifier"),
            count(self.gateways.into(), "gateway"),
            self.dir.display()
        )
    }
}
