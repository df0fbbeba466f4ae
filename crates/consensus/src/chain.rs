//! One era's finalized blocks: commonware's marshal stores them, serves them, and fetches the
//! missing ones. It runs whether or not this verifier votes.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use commonware_actor::Feedback;
use commonware_broadcast::buffered;
use commonware_consensus::marshal::{self, Update, core, resolver, standard::Standard};
use commonware_consensus::types::{FixedEpocher, Height, ViewDelta};
use commonware_consensus::{Reporter, Viewable};
use commonware_cryptography::Digested;
use commonware_cryptography::certificate::ConstantProvider;
use commonware_parallel::Sequential;
use commonware_runtime::{Spawner, Supervisor};
use commonware_storage::archive::prunable::Archive;
use commonware_utils::acknowledgement::{Acknowledgement, Exact};
use commonware_utils::{NZU64, NZUsize, NonZeroDuration};
use daemon::lock;
use tokio::sync::watch;

use crate::backlog::Backlog;
use crate::config::millis;
use crate::links::Links;
use crate::membership::Era;
use crate::message::Help;
use crate::pool::SharedPool;
use crate::proposal::Proposal;
use crate::runtime::Task;
use crate::setting::Setting;
use crate::storage::{self, BUFFER_BYTES, SECTION_BLOCKS};
use crate::types::{Activity, Finalization, MAILBOX_MESSAGES, Scheme, Wire};
use crate::{Error, MAX_MEMBERS, Timing};

pub(crate) const FETCH_RETRY: Duration = Duration::from_millis(50);

/// Marshal syncs its position at every acknowledgement, and we never need that to be exact.
const ACKS_AT_ONCE: usize = 8;

/// How far below a height to look for a block that has a finalization of its own.
const FLOOR_SEARCH_BLOCKS: u64 = 256;

pub(crate) type Marshal = core::Mailbox<Scheme, Standard<Proposal>>;

/// To commonware, an era's chain is one epoch that never ends.
pub(crate) fn endless() -> FixedEpocher {
    FixedEpocher::new(NZU64!(1 << 62))
}

pub(crate) fn fetch_timeout(timing: &Timing) -> NonZeroDuration {
    NonZeroDuration::new_panic(millis(timing.view_timeout_ms))
}

#[derive(Clone, Copy)]
pub(crate) struct Progress {
    /// The chain is on disk, with no gaps, up to this block.
    pub index: u64,
    pub since: Instant,
    /// Peers no longer keep what comes next.
    pub behind: bool,
}

/// What it takes to read a chain.
#[derive(Clone)]
pub(crate) struct Reader {
    pub era: u64,
    pub marshal: Marshal,
    pub progress: watch::Receiver<Progress>,
}

pub(crate) struct Chain {
    pub era: Era,
    pub marshal: Marshal,
    pub progress: watch::Sender<Progress>,
    /// The latest finalization that a peer has reported.
    pub heard: Option<Finalization>,
    verifier: Scheme,
    _task: Task,
}

impl Chain {
    pub(crate) async fn open(
        setting: &Setting,
        links: &mut Links,
        era: Era,
    ) -> Result<Self, Error> {
        let context = setting.context.child("chain").with_attribute("era", era.number);
        let verifier = era.verifier();
        let finalizations = storage::archive(&era, "finalizations", MAX_MEMBERS);
        let blocks = storage::archive(&era, "blocks", ());
        let (actor, marshal, floor) = core::Actor::init(
            context.child("marshal"),
            Archive::init(context.child("finalizations"), finalizations)
                .await
                .map_err(Error::disk)?,
            Archive::init(context.child("blocks"), blocks).await.map_err(Error::disk)?,
            marshal::Config {
                provider: ConstantProvider::new(verifier.clone()),
                epocher: endless(),
                start: marshal::Start::Genesis(Digested::precomputed(
                    era.root(),
                    era.root_digest(),
                )),
                partition_prefix: storage::partition(&era, "marshal"),
                mailbox_size: MAILBOX_MESSAGES,
                view_retention: ViewDelta::new(32),
                prunable_items_per_section: SECTION_BLOCKS,
                page_cache: storage::page_cache(),
                replay_buffer: BUFFER_BYTES,
                key_write_buffer: BUFFER_BYTES,
                value_write_buffer: BUFFER_BYTES,
                block_codec_config: (),
                max_repair: NZUsize!(16),
                max_pending_acks: NZUsize!(2 * ACKS_AT_ONCE),
                strategy: Sequential,
            },
        )
        .await;
        let index = floor.processed().map_or(0, |processed| processed.height().get());
        let progress = watch::Sender::new(Progress { index, since: Instant::now(), behind: false });
        let arrivals = Arrivals {
            era: era.number,
            pool: setting.pool.clone(),
            backlog: setting.backlog.clone(),
            progress: progress.clone(),
            unacknowledged: Arc::default(),
        };
        let broadcast = buffered::Config {
            public_key: setting.me.clone(),
            mailbox_size: MAILBOX_MESSAGES,
            deque_size: 4,
            priority: true,
            codec_config: (),
            peer_provider: links.oracle.clone(),
            strategy: Sequential,
        };
        let backfill = resolver::p2p::Config {
            public_key: setting.me.clone(),
            peer_provider: links.oracle.clone(),
            blocker: links.oracle.clone(),
            mailbox_size: MAILBOX_MESSAGES,
            fetch_timeout: fetch_timeout(&setting.config.timing),
            fetch_retry_delay: FETCH_RETRY,
            priority_requests: true,
            priority_responses: false,
        };
        let channels =
            (links.blocks.of(era.number).await?, links.missed_blocks.of(era.number).await?);
        let task = Task(context.child("tasks").spawn(|context| async move {
            let (buffer, recent) = buffered::Engine::new(context.child("broadcast"), broadcast);
            buffer.start(channels.0);
            let backfill = resolver::p2p::init(context.child("backfill"), backfill, channels.1);
            let _marshal = Task(actor.start(arrivals, recent, backfill));
            std::future::pending().await
        }));
        Ok(Self { era, marshal, progress, heard: None, verifier, _task: task })
    }

    /// Waits until marshal has ended, which would take the loss of its files for a failed disk.
    pub(crate) async fn close(self) {
        let mut progress = self.progress.subscribe();
        drop(self);
        while progress.changed().await.is_ok() {}
    }

    pub(crate) fn reader(&self) -> Reader {
        let (marshal, progress) = (self.marshal.clone(), self.progress.subscribe());
        Reader { era: self.era.number, marshal, progress }
    }

    /// The height up to which there are no gaps.
    pub(crate) fn height(&self) -> u64 {
        self.era.base + self.progress.borrow().index
    }

    fn is_sound(&self, finalization: &Finalization) -> bool {
        finalization.verify(&mut rand::rng(), &self.verifier, &Sequential)
    }

    /// Takes a peer's finalization, and fetches what it covers.
    pub(crate) fn hear(&mut self, finalization: Finalization) {
        let is_news = self.heard.as_ref().is_none_or(|heard| heard.view() < finalization.view());
        if is_news && self.is_sound(&finalization) {
            self.marshal.report(Activity::Finalization(finalization.clone()));
            self.heard = Some(finalization);
        }
    }

    /// Gives up on the blocks before `floor`, unless that would skip any after the one proposed in
    /// `view`.
    pub(crate) fn start_from(&self, floor: Finalization, view: u64) {
        if floor.view().get() <= view && self.is_sound(&floor) {
            self.marshal.set_floor(floor);
        }
    }

    pub(crate) async fn latest_finalization(&self) -> Option<Finalization> {
        let (height, _) = self.marshal.get_info(marshal::Identifier::Latest).await?;
        self.marshal.get_finalization(height).await
    }

    pub(crate) async fn has_block_after(&self, height: u64) -> bool {
        let index = height.saturating_sub(self.era.base) + 1;
        self.marshal.get_info(Height::new(index)).await.is_some()
    }

    /// Answers a peer that is stuck at a height of this era.
    pub(crate) async fn help(&self, stuck_at: u64, has_ended: bool) -> Help {
        let index = stuck_at.saturating_sub(self.era.base);
        let is_past = self.height() > stuck_at;
        let has_next = is_past && self.has_block_after(stuck_at).await;
        let mut floor = None;
        if has_next || self.height() == stuck_at {
            let mut below = (index.saturating_sub(FLOOR_SEARCH_BLOCKS)..=index).rev();
            while let (None, Some(index)) = (&floor, below.next()) {
                floor = self.marshal.get_finalization(Height::new(index)).await.map(Wire);
            }
        }
        Help { era: self.era.number, stuck_at, floor, gone: (is_past || has_ended) && !has_next }
    }

    /// Deletes the blocks below `height`, and their finalizations.
    pub(crate) fn prune(&self, height: u64) {
        let acknowledged = self.height().saturating_sub(2 * ACKS_AT_ONCE as u64);
        self.marshal.prune(Height::new(height.min(acknowledged).saturating_sub(self.era.base)));
    }
}

/// Hears from marshal of each finalized block, in order, once it is on disk.
#[derive(Clone)]
struct Arrivals {
    era: u64,
    pool: Arc<SharedPool>,
    backlog: Backlog,
    progress: watch::Sender<Progress>,
    unacknowledged: Arc<Mutex<Vec<Exact>>>,
}

impl Reporter for Arrivals {
    type Activity = Update<Proposal>;

    fn report(&mut self, update: Update<Proposal>) -> Feedback {
        if let Update::Block(block, ack) = update {
            let (block, now) = (block.inner(), Instant::now());
            self.pool.lock().finalized(self.era, block, now);
            self.backlog.finalized(self.era, block);
            self.progress.send_replace(Progress { index: block.index, since: now, behind: false });
            let mut acks = lock(&self.unacknowledged);
            acks.push(ack);
            if acks.len() == ACKS_AT_ONCE {
                acks.drain(..).for_each(Exact::acknowledge);
            }
        }
        Feedback::Ok
    }
}
