//! `node init`. It stakes nothing, and writes a configuration only for a machine that is fit.

use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf, absolute};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use client::Network;
use client::operator::DAY;
use daemon::words::{grouped, size, span};
use daemon::{FileError, blocking};
use itertools::Itertools;
use node::fitness::{self, Finding, Grade, Reach};
use node::store::Stamp;
use node::{Config, DiskConfig};
use proof::Layout;
use protocol::calls::report::{GetStatus, Status};
use protocol::{Credits, Profile, PublicKey, SecretKey};
use serde::Serialize;
use tokio::net::{TcpListener, lookup_host};

use crate::options::{ASK_TIMEOUT, NetworkFile, warn_if_insecure, write_text};
use crate::output::{Output, count, note};
use crate::values;

const TB: u64 = 1_000_000_000_000;

#[derive(Args)]
pub(crate) struct Init {
    /// The folder for its data, inside the disk's mount point. Asked for if left out.
    #[arg(long, value_name = "FOLDER")]
    dir: Option<PathBuf>,
    /// How much of that disk it may fill, such as 4TB. Asked for if left out.
    #[arg(long, value_parser = values::size_bytes)]
    size: Option<u64>,
    /// The configuration to write. The node's key goes beside it, and `operator.key` if there is none.
    #[arg(long, value_name = "FILE", default_value = "node.toml")]
    config: PathBuf,
    /// Where it answers calls.
    #[arg(long, value_name = "ADDRESS", default_value = "0.0.0.0:7400")]
    listen: SocketAddr,
    /// Where it serves Prometheus metrics [default: on loopback, at the next port]
    #[arg(long, value_name = "ADDRESS")]
    metrics_listen: Option<SocketAddr>,
    /// Where others reach it [default: where the verifiers see this machine]
    #[arg(long, value_name = "HOST:PORT", value_parser = values::address)]
    address: Option<String>,
    /// Go on even if this check fails. The collateral is yours to lose.
    // It lets a machine join that a check misjudges. Off by default, since a machine that really is
    // unfit loses collateral. Use it when you know why the check is wrong, as `reach` is for a
    // machine that is reached at another address than it calls from. The gain was not measured.
    // journal/operators.md discusses the checks, but not this option.
    #[arg(long, value_name = "CHECK", value_parser = ["room", "reads", "sealing", "decoding", "repair", "reach", "distance"])]
    despite: Vec<String>,
    #[command(flatten)]
    network: NetworkFile,
}

#[derive(Serialize)]
struct Outcome {
    node: PublicKey,
    operator: PublicKey,
    #[serde(flatten)]
    terms: Terms,
    checks: Vec<Finding>,
}

/// What a node's room costs and earns.
#[derive(Serialize)]
struct Terms {
    usable_bytes: u64,
    stake: Credits,
    daily_pay_per_tb: Credits,
    daily_pay_when_full: Credits,
}

impl Terms {
    fn of(profile: &Profile, capacity_segments: u64) -> Self {
        let segments = capacity_segments.min(profile.node_segments());
        let segment_bytes = profile.segment_bytes() as u64;
        Self {
            usable_bytes: segments * segment_bytes,
            stake: super::stake_to_fill(profile, segments),
            daily_pay_per_tb: profile.pay(TB / segment_bytes, DAY),
            daily_pay_when_full: profile.pay(segments, DAY),
        }
    }

    fn words(&self, profile: &Profile) -> String {
        format!(
            "A TB that is stored and proved earns {} a day, and empty room earns nothing.
This node can hold {}, which would earn {} a day. New data leaves a tenth of that room
or more free for repairs.
If an outage gets replicas replaced, the node has {} to come back and prove its copies.
It then gets back all but {} of the {} staked on each segment.",
            count(self.daily_pay_per_tb.0, "credit"),
            size(self.usable_bytes),
            grouped(self.daily_pay_when_full.0),
            span(profile.window() * profile.redeem_windows / 2),
            grouped(profile.prices.repair_fee.0),
            count(profile.prices.segment_collateral.0, "credit"),
        )
    }
}

impl Init {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let file = self.config.display();
        ensure!(!self.config.exists(), "{file} exists: edit it, or pass another --config");
        let profile = self.network.genesis()?.profile;
        warn_if_insecure(&profile);
        let disk = self.disk()?;
        let listener = daemon::listen(self.listen, "--listen").await?;
        let listen = listener.local_addr()?;
        let beside = SocketAddr::from(([127, 0, 0, 1], listen.port().wrapping_add(1)));
        let metrics =
            daemon::listen(self.metrics_listen.unwrap_or(beside), "--metrics-listen").await?;

        let key_file = absolute(self.config.with_extension("key"))?;
        let inside = "the keys would be lost with the data: pass a --config outside that folder";
        ensure!(!key_file.starts_with(&disk.path), inside);
        let network = crate::options::open_network(self.network.path()?, &key_in(&key_file)?)?;
        let _ours = Stamp::of(&network).claim(&disk.path)?;
        let status = network.ask(&GetStatus, ASK_TIMEOUT).await?;

        note("checking this machine, which takes under a minute");
        let (public_address, reach) = self.try_reach(&network, listener).await?;
        let findings = [reach, try_machine(&disk, &profile, status.seal).await?].concat();
        self.judge(&findings)?;

        let config = Config {
            key_file,
            network_file: absolute(self.network.path()?)?,
            data_dir: disk.path,
            capacity_bytes: disk.capacity_bytes,
            listen,
            public_address: Some(public_address),
            metrics_listen: Some(metrics.local_addr()?),
            seal_cores: None,
            pads: None,
            extra_disks: Vec::new(),
        };
        let operator = key_in(&self.operator_key_file())?.public();
        write_text(&self.config, &toml::to_string(&config)?)?;
        let segments = config.offer(&Layout::new(profile.segment_bytes())?).capacity_segments;
        let terms = Terms::of(&profile, segments);
        let steps = self.next_steps(operator, terms.stake.0, &status);
        let words = format!("{}\n\n{steps}", terms.words(&profile));
        let node = network.key().public();
        out.show(Outcome { node, operator, terms, checks: findings }, words)
    }

    fn disk(&self) -> Result<DiskConfig> {
        let mut path: PathBuf = match &self.dir {
            Some(dir) => dir.clone(),
            None => ask("Which folder is to hold the data?", "--dir")?.into(),
        };
        daemon::refuse_tilde(&path)?;
        // A mount point is still there, and empty, when its disk is not mounted.
        if path.is_dir() && daemon::is_mount_point(&path)? {
            path.push("lanternvault");
        }
        let capacity_bytes = match self.size {
            Some(size_bytes) => size_bytes,
            None => values::size_bytes(&ask("How much may it fill, such as 4TB?", "--size")?)
                .map_err(|advice| anyhow!("that is not a size: {advice}"))?,
        };
        Ok(DiskConfig { path: absolute(path)?, capacity_bytes })
    }

    fn operator_key_file(&self) -> PathBuf {
        self.config.with_file_name("operator.key")
    }

    /// Also gives the address to register.
    async fn try_reach(
        &self,
        node: &Network,
        listener: TcpListener,
    ) -> Result<(String, Vec<Finding>)> {
        let named: Vec<_> = match &self.address {
            Some(address) => lookup_host(address).await.context("check --address")?.collect(),
            None => Vec::new(),
        };
        let port = named.first().unwrap_or(&listener.local_addr()?).port();
        let reach = Reach::find(node, listener, port).await?;
        let (address, hosts): (_, Vec<IpAddr>) = match self.address.clone() {
            Some(address) => (address, named.iter().map(SocketAddr::ip).collect()),
            None => (SocketAddr::new(reach.address, port).to_string(), vec![reach.address]),
        };
        Ok((address, reach.judge(&node.genesis().profile, &hosts).into()))
    }

    fn judge(&self, findings: &[Finding]) -> Result<()> {
        for Finding { check, grade, words } in findings {
            let grade = match grade {
                Grade::Good => "ok",
                Grade::Weak => "weak",
                Grade::Unfit => "FAILED",
            };
            note(format_args!("  {grade:6}  {check:8}  {words}"));
        }
        let is_waived = |finding: &Finding| self.despite.iter().any(|check| check == finding.check);
        match findings.iter().find(|it| it.grade == Grade::Unfit && !is_waived(it)) {
            Some(Finding { words, .. }) => Err(anyhow!("{words}; then run this again")),
            None => Ok(()),
        }
    }

    fn next_steps(&self, operator: PublicKey, stake: u64, status: &Status) -> String {
        let (node_key, key) = (self.config.with_extension("key"), self.operator_key_file());
        let [config, node_key, key] = [&self.config, &node_key, &key].map(|file| file.display());
        let nodes = status.nodes.iter().filter(|node| node.operator == operator).count() + 1;
        let regions = status.nodes.iter().map(|node| node.region.escape_debug().to_string());
        let regions = regions.unique().sorted().pad_using(1, |_| "none yet".into()).join(", ");
        let collateral = count(stake, "credit");
        format!(
            "Wrote {config}. Back it up now, with {node_key} and {key}.

1. Tell the treasury who you are and where the node is, and buy {collateral} as collateral.
   It assigns a region (in use: {regions}), and runs:
     lanternvault treasury admit {operator} --name NAME --region REGION --nodes {nodes}
     lanternvault treasury issue {operator} {stake}
2. Start the node, and keep it running:
     lanternvault node run --config {config}
3. Stake the collateral, with the region that you were assigned:
     lanternvault node register --config {config} --key {key} --region REGION
4. Watch it earn:
     lanternvault node status --config {config}"
        )
    }
}

/// One after the other, so that neither slows the other.
async fn try_machine(
    disk: &DiskConfig,
    profile: &Profile,
    seal: seal::Params,
) -> Result<Vec<Finding>> {
    let (disk, profile) = (disk.clone(), profile.clone());
    blocking(move || {
        let failed = |error| FileError::unreadable(&disk.path, error, "choose another folder");
        let findings = fitness::try_disk(&disk, &profile).map_err(failed)?;
        Ok(findings.into_iter().chain(fitness::try_processor(&disk, &profile, &seal)).collect())
    })
    .await
}

/// A key from an earlier try is kept, since the folder already bears its name.
fn key_in(file: &Path) -> Result<SecretKey, FileError> {
    if file.exists() { daemon::load_key(file) } else { daemon::create_key(file) }
}

fn ask(question: &str, option: &str) -> Result<String> {
    write!(io::stderr(), "{question} ")?;
    let answer = io::stdin().lines().next().transpose()?;
    answer.is_none().then(|| note(""));
    let answer = answer.unwrap_or_default().trim().to_owned();
    ensure!(!answer.is_empty(), "there was no answer: give one, or pass {option}");
    Ok(answer)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn collateral_is_asked_and_pay_promised_only_for_the_room_that_a_node_can_be_given() {
        let profile = Profile::production();
        let [small, full, large] = [1000, 960_000, 2_880_000].map(|it| Terms::of(&profile, it));
        assert_eq!([small.stake.0, full.stake.0], [3_000_000, 2_880_000_000]);
        assert_eq!(
            (large.stake, large.daily_pay_when_full),
            (full.stake, full.daily_pay_when_full)
        );
        assert_eq!(small.daily_pay_when_full, Credits(1000 * 48 * 98 / 100));
        assert_eq!(small.daily_pay_per_tb, Credits(59_604 * 48 * 98 / 100));
    }
}
