//! What keepers and swarms let the other parts read.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use futures::future::join_all;
use load::{Outcome, Sample};
use protocol::{Call, Genesis, Peer};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::figures::{Cost, Figures};
use crate::plan::{Part, Plan, Port, key_of};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(100);
/// The longest that anything takes: building the ledger, or a verifier's return with an empty disk.
pub(crate) const PATIENCE: Duration = Duration::from_secs(20 * 60);

/// How far a part has come.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct News {
    /// A keeper's, once its verifier is seeded.
    pub(crate) genesis: Option<Genesis>,
    /// A keeper's, once it has nothing more to do.
    pub(crate) figures: Option<Figures>,
    /// A keeper's: what its verifier has cost in the last few seconds.
    pub(crate) lately: Option<Cost>,
    /// A swarm's: how its nodes' tails have fared.
    pub(crate) tails: TailCounts,
    /// A swarm's: how long its honest nodes' proofs have taken.
    pub(crate) proofs: ProofTimes,
    /// A swarm's: what came of its payer's appends to honest nodes.
    pub(crate) appends: Vec<Append>,
    /// A swarm's: the cheaters that have been asked for what they lack.
    pub(crate) found_wanting: Vec<u32>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct TailCounts {
    /// By node: how many slots have drawn a masked page.
    pub(crate) slots_drawn: BTreeMap<u32, u32>,
    /// Segments whose seals the ledger has accepted, counting each replica.
    pub(crate) seals_checked: u64,
    /// Honest nodes' sectors that are closed or full. Their share of the appends is no longer offered.
    pub(crate) sectors_ended: u32,
}

/// By the swarms' own clocks.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct ProofTimes {
    pub(crate) count: u64,
    /// How many took longer than the deadline.
    pub(crate) late: u64,
    pub(crate) slowest_s: f64,
    /// The longest that a swarm kept a task waiting. A proof may have met that on its way in and out.
    pub(crate) longest_stall_s: f64,
}

/// One append, from when it was due until it had its certificate.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Append {
    /// The hosts' clocks need agree only roughly, since each append is timed on one of them.
    pub(crate) due: SystemTime,
    pub(crate) took: Duration,
    pub(crate) outcome: Outcome,
}

impl Append {
    pub(crate) fn sample(&self, origin: SystemTime) -> Sample {
        let at = self.due.duration_since(origin).unwrap_or_default();
        Sample { at, took: self.took, outcome: self.outcome }
    }
}

#[derive(Serialize, Deserialize)]
struct GetNews;

impl Call for GetNews {
    const NAME: &'static str = "storm/news/1";
    const MAX_REPLY_BYTES: usize = 64 << 20;
    type Reply = News;
}

fn place(part: Part) -> (Port, usize) {
    match part {
        Part::Keeper(seat) => (Port::KeeperNews, seat),
        Part::Swarm(index) => (Port::SwarmNews, index),
        _ => unreachable!("{part} has no news"),
    }
}

/// Serves a part's news from now on.
pub(crate) async fn publish(plan: &Plan, part: Part, news: watch::Receiver<News>) -> Result<()> {
    let (port, index) = place(part);
    let listener = TcpListener::bind(plan.listen(port, index)).await?;
    let read = async |news: watch::Receiver<News>, _, GetNews| news.borrow().clone();
    let router = net::Router::new(news).route(read);
    tokio::spawn(net::serve(listener, &key_of("news", 0), router, net::Limits::default()));
    Ok(())
}

/// Waits until `look` finds something in the news of each of these parts.
pub(crate) async fn wait_for<T>(
    plan: &Plan,
    parts: impl Iterator<Item = Part>,
    look: impl Fn(News) -> Option<T>,
) -> Result<Vec<T>> {
    let client = net::Client::new(&key_of("reader", 0));
    let from_one = async |part| {
        let (port, index) = place(part);
        let peer = Peer { key: key_of("news", 0).public(), address: plan.address(port, index) };
        loop {
            match client.call(&peer, &GetNews, CALL_TIMEOUT).await.ok().and_then(&look) {
                Some(found) => return found,
                None => sleep(PAUSE).await,
            }
        }
    };
    timeout(PATIENCE, join_all(parts.map(from_one))).await.context("a part has no news")
}

/// The swarms' news, as if they were one.
pub(crate) async fn of_swarms(plan: &Plan) -> Result<News> {
    let mut all = News::default();
    for news in wait_for(plan, plan.swarms(), Some).await? {
        all.found_wanting.extend(news.found_wanting);
        all.appends.extend(news.appends);
        all.tails.slots_drawn.extend(news.tails.slots_drawn);
        all.tails.seals_checked += news.tails.seals_checked;
        all.tails.sectors_ended += news.tails.sectors_ended;
        all.proofs.count += news.proofs.count;
        all.proofs.late += news.proofs.late;
        all.proofs.slowest_s = all.proofs.slowest_s.max(news.proofs.slowest_s);
        all.proofs.longest_stall_s = all.proofs.longest_stall_s.max(news.proofs.longest_stall_s);
    }
    Ok(all)
}

/// Waits until every verifier is seeded.
pub(crate) async fn genesis(plan: &Plan) -> Result<Genesis> {
    Ok(wait_for(plan, plan.keepers(), |news| news.genesis).await?.swap_remove(0))
}
