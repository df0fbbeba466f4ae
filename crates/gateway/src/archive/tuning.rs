//! The archive's sizes and times, all scaled from the network's profile.

use std::time::Duration;

use protocol::calls::node::MAX_APPEND_BYTES;
use protocol::{Profile, REPLICAS};

use super::pace::Pace;
use crate::SharedCores;

/// Enough to fill the lanes in which a node seals most cheaply.
const BULK_SEGMENTS: usize = 24;
/// Nodes fill their lanes this many at a time.
const VECTOR_SEGMENTS: usize = 8;
const DEFAULT_QUEUE_SEGMENTS: usize = 768;
/// An append is in flight for longer than it is sealed, so it takes more threads than cores to
/// keep the cores busy. Many more would only make every append late, and in the end too late.
const BULK_THREADS_PER_100_CORES: usize = 125;
/// Priority is not enough to protect a prompt seal: with no core idle, it took twice as long.
const THREADS_PER_100_CORES_BESIDE_PROMPT: usize = 88;

/// What the gateway's operator knows, and the network's profile does not say.
#[derive(Debug, Clone, Copy, Default)]
pub struct Means {
    /// The most bytes of uploads in memory, if not the default.
    pub queue_bytes: Option<usize>,
    /// The nodes' cores, if what each says of its own is not to be believed.
    pub shared_cores: Option<SharedCores>,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Tuning {
    pub(super) segment_bytes: usize,
    /// The most bytes of uploads in memory.
    pub(super) queue_bytes: usize,
    /// What it takes to keep the nodes busy: a set of appends in flight, and half of another.
    pub(super) busy_bytes: usize,
    pub(super) shared_cores: Option<usize>,
    /// Beside other tenants, one may send its prompt allowance in each such period.
    pub(super) prompt_period: Duration,
    /// How far ahead of that rate it may get.
    pub(super) prompt_burst: Duration,
    /// How many segments of bulk one thread seals.
    lanes: usize,
    /// Bulk is flowing while this many segments of it are in flight.
    pub(super) flowing_segments: usize,
    /// It then goes in multiples of this.
    pub(super) vector_segments: usize,
    /// The most segments in one append.
    pub(super) append_segments: usize,
    /// How long a segment waits to fill, while the network keeps its pace.
    pub(super) linger: Duration,
    /// A gap this long between files, or between segments, means that no more are coming.
    pub(super) lull: Duration,
    /// How often nodes are asked for their capacity, and the ledger for the balance.
    pub(super) probe_pause: Duration,
    /// How long they have to answer.
    pub(super) probe_timeout: Duration,
    /// The least that a node may lag behind the other two before its segments are moved.
    pub(super) lag: Duration,
}

impl Tuning {
    pub(super) fn new(profile: &Profile, means: Means) -> Self {
        let (segment_bytes, target) = (profile.segment_bytes(), profile.receipt_target());
        let append_segments = (MAX_APPEND_BYTES / segment_bytes).clamp(1, BULK_SEGMENTS);
        let cores = means.shared_cores.map(|shared| shared.cores.get());
        let lanes = means.shared_cores.map_or(BULK_SEGMENTS, |shared| shared.lanes.get());
        let bulk_threads = cores.map(|cores| cores * BULK_THREADS_PER_100_CORES / 100);
        let set_bytes =
            bulk_threads.map(|threads| threads.div_ceil(REPLICAS) * lanes * segment_bytes);
        let busy_bytes = set_bytes.map(|set_bytes| set_bytes + set_bytes / 2);
        let default_bytes =
            (DEFAULT_QUEUE_SEGMENTS * segment_bytes).max(2 * busy_bytes.unwrap_or(0));
        let queue_bytes = means.queue_bytes.unwrap_or(default_bytes.clamp(64 << 20, 1 << 30));
        // Lone seals of this many would take half of the cores.
        let lone_segments = cores.map_or(usize::MAX, |cores| cores / (2 * REPLICAS));
        Self {
            segment_bytes,
            queue_bytes: queue_bytes.max(8 * segment_bytes),
            busy_bytes: busy_bytes.unwrap_or(queue_bytes * 2 / 3),
            shared_cores: cores,
            prompt_burst: target / 4,
            prompt_period: target,
            lanes,
            flowing_segments: (append_segments / 3).min(lone_segments).max(1),
            vector_segments: VECTOR_SEGMENTS.min(append_segments),
            append_segments,
            linger: target / 8,
            lull: target / 64,
            probe_pause: (target / 30).max(Duration::from_millis(100)),
            probe_timeout: (target / 8).max(Duration::from_secs(1)),
            lag: (target / 2).max(Duration::from_secs(2)),
        }
    }

    /// How many threads an append keeps busy, on its three nodes together.
    pub(super) fn threads_for(&self, pace: Pace, segments: usize) -> usize {
        REPLICAS * if pace == Pace::Bulk { segments.div_ceil(self.lanes) } else { segments }
    }

    /// Whether bulk may take more threads while so many are busy. It is never left with none.
    pub(super) fn has_cores_for_bulk(&self, prompt_threads: usize, bulk_threads: usize) -> bool {
        let per_100_cores = match prompt_threads {
            0 => BULK_THREADS_PER_100_CORES,
            _ => THREADS_PER_100_CORES_BESIDE_PROMPT,
        };
        let fits = |cores| prompt_threads + bulk_threads < cores * per_100_cores / 100;
        bulk_threads == 0 || self.shared_cores.is_none_or(fits)
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroUsize;

    use super::*;

    #[test]
    fn bulk_fills_shared_cores_unless_prompt_appends_want_them_and_never_stops() {
        let [cores, lanes] = [32, 16].map(|count| NonZeroUsize::new(count).unwrap());
        let means = Means { shared_cores: Some(SharedCores { cores, lanes }), queue_bytes: None };
        let shared = Tuning::new(&Profile::rig(), means);
        let most_appends = |tuning: Tuning, prompt_segments| {
            let prompt = tuning.threads_for(Pace::Prompt, prompt_segments);
            let each = tuning.threads_for(Pace::Bulk, 24);
            (0..99).take_while(|begun| tuning.has_cores_for_bulk(prompt, begun * each)).count()
        };
        assert_eq!([0, 6, 20].map(|prompt| most_appends(shared, prompt)), [7, 2, 1]);
        assert_eq!(most_appends(Tuning::new(&Profile::rig(), Means::default()), 20), 99);
    }
}
