//! Following the committee as its members are replaced.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::time::Duration;

use daemon::lock;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, future};
use protocol::calls::verifier::{CertifyCommittee, Endorsed, HasLostHistory};
use protocol::{Certified, Committee, Peer};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::Network;
use super::canvass::{Heard, Whom};

const FOLLOW_PAUSE_SLOTS: u32 = 5;
pub(super) const CHECK_TIMEOUT: Duration = Duration::from_secs(3);

/// What a verifier says of the committee that we know.
enum Lead {
    Same,
    Later(Certified<Committee>),
    /// It has lost the ledger, and cannot say.
    Lost,
}

impl Network {
    /// The latest committee that the network is known to have certified.
    pub fn committee(&self) -> watch::Receiver<Committee> {
        self.0.committee.subscribe()
    }

    /// The same, after asking the verifiers that are in reach whether there is a later one.
    pub async fn latest_committee(&self) -> Committee {
        while self.check_committee().await {}
        self.0.committee.borrow().clone()
    }

    /// Takes up a committee, if it is genuine and newer than the one we know, and writes it down.
    fn adopt(&self, certified: &Certified<Committee>) {
        let epoch = certified.statement.epoch;
        let adopted = certified.is_genuine(&self.genesis().key)
            && self.0.committee.send_if_modified(|known| {
                (epoch > known.epoch).then(|| *known = certified.statement.clone()).is_some()
            });
        if !adopted {
            return;
        }
        let json = serde_json::to_vec_pretty(certified).expect("a committee is plain data");
        for file in lock(&self.0.committee_files).iter() {
            // Several processes may share a file, and another may be ahead of us.
            let is_stale = self.kept_in(file).is_none_or(|kept| kept.statement.epoch < epoch);
            if is_stale && let Err(error) = daemon::write_atomically(file, &json) {
                tracing::warn!(%error, ?file, "cannot keep the committee");
            }
        }
    }

    fn kept_in(&self, file: &Path) -> Option<Certified<Committee>> {
        let kept = serde_json::from_slice(&std::fs::read(file).ok()?).ok();
        kept.filter(|kept: &Certified<_>| kept.is_genuine(&self.genesis().key))
    }

    /// Takes up the committee in `file`, if there is one, and keeps each later one there, since all
    /// the verifiers of the genesis may be gone by the next start.
    pub fn remember_in(&self, file: PathBuf) {
        let kept = self.kept_in(&file);
        lock(&self.0.committee_files).push(file);
        kept.inspect(|kept| self.adopt(kept));
    }

    /// Keeps the committee and the ledger's time fresh, and never returns.
    pub async fn follow(self) {
        loop {
            // Without a reading, the next transaction asks for one.
            _ = future::join(self.check_committee(), self.read_clock(CHECK_TIMEOUT)).await;
            sleep(self.slots(FOLLOW_PAUSE_SLOTS)).await;
        }
    }

    /// A verifier that does not reply may have been replaced.
    pub(super) fn suspect_a_new_committee(&self) {
        let mut checked = lock(&self.0.committee_checked);
        if checked.is_none_or(|checked| checked.elapsed() > CHECK_TIMEOUT) {
            *checked = Some(Instant::now());
            let network = self.clone();
            tokio::spawn(async move { network.check_committee().await });
        }
    }

    /// Former verifiers may lie together, and be the first to answer. So before we believe any, we
    /// hear the rest out on whether they are still the committee.
    pub(super) async fn confirm_committee(&self) {
        let to_the_latest = || async { while self.check_committee().await {} };
        self.0.committee_confirmed.get_or_init(to_the_latest).await;
    }

    /// Looks for a later committee, until 2f+1 say that there is none, and says if it found one.
    pub(super) async fn check_committee(&self) -> bool {
        let known = self.0.committee.borrow().clone();
        let mut leads: FuturesUnordered<_> =
            known.verifiers.iter().map(|v| self.follow_lead(&v.peer, &known)).collect();
        let mut confirmations = 0;
        let mut losses = 0;
        while let Some(lead) = leads.next().await {
            match lead {
                Some(Lead::Later(certified)) => {
                    self.adopt(&certified);
                    return true;
                }
                Some(Lead::Same) if confirmations + 1 == known.quorum() => break,
                Some(Lead::Same) => confirmations += 1,
                Some(Lead::Lost) => losses += 1,
                None => {}
            }
        }
        self.0.is_ledger_lost.store(losses >= known.one_honest(), Ordering::Relaxed);
        false
    }

    /// One verifier's word says whom to ask, so a single survivor of the old committee is enough.
    async fn follow_lead(&self, peer: &Peer, known: &Committee) -> Option<Lead> {
        let reply = self.client().call(peer, &CertifyCommittee, CHECK_TIMEOUT).await.ok()?;
        let Some(Endorsed { statement: lead, .. }) = reply else {
            let has_lost = self.client().call(peer, &HasLostHistory, CHECK_TIMEOUT).await.ok()?;
            return has_lost.then_some(Lead::Lost);
        };
        if lead.epoch <= known.epoch || lead.verifiers.len() != known.verifiers.len() {
            return (lead.epoch == known.epoch).then_some(Lead::Same);
        }
        let settle = |heard: &Heard<Endorsed<Committee>>, _: &_| {
            let same = heard.one_each(|endorsed| endorsed.statement == lead);
            self.combine(&lead, same, lead.quorum())
        };
        let certified = self.canvass_among(lead.clone(), Whom::All, &CertifyCommittee, settle);
        timeout(CHECK_TIMEOUT, certified).await.ok()?.map(Lead::Later)
    }
}
