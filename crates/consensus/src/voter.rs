//! This verifier's part in one era's voting: commonware's simplex, started once the guard allows.

use commonware_consensus::marshal::standard::Inline;
use commonware_consensus::simplex::types::Artifact;
use commonware_consensus::simplex::{self, Floor, ForwardPolicy, SkipBudget, SkipPolicy, elector};
use commonware_consensus::types::{Epoch, ViewDelta};
use commonware_consensus::{Reporters, Viewable};
use commonware_cryptography::Sha256;
use commonware_parallel::Sequential;
use commonware_runtime::{ReadOptions, Supervisor};
use commonware_storage::journal::segmented::variable::{self, Journal};

use crate::chain::{self, Chain, FETCH_RETRY};
use crate::config::millis;
use crate::guard::Guard;
use crate::links::Links;
use crate::membership::Era;
use crate::message::Testimony;
use crate::proposer::Proposer;
use crate::runtime::Task;
use crate::setting::Setting;
use crate::storage::{self, BUFFER_BYTES};
use crate::types::{Certificate, Digest, MAILBOX_MESSAGES, Scheme, Vote};
use crate::witness::Witness;
use crate::{Error, MAX_MEMBERS};

pub(crate) struct Voter {
    pub witness: Witness,
    signer: Scheme,
    guard: Guard,
    /// Where the others were when we first heard. We fetch that far before we vote.
    catch_up_to: Option<u64>,
    simplex: Option<Task>,
}

impl Voter {
    /// Reads the journal of votes. There is no voter for an era of which we are no member.
    pub(crate) async fn open(setting: &Setting, era: &Era) -> Result<Option<Self>, Error> {
        let (Some(signer), Some(me)) =
            (era.signer(&setting.signer), era.members().position(&setting.me))
        else {
            return Ok(None);
        };
        let (witness, guard) = (Witness::default(), Guard::new(era, me));
        let mut voter = Self { witness, signer, guard, catch_up_to: None, simplex: None };
        let context = setting.votes_context.child("recall").with_attribute("era", era.number);
        let config = variable::Config {
            partition: journal(era),
            compression: None,
            codec_config: MAX_MEMBERS,
            page_cache: storage::page_cache(),
            write_buffer: BUFFER_BYTES,
        };
        let journal = Journal::init(context, config).await.map_err(Error::disk)?;
        let replay = journal.replay(0, 0, BUFFER_BYTES, ReadOptions::DONT_CACHE).await;
        let mut replay = replay.map_err(Error::disk)?;
        while let Some(entry) = replay.next().await {
            voter.recall(entry.map_err(Error::disk)?.3);
        }
        replay.finish().map_err(Error::disk)?;
        Ok(Some(voter))
    }

    fn recall(&mut self, artifact: Artifact<Scheme, Digest>) {
        let certificate = match artifact {
            Artifact::Notarize(vote) => return self.guard.recall_vote(&Vote::Notarize(vote)),
            Artifact::Nullify(vote) => return self.guard.recall_vote(&Vote::Nullify(vote)),
            Artifact::Finalize(vote) => return self.guard.recall_vote(&Vote::Finalize(vote)),
            Artifact::Certification(..) => return,
            Artifact::Notarization(certificate) => Certificate::Notarization(certificate),
            Artifact::Nullification(certificate) => Certificate::Nullification(certificate),
            Artifact::Finalization(certificate) => Certificate::Finalization(certificate),
        };
        self.guard.recall_certificate(&certificate);
        self.witness.saw_certificate(certificate);
    }

    pub(crate) fn is_voting(&self) -> bool {
        self.simplex.is_some()
    }

    pub(crate) fn hear(&mut self, member: usize, testimony: &Testimony) {
        if !self.is_voting() {
            self.guard.hear(member, testimony);
        }
    }

    /// Resolves if the voting has failed. Safe to cancel.
    pub(crate) async fn failed(voter: &mut Option<Self>) {
        match voter.as_mut().and_then(|voter| voter.simplex.as_mut()) {
            Some(Task(simplex)) => drop(simplex.await),
            None => std::future::pending().await,
        }
    }

    /// Starts voting, if the guard allows and the chain has reached the height that `peers` have.
    pub(crate) async fn start_if_ready(
        &mut self,
        setting: &Setting,
        links: &mut Links,
        chain: &Chain,
        peers: Option<u64>,
    ) -> Result<(), Error> {
        self.catch_up_to = self.catch_up_to.or(peers);
        let finalized = chain.heard.as_ref().map_or(0, |heard| heard.view().get());
        if !self.is_voting()
            && self.catch_up_to.is_some_and(|height| chain.height() >= height)
            && chain.height() >= setting.config.min_height
            && self.guard.allows_votes_after(finalized)
        {
            tracing::info!(era = chain.era.number, after_view = finalized, "voting");
            self.simplex = Some(self.start(setting, links, chain).await?);
        }
        Ok(())
    }

    async fn start(
        &self,
        setting: &Setting,
        links: &mut Links,
        chain: &Chain,
    ) -> Result<Task, Error> {
        let (era, timing) = (chain.era.number, setting.config.timing);
        let proposer = Proposer {
            era,
            timing,
            pool: setting.pool.clone(),
            backlog: setting.backlog.clone(),
            progress: chain.progress.subscribe(),
            dealer_log: setting.dealer_log.subscribe(),
            attestation: setting.attestations.for_blocks.subscribe(),
        };
        let context = setting.context.child("proposer").with_attribute("era", era);
        let blocks = Inline::new(context, proposer, chain.marshal.clone(), chain::endless());
        let view_timeout = millis(timing.view_timeout_ms);
        let config = simplex::Config {
            scheme: self.signer.clone(),
            elector: elector::RoundRobin::<Sha256>::default(),
            blocker: links.oracle.clone(),
            automaton: blocks.clone(),
            relay: blocks.clone(),
            reporter: Reporters::from((blocks, self.witness.clone())),
            track_historical_votes: true,
            strategy: Sequential,
            partition: journal(&chain.era),
            mailbox_size: MAILBOX_MESSAGES,
            epoch: Epoch::zero(),
            floor: chain
                .heard
                .clone()
                .map_or(Floor::Genesis(chain.era.root_digest()), Floor::Finalized),
            replay_buffer: BUFFER_BYTES,
            write_buffer: BUFFER_BYTES,
            page_cache: storage::page_cache(),
            leader_timeout: millis(timing.leader_timeout_ms),
            certification_timeout: view_timeout,
            timeout_retry: millis(timing.idle_block_ms),
            view_retention: ViewDelta::new(16),
            skip: SkipPolicy::Enabled {
                // The least that commonware allows.
                timeout: view_timeout + millis(1),
                budget: SkipBudget::Participants,
            },
            fetch_timeout: chain::fetch_timeout(&timing),
            fetch_retry_delay: FETCH_RETRY,
            // Forwarding would send a block, unasked, to members whose votes were not seen. No
            // reason for leaving it off is recorded, and its gain was not measured, so measure it
            // before turning it on. No journal entry discusses it.
            forward: ForwardPolicy::Disabled,
        };
        let context = setting.votes_context.child("simplex").with_attribute("era", era);
        Ok(Task(simplex::Engine::new(context, config).start(
            links.votes.of(era).await?,
            links.certificates.of(era).await?,
            links.missed_certificates.of(era).await?,
        )))
    }
}

fn journal(era: &Era) -> String {
    storage::partition(era, "votes")
}
