//! A devnet's files, for machines apart. Whoever lays them out sees every key, so this is for a
//! network with one owner. It runs nothing on those machines.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::num::{NonZeroU16, NonZeroUsize};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use futures::TryStreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use gateway::TlsFiles;
use protocol::calls::tails::FreePads;
use protocol::{Committee, NetworkKey, REPLICAS};
use serde::Deserialize;
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::announce::{for_shell, write_envs};
use super::member::{Member, Role};
use super::plan::Plan;
use super::ports::Claim;
use super::shard::Shard;
use super::{POLL_PAUSE, START_TIMEOUT, configure, found, pads};
use crate::options::{ASK_TIMEOUT, find_profile, warn_if_insecure, write_text};
use crate::output::Output;

#[derive(Subcommand)]
pub(crate) enum Layout {
    /// Write every key and configuration, the genesis, and a start script for each machine.
    Write(Place),
    /// Once the machines have been started, admit the nodes and wait until an upload would succeed.
    Open(Place),
}

#[derive(Args)]
pub(crate) struct Place {
    /// The list of machines, as TOML.
    machines: PathBuf,
    /// Where the files go. They name this path, so it must be the same on every machine.
    #[arg(long)]
    dir: PathBuf,
}

/// Hosts are names or addresses by which the machines reach each other. One may be listed many times.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Machines {
    profile: String,
    /// On each machine, ports are used from this one up.
    base_port: NonZeroU16,
    /// The cores of a machine that has several nodes, to be divided among them. By default, as many
    /// as this machine has.
    cores: Option<NonZeroUsize>,
    /// By name. Each has its own key, catalogue and tenants.
    #[serde(default)]
    shards: BTreeMap<String, ShardMachines>,
    /// Those that are in no shard. They all have the same tenants.
    #[serde(default)]
    gateways: Vec<Host>,
    /// With the URL of an empty PostgreSQL database, the gateways have one key and one catalogue.
    // Off by default, since it needs a server and a shared folder. Set it if every gateway must
    // show the same files. See `postgres` in crates/gateway/src/config.rs for the figures, and
    // journal/sharing-a-catalogue.md.
    postgres: Option<String>,
    /// The roots that may sign its certificate, as a path on the gateways' machines.
    postgres_ca_file: Option<PathBuf>,
    /// Each gateway's certificate for its host, and its key, as paths on the gateways' machines.
    tls: Option<TlsFiles>,
    /// Lets the gateways do without `tls`.
    // It spares a trial the certificates. Off by default, since files and presigned links then cross
    // the network in the clear. Set it only on a network that nobody else can read. See
    // journal/bug-layout-speaks-plain-http.md.
    #[serde(default)]
    plain_http: bool,
    verifiers: Vec<VerifierMachines>,
    /// By region.
    nodes: BTreeMap<String, Vec<Host>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ShardMachines {
    gateways: Vec<Host>,
    postgres: Option<String>,
    postgres_ca_file: Option<PathBuf>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct VerifierMachines {
    host: Host,
    // None by default, since they need more machines. Add them when decoding fills the verifier's
    // cores. See `decoders` in crates/verifier/src/config.rs for the gain, and journal/decoders.md.
    #[serde(default)]
    decoders: Vec<Host>,
}

/// A name or an IPv4 address. It goes into the genesis, where it cannot be corrected.
#[derive(Deserialize)]
#[serde(try_from = "String")]
struct Host(String);

impl TryFrom<String> for Host {
    type Error = String;

    /// Two spellings of one host would be given the same ports.
    fn try_from(typed: String) -> Result<Self, String> {
        let host = typed.trim().to_lowercase();
        if daemon::is_dialable(&format!("{host}:1")) && !host.contains(':') {
            return Ok(Self(host));
        }
        Err(format!(
            "nobody can call a machine at `{typed}`: give its name or IPv4 address, with no port"
        ))
    }
}

impl Layout {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        match self {
            Self::Write(place) => write(&place.plan()?, out).await,
            Self::Open(place) => open(&place.plan()?, out).await,
        }
    }
}

impl Place {
    fn plan(self) -> Result<Plan> {
        let Machines {
            profile,
            base_port,
            cores,
            shards,
            gateways,
            postgres,
            postgres_ca_file,
            tls,
            plain_http,
            verifiers,
            nodes,
        } = daemon::read_config(&self.machines)?;
        Committee::check_size(verifiers.len()).context("`verifiers`")?;
        ensure!(gateways.len() + shards.len() > 0, "list at least one machine under `gateways`");
        ensure!(nodes.values().flatten().count() >= REPLICAS, "list at least three `nodes`");
        ensure!(
            tls.is_some() || plain_http,
            "the gateways need a certificate: add `tls = {{ certificate_file = \"PATH\", key_file = \
             \"PATH\" }}` at the top of {}, with the paths on their machines. Or add `plain_http = \
             true` there, to let files cross the network in the clear",
            self.machines.display()
        );
        ensure!(tls.is_none() || !plain_http, "give `tls` or `plain_http = true`, and not both");
        let mut plan = Plan::new(self.dir.clone(), find_profile(&profile)?, base_port.get());
        plan.cores = cores.unwrap_or(plan.cores);
        ShardMachines { gateways, postgres, postgres_ca_file }.add_to(
            &mut plan,
            self.dir.clone(),
            false,
            &tls,
        )?;
        for (name, shard) in shards {
            shard.check(&name).with_context(|| format!("the shard `{name}`"))?;
            let is_shared = shard.gateways.len() > 1;
            shard.add_to(&mut plan, self.dir.join("shards").join(name), is_shared, &tls)?;
        }
        for VerifierMachines { host: Host(host), decoders } in verifiers {
            let key_file = plan.add(Role::Verifier, Some(host)).key_file();
            for Host(host) in decoders {
                plan.add(Role::Decoder, Some(host)).works_for = Some(key_file.clone());
            }
        }
        for (region, hosts) in nodes {
            for Host(host) in hosts {
                plan.add(Role::Node, Some(host)).region = region.clone();
            }
        }
        let fits = |member: &Member| member.first_port.checked_add(member.role.ports()).is_some();
        ensure!(plan.members().iter().all(fits), "the ports run out: lower `base_port`");
        Ok(plan)
    }
}

impl ShardMachines {
    fn check(&self, name: &str) -> Result<()> {
        let is_plain = name.chars().all(|it| it.is_ascii_alphanumeric() || "-_".contains(it));
        ensure!(is_plain && !name.is_empty(), "name it with letters, digits, `-` and `_`");
        let hosts = BTreeSet::from_iter(self.gateways.iter().map(|Host(host)| host));
        ensure!(!hosts.is_empty(), "list at least one machine under its `gateways`");
        ensure!(
            hosts.len() == 1 || self.postgres.is_some(),
            "gateways on several machines need `postgres`, or else a shard each"
        );
        Ok(())
    }

    fn add_to(
        self,
        plan: &mut Plan,
        dir: PathBuf,
        is_shared: bool,
        tls: &Option<TlsFiles>,
    ) -> Result<()> {
        let Self { gateways, postgres, postgres_ca_file } = self;
        ensure!(
            postgres.is_none() || plan.members().iter().all(|it| it.shard.postgres != postgres),
            "two shards have the same `postgres`: give each a database of its own"
        );
        let is_shared = is_shared || postgres.is_some();
        let shard = Shard { dir, is_shared, postgres, postgres_ca_file, tls: tls.clone() };
        for Host(host) in gateways {
            plan.add(Role::Gateway, Some(host)).shard = shard.clone();
        }
        Ok(())
    }
}

async fn write(plan: &Plan, out: Output) -> Result<()> {
    let dir = plan.dir.display();
    ensure!(!plan.dir.exists(), "{dir} exists, and keys are never replaced: pass another --dir");
    warn_if_insecure(&plan.profile);
    configure::write_missing(plan)?;
    found::write_genesis(plan, hold_ceremony_here(plan).await?)?;
    found::add_first_tenant(plan)?;
    write_envs(plan)?;
    let endpoints: String =
        plan.members_in(Role::Gateway).iter().map(|it| it.s3_endpoint() + "\n").collect();
    write_text(&plan.dir.join("endpoints"), &endpoints)?;

    let mut hosts = BTreeMap::<_, Vec<_>>::new();
    for member in plan.members() {
        hosts.entry(member.host.clone().unwrap_or_default()).or_default().push(member);
    }
    fs::create_dir(plan.dir.join("hosts"))?;
    hosts.iter().try_for_each(|(host, members)| write_host(plan, host, members))?;
    let next = format_args!(
        "wrote {dir}: give each machine what hosts/HOST.files lists, have it run hosts/HOST.sh, \
         and then run `layout open` here"
    );
    out.show(json!({ "hosts": Vec::from_iter(hosts.keys()) }), next)
}

/// The verifiers' folders take part in it from loopback ports. Its outcome names no address.
async fn hold_ceremony_here(plan: &Plan) -> Result<NetworkKey> {
    let count = plan.members_in(Role::Verifier).len() as u16;
    let ports = Claim::any(count * Role::Verifier.ports())?;
    let mut here = Plan::new(plan.dir.clone(), plan.profile.clone(), ports.base);
    (0..count).for_each(|_| _ = here.add(Role::Verifier, None));
    let take_part = async |member: Member| -> Result<_> {
        Ok(verifier::ceremony(configure::verifier(&here, &member)?).await?)
    };
    let mut parts: FuturesUnordered<_> = here.members().into_iter().map(take_part).collect();
    let key = parts.try_next().await?.context("there are no verifiers")?;
    if let Ok(others) = timeout(found::STRAGGLER_PATIENCE, parts.try_collect::<Vec<_>>()).await {
        others?;
    }
    Ok(key)
}

/// Lists what one machine needs, which is no other's secret, and writes the script that starts it.
fn write_host(plan: &Plan, host: &str, members: &[Member]) -> Result<()> {
    let beside = |ending| plan.dir.join("hosts").join(format!("{host}.{ending}"));
    let (mut files, mut script) = (vec![beside("sh"), plan.network_file()], String::new());
    for member in members {
        files.push(member.dir.clone());
        let words = member.argv("run")?.into_iter().skip(1).map(|word| for_shell(word.as_ref()));
        script +=
            &format!("nohup lanternvault {} >/dev/null 2>&1 &\n", Vec::from_iter(words).join(" "));
    }
    let gateways = members.iter().filter(|member| member.role == Role::Gateway);
    files.extend(BTreeSet::from_iter(gateways.map(|gateway| gateway.shard.tenants_file())));
    write_text(&beside("sh"), &script)?;
    let lines: String = files.iter().map(|file| format!("{}\n", file.display())).collect();
    write_text(&beside("files"), &lines)
}

async fn open(plan: &Plan, out: Output) -> Result<()> {
    daemon::raise_open_files_limit()?;
    let treasury = found::treasury(plan)?;
    let ready = timeout(START_TIMEOUT + pads::extra_time(&plan.profile), async {
        super::open_for_business(plan, &treasury).await?;
        // The ledger takes a new node to be present until it has missed a slot.
        let answers = async |node: Member| -> Result<()> {
            while treasury.client().call(&node.peer()?, &FreePads, ASK_TIMEOUT).await.is_err() {
                sleep(POLL_PAUSE).await;
            }
            Ok(())
        };
        try_join_all(plan.members_in(Role::Node).into_iter().map(answers)).await
    });
    let ready = ready.await;
    ready.context(
        "the network is not ready: `status` shows who is absent, and `curl ENDPOINT/_ready` whether \
         this machine trusts a gateway's certificate. This may be run again",
    )??;
    out.show(
        json!({ "ready": true }),
        format_args!("ready: source {}", for_shell(&plan.env_file())),
    )
}
