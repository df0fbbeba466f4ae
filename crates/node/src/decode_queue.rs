//! Labs' decodes: who waits for one, who is refused, and how much of the cores they get.
//!
//! A decode is admitted only if its turn should come soon, so overload is refused at once. The lines
//! take turns, and a party whose line is empty is always admitted.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use daemon::{Priority, lock};
use fair::{Rate, Turn, Turns};
use protocol::calls::node::NodeError;
use tokio::time::{Instant, sleep, timeout};

use crate::Cores;

const WAITING_PLACES: usize = 512;
/// The longest forecast wait with which a decode is admitted.
const SHORT_WAIT: Duration = Duration::from_secs(2);
const LONG_WAIT: Duration = Duration::from_secs(10);
/// A forecast can be wrong, and a reader takes 15 s of silence for a failure.
const OVERRUN: Duration = Duration::from_secs(2);
/// How far decodes may get ahead of their share.
const BURST: Duration = Duration::from_secs(4);
/// What a decode is taken to cost until some have been timed.
const FIRST_GUESS_PER_MIB: Duration = Duration::from_millis(8);
const SMOOTHING_DECODES: u32 = 8;

/// What else the node needs its cores for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pressure {
    /// It has no tails.
    Idle,
    Sealing,
    /// Uploads will soon wait for the seals that free pads.
    ShortOfPads,
    /// A seal may miss its deadline.
    ShortOfTime,
}

impl Pressure {
    /// Decodes get one part in this many of the cores.
    fn parts(self) -> u32 {
        match self {
            Self::Idle => 1,
            Self::Sealing => 2,
            Self::ShortOfPads | Self::ShortOfTime => 8,
        }
    }

    /// Never above that of a seal.
    pub(crate) fn priority(self) -> Priority {
        if self == Self::ShortOfTime { Priority::Lowest } else { Priority::Low }
    }
}

/// A party's patient reads have a line of their own, so that a download or an audit does not
/// use up the short wait of its other reads.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Line<P> {
    pub(crate) party: P,
    pub(crate) is_patient: bool,
}

pub(crate) struct DecodeQueue<P: Copy + Eq + Hash> {
    turns: Turns<Line<P>>,
    threads: u32,
    cores: Cores,
    /// In seconds of all the cores, of which a decode is charged [`Pressure::parts`] for each that it uses.
    share: Rate,
    state: Mutex<State<P>>,
}

struct State<P> {
    /// How many decodes each line has waiting or running.
    lengths: HashMap<Line<P>, u32>,
    usual_time: Duration,
    usual_cpu_time: Duration,
    pressure: Pressure,
}

/// A place in a line, and then the right to decode.
pub(crate) struct Ticket<P: Copy + Eq + Hash> {
    queue: Arc<DecodeQueue<P>>,
    line: Line<P>,
    turn: Option<Turn<Line<P>>>,
}

impl<P: Copy + Eq + Hash> DecodeQueue<P> {
    pub(crate) fn new(cores: Cores, segment_bytes: usize) -> Arc<Self> {
        let threads = (cores.threads() / 2).max(2);
        let guess = FIRST_GUESS_PER_MIB.mul_f64(segment_bytes as f64 / f64::from(1 << 20));
        Arc::new(Self {
            turns: Turns::new(threads, WAITING_PLACES),
            threads: threads as u32,
            cores,
            share: Rate::with_burst(cores.get(), BURST, Instant::now().into_std()),
            state: Mutex::new(State {
                lengths: HashMap::new(),
                usual_time: guess,
                usual_cpu_time: guess,
                pressure: Pressure::Idle,
            }),
        })
    }

    /// Waits for a turn, or is refused with a time after which to ask again.
    pub(crate) async fn admit(self: &Arc<Self>, line: Line<P>) -> Result<Ticket<P>, NodeError> {
        let longest_wait = if line.is_patient { LONG_WAIT } else { SHORT_WAIT };
        // About half of the line will have been served by then.
        let refusal = NodeError::Overloaded { retry_ms: (longest_wait / 2).as_millis() as u32 };
        let mut ticket = self.join(line, longest_wait).ok_or(refusal)?;
        let wait = async {
            let turn = self.turns.turn(line).await.ok()?;
            sleep(self.share.wait(Instant::now().into_std())).await;
            Some(turn)
        };
        let turn = timeout(longest_wait + OVERRUN, wait).await;
        ticket.turn = Some(turn.ok().flatten().ok_or(refusal)?);
        Ok(ticket)
    }

    fn join(self: &Arc<Self>, line: Line<P>, longest_wait: Duration) -> Option<Ticket<P>> {
        let mut state = lock(&self.state);
        let own = state.lengths.get(&line).copied().unwrap_or(0);
        if own > 0 && self.forecast(&state, own) > longest_wait {
            return None;
        }
        state.lengths.insert(line, own + 1);
        Some(Ticket { queue: self.clone(), line, turn: None })
    }

    /// How long a decode would wait behind so many in its own line.
    fn forecast(&self, state: &State<P>, own: u32) -> Duration {
        let ahead: u32 = state.lengths.values().map(|&length| length.min(own + 1)).sum();
        let owed = self.share.paid_until().saturating_duration_since(Instant::now().into_std());
        let charge = state.usual_cpu_time * ahead * state.pressure.parts();
        let for_the_share = (owed + charge.div_f64(self.cores.get())).saturating_sub(BURST);
        for_the_share.max(state.usual_time * ahead / self.threads)
    }
}

impl<P: Copy + Eq + Hash> Ticket<P> {
    /// Ends the turn of a decode that took this long.
    pub(crate) fn finish(self, time: Duration, cpu_time: Duration, pressure: Pressure) {
        let charge = (cpu_time * pressure.parts()).as_secs_f64();
        self.queue.share.charge(charge, Instant::now().into_std());
        let smooth = |usual: Duration, took| {
            (usual * (SMOOTHING_DECODES - 1) + LONG_WAIT.min(took)) / SMOOTHING_DECODES
        };
        let mut state = lock(&self.queue.state);
        state.usual_time = smooth(state.usual_time, time);
        state.usual_cpu_time = smooth(state.usual_cpu_time, cpu_time);
        state.pressure = pressure;
    }
}

impl<P: Copy + Eq + Hash> Drop for Ticket<P> {
    fn drop(&mut self) {
        let lengths = &mut lock(&self.queue.state).lengths;
        lengths.entry(self.line).and_modify(|length| *length -= 1);
        lengths.retain(|_, length| *length > 0);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    const DECODE: Duration = Duration::from_millis(250);
    const MINUTE: Duration = Duration::from_secs(60);

    /// It has four threads, and expects about [`DECODE`].
    fn queue() -> Arc<DecodeQueue<char>> {
        DecodeQueue::new(8.0.try_into().unwrap(), 32 << 20)
    }

    /// Offers decodes at an even rate for a minute, and returns the waits of the served and the refused.
    async fn offer(
        queue: &Arc<DecodeQueue<char>>,
        (party, is_patient): (char, bool),
        per_s: u32,
        pressure: Pressure,
    ) -> (Vec<Duration>, Vec<Duration>) {
        let read = async |number| {
            sleep(MINUTE * number / (60 * per_s)).await;
            let asked = Instant::now();
            let ticket = queue.admit(Line { party, is_patient }).await;
            let waited = asked.elapsed();
            let ticket = ticket.map_err(|_| waited)?;
            sleep(DECODE).await;
            ticket.finish(DECODE, DECODE, pressure);
            Ok::<_, Duration>(waited)
        };
        itertools::Itertools::partition_result(
            join_all((0..60 * per_s).map(read)).await.into_iter(),
        )
    }

    #[tokio::test(start_paused = true)]
    async fn overload_is_refused_at_once_and_the_rest_is_served_soon_at_full_speed() {
        let (served, refused) = offer(&queue(), ('a', false), 80, Pressure::Sealing).await;
        assert!((16 * 60..17 * 60).contains(&served.len()), "{}", served.len());
        assert!(served.iter().all(|wait| *wait <= SHORT_WAIT + DECODE));
        assert!(refused.iter().all(Duration::is_zero));
    }

    #[tokio::test(start_paused = true)]
    async fn decodes_get_an_eighth_of_the_cores_while_pads_are_short_and_none_waits_long() {
        for is_patient in [false, true] {
            let (served, refused) =
                offer(&queue(), ('a', is_patient), 80, Pressure::ShortOfPads).await;
            let cores = (DECODE * served.len() as u32).div_duration_f64(MINUTE);
            assert!((1.0..1.3).contains(&cores), "{cores}");
            let longest = if is_patient { LONG_WAIT } else { SHORT_WAIT } + OVERRUN;
            assert!(served.iter().chain(&refused).all(|wait| *wait <= longest));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_costs_neither_another_party_nor_its_own_other_line_a_refusal() {
        let queue = queue();
        let [flood, other, own] = [(('a', true), 80), (('b', false), 2), (('a', false), 2)]
            .map(|(line, per_s)| offer(&queue, line, per_s, Pressure::Sealing));
        let (_, other, own) = tokio::join!(flood, other, own);
        for (served, refused) in [other, own] {
            assert!(refused.is_empty() && served.iter().all(|wait| *wait <= 2 * DECODE));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_decode_whose_forecast_was_wrong_is_refused_before_its_reader_gives_up() {
        let (queue, line) = (queue(), Line { party: 'a', is_patient: true });
        let _stuck = join_all([(); 4].map(|()| queue.admit(line))).await;
        let refusal = timeout(Duration::from_secs(14), queue.admit(line)).await.unwrap();
        assert!(matches!(refusal, Err(NodeError::Overloaded { .. })));
        assert_eq!(lock(&queue.state).lengths[&line], 4);
    }
}
