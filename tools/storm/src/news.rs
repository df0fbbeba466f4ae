//! What keepers and swarms let the other parts read.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use protocol::{Call, Genesis, Peer};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::figures::Figures;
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
    /// A swarm's: the cheaters that have been asked for what they lack.
    pub(crate) found_wanting: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
struct GetNews;

impl Call for GetNews {
    const NAME: &'static str = "storm/news/1";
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

/// Waits until every verifier is seeded.
pub(crate) async fn genesis(plan: &Plan) -> Result<Genesis> {
    Ok(wait_for(plan, plan.keepers(), |news| news.genesis).await?.swap_remove(0))
}
