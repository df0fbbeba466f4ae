//! Taking a verifier's folders from release 0.1, the "previous" one here, to release 0.2's rules.
//!
//! The verifier takes part in consensus, executes blocks under the previous rules, and votes that it
//! is ready. The block that brings the (2f+1)th vote migrates the state. Until 2f+1 verifiers have
//! confirmed the result, this one answers nothing, judges no slot and writes nothing that the
//! previous release would not have, so a crash is harmless and its operator can go back.

use std::time::{Duration, Instant};

use consensus::{Anchor, Attestation, Block, Blocks, Handle};
use daemon::blocking;
use ledger::upgrade::{PREVIOUS_RULES, Precheck, PreviousLedger, Ready};
use ledger::{Ledger, RULES_VERSION};
use protocol::{Committee, FOUNDING_RULES, NetworkKey};
use rayon::prelude::*;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::agreement::Agreement;
use crate::execute::{self, CEREMONY_TIMEOUT};
use crate::shared::Shared;
use crate::state::{Recovery, Store, Stored, attestation};
use crate::{Config, Error};

/// A halted ledger has no block to tell us that we have caught up.
const STATUS_PAUSE: Duration = Duration::from_millis(50);
const OFFER_PAUSE: Duration = Duration::from_secs(2);
/// Verifiers that have just migrated need a while to write their checkpoints and offer them.
const OFFER_TIMEOUT: Duration = Duration::from_secs(60);
/// Long enough for our last attestation to reach the peers.
const LINGER: Duration = Duration::from_millis(300);
const REMINDER_INTERVAL: Duration = Duration::from_secs(30);
/// A verifier this near the tip has caught up.
const MAX_LAG_BLOCKS: u64 = 16;

/// Returns once the checkpoint and the watermark are this release's, which is at once on any other
/// start than the one after an upgrade.
pub(crate) async fn run(shared: &Shared, config: &Config) -> Result<(), Error> {
    let never_moved = config.old_blocks_dir().exists() && !config.blocks_dir().exists();
    let rules = match shared.watermark.get() {
        Some(answered) => answered.rules,
        None if never_moved || has_previous_checkpoint(config).await? => *PREVIOUS_RULES.end(),
        None => return Ok(()),
    };
    if (FOUNDING_RULES..=RULES_VERSION).contains(&rules) {
        let folder = config.data_dir.clone();
        return Ok(blocking(move || Stored::retire_previous(&folder)).await?);
    }
    if !PREVIOUS_RULES.contains(&rules) {
        return Err(Error::UnknownRules(rules));
    }
    let migrated = loop {
        let (folder, genesis) = (config.data_dir.clone(), shared.network.genesis().clone());
        let (ledger, anchor) = match blocking(move || Stored::read(&folder, &genesis)).await? {
            Stored::Migrated(state) => break state,
            Stored::Previous(ledger, anchor) => {
                (*ledger, codec::decode(&anchor).map_err(|_| Error::WrongNetwork)?)
            }
            Stored::Nothing if recovery(shared, config).copy_latest().await?.is_some() => continue,
            Stored::Nothing => match founding(shared, config).await {
                Some(anchor) => {
                    (PreviousLedger::new(shared.network.genesis().clone(), rules), anchor)
                }
                None => {
                    tracing::info!("waiting for a checkpoint: f+1 verifiers must be up");
                    sleep(OFFER_PAUSE).await;
                    continue;
                }
            },
        };
        if let Some(state) = resume(shared, config, ledger, anchor).await? {
            break state;
        }
    };
    shared.watermark.set(migrated)?;
    shared.watermark.sync().await?;
    tracing::info!(height = migrated.height, rules = migrated.rules, "the upgrade is complete");
    Ok(())
}

/// A newcomer learns which release its network is on only from the checkpoint that it has fetched.
pub(crate) async fn has_previous_checkpoint(config: &Config) -> Result<bool, Error> {
    let folder = config.data_dir.clone();
    Ok(blocking(move || Stored::is_previous(&folder)).await?)
}

fn recovery<'a>(shared: &'a Shared, config: &'a Config) -> Recovery<'a> {
    Recovery { network: &shared.network, folder: &config.data_dir }
}

/// The anchor before the first block, if this verifier held the ceremony.
async fn founding(shared: &Shared, config: &Config) -> Option<Anchor> {
    let founders = &shared.network.genesis().committee;
    founders.seat_of(&shared.network.key().public())?;
    let settings = settings(shared, config, founders);
    timeout(CEREMONY_TIMEOUT, consensus::ceremony(&settings)).await.ok()?.ok()
}

/// The blocks stay where the previous release keeps them.
fn settings(shared: &Shared, config: &Config, committee: &Committee) -> consensus::Config {
    let settings = config.consensus(shared.network.key(), &committee.verifiers);
    consensus::Config { data_dir: config.old_blocks_dir(), ..settings }
}

/// Executes until the migrated state is confirmed, and saves it. If it cannot get there from this
/// checkpoint, it fetches a later one from the peers, and returns `None`.
async fn resume(
    shared: &Shared,
    config: &Config,
    ledger: PreviousLedger,
    anchor: Anchor,
) -> Result<Option<Attestation>, Error> {
    if NetworkKey::from(anchor.sharing().public()) != shared.network.genesis().key {
        return Err(Error::WrongNetwork);
    }
    let began_at = ledger.height();
    tracing::info!(height = began_at, rules = ledger.rules_version(), "resuming, to upgrade");
    let start = previous_attestation(&ledger);
    let agreement = Agreement::new(shared.network.key().public(), start, shared.watermark.get())?;
    let (handle, blocks) =
        consensus::start(settings(shared, config, &ledger.committee()), anchor).await?;
    let executed = watch::Sender::new(began_at);
    let mut replica = Replica { shared, handle, blocks, agreement, executed: &executed };
    let ended = tokio::select! {
        ended = replica.upgrade(ledger) => ended,
        () = until_left_behind(shared, config, &executed) => Err(consensus::Error::Behind.into()),
    };
    let error = match ended {
        Ok((ledger, anchor)) => {
            let (folder, state) = (config.data_dir.clone(), attestation(&ledger));
            let save =
                move || Store::open(&folder)?.save(ledger, codec::encode(&anchor).into(), None);
            let (saved, ()) = tokio::join!(blocking(save), sleep(LINGER));
            replica.blocks.stop().await;
            return Ok(saved.map(|_| Some(state))?);
        }
        Err(error) => error,
    };
    replica.blocks.stop().await;
    let patience = match error {
        Error::Consensus(consensus::Error::Behind) => Duration::MAX,
        Error::Consensus(_) | Error::Diverged(crate::Divergence::FromPeers { .. }) => OFFER_TIMEOUT,
        _ => return Err(error),
    };
    tracing::warn!(%error, "waiting for a later checkpoint from the other verifiers");
    let offered = async {
        while !is_offered_beyond(shared, config, began_at).await {
            sleep(OFFER_PAUSE).await;
        }
    };
    timeout(patience, offered).await.map_err(|_| error)?;
    recovery(shared, config).copy_latest().await?;
    Ok(None)
}

/// Returns once we stand still, and f+1 peers have a checkpoint of a later block.
async fn until_left_behind(shared: &Shared, config: &Config, executed: &watch::Sender<u64>) {
    loop {
        let height = *executed.borrow();
        sleep(OFFER_PAUSE).await;
        let stands_still = || *executed.borrow() == height;
        if stands_still() && is_offered_beyond(shared, config, height).await && stands_still() {
            return;
        }
    }
}

async fn is_offered_beyond(shared: &Shared, config: &Config, height: u64) -> bool {
    recovery(shared, config).offered().await.is_some_and(|summary| summary.height > height)
}

fn previous_attestation(ledger: &PreviousLedger) -> Attestation {
    Attestation { height: ledger.height(), rules: ledger.rules_version(), digest: ledger.digest() }
}

/// A running consensus, and what the peers say of the states that it leads to.
struct Replica<'a> {
    shared: &'a Shared,
    handle: Handle,
    blocks: Blocks,
    agreement: Agreement,
    executed: &'a watch::Sender<u64>,
}

impl Replica<'_> {
    /// The migrated state and its anchor, once 2f+1 verifiers have confirmed it.
    async fn upgrade(&mut self, previous: PreviousLedger) -> Result<(Ledger, Anchor), Error> {
        let previous = self.until_carried(previous).await?;
        tracing::info!(
            height = previous.height(),
            "2f+1 verifiers are ready; migrating the ledger"
        );
        let migrated = self.shared.workers.blocks.run(move || previous.migrate()).await;
        let anchor = self.blocks.anchor().clone();
        // Peers attest only to their latest state, so we keep up with them.
        let mut ledger = migrated.clone();
        self.record(attestation(&ledger))?;
        loop {
            let confirmed = self.compare(ledger.committee())?;
            if confirmed.is_some_and(|state| state.height >= migrated.height()) {
                return Ok((migrated, anchor));
            }
            if let Some(block) = self.next_block().await? {
                ledger = execute::apply(self.shared, ledger, block, &mut self.blocks).await;
                self.record(attestation(&ledger))?;
            }
        }
    }

    /// Executes under the previous rules, up to and including the block that carries the vote.
    async fn until_carried(&mut self, mut ledger: PreviousLedger) -> Result<PreviousLedger, Error> {
        let answered = self.shared.watermark.get().map_or(0, |state| state.height);
        let (mut voted, mut reminded) = (None::<Ready>, None::<Instant>);
        loop {
            self.compare(&ledger.committee())?;
            if self.has_caught_up() && voted != Some(ledger.ready()) {
                if let Some(window) = ledger.unfinished_restore() {
                    return Err(Error::UnfinishedRestore(window));
                }
                let vote = ledger.vote(self.shared.network.key());
                let submitted = self.handle.submit(consensus::Class::Verifier, vote);
                voted = submitted.is_ok().then(|| ledger.ready());
            }
            if reminded.is_none_or(|at| at.elapsed() > REMINDER_INTERVAL) {
                tracing::info!("answering nothing until 2f+1 verifiers have been upgraded");
                reminded = Some(Instant::now());
            }
            let Some(block) = self.next_block().await? else { continue };
            let is_carried;
            (ledger, is_carried) = self.apply(ledger, block).await;
            // If we answered from this block under the previous rules, its voters had gone back.
            if is_carried && ledger.height() > answered {
                return Ok(ledger);
            }
            self.record(previous_attestation(&ledger))?;
        }
    }

    async fn apply(&mut self, mut ledger: PreviousLedger, block: Block) -> (PreviousLedger, bool) {
        let named_before = ledger.next_committee().filter(|_| !block.handover);
        let execute = move || {
            let check = |all: Vec<_>| all.par_iter().flat_map_iter(Precheck::run).collect();
            let id = (block.height, block.digest);
            let is_carried = ledger.apply(id, &block.transactions, block.handover, check);
            (ledger, is_carried)
        };
        let (ledger, is_carried) = self.shared.workers.blocks.run(execute).await;
        let named = ledger.next_committee();
        execute::follow_committee(named_before.as_ref(), named.as_ref(), &mut self.blocks);
        (ledger, is_carried)
    }

    /// `None` if there is none for a moment.
    async fn next_block(&mut self) -> Result<Option<Block>, Error> {
        let Ok(block) = timeout(STATUS_PAUSE, self.blocks.next()).await else { return Ok(None) };
        let block = block?;
        if let Some((leader, state)) = block.attestation {
            self.agreement.hear(leader, state);
        }
        Ok(Some(block))
    }

    fn record(&mut self, state: Attestation) -> Result<(), Error> {
        self.executed.send_replace(state.height);
        self.shared.metrics.height.set(state.height as i64);
        Ok(self.agreement.executed(state)?)
    }

    /// Exchanges attestations with the peers, and gives the latest state that is confirmed.
    fn compare(&mut self, committee: &Committee) -> Result<Option<Attestation>, Error> {
        for (&peer, theirs) in self.handle.announcements().borrow().iter() {
            self.agreement.hear(peer, *theirs);
        }
        if let Some(ours) = self.agreement.announcement().filter(|_| self.has_caught_up()) {
            self.handle.announce(ours);
        }
        self.agreement.check(committee)?;
        Ok(self
            .agreement
            .confirmed(committee)
            .inspect(|&state| self.handle.attest_in_blocks(state)))
    }

    /// Whether we are near the tip, and have reproduced the state that we last answered from.
    fn has_caught_up(&self) -> bool {
        let is_near = |tip| tip <= *self.executed.borrow() + MAX_LAG_BLOCKS;
        self.handle.status().tip.is_some_and(is_near) && self.agreement.announcement().is_some()
    }
}
