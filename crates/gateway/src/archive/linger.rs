//! How long a segment waits to fill. It is sealed whole however little is in it, so segments that
//! leave for want of time are spaced so that their seals take only a share of the cores.

use std::time::Duration;

use protocol::REPLICAS;

/// How many appends their usual time is smoothed over.
const SMOOTHING_APPENDS: u32 = 4;
/// The rest are for reads, proofs and full segments, and a seal is quickest with some idle.
const THREADS_PER_100_CORES: usize = 50;
/// Five appends at once. Seals may be slow for reasons that no count of cores shows.
const MOST_THREADS: usize = 5 * REPLICAS;
const MAX_STRETCH: u32 = 4;

pub(super) struct Linger {
    least: Duration,
    /// How long a prompt append has lately taken.
    usual_append: Duration,
    /// How many threads padded segments may keep busy.
    threads: usize,
}

impl Linger {
    pub(super) fn new(least: Duration) -> Self {
        // The longest linger is about one seal, which serves as a first guess.
        Self { least, usual_append: least * MAX_STRETCH, threads: MOST_THREADS }
    }

    /// A prompt append was saved in this time.
    pub(super) fn saved(&mut self, took: Duration) {
        self.usual_append =
            (self.usual_append * (SMOOTHING_APPENDS - 1) + took) / SMOOTHING_APPENDS;
    }

    /// So many cores are idle, or are sealing this gateway's prompt appends.
    pub(super) fn set_cores(&mut self, cores: usize) {
        self.threads = (cores * THREADS_PER_100_CORES / 100).clamp(1, MOST_THREADS);
    }

    pub(super) fn now(&self) -> Duration {
        let spacing = self.usual_append * REPLICAS as u32 / self.threads as u32;
        spacing.clamp(self.least, self.longest())
    }

    pub(super) fn longest(&self) -> Duration {
        self.least * MAX_STRETCH
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_grows_when_cores_are_short_or_seals_are_slow_but_only_so_far() {
        let linger_s = |cores, append_s| {
            let mut linger = Linger::new(Duration::from_secs(1));
            linger.set_cores(cores);
            (0..100).for_each(|_| linger.saved(Duration::from_secs(append_s)));
            linger.now().as_secs_f64().round() as u64
        };
        assert_eq!([1000, 32, 12, 8, 0].map(|cores| linger_s(cores, 4)), [1, 1, 2, 3, 4]);
        assert_eq!([0, 10, 600].map(|append_s| linger_s(1000, append_s)), [1, 2, 4]);
    }
}
