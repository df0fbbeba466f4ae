//! A lying verifier. It has a real one's seat, key share and consensus, and none of its rules: it
//! challenges nobody, and says whatever its [`Treachery`] calls for.

mod lanes;
mod treachery;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Parser;
use client::Network;
use commonware_cryptography::bls12381::primitives::group::Share;
use consensus::{Attestation, Blocks, Class, Handle};
use daemon::{PidFile, lock};
use ledger::{Answers, Ledger};
use net::{Limits, Router};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;
use protocol::calls::question::Now;
use protocol::calls::report::{StatusOf, VerdictPage, VerdictsOf};
use protocol::threshold::SignatureShare;
use protocol::{
    Action, Call, NodeId, Peer, PublicKey, ReplicaId, RoundId, Scope, Signed, Transaction,
    UnixTime, Vote,
};
use tokio::net::TcpListener;
use verifier::rounds::{Beat, Pulse, Release};

pub use treachery::Treachery;

const VOTE_AGAIN_AFTER: Duration = Duration::from_secs(10);
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

/// Runs a verifier that lies.
#[derive(Parser)]
pub struct Turncoat {
    /// How.
    treachery: Treachery,
    /// The verifier's folder, as a devnet lays it out.
    dir: PathBuf,
    /// The nodes that it helps. It is against all others.
    friends: Vec<PublicKey>,
}

struct Plot {
    turncoat: Turncoat,
    network: Network,
    consensus: Handle,
    started: Instant,
    ledger: Ledger,
    rounds: BTreeMap<RoundId, Secret>,
    inspected: BTreeSet<u64>,
    share: Option<Share>,
    lanes: lanes::Lanes,
    lane_votes: Family<[(&'static str, &'static str); 1], Counter>,
    lies: Counter,
    findings: Family<[(&'static str, String); 1], Counter>,
}

/// What it knows of an open round.
struct Secret {
    own: SignatureShare,
    theirs: BTreeMap<PublicKey, SignatureShare>,
    /// When it made the beacon, which its own share lets it do before anyone else.
    lit_at: Option<Instant>,
    /// Its votes, and when it last cast them.
    cast: Option<(Vec<Vote>, Instant)>,
}

type Shared = Arc<Mutex<Plot>>;

impl Turncoat {
    /// Runs until it is killed. It replays the ledger from the genesis, so the network must be young.
    pub async fn run(self) -> Result<()> {
        let config: verifier::Config = daemon::read_config(&self.dir.join("config.toml"))?;
        let key = daemon::load_key(&config.key_file)?;
        let genesis = daemon::read_genesis(&config.network_file)?;
        let settings = || config.consensus(&key, &genesis.committee.verifiers);
        let anchor = consensus::ceremony(&settings()).await?;
        let (consensus, mut blocks) = consensus::start(settings(), anchor).await?;

        let (mut registry, lies) = (Registry::default(), Counter::default());
        registry.register("lies", "Told to the ledger, to peers or to labs", lies.clone());
        let findings = Family::default();
        registry.register("findings", "Made up, by the scope of the inspection", findings.clone());
        let lane_votes = Family::default();
        registry.register("lane_votes", "Shares and tips, by kind", lane_votes.clone());
        let scrapes = TcpListener::bind(config.metrics_listen).await?;
        tokio::spawn(daemon::serve_metrics(scrapes, Arc::new(registry)));

        let pid_file = self.dir.join("pid");
        let plot = Arc::new(Mutex::new(Plot {
            turncoat: self,
            network: Network::new(genesis.clone(), &key),
            consensus,
            started: Instant::now(),
            ledger: Ledger::founding(genesis),
            rounds: BTreeMap::new(),
            inspected: BTreeSet::new(),
            share: blocks.share().cloned(),
            lanes: <_>::default(),
            lane_votes,
            lies,
            findings,
        }));
        let router = lanes::routes(Router::new(plot.clone()))
            .route::<Pulse>(
                |plot: Shared, from, pulse| async move { lock(&plot).answer(from, &pulse) },
            )
            .route::<Now>(|plot: Shared, _, asked| async move { lock(&plot).ledger.answer(&asked) })
            .route::<VerdictsOf>(
                |plot: Shared, _, asked| async move { lock(&plot).verdicts(&asked) },
            );
        let calls = TcpListener::bind(config.listen).await?;
        tokio::spawn(net::serve(calls, &key, router, Limits::default()));
        let _claim = PidFile::claim(&pid_file)?;
        loop {
            let block = blocks.next().await?;
            let mut plot = lock(&plot);
            let before = plot.ledger.clone();
            plot.ledger.apply(block.height, block.digest, &block.transactions);
            plot.ledger.update_digest(&before);
            plot.sign_open_rounds(&blocks)?;
            plot.misjudge_inspections();
            plot.vote_in_lanes();
            plot.attest_falsely();
            plot.keep_the_ledger_going();
        }
    }
}

impl Plot {
    /// One that leaks works best with an honest verifier down. The others then need it to confirm
    /// each state, or no beacon would be made for it to leak.
    fn keep_the_ledger_going(&self) {
        if matches!(self.turncoat.treachery, Treachery::Leaks | Treachery::WithholdsTips) {
            let (height, rules) = (self.ledger.height(), self.ledger.rules_version());
            let state = Attestation { height, rules, digest: self.ledger.digest() };
            self.consensus.announce(state);
            self.consensus.attest_in_blocks(state);
        }
    }

    fn attest_falsely(&self) {
        let peer = self.consensus.announcements().borrow().values().next().copied();
        if let (Treachery::FalseDigests, Some(peer)) = (self.turncoat.treachery, peer) {
            let rules = peer.rules + (self.ledger.height() % 2) as u32;
            let state = Attestation { height: self.ledger.height(), rules, digest: [7; 32] };
            self.consensus.announce(state);
            self.consensus.attest_in_blocks(state);
            self.lies.inc();
        }
    }

    fn sign_open_rounds(&mut self, blocks: &Blocks) -> Result<()> {
        let (ledger, share) = (&self.ledger, blocks.share().context("it has no share")?);
        self.rounds.retain(|&round, _| ledger.round(round).is_some());
        for round in ledger.rounds() {
            self.rounds.entry(round.opened.round).or_insert_with(|| Secret {
                own: SignatureShare::new(&round.opened, &ledger.genesis().key, share),
                theirs: BTreeMap::new(),
                lit_at: None,
                cast: None,
            });
        }
        Ok(())
    }

    fn misjudge_inspections(&mut self) {
        let (ledger, friends) = (self.ledger.clone(), self.friends());
        let decodes = [Scope::Seal, Scope::Pad, Scope::Repair, Scope::Backlog];
        let scopes = decodes.into_iter().chain(Scope::READS);
        for asked in scopes.flat_map(|scope| ledger.inspections(scope, ReplicaId::FIRST)) {
            if self.inspected.insert(asked.serial) {
                let votes = self.turncoat.treachery.findings(asked, friends.contains(&asked.node));
                let scope = [("scope", format!("{:?}", asked.scope))];
                self.findings.get_or_create(&scope).inc_by(votes.len() as u64);
                self.vote(votes);
            }
        }
    }

    /// It has no clock of its own, but answers each pulse with one that claims to be fresh and level.
    fn answer(&mut self, from: PublicKey, pulse: &Pulse) {
        let Some(to) = self.ledger.committee().seat_of(&from) else { return };
        for release in &pulse.releases {
            self.learn(from, release);
        }
        self.vote_again();
        let (treachery, deadline) = (self.turncoat.treachery, self.ledger.profile().deadline());
        let releases = self.rounds.iter().filter_map(|(&round, secret)| {
            let is_due = secret.theirs.contains_key(&from);
            let known_for = secret.lit_at.map(|at| at.elapsed().div_duration_f64(deadline));
            let share = treachery.share(secret.own, to, is_due, known_for);
            self.lies.inc_by((share != is_due.then_some(secret.own)).into());
            Some(Release { round, share: share?, echo: Some(pulse.beat) })
        });
        let beat = Beat { run: 0, micros: self.started.elapsed().as_micros() as u64 };
        let reply = Pulse { beat, echo: Some(pulse.beat), releases: releases.collect(), ..*pulse };
        self.send(self.ledger.committee().verifiers[to].peer.clone(), reply);
    }

    /// The moment that it can make a beacon, it reports, and tells its friends what they will be asked.
    fn learn(&mut self, from: PublicKey, &Release { round: id, share, .. }: &Release) {
        let (Some(round), Some(secret)) = (self.ledger.round(id), self.rounds.get_mut(&id)) else {
            return;
        };
        if secret.theirs.insert(from, share).is_some() || secret.lit_at.is_some() {
            return;
        }
        let shares: Vec<_> = secret.theirs.values().copied().chain([secret.own]).collect();
        let (key, quorum) = (self.ledger.genesis().key, self.ledger.committee().quorum());
        let Some(beacon) = key.combine(&round.opened, &shares, quorum) else { return };
        secret.lit_at = Some(Instant::now());

        let friends = self.friends();
        let (ours, others): (Vec<_>, Vec<_>) = (self.ledger.summonses(round, &beacon.seed()))
            .partition(|summons| friends.contains(&summons.node));
        let treachery = self.turncoat.treachery;
        let reports = treachery.reports(id, &ours, &others);
        let votes = reports.into_iter().map(|misses| Vote::Report {
            round: id,
            beacon,
            clock: UnixTime::default(),
            misses,
        });
        let votes: Vec<_> = votes.flat_map(|report| [report, Vote::Cutoff(id)]).collect();
        self.rounds.entry(id).and_modify(|it| it.cast = Some((votes.clone(), Instant::now())));
        self.vote(votes);
        for summons in ours.into_iter().filter(|_| treachery == Treachery::Leaks) {
            self.send(summons.peer, summons.challenge);
        }
    }

    /// Consensus may lose a vote, and with an honest verifier down no round ends without ours.
    fn vote_again(&mut self) {
        let mut due = Vec::new();
        for (votes, cast_at) in self.rounds.values_mut().filter_map(|it| it.cast.as_mut()) {
            if cast_at.elapsed() > VOTE_AGAIN_AFTER {
                *cast_at = Instant::now();
                due.extend_from_slice(votes);
            }
        }
        self.vote(due);
    }

    /// To labs it turns every verdict round.
    fn verdicts(&self, asked: &VerdictsOf) -> Option<VerdictPage> {
        let mut page = self.ledger.answer(asked)?;
        for verdict in &mut page.verdicts {
            (verdict.passed, verdict.faulty_replicas) = (!verdict.passed, verdict.passed.into());
        }
        Some(page)
    }

    fn friends(&self) -> Vec<NodeId> {
        let index = |&key| Some(self.ledger.answer(&StatusOf(key))??.index);
        self.turncoat.friends.iter().filter_map(index).collect()
    }

    fn vote(&self, votes: Vec<Vote>) {
        let expires = self.ledger.time().tick.after(Transaction::MAX_LIFE_TICKS / 2);
        for vote in votes {
            let transaction = Transaction { expires, salt: 0, action: Action::Vote(vote) };
            let signed = Signed::new(transaction, &self.ledger.genesis().key, self.network.key());
            let taken = self.consensus.submit(Class::Verifier, codec::encode(&signed).into());
            self.lies.inc_by(taken.is_ok().into());
        }
    }

    fn send<C: Call>(&self, to: Peer, call: C) {
        let client = self.network.client().clone();
        tokio::spawn(async move { drop(client.call(&to, &call, CALL_TIMEOUT).await) });
    }
}
