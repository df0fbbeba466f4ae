//! Keeps the chains, the voter and any resharing in step with the blocks that the application has
//! taken, and trades reports with the other verifiers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use commonware_utils::ordered::Set;
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval};

use crate::chain::{Chain, Reader};
use crate::links::Links;
use crate::membership::Membership;
use crate::message::{Help, Message, Report, TICK};
use crate::peers::Peers;
use crate::reshare::Reshare;
use crate::setting::Setting;
use crate::storage::remove_eras_before;
use crate::types::{Key, Wire, from_key};
use crate::voter::Voter;
use crate::{Anchor, Error, Status};

/// A chain that has stood still for this long asks peers whether they still have its next block,
/// and after twice as long believes them.
const STUCK_AFTER: Duration = Duration::from_secs(1);

/// For so many blocks a replaced member can still learn of the handover, and erase its share. It may
/// have been replaced for lying, so it is not heard for longer.
const FAREWELL_BLOCKS: u64 = 512;

pub(crate) struct Engine {
    setting: Setting,
    links: Links,
    /// Where the application resumed. Its height is the least that the chain must reach.
    resumed: Anchor,
    membership: Arc<Membership>,
    chain: Chain,
    /// Chains of ended eras, for peers that have yet to see those end.
    ended: BTreeMap<u64, Chain>,
    pruned_below: u64,
    connected: Set<Key>,
    voter: Option<Voter>,
    reshare: Option<Reshare>,
    peers: Peers,
    pub reader: watch::Sender<Reader>,
}

impl Engine {
    pub(crate) async fn open(
        setting: Setting,
        mut links: Links,
        at: Anchor,
    ) -> Result<Self, Error> {
        let membership = at.membership.clone();
        let chain = Chain::open(&setting, &mut links, membership.era.clone()).await?;
        let mut ended = BTreeMap::new();
        if let Some(era) = membership.last_era() {
            let last = Chain::open(&setting, &mut links, era.clone()).await?;
            ended.insert(last.era.number, last);
        }
        let voter = Voter::open(&setting, &membership.era).await?;
        let reader = watch::Sender::new(chain.reader());
        let (reshare, peers) = (None, Peers::default());
        Ok(Self {
            setting,
            links,
            resumed: at,
            membership,
            chain,
            ended,
            pruned_below: 0,
            connected: Set::default(),
            voter,
            reshare,
            peers,
            reader,
        })
    }

    /// Follows `membership`, which the application's reading of blocks moves on.
    pub(crate) async fn run(
        mut self,
        mut membership: watch::Receiver<Arc<Membership>>,
    ) -> Result<(), Error> {
        let mut tick = interval(TICK);
        tick.set_missed_tick_behavior(MissedTickBehavior::Delay);
        membership.mark_changed();
        let mut executed = self.setting.attestations.ours.subscribe();
        loop {
            tokio::select! {
                changed = membership.changed() => {
                    changed.map_err(|_| Error::Stopped)?;
                    self.membership = membership.borrow_and_update().clone();
                    self.follow_membership().await?;
                    tick.reset_immediately();
                }
                _ = tick.tick() => self.tick().await?,
                Ok(()) = executed.changed() => self.announce(),
                received = self.links.control.receive() => {
                    let (from, message) = received?;
                    self.hear(from, message).await?;
                }
                () = Voter::failed(&mut self.voter) => return Err(Error::Stopped),
            }
        }
    }

    async fn follow_membership(&mut self) -> Result<(), Error> {
        let Membership { era, change, .. } = &*self.membership;
        if era.number != self.chain.era.number {
            tracing::info!(era = era.number, after_height = era.base, "a new committee takes over");
            self.voter = Voter::open(&self.setting, era).await?;
            let next = Chain::open(&self.setting, &mut self.links, era.clone()).await?;
            let last = std::mem::replace(&mut self.chain, next);
            self.ended.insert(last.era.number, last);
            self.reader.send_replace(self.chain.reader());
        }
        if change.as_ref().map(|change| change.round) != self.reshare.as_ref().map(|r| r.round) {
            let join = |change| Reshare::join(&self.setting.secrets, &self.setting.signer, change);
            self.reshare = change.as_ref().map(join).transpose()?;
        }
        self.connect()
    }

    /// Those to be connected to.
    fn everyone(&self) -> Set<Key> {
        let is_recent = self.chain.height() < self.chain.era.base + FAREWELL_BLOCKS;
        self.membership.everyone(is_recent && !self.ended.is_empty())
    }

    fn connect(&mut self) -> Result<(), Error> {
        let everyone = self.everyone();
        self.connected = everyone.clone();
        self.peers.0.retain(|peer, _| everyone.position(peer).is_some());
        let locate = |key| {
            let member = self.membership.locate(key, &self.setting.config.peers);
            member.ok_or_else(|| tracing::warn!(%key, "no address is known for a verifier")).ok()
        };
        self.links.connect(&Vec::from_iter(everyone.iter().filter_map(locate)))
    }

    async fn tick(&mut self) -> Result<(), Error> {
        if self.connected != self.everyone() {
            self.connect()?;
        }
        let era = &self.chain.era;
        if let Some(voter) = &mut self.voter {
            let peers = self.peers.height(era, |report| report.era == era.number);
            voter.start_if_ready(&self.setting, &mut self.links, &self.chain, peers).await?;
        }
        let behind = self.chain.progress.borrow().since.elapsed() > 2 * STUCK_AFTER
            && self.stuck_at().is_some_and(|height| self.peers.have_moved_on_from(era, height));
        self.chain
            .progress
            .send_if_modified(|p| std::mem::replace(&mut p.behind, behind) != behind);
        for peer in self.everyone() {
            if peer != self.setting.me {
                let report = Message::Report(Box::new(self.report_for(&peer).await));
                self.links.control.send(&peer, &report);
            }
        }
        self.announce();
        self.deal();
        self.setting.status.send_replace(self.status());
        self.prune().await
    }

    fn announce(&mut self) {
        if let Some(executed) = *self.setting.attestations.ours.borrow() {
            let peers = self.everyone();
            for peer in peers.iter().filter(|peer| **peer != self.setting.me) {
                self.links.control.send(peer, &Message::Executed(executed, [0; 32]));
            }
        }
    }

    fn is_voting(&self) -> bool {
        self.voter.as_ref().is_some_and(Voter::is_voting)
    }

    fn stuck_at(&self) -> Option<u64> {
        let height = self.chain.height();
        let stands_still = self.chain.progress.borrow().since.elapsed() > STUCK_AFTER;
        (stands_still || height < self.resumed.height).then_some(height.max(self.resumed.height))
    }

    async fn report_for(&self, peer: &Key) -> Report {
        let era = &self.chain.era;
        let theirs = self.peers.0.get(peer);
        let their_era = theirs.map_or(era.number, |report| report.era);
        let has_ended = their_era < era.number;
        let chain = self.ended.get(&their_era).or((their_era == era.number).then_some(&self.chain));
        let help = match (theirs.and_then(|report| report.stuck_at), chain) {
            (Some(stuck_at), Some(chain)) => Some(chain.help(stuck_at, has_ended).await),
            (Some(stuck_at), None) => {
                Some(Help { era: their_era, stuck_at, floor: None, gone: has_ended })
            }
            (None, _) => None,
        };
        let keeps_up = theirs.is_some_and(|them| them.voting && them.stuck_at.is_none());
        let finalization = match chain.filter(|_| has_ended || !keeps_up) {
            Some(chain) => chain.latest_finalization().await.map(Wire),
            None => None,
        };
        let witness = self.voter.as_ref().zip(era.members().position(peer));
        Report {
            network: era.network(),
            era: era.number,
            height: self.chain.height(),
            voting: self.is_voting(),
            finalization,
            testimony: witness.map(|(voter, of)| voter.witness.testimony(of)).unwrap_or_default(),
            stuck_at: self.stuck_at(),
            help,
        }
    }

    async fn hear(&mut self, from: Key, message: Message) -> Result<(), Error> {
        match (message, &mut self.reshare) {
            (Message::Report(report), _) => self.hear_report(from, *report).await,
            (Message::Executed(executed, _), _) => {
                self.setting.attestations.theirs.send_if_modified(|theirs| {
                    theirs.insert(from_key(&from), executed) != Some(executed)
                });
            }
            (Message::Deal { round, deal }, Some(reshare)) if round == reshare.round => {
                reshare.dealt(&mut self.links.control, &from, deal)?;
            }
            (Message::Ack { round, ack }, Some(reshare)) if round == reshare.round => {
                reshare.acknowledged(from, ack.0);
            }
            _ => {}
        }
        Ok(())
    }

    async fn hear_report(&mut self, from: Key, mut report: Report) {
        if let Some(Wire(finalization)) = report.finalization.take() {
            self.chain.hear(finalization);
        }
        if self.chain.height() < self.resumed.height
            && let Some(Wire(floor)) = report.help.as_mut().and_then(|help| help.floor.take())
            // A floor deletes the blocks below it, which after a restart may only be slow to load.
            && !self.chain.has_block_after(self.chain.height()).await
        {
            self.chain.start_from(floor, self.resumed.view);
        }
        if report.era == self.chain.era.number
            && let (Some(voter), Some(member)) =
                (&mut self.voter, self.chain.era.members().position(&from))
        {
            voter.hear(member, &report.testimony);
        }
        self.peers.0.insert(from, report);
    }

    fn deal(&mut self) {
        self.reshare.iter().for_each(|reshare| reshare.send_deals(&mut self.links.control));
        let me = Wire(self.setting.me.clone());
        let is_wanted = self.membership.change.as_ref().is_some_and(|c| !c.dealers.contains(&me));
        let log = self.reshare.as_ref().filter(|_| is_wanted).and_then(Reshare::log);
        self.setting.dealer_log.send_replace(log.unwrap_or_default());
    }

    fn status(&self) -> Status {
        let tip = self.peers.height(&self.chain.era, |_| true);
        Status {
            tip: tip.map(|tip| tip.max(self.chain.height())),
            voting: self.is_voting(),
            waiting_transactions: self.setting.pool.lock().len(),
            double_votes: self.voter.as_ref().map_or(0, |voter| voter.witness.double_votes()),
            awaited_members: self
                .reshare
                .iter()
                .flat_map(Reshare::unanswered)
                .map(from_key)
                .collect(),
        }
    }

    /// Deletes the blocks that the application has let go.
    async fn prune(&mut self) -> Result<(), Error> {
        let below = self.setting.discard_below.load(Ordering::Relaxed);
        if below <= self.pruned_below {
            return Ok(());
        }
        self.pruned_below = below;
        let chains = self.ended.values().chain([&self.chain]);
        let Some(oldest) = chains.rev().find(|chain| chain.era.base < below) else {
            return Ok(());
        };
        oldest.prune(below);
        let oldest = oldest.era.number;
        while let Some(chain) = self.ended.first_entry().filter(|chain| *chain.key() < oldest) {
            chain.remove().close().await;
            self.connect()?;
        }
        for folder in [&self.setting.config.data_dir, &self.setting.secrets.votes_dir()] {
            if let Err(error) = remove_eras_before(folder, oldest) {
                tracing::warn!(%error, "an ended era stays on disk until blocks are next deleted");
            }
        }
        Ok(())
    }
}
