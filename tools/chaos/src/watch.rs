//! Listening to the verifiers: together for the status, and each alone for its verdicts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use client::Network;
use itertools::Itertools;
use protocol::calls::question::{Locate, Now};
use protocol::calls::report::{GetStatus, NodeStatus, Verdict, VerdictPage, VerdictsOf};
use protocol::calls::tails::BatchesOf;
use protocol::{Committee, Peer, PublicKey, SectorId, SectorInfo, Window};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::Recorder;
use crate::record::{Announcement, Got, Holding, Status};

const STATUS_PAUSE: Duration = Duration::from_millis(250);
const VERDICT_PAUSE: Duration = Duration::from_millis(500);
const ASK_TIMEOUT: Duration = Duration::from_secs(3);

/// Records what the ledger says, until dropped.
pub struct Watch {
    network: Network,
    recorder: Recorder,
    _tasks: JoinSet<()>,
}

impl Watch {
    /// `verifiers` has each one's key and the URL of its metrics.
    pub fn start(
        network: Network,
        verifiers: Vec<(PublicKey, String)>,
        recorder: Recorder,
    ) -> Self {
        let mut tasks = JoinSet::new();
        tasks.spawn(follow_status(network.clone(), recorder.clone()));
        let committee = &network.genesis().committee;
        for (number, (key, metrics)) in verifiers.into_iter().enumerate() {
            let seat = committee.seat_of(&key).expect("a founder");
            let peer = committee.verifiers[seat].peer.clone();
            let verifier = Verifier { number, peer, metrics, network: network.clone() };
            tasks.spawn(verifier.follow(recorder.clone()));
        }
        Self { network, recorder, _tasks: tasks }
    }

    /// The first status that is asked for from now on and satisfies `holds`.
    pub async fn until(&self, holds: impl Fn(&Status) -> bool) -> Status {
        let from_ms = self.recorder.now_ms();
        loop {
            let latest = self.recorder.with(|record| record.statuses.last().cloned());
            match latest.filter(|status| status.during.start >= from_ms && holds(status)) {
                Some(status) => return status,
                None => sleep(STATUS_PAUSE / 2).await,
            }
        }
    }

    /// Waits until each verifier has given the verdicts of the window that is now open.
    pub async fn until_all_close_a_window(&self) {
        let open = self.until(|_| true).await.window;
        while !self.recorder.with(|record| {
            let past = record.announcements.iter().filter(|said| said.window > open);
            past.map(|said| said.verifier).unique().count() == record.verifiers
        }) {
            sleep(STATUS_PAUSE).await;
        }
    }

    /// Asks where a sector lives, until that is answered.
    pub(crate) async fn locate(&self, sector: SectorId) -> Option<SectorInfo> {
        loop {
            if let Ok(found) = self.network.ask(&Locate(sector), ASK_TIMEOUT).await {
                return found;
            }
        }
    }

    /// It takes 2f+1 verifiers, so that the answer is not an old one.
    pub(crate) async fn is_filling(&self, sector: SectorId, segment: u32) -> bool {
        let question = BatchesOf { sector, segment };
        let listed = self.network.ask_until(Committee::quorum, &question, ASK_TIMEOUT).await;
        listed.ok().flatten().is_some_and(|listed| !listed.is_complete)
    }

    /// Asks where each sector that a receipt has named now lives, until that is answered.
    pub async fn locate_sectors(&self) {
        let mut sectors = BTreeSet::new();
        self.recorder.with(|record| {
            for read in &record.reads {
                if let Got::Receipt { certificates, .. } = &read.got {
                    sectors.extend(certificates.iter().map(|saved| saved.sector));
                }
            }
        });
        for sector in sectors {
            let found = self.locate(sector).await;
            self.recorder.with(|record| record.sectors.push((sector, found)));
        }
    }
}

async fn follow_status(network: Network, recorder: Recorder) {
    loop {
        if let (during, Ok(status)) = recorder.time(network.ask(&GetStatus, ASK_TIMEOUT)).await {
            recorder.with(|record| {
                let holding = |id| {
                    let node = status.nodes.iter().find(|node| node.id == id)?;
                    let &NodeStatus {
                        segments,
                        replicas,
                        faulty_replicas,
                        balance,
                        collateral,
                        ..
                    } = node;
                    Some(Holding { segments, replicas, faulty_replicas, balance, collateral })
                };
                let nodes =
                    record.nodes.iter().map(|&id| holding(id).unwrap_or_default()).collect();
                let (window, under_replicated) = (status.window, status.under_replicated);
                let masked_bytes = status.masked_bytes;
                record.statuses.push(Status {
                    during,
                    window,
                    under_replicated,
                    masked_bytes,
                    nodes,
                });
            });
        }
        sleep(STATUS_PAUSE).await;
    }
}

/// Every closed window has an entry, so that one that has vanished differs from what it was.
fn by_window(verdicts: Vec<Verdict>, until: Window) -> BTreeMap<Window, Vec<Verdict>> {
    let closed = (0..until.0).map(|window| (Window(window), Vec::new()));
    closed.chain(verdicts.into_iter().into_group_map_by(|verdict| verdict.window)).collect()
}

struct Verifier {
    number: usize,
    peer: Peer,
    metrics: String,
    network: Network,
}

impl Verifier {
    /// Asks for the whole history each time, since a reversal would be in the past.
    async fn follow(self, recorder: Recorder) {
        let http = reqwest::Client::builder().timeout(ASK_TIMEOUT).no_proxy().build();
        let http = http.expect("a client");
        let mut known = BTreeMap::new();
        let mut last = None;
        loop {
            sleep(VERDICT_PAUSE).await;
            let Some((window, VerdictPage { verdicts, delayed, .. })) = self.history().await else {
                continue;
            };
            let mut verdicts = by_window(verdicts, window);
            let Some(metrics) = self.metrics(&http).await else { continue };
            let Some(double_votes) = metric(&metrics, "double_votes") else { continue };
            verdicts
                .retain(|window, said| known.insert(*window, said.clone()).as_ref() != Some(said));
            if last.replace((window, double_votes)) != last || !verdicts.is_empty() {
                let (at_ms, verifier) = (recorder.now_ms(), self.number);
                let said =
                    Announcement { at_ms, verifier, window, verdicts, delayed, double_votes };
                recorder.with(|record| record.announcements.push(said));
            }
        }
    }

    async fn history(&self) -> Option<(Window, VerdictPage)> {
        let client = self.network.client();
        let until = client.call(&self.peer, &Now, ASK_TIMEOUT).await.ok()??.window;
        let (mut all, mut next) = (VerdictPage::default(), Some(Window(0)));
        while let Some(from) = next.filter(|&from| from < until) {
            let question = VerdictsOf { from, until };
            let page = client.call(&self.peer, &question, ASK_TIMEOUT).await.ok()??;
            all.verdicts.extend(page.verdicts);
            all.delayed.extend(page.delayed);
            next = page.next;
        }
        Some((until, all))
    }

    async fn metrics(&self, http: &reqwest::Client) -> Option<String> {
        http.get(&self.metrics).send().await.ok()?.text().await.ok()
    }
}

fn metric(metrics: &str, name: &str) -> Option<u64> {
    let start = format!("verifier_{name} ");
    metrics.lines().find_map(|line| line.strip_prefix(&start)?.parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_closed_window_without_verdicts_is_recorded_as_empty() {
        let (window, node) = (Window(1), PublicKey([0; 32]));
        let verdict = Verdict { window, node, passed: true, faulty_replicas: 0, history: 0 };
        let counts = by_window(vec![verdict], Window(3)).values().map(Vec::len).collect_vec();
        assert_eq!(counts, [0, 1, 0]);
    }
}
