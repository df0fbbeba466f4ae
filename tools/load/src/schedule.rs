//! When requests arrive.

use std::num::NonZeroU32;
use std::time::Duration;

use rand::{Rng, RngExt};
use rand_distr::Exp1;

/// The seconds of each minute in which the rate is twice its mean.
const SURGE_S: std::ops::Range<u64> = 24..36;
/// The rate at other times, as a share of the surge's, which keeps the mean.
const LULL: f64 = 0.375;

/// A Poisson process of bursts, whose sizes are geometric.
#[derive(Clone, Copy)]
pub(crate) struct Schedule {
    pub(crate) per_minute: f64,
    /// The mean size of a burst.
    pub(crate) burst: NonZeroU32,
    pub(crate) surges: bool,
}

impl Schedule {
    pub(crate) fn even(per_minute: f64) -> Self {
        Self { per_minute, burst: NonZeroU32::MIN, surges: false }
    }

    /// Each request's time from the start. There are none at a rate of zero.
    pub(crate) fn times(self, mut rng: impl Rng) -> impl Iterator<Item = Duration> {
        let first = self.next_burst(Duration::ZERO, &mut rng);
        std::iter::successors(first, move |&last| {
            let burst_ends = rng.random_ratio(1, self.burst.get());
            if burst_ends { self.next_burst(last, &mut rng) } else { Some(last) }
        })
    }

    /// Draws at the highest rate, and thins the draws that fall in a lull.
    fn next_burst(self, mut at: Duration, rng: &mut impl Rng) -> Option<Duration> {
        let peak_per_minute = self.per_minute * if self.surges { 2.0 } else { 1.0 };
        let mean_gap_s = 60.0 * f64::from(self.burst.get()) / peak_per_minute;
        loop {
            at += Duration::try_from_secs_f64(rng.sample::<f64, _>(Exp1) * mean_gap_s).ok()?;
            if !self.surges || SURGE_S.contains(&(at.as_secs() % 60)) || rng.random_bool(LULL) {
                return Some(at);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    #[test]
    fn bursts_and_surges_keep_the_mean_rate() {
        let day = Schedule { per_minute: 5000.0, burst: 8.try_into().unwrap(), surges: true };
        let times = day.times(StdRng::seed_from_u64(1));
        let hour: Vec<_> = times.take_while(|at| at.as_secs() < 3600).collect();
        let is_near = |count: usize, wanted: usize| count.abs_diff(wanted) < wanted / 20;
        assert!(is_near(hour.len(), 300_000));
        assert!(is_near(hour.chunk_by(Duration::eq).count(), 300_000 / 8));
        let in_surges = hour.iter().filter(|at| SURGE_S.contains(&(at.as_secs() % 60)));
        assert!(is_near(in_surges.count(), 120_000));
        assert_eq!(Schedule::even(0.0).times(StdRng::seed_from_u64(1)).next(), None);
    }
}
