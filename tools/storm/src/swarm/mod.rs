//! Synthetic nodes. To a verifier each is a node like any other: it has its own key, port and
//! connections, proves and serves when asked, and asks what an idle node asks. It has no disk.

mod cheat;
mod specimen;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use client::Network;
use protocol::calls::node::{Challenge, ListRoots, Proof, Read};
use protocol::calls::question::{RepairsFor, RosterOf};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::sleep;

use cheat::Cheat;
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

#[derive(Clone)]
struct Node {
    swarm: Arc<Swarm>,
    index: u32,
}

pub(crate) async fn play(plan: &Plan, part: usize) -> Result<()> {
    let (specimen, news) = (Specimen::new(&plan.profile())?, watch::Sender::default());
    let swarm =
        Arc::new(Swarm { plan: plan.clone(), openings: specimen.openings()?, specimen, news });
    let ours = (part..plan.nodes as usize).step_by(plan.swarms().len());
    for index in ours.clone() {
        let listener = TcpListener::bind(plan.listen(Port::SyntheticNode, index)).await?;
        let router = Node { swarm: swarm.clone(), index: index as u32 }.router();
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

impl Node {
    fn router(self) -> net::Router<Self> {
        net::Router::new(self)
            .route(async |node: Self, _, challenge| node.prove(challenge).await)
            .route(async |node: Self, _, _: ListRoots| Ok(node.swarm.specimen.roots.clone()))
            .route(async |node: Self, _, _: Read| Ok(node.swarm.specimen.read.clone()))
    }

    async fn prove(&self, Challenge { round, targets }: Challenge) -> Proof {
        let Swarm { plan, openings: all, .. } = &*self.swarm;
        let mut openings: Vec<_> = targets.iter().map(|target| all.open(target.leaf)).collect();
        let Some(cheat) = Cheat::of(plan, self.index) else { return Proof { round, openings } };
        let lacking =
            targets.iter().enumerate().filter(|&(place, it)| cheat.lacks(plan, place, it));
        let mut delay = Duration::ZERO;
        for (place, target) in lacking {
            self.own_up();
            match cheat {
                Cheat::Dropped => openings[place] = None,
                Cheat::Scattered => openings[place] = all.guess(target.leaf),
                Cheat::Resealing => delay = plan.profile().deadline().mul_f64(1.1),
            }
        }
        sleep(delay).await;
        Proof { round, openings }
    }

    fn own_up(&self) {
        self.swarm.news.send_modify(|News { found_wanting, .. }| {
            if !found_wanting.contains(&self.index) {
                found_wanting.push(self.index);
            }
        });
    }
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
