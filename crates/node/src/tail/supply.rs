//! Keeping pads sealed, sound and on offer.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use daemon::{blocking, lock};
use futures::FutureExt;
use futures::future::BoxFuture;
use proof::PAGE_BYTES;
use protocol::{Action, PadState, Stage};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::TailKeeper;
use super::stocktake::{Chore, SHORTAGE_PARTS, Stocktake};
use crate::masked::{PadKey, SEGMENTS_PER_PAD};
use crate::seal_queue::Order;
use crate::store::StoreError;

/// A pad is left alone for this long after a transaction or a failure, so that the ledger's list can
/// catch up and nothing is retried in a tight loop.
const SETTLE_SLOTS: u32 = 3;
/// New sectors may keep the old seal for two windows after a change, while nodes make new pads.
const SEAL_CHANGE_WINDOWS: u32 = 3;
const SCRUB_PAUSE_SLOTS: u32 = 4;
const PROBE_PAUSE_SLOTS: u32 = 4;
/// While pads are short, a batch waits this long for segments that are being filled.
const FILLING_SLOTS: u32 = 3;
/// Pads, their spares and the pages that they mask take at most one part in this many of the first disk.
const DISK_PARTS: u64 = 4;
/// A batch of pads that each take longer than this would add a second or more to a receipt.
const QUICK_SEAL: Duration = Duration::from_millis(500);
/// On a busy node, one more pad of the stock falls due in so many slots.
const STOCKING_SLOTS: u32 = 2;
/// A node is busy for this long after it has taken a batch.
const BUSY_SLOTS: u32 = 2;

/// What a node has seen of the demand for its pads.
#[derive(Default)]
struct Demand {
    most_lent: usize,
    masked_bytes: u64,
    last_batch: Option<Instant>,
}

impl TailKeeper {
    pub(super) async fn supply_pads(self: Arc<Self>) {
        let mut listing = self.listing.subscribe();
        let mut under_way = HashMap::new();
        let mut running = JoinSet::new();
        let mut seal = self.current_seal();
        let mut seal_since = Instant::now();
        let mut short_since = None;
        let mut demand = Demand::default();
        // Nodes that start together must not all bring the verifiers their batches together.
        let head_start = rand::random_range(0..seal::lanes());
        loop {
            if std::mem::replace(&mut seal, self.current_seal()) != seal {
                seal_since = Instant::now();
            }
            self.note_demand(&mut demand);
            let stocktake =
                self.stocktake(under_way.clone(), seal, seal_since, head_start, &demand).await;
            self.metrics.stock(stocktake.ready(), stocktake.wanted());
            for (key, chore) in stocktake.chores() {
                under_way.insert(key, chore);
                running.spawn(self.begin(key, chore).map(move |()| key));
            }
            if let surplus @ 1.. = stocktake.lent_beyond_the_limit() {
                self.give_up_unused_lanes(surplus);
            }
            short_since = self.is_short_of_pads().then(|| short_since.unwrap_or_else(Instant::now));
            if let Some(since) = short_since {
                self.hurry_unless_filling(since);
            }
            self.metrics.tails(&self.vitals());
            tokio::select! {
                Some(ended) = running.join_next() => {
                    let others = std::iter::from_fn(|| running.try_join_next());
                    for key in [ended].into_iter().chain(others).filter_map(crate::joined) {
                        under_way.remove(&key);
                    }
                }
                _ = listing.changed() => {}
                () = self.measured.notified() => {}
                () = sleep(self.profile().slot()) => {}
            }
        }
    }

    fn note_demand(&self, demand: &mut Demand) {
        let listing = self.listing().unwrap_or_default();
        let lent = listing.pads.iter().filter(|pad| pad.state == PadState::Lent).count();
        demand.most_lent = demand.most_lent.max(lent);
        let masked_bytes = self.masked.batches.size_bytes();
        if std::mem::replace(&mut demand.masked_bytes, masked_bytes) < masked_bytes {
            demand.last_batch = Some(Instant::now());
        }
    }

    /// Seals measure the pace as they run. This measures it when none does.
    pub(super) async fn measure(self: Arc<Self>) {
        loop {
            let seal = self.current_seal();
            let has_tails = self.listing().is_some_and(|it| self.seated(&it).next().is_some());
            let is_needed = self.queue.plan().needs_probe(&seal, has_tails, Instant::now());
            if self.pad_limit > 0 && is_needed {
                self.queue.probe(seal).await;
                self.measured.notify_one();
                if self.ration(&seal) == 0 {
                    tracing::warn!(
                        "no pads are lent, since a seal takes over a quarter of a window"
                    );
                }
            }
            sleep(self.profile().slot() * PROBE_PAUSE_SLOTS).await;
        }
    }

    /// Whether few more segments can come to fill the lanes, so that waiting would refuse uploads.
    fn is_short_of_pads(&self) -> bool {
        let is_idle = self.queue.plan().is_idle();
        let Some(listing) = self.listing().filter(|_| is_idle) else { return false };
        let lent = self.seated(&listing).filter(|it| it.stage != Stage::Sealed).count();
        let usable = lent + self.free_pads() as usize;
        let unsealed = self.unsealed(&listing);
        unsealed > 0 && usable.saturating_sub(unsealed) <= usable / SHORTAGE_PARTS
    }

    /// Under load a segment is full within moments, and would cost a whole batch if it missed this one.
    fn hurry_unless_filling(&self, short_since: Instant) {
        let listing = self.listing().unwrap_or_default();
        let is_filling = self.seated(&listing).any(|it| it.stage == Stage::Filling);
        if !is_filling || short_since.elapsed() >= self.profile().slot() * FILLING_SLOTS {
            self.queue.hurry();
        }
    }

    async fn stocktake(
        &self,
        under_way: HashMap<PadKey, Chore>,
        seal: seal::Params,
        seal_since: Instant,
        head_start: usize,
        demand: &Demand,
    ) -> Stocktake {
        let store = self.store.clone();
        let space = blocking(move || store.first_space()).await;
        let reserved = self.masked.reserved_segments();
        let share = (space.used_segments + space.free_segments + reserved) / DISK_PARTS;
        let room_segments =
            share.max(SEGMENTS_PER_PAD).saturating_sub(reserved).min(space.free_segments / 2);
        let (ration, seal_time, spare_lanes) = {
            let plan = self.queue.plan();
            (plan.idle_ration(&seal, self.pad_limit), plan.cpu_time(&seal, 1), plan.spare_lanes())
        };
        let is_taking_batches =
            demand.last_batch.is_some_and(|it| it.elapsed() < self.profile().slot() * BUSY_SLOTS);
        let is_idle = !is_taking_batches && self.queue.plan().is_idle();
        Stocktake {
            ledger: self
                .listing()
                .filter(|it| it.seal == Some(seal))
                .map(|it| (it.pads.clone(), seal)),
            is_seal_settled: seal_since.elapsed() > self.profile().window() * SEAL_CHANGE_WINDOWS,
            held: self.masked.pads.keys().into_iter().collect(),
            sound: self.masked.pads.sound(),
            without_spare: self.masked.pads.without_spare(),
            in_use: self.masked.batches.pads_in_use(),
            under_way,
            limit: self.current_pad_limit(),
            retired: self.listing().map_or(0, |it| it.segments.len() - self.seated(&it).count()),
            ration,
            room: (room_segments / SEGMENTS_PER_PAD) as usize,
            cores: self.queue.cores(),
            most_lent: demand.most_lent,
            is_idle,
            is_seal_quick: seal_time < self.profile().slot().min(QUICK_SEAL),
            spare_lanes,
            batch_lanes: seal::lanes(),
            stock_due: head_start
                + seal_since.elapsed().div_duration_f64(self.profile().slot() * STOCKING_SLOTS)
                    as usize,
        }
    }

    fn current_pad_limit(&self) -> usize {
        let lowered = lock(&self.healing_pad_limit).filter(|(_, until)| Instant::now() < *until);
        lowered.map_or(self.pad_limit, |(limit, _)| limit.min(self.pad_limit))
    }

    /// Gives up unused pads so that these segments will fit, and says whether there are enough of
    /// them. It blocks.
    pub(crate) fn make_room(&self, segments: u64) -> bool {
        let held = self.masked.pads.keys();
        let in_use = self.masked.batches.pads_in_use();
        self.masked.set_room_aside();
        let lacking = segments.saturating_sub(self.store.space().free_segments);
        let wanted = lacking.div_ceil(SEGMENTS_PER_PAD) as usize;
        let has_enough = self.store.has_first_disk()
            && held.iter().filter(|key| !in_use.contains(key)).count() >= wanted;
        if has_enough {
            let until = Instant::now() + self.profile().window();
            *lock(&self.healing_pad_limit) = Some((held.len() - wanted, until));
        }
        has_enough
    }

    /// A seal is queued at once, so that pads which are wanted together share a batch.
    fn begin(self: &Arc<Self>, key: PadKey, chore: Chore) -> BoxFuture<'static, ()> {
        let keeper = self.clone();
        let masked = self.masked.clone();
        match chore {
            Chore::Seal => self.seal_pad(key, None).boxed(),
            Chore::SealUrgently => self.seal_pad(key, Some(Instant::now())).boxed(),
            Chore::Offer(root) => {
                keeper.submit(Action::OfferPad { pad: key.id, seal: key.seal, root }).boxed()
            }
            Chore::Withdraw => keeper.submit(Action::WithdrawPad(key.id)).boxed(),
            Chore::Delete => blocking(move || masked.pads.remove(key)).boxed(),
        }
    }

    fn seal_pad(&self, key: PadKey, deadline: Option<Instant>) -> impl Future<Output = ()> + use<> {
        let seal_key = key.id.seal_key(&key.seal, &self.network.genesis().key, &self.key());
        let sealing = self.queue.seal(Order {
            seal: key.seal,
            key: seal_key,
            load: Box::new(move || Ok(vec![0; key.seal.segment_bytes()])),
            deadline,
            wait_until: Instant::now(),
        });
        let (masked, queue) = (self.masked.clone(), self.queue.clone());
        let pause = self.profile().slot() * SETTLE_SLOTS;
        let check = move |sealed: Vec<u8>| {
            let mut decoded = sealed.clone();
            let is_decoded = seal::unseal(&key.seal, &seal_key, &mut decoded).is_ok();
            if !is_decoded || decoded.chunks(PAGE_BYTES).any(|page| page != [0; PAGE_BYTES]) {
                return Err(StoreError::Rotten);
            }
            Ok(sealed)
        };
        async move {
            let sealed = sealing.await;
            let write = move |pad: Vec<u8>| Ok(masked.put_pad(key, &pad)?);
            if let Err(error) = queue.check_and_write(move || check(sealed?), write).await {
                tracing::error!(pad = %key.id, %error, "cannot make a pad");
                sleep(pause).await;
            }
        }
    }

    async fn submit(self: Arc<Self>, action: Action) {
        if let Err(error) = self.network.submit(action.clone()).await {
            tracing::warn!(?action, %error, "the ledger did not take a change of pads");
        }
        sleep(self.profile().slot() * SETTLE_SLOTS).await;
    }

    /// Challenges never read a free pad, so nothing else would find its damage before it is needed.
    pub(super) async fn scrub_pads(self: Arc<Self>) {
        // These are needed now, and the scrub may not come to them for minutes.
        let masked = self.masked.clone();
        let in_use = masked.batches.pads_in_use();
        blocking(move || in_use.into_iter().for_each(|it| masked.pads.scrub_spare(it))).await;
        let mut lap = Vec::new();
        loop {
            if lap.is_empty() {
                lap = self.masked.pads.keys();
            }
            let (masked, store, next) = (self.masked.clone(), self.store.clone(), lap.pop());
            blocking(move || {
                masked.pads.check_presence();
                if let Some(key) = next.filter(|it| masked.pads.keys().contains(it)) {
                    _ = masked.pads.read_whole(key).inspect_err(|_| store.suspect_first_disk());
                    masked.pads.scrub_spare(key);
                }
                if let Err(error) = masked.tend_spare_pads() {
                    tracing::warn!(%error, "cannot keep a spare copy of a pad");
                }
            })
            .await;
            sleep(self.profile().slot() * SCRUB_PAUSE_SLOTS).await;
        }
    }
}
