//! Synthetic nodes. To a verifier each is a node like any other: it has its own key, port and
//! connections, proves and serves when asked, and asks what an idle node asks. It has no disk.

mod cheat;
mod node;
mod specimen;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use client::Network;
use protocol::calls::question::{RepairsFor, RosterOf};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::sleep;

pub(crate) use cheat::Cheat;
use specimen::Openings;
pub(crate) use specimen::Specimen;

use crate::news::{self, News};
use crate::plan::{Part, Plan, Port, key_of};

/// As long as a real node waits.
const ASK_TIMEOUT: Duration = Duration::from_secs(10);

struct Swarm {
    plan: Plan,
    specimen: Specimen,
    openings: Openings,
    news: watch::Sender<News>,
}

pub(crate) async fn play(plan: &Plan, part: usize) -> Result<()> {
    let (specimen, news) = (Specimen::new(&plan.profile())?, watch::Sender::default());
    let swarm =
        Arc::new(Swarm { plan: plan.clone(), openings: specimen.openings()?, specimen, news });
    let ours = (part..plan.nodes as usize).step_by(plan.swarms().len());
    for index in ours.clone() {
        let listener = TcpListener::bind(plan.listen(Port::SyntheticNode, index)).await?;
        let router = node::router(swarm.clone(), index as u32);
        let key = key_of("synthetic node", index);
        tokio::spawn(net::serve(listener, &key, router, net::Limits::default()));
    }
    news::publish(plan, Part::Swarm(part), swarm.news.subscribe()).await?;
    let genesis = news::genesis(plan).await?;
    for index in ours {
        tokio::spawn(idle(Network::new(genesis.clone(), &key_of("synthetic node", index))));
    }
    std::future::pending().await
}

/// What a real node asks of the verifiers while it has nothing to seal, at the same pace.
async fn idle(network: Network) {
    let (node, profile) = (network.key().public(), &network.genesis().profile);
    let wait_for_repairs = async {
        loop {
            let mut asked = RepairsFor { node, known: Vec::new() };
            while let Ok(repairs) = network.ask(&asked, ASK_TIMEOUT).await {
                asked.known.extend(repairs.iter().map(|terms| terms.replica));
            }
        }
    };
    let audit = async {
        // A network that has long been running does not audit in step.
        sleep(profile.window().mul_f64(rand::random_range(0.0..0.75))).await;
        loop {
            let mut next = Some(0);
            while let Some(from) = next {
                let page = network.ask(&RosterOf { node, from }, ASK_TIMEOUT).await;
                next = page.map_or(next, |page| page.next);
            }
            sleep(profile.window().mul_f64(rand::random_range(0.5..1.0))).await;
        }
    };
    tokio::join!(network.clone().follow(), wait_for_repairs, audit);
}
