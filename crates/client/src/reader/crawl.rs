//! Finding the nodes that hold a sector by asking the nodes themselves.
//!
//! The crawl asks the sector's certified holders, then the reader's other contacts, then the nodes
//! in those contacts' directories, and last the nodes in the directories of those. Any node may
//! lie, so every list gets an equal share of the concurrent calls, and the lists' number and size
//! are bounded. A node that lists thousands of dead addresses therefore holds up only its own list.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use daemon::lock;
use protocol::calls::directory::{DirectoryDigest, FindReplicas, FoundReplicas, ListNodes};
use protocol::{Peer, ReplicaId, SectorId};
use rand::seq::SliceRandom;
use tokio::sync::OnceCell;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const CONCURRENT_CALLS: usize = 128;
const FIND_TIMEOUT: Duration = Duration::from_secs(6);
const LIST_TIMEOUT: Duration = Duration::from_secs(15);
/// How long the certified holders may take to answer before anyone else is asked.
const HEAD_START: Duration = Duration::from_millis(500);
/// Honest nodes differ only in the latest changes to the directory, so they have few versions.
const DIRECTORIES_PER_DEPTH: usize = 32;
/// The second step reaches a node so new that the contacts' directories lack it.
const MAX_DEPTH: u8 = 2;

/// The directories that a reader has fetched. Each is fetched once, however many nodes have it.
#[derive(Clone, Default)]
pub(super) struct Directories(Arc<Mutex<HashMap<DirectoryDigest, Download>>>);

type Download = Arc<OnceCell<Vec<Peer>>>;

/// One search for one sector. Dropping it ends its calls.
pub(super) struct Crawl {
    client: net::Client,
    directories: Directories,
    sector: SectorId,
    head_start_ends: Instant,
    /// The certified holders, the other contacts, and then one list for each directory.
    lists: Vec<List>,
    running: JoinSet<Option<Answer>>,
    asked: HashSet<Peer>,
    /// How many nodes have said whether they hold the sector.
    pub(super) answered: usize,
}

/// Nodes that are yet to be called.
struct List {
    /// How many directories lie between the reader's own contacts and these nodes.
    depth: u8,
    digest: Option<DirectoryDigest>,
    /// If not, `nodes` are those that offer the directory, and are called to fetch it.
    is_fetched: bool,
    nodes: Vec<Peer>,
    /// Each call that is running for this list holds a clone.
    calls: Arc<()>,
}

enum Answer {
    Found { node: Peer, depth: u8, found: FoundReplicas },
    Listed { list: usize, nodes: Vec<Peer> },
}

impl Crawl {
    pub(super) fn new(
        client: net::Client,
        directories: Directories,
        sector: SectorId,
        holders: Vec<Peer>,
        contacts: Vec<Peer>,
    ) -> Self {
        let lists = [holders, contacts].map(|nodes| {
            let mut list = List::new(0, None);
            list.fill(nodes);
            list
        });
        Self {
            client,
            directories,
            sector,
            head_start_ends: Instant::now() + HEAD_START,
            lists: lists.into(),
            running: JoinSet::new(),
            asked: HashSet::new(),
            answered: 0,
        }
    }

    /// The next node that claims to hold the sector, or `None` once every node has been asked.
    /// It is safe to cancel, and it starts new calls only while it is awaited.
    pub(super) async fn next(&mut self) -> Option<(Peer, Vec<ReplicaId>)> {
        loop {
            let in_head_start = Instant::now() < self.head_start_ends;
            self.start_calls(if in_head_start { 1 } else { self.lists.len() });
            let joined = tokio::select! {
                joined = self.running.join_next() => joined,
                () = sleep_until(self.head_start_ends), if in_head_start => continue,
            };
            match joined.map(|answer| answer.ok().flatten()) {
                None if in_head_start => self.head_start_ends = Instant::now(),
                None => return None,
                Some(None) => {}
                Some(Some(Answer::Listed { list, nodes })) => self.lists[list].fill(nodes),
                Some(Some(Answer::Found { node, depth, found })) => {
                    self.answered += 1;
                    self.note_directory(&node, depth + 1, found.directory);
                    let replica = |number| ReplicaId { sector: self.sector, number };
                    if !found.numbers.0.is_empty() {
                        return Some((node, found.numbers.0.into_iter().map(replica).collect()));
                    }
                }
            }
        }
    }

    /// Notes that a node offers a directory.
    fn note_directory(&mut self, node: &Peer, depth: u8, digest: DirectoryDigest) {
        let at_depth = self.lists.iter().filter(|list| list.depth == depth).count();
        match self.lists.iter_mut().find(|list| list.digest == Some(digest)) {
            Some(list) if !list.is_fetched => list.nodes.push(node.clone()),
            None if depth <= MAX_DEPTH && at_depth < DIRECTORIES_PER_DEPTH => {
                let nodes = vec![node.clone()];
                self.lists.push(List { nodes, ..List::new(depth, Some(digest)) });
            }
            _ => {}
        }
    }

    /// Gives each free place to whichever of the first `lists` has the fewest calls running.
    fn start_calls(&mut self, lists: usize) {
        while self.running.len() < CONCURRENT_CALLS {
            let waiting = self.lists[..lists].iter_mut().enumerate();
            let waiting = waiting.filter(|(_, list)| !list.nodes.is_empty());
            let neediest = waiting.min_by_key(|(_, list)| Arc::strong_count(&list.calls));
            let Some((index, list)) = neediest else { return };
            let Some(node) = list.nodes.pop() else { return };
            let client = self.client.clone();
            let call = list.calls.clone();
            if let Some(digest) = list.digest.filter(|_| !list.is_fetched) {
                let directories = self.directories.clone();
                self.running.spawn(async move {
                    let _running = call;
                    let nodes = directories.fetch(&client, &node, digest).await?;
                    Some(Answer::Listed { list: index, nodes })
                });
            } else if self.asked.insert(node.clone()) {
                let depth = list.depth;
                let question = FindReplicas(self.sector);
                self.running.spawn(async move {
                    let _running = call;
                    let found = client.call(&node, &question, FIND_TIMEOUT).await.ok()?;
                    Some(Answer::Found { node, depth, found })
                });
            }
        }
    }
}

impl List {
    fn new(depth: u8, digest: Option<DirectoryDigest>) -> Self {
        Self { depth, digest, is_fetched: false, nodes: Vec::new(), calls: Arc::default() }
    }

    /// Shuffles the nodes, so that readers spread their calls.
    fn fill(&mut self, nodes: Vec<Peer>) {
        if !std::mem::replace(&mut self.is_fetched, true) {
            self.nodes = nodes;
            self.nodes.shuffle(&mut rand::rng());
        }
    }
}

impl Directories {
    /// If this node does not send the directory with this digest, the next that has it is asked.
    async fn fetch(
        &self,
        client: &net::Client,
        node: &Peer,
        digest: DirectoryDigest,
    ) -> Option<Vec<Peer>> {
        let cell = {
            let mut cells = lock(&self.0);
            if cells.len() > 2 * DIRECTORIES_PER_DEPTH {
                cells.clear();
            }
            cells.entry(digest).or_default().clone()
        };
        let download = async || match client.call(node, &ListNodes, LIST_TIMEOUT).await {
            Ok(Ok(nodes)) if DirectoryDigest::of(&nodes.0) == digest => Ok(nodes.0),
            _ => Err(()),
        };
        cell.get_or_try_init(download).await.ok().cloned()
    }
}
