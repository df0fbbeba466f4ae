//! The ceremony that makes the network key, with no dealer who ever knows it.
//!
//! There is no ledger yet to agree through, so every founder must take part: each deals, sends its
//! log to all, saves the outcome of all the logs, and confirms that outcome to all. Nobody finishes
//! before everyone has confirmed the same one. A lying founder can stall this, but not split it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use commonware_cryptography::Signer as _;
use commonware_utils::ordered::Set;
use tokio::time::{MissedTickBehavior, interval, timeout};

use crate::dealing::{self, Dealer, Player};
use crate::links::{Channel, Links};
use crate::message::{Deal, Message, TICK};
use crate::runtime::Runtime;
use crate::secrets::{Secret, Secrets};
use crate::types::{Info, Key, SignedLog, Wire, to_key, to_signer};
use crate::{Anchor, Config, Error, Member};

/// How long a founder who has finished goes on confirming to the others. One who still misses that
/// finishes when it hears from us after [`start`](crate::start).
const LINGER: Duration = Duration::from_secs(1);
/// Checking a deal is costly, and at every tick it would use up the time that its dealer is allowed.
const DEAL_AGAIN: Duration = Duration::from_secs(5);

/// Makes the network key together with all of `config.peers`, saves this verifier's share, and
/// returns the anchor at height 0, which is the same for all of them.
///
/// It waits for as long as any founder is missing. It may be cancelled or killed at any moment and
/// called again, and once it has finished it answers from disk.
pub async fn ceremony(config: &Config) -> Result<Anchor, Error> {
    let secrets = Secrets::open(&config.secrets_dir)?;
    let genesis = secrets.load(Secret::Genesis)?;
    let seed = match (secrets.load(Secret::Seed)?, &genesis) {
        (None, Some(genesis)) => return Ok(Anchor::clone(genesis)),
        (seed, _) => seed.unwrap_or_else(rand::random),
    };
    config.timing.check()?;
    let mut founder = Founder::new(config, secrets.clone(), seed, genesis)?;
    secrets.save(Secret::Seed, &seed)?;

    let (runtime, context) = Runtime::start(&config.data_dir, &config.timing).await?;
    let (mut links, _transactions) = Links::open(&context, config)?;
    links.connect(&config.peers)?;
    founder.talk_until(&mut links.control, Founder::is_done).await?;
    secrets.erase(Secret::Seed)?;
    founder.speak(&mut links.control);
    let all_done = |founder: &Founder| founder.done.len() == founder.others.len();
    let _ = timeout(LINGER, founder.talk_until(&mut links.control, all_done)).await;
    // Lets our last word leave.
    tokio::time::sleep(TICK).await;
    drop((links, context));
    runtime.stop().await;
    founder.genesis.ok_or(Error::Stopped)
}

/// What came of the ceremony that this folder took part in, if it can tell.
pub fn ceremony_held(secrets_dir: &Path) -> Option<Anchor> {
    Secrets::at(secrets_dir).load(Secret::Genesis).ok()?
}

struct Founder {
    secrets: Secrets,
    round: Info,
    me: Key,
    others: Vec<Key>,
    dealer: Dealer,
    /// What we deal to each of the others.
    deals: BTreeMap<Key, Deal>,
    player: Player,
    logs: BTreeMap<Key, Wire<SignedLog>>,
    /// The outcome that we have saved. It never changes.
    genesis: Option<Anchor>,
    confirmed: BTreeSet<Key>,
    done: BTreeSet<Key>,
}

impl Founder {
    fn new(
        config: &Config,
        secrets: Secrets,
        seed: [u8; 32],
        genesis: Option<Anchor>,
    ) -> Result<Self, Error> {
        Member::check_committee(&config.peers)?;
        let keys = config.peers.iter().map(|peer| to_key(&peer.key));
        let mut others = keys.collect::<Result<Vec<_>, _>>()?;
        let round = dealing::round(0, None, Set::from_iter_dedup(others.clone()))?;
        let signer = to_signer(&config.identity);
        let me = signer.public_key();
        others.retain(|founder| *founder != me);
        let mut dealer = Dealer::new(&round, &signer, seed, None)?;
        let mut player = Player::new(&round, &signer, Vec::new());
        if let Some(ack) = player.accept_own(&dealer) {
            dealer.acknowledged(me.clone(), ack);
        }
        let deals = dealer.unanswered().clone();
        let (logs, confirmed, done) = Default::default();
        Ok(Self {
            secrets,
            round,
            me,
            others,
            dealer,
            deals,
            player,
            logs,
            genesis,
            confirmed,
            done,
        })
    }

    fn is_done(&self) -> bool {
        self.genesis.is_some() && self.confirmed.len() == self.others.len()
    }

    async fn talk_until(
        &mut self,
        channel: &mut Channel,
        enough: impl Fn(&Self) -> bool,
    ) -> Result<(), Error> {
        let mut tick = interval(TICK);
        let mut reminder = interval(Duration::from_secs(10));
        reminder.reset();
        let mut deal_again = interval(DEAL_AGAIN);
        deal_again.set_missed_tick_behavior(MissedTickBehavior::Delay);
        deal_again.reset();
        loop {
            self.conclude()?;
            if enough(self) {
                return Ok(());
            }
            tokio::select! {
                _ = tick.tick() => self.speak(channel),
                _ = deal_again.tick() => self.deal_again(channel),
                _ = reminder.tick() => tracing::warn!(
                    unanswered = ?self.dealer.unanswered().keys(), confirmed = ?self.confirmed,
                    "the key ceremony is waiting for other founders"
                ),
                received = channel.receive() => {
                    let (from, message) = received?;
                    self.hear(channel, from, message);
                }
            }
        }
    }

    /// A founder who restarts forgets the deals that it acknowledged, until it saves an outcome.
    fn deal_again(&self, channel: &mut Channel) {
        for (founder, deal) in self.deals.iter().filter(|it| !self.confirmed.contains(it.0)) {
            channel.send(founder, &Message::Deal { round: 0, deal: deal.clone() });
        }
    }

    fn speak(&self, channel: &mut Channel) {
        self.dealer.send_deals(channel);
        if let Some(log) = self.dealer.log() {
            channel.broadcast(&Message::Log(Box::new(Wire(log.clone()))));
        }
        if let Some(genesis) = &self.genesis {
            channel.broadcast(&Message::Confirm { outcome: genesis.digest, done: self.is_done() });
        }
    }

    fn hear(&mut self, channel: &mut Channel, from: Key, message: Message) {
        let genesis = self.genesis.as_ref();
        match message {
            Message::Deal { round: 0, deal } => {
                if let Some(ack) = self.player.accept(&from, deal) {
                    channel.send(&from, &Message::Ack { round: 0, ack: Wire(ack) });
                }
            }
            Message::Ack { round: 0, ack } => self.dealer.acknowledged(from, ack.0),
            Message::Log(log)
                if dealing::dealer_of(&self.round, &log.0).as_ref() == Some(&from) =>
            {
                self.logs.insert(from, *log);
            }
            Message::Confirm { outcome, done } if genesis.is_some_and(|g| g.digest == outcome) => {
                self.confirm(from, done);
            }
            Message::Report(report)
                if genesis.is_some_and(|g| g.membership.era.network() == report.network) =>
            {
                self.confirm(from, true);
            }
            _ => {}
        }
    }

    fn confirm(&mut self, founder: Key, done: bool) {
        self.done.extend(done.then(|| founder.clone()));
        self.confirmed.insert(founder);
    }

    /// Saves the outcome, once every founder's log and deal is here.
    fn conclude(&mut self) -> Result<(), Error> {
        let (None, Some(own)) = (&self.genesis, self.dealer.log()) else { return Ok(()) };
        self.logs.insert(self.me.clone(), Wire(own.clone()));
        let founders = self.others.len() + 1;
        if self.logs.len() == founders && self.player.dealings().len() == founders {
            let (output, share) =
                self.player.share(&Vec::from_iter(self.logs.values().cloned()))?;
            let genesis = Anchor::genesis(output);
            self.secrets.save(Secret::Share(0), &Wire(share))?;
            self.secrets.save(Secret::Genesis, &genesis)?;
            self.genesis = Some(genesis);
        }
        Ok(())
    }
}
