//! A whole network on this machine, each role a process of its own on loopback; and, in
//! `layout`, the same files for a network on many.
//!
//! Every step of a first start may be interrupted and taken again. The `env` file marks its end.

mod announce;
mod configure;
mod found;
mod layout;
mod member;
mod pads;
mod plan;
mod ports;
mod processes;
mod shape;
mod shard;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::Args;
use client::Network;
use client::health::NetworkHealth;
use client::s3::{Credentials, S3};
use tokio::time::{sleep, timeout};

pub(crate) use self::layout::Layout;
use self::member::{Member, Role};
use self::plan::Plan;
use self::processes::Processes;
use self::shape::{Settled, Shape};
use crate::options::{ASK_TIMEOUT, warn_if_insecure};
use crate::output::{Output, note};

const START_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_PAUSE: Duration = Duration::from_millis(100);

#[derive(Args)]
pub(crate) struct Devnet {
    /// Where the network lives. A second start in the same folder resumes it.
    #[arg(long, default_value = "devnet")]
    dir: PathBuf,
    #[command(flatten)]
    shape: Shape,
}

impl Devnet {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let interrupted = daemon::stop_signal();
        daemon::raise_open_files_limit()?;
        let (dir, _locked) = lock(&self.dir)?;
        let (settled, _ports) = Settled::settle(dir, &self.shape)?;
        let plan = settled.plan();
        warn_if_insecure(&plan.profile);
        let mut processes = Processes::new(&plan)?;
        announce::withdraw(&plan)?;
        let outcome = tokio::select! {
            biased;
            () = interrupted => Ok(()),
            failed = serve(&settled, &mut processes, out) => failed,
        };
        let withdrawn = announce::withdraw(&plan);
        processes.stop().await;
        outcome.and(withdrawn)
    }
}

/// Returns only if the network cannot be started.
async fn serve(settled: &Settled, processes: &mut Processes, out: Output) -> Result<()> {
    processes.take_over(settled).await?;
    let plan = &settled.plan();
    note(format_args!(
        "{} {settled}",
        if plan.env_file().exists() { "resuming" } else { "founding" }
    ));
    let limit = START_TIMEOUT + pads::extra_time(&plan.profile);
    timeout(limit, start(plan, processes)).await.with_context(|| {
        format!("the network is not ready: read the `log` files under {}", plan.dir.display())
    })??;
    announce::ready(plan, processes, out)?;
    loop {
        note(processes.next_death().await);
    }
}

async fn start(plan: &Plan, processes: &mut Processes) -> Result<()> {
    let founded = plan.env_file().exists();
    configure::write_missing(plan)?;
    if !founded && !plan.network_file().exists() {
        found::hold_ceremony(plan, processes).await?;
    }
    let treasury = found::treasury(plan)?;
    plan.members().iter().try_for_each(|member| processes.start(member, "run"))?;
    if founded {
        // A member that cannot come back is a fault like any other, which the network outlives.
        tokio::select! {
            ready = gateways_are_ready(plan) => ready,
            () = async { loop { note(processes.next_death().await) } } => Ok(()),
        }
    } else {
        tokio::select! {
            ready = open_for_business(plan, &treasury) => ready,
            death = processes.next_death() => bail!(death),
        }
    }
}

async fn open_for_business(plan: &Plan, treasury: &Network) -> Result<()> {
    found::add_first_tenant(plan)?;
    found::enrol(plan, treasury).await?;
    while !NetworkHealth::fetch(treasury, ASK_TIMEOUT)
        .await?
        .status
        .nodes
        .iter()
        .all(|node| node.present)
    {
        sleep(POLL_PAUSE).await;
    }
    let nodes = plan.members_in(Role::Node).iter().map(Member::id).collect::<Result<Vec<_>>>()?;
    pads::wait_for_first(treasury, &nodes).await?;
    gateways_are_ready(plan).await
}

async fn gateways_are_ready(plan: &Plan) -> Result<()> {
    for gateway in plan.members_in(Role::Gateway) {
        let s3 = S3::new(&gateway.s3_endpoint(), Credentials::new("", ""))?;
        while !s3.is_ready().await {
            sleep(POLL_PAUSE).await;
        }
    }
    Ok(())
}

/// Makes the folder, and keeps any second devnet out of it.
fn lock(dir: &Path) -> Result<(PathBuf, File)> {
    let opened = fs::create_dir_all(dir).and_then(|()| Ok((dir.canonicalize()?, File::open(dir)?)));
    let (dir, folder) = opened.with_context(|| format!("cannot use {}", dir.display()))?;
    folder.try_lock().ok().with_context(|| {
        format!("a devnet is running in {}: stop it, or pass another --dir", dir.display())
    })?;
    Ok((dir, folder))
}
