//! One read, put to one holder after another until one of them serves it.
//!
//! Another holder is asked when none is sending. A reply that is arriving is not asked for again,
//! since on a full link that would only slow it. But a node that dribbles looks just like a full
//! link, so a reply that is far from its end is now and then tried against another holder's. As
//! soon as both are arriving, the one that would end later is set aside.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Mutex;
use std::task::Poll;
use std::time::Duration;

use daemon::lock;
use futures::{Stream, StreamExt};
use net::Progress;
use protocol::{Peer, ReplicaId};
use tokio::time::{Instant, sleep_until};

use super::ONE_ROUND_TRIP_BYTES;
use super::link::Link;
use super::race::Miss;
use super::reputation::Errand;

const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// A reply that has begun has stalled once nothing has come for this long.
const STALL: Duration = Duration::from_secs(3);
/// How long two replies arrive side by side before they are compared.
const TRIAL: Duration = Duration::from_secs(1);
/// A reply that should be whole within this time is left alone.
const NEARLY_WHOLE: Duration = Duration::from_secs(10);
/// How many times sooner a reply must end than one that has got further, to win a trial.
const CLEAR_GAIN: u32 = 2;
/// There a rival looks several times quicker merely because it has a connection to itself.
const CLEAR_GAIN_ON_A_SLOW_LINK: u32 = 8;
const FIRST_TRIAL_PAUSE: Duration = Duration::from_secs(3);
const LONGEST_TRIAL_PAUSE: Duration = Duration::from_secs(30);
/// A holder that failed is asked again if a reply is still arriving this much later.
const RETRY_PAUSE: Duration = Duration::from_secs(20);

/// A node, and the replica that it is asked for.
pub(super) type Holder = (Peer, ReplicaId);

pub(super) struct Heat<'a, F> {
    link: &'a Mutex<Link>,
    errand: Errand<'a>,
    /// How long a holder may be silent before the next is asked as well.
    hedge_after: Duration,
    running: Vec<Attempt<F>>,
    /// Holders that lost a trial. They are asked again if the winner lets us down.
    set_aside: VecDeque<Holder>,
    failed: Vec<(Holder, Instant)>,
    /// Every holder that has been asked, in order.
    pub(super) asked: Vec<Holder>,
    last_asked: Instant,
    trial_pause: Duration,
}

struct Attempt<F> {
    holder: Holder,
    call: Pin<Box<F>>,
    progress: Progress,
    /// About how long the reply is.
    size_bytes: usize,
    asked_at: Instant,
    /// What had arrived at the last look, and when that was.
    seen: (usize, Instant),
    last_moved: Option<Instant>,
    /// Smoothed over the last few looks.
    bytes_per_s: f64,
}

impl<'a, T, F: Future<Output = Result<T, Miss>>> Heat<'a, F> {
    pub(super) fn new(link: &'a Mutex<Link>, errand: Errand<'a>, hedge_after: Duration) -> Self {
        // On a full link, even a reply's first bytes wait behind those of others.
        let queue = lock(link).time_for(errand.left_bytes(), Instant::now()).min(STALL);
        Self {
            link,
            errand,
            hedge_after: hedge_after.max(queue),
            running: Vec::new(),
            set_aside: VecDeque::new(),
            failed: Vec::new(),
            asked: Vec::new(),
            last_asked: Instant::now(),
            trial_pause: FIRST_TRIAL_PAUSE,
        }
    }

    /// The first success and who gave it, or else the last failure, if anyone was asked.
    /// `holders` is polled only while another is wanted. `allows_hedge` is told how long the last
    /// of them has been silent.
    pub(super) async fn run(
        &mut self,
        mut holders: impl Stream<Item = Holder> + Unpin,
        attempt: impl Fn(Holder, Progress) -> F,
        allows_hedge: impl Fn(Duration) -> bool,
    ) -> Result<(Holder, T), Option<Miss>> {
        let (mut wants_another, mut is_exhausted) = (true, false);
        let mut missed: Option<Miss> = None;
        let mut next_look = Instant::now() + LOOK_INTERVAL;
        loop {
            // One that is known to send is the better stand-in, and a new one the better rival.
            let prefers_known = is_exhausted || self.soonest_end().is_none();
            let holder = match self.set_aside.pop_front_if(|_| wants_another && prefers_known) {
                Some(holder) => Some(holder),
                None if is_exhausted && self.running.is_empty() => return Err(missed),
                None => tokio::select! {
                    biased;
                    (holder, outcome) = first_to_end(&mut self.running) => {
                        match outcome {
                            Ok(won) => return Ok((holder, won)),
                            Err(miss) => missed = Some(miss.after(missed)),
                        }
                        self.failed.push((holder, Instant::now()));
                        wants_another |= self.soonest_end().is_none();
                        None
                    }
                    holder = holders.next(), if wants_another && !is_exhausted => {
                        is_exhausted = holder.is_none();
                        holder.filter(|new| self.running.iter().all(|it| it.holder != *new))
                    }
                    () = sleep_until(next_look) => {
                        next_look = Instant::now() + LOOK_INTERVAL.min(self.hedge_after);
                        // A wish that nobody was left to meet must not bring a trial's loser back.
                        wants_another &= !is_exhausted;
                        self.look();
                        let has_another = !is_exhausted || !self.set_aside.is_empty();
                        wants_another = wants_another || (has_another && self.is_late(&allows_hedge));
                        None
                    }
                },
            };
            if let Some(holder) = holder {
                self.ask(holder, &attempt);
                wants_another = false;
                next_look = self.last_asked + self.hedge_after.min(STALL);
            }
        }
    }

    fn ask(&mut self, holder: Holder, attempt: impl Fn(Holder, Progress) -> F) {
        let progress = Progress::default();
        self.last_asked = Instant::now();
        self.asked.push(holder.clone());
        if let Some(prefix) = self.errand.prefix {
            prefix.follow(holder.clone(), progress.clone());
        }
        self.running.push(Attempt {
            call: Box::pin(attempt(holder.clone(), progress.clone())),
            holder,
            progress,
            size_bytes: self.errand.left_bytes(),
            asked_at: self.last_asked,
            seen: (0, self.last_asked),
            last_moved: None,
            bytes_per_s: 0.0,
        });
    }

    /// Measures each reply, and ends a trial that has lasted long enough.
    fn look(&mut self) {
        self.running.iter_mut().for_each(Attempt::measure);
        if self.soonest_end().is_some() {
            let rested = self.failed.extract_if(.., |(_, at)| at.elapsed() >= RETRY_PAUSE);
            self.set_aside.extend(rested.map(|(holder, _)| holder));
        }
        let is_slow = lock(self.link).is_slow(Instant::now());
        let on_trial = |attempt: &Attempt<F>| match attempt.progress.reply_began()?.elapsed() {
            // Frames are seconds apart, so a pause means nothing, and only an average does.
            lasted if is_slow => (lasted >= STALL).then(|| attempt.mean_time_left()),
            lasted => attempt.time_left().filter(|_| lasted >= TRIAL),
        };
        let Some(soonest) = self.running.iter().filter_map(on_trial).min() else { return };
        // Rates on a shared link swing, so what has arrived is given up only for a clear gain.
        let latest = soonest * if is_slow { CLEAR_GAIN_ON_A_SLOW_LINK } else { CLEAR_GAIN };
        let contenders =
            self.running.iter().filter(|it| on_trial(it).is_some_and(|it| it <= latest));
        let winner = contenders
            .min_by_key(|it| it.size_bytes.saturating_sub(it.seen.0))
            .map(|it| it.holder.clone());
        let loses =
            |it: &mut Attempt<F>| on_trial(it).is_some() && winner.as_ref() != Some(&it.holder);
        self.set_aside.extend(self.running.extract_if(.., loses).map(|attempt| attempt.holder));
    }

    fn is_late(&mut self, allows_hedge: impl Fn(Duration) -> bool) -> bool {
        let waited = self.last_asked.elapsed();
        let link_allows = || {
            self.errand.size_bytes <= ONE_ROUND_TRIP_BYTES
                || lock(self.link).allows_another(waited, Instant::now())
        };
        let Some(left) = self.soonest_end() else {
            return waited >= self.hedge_after && link_allows() && allows_hedge(waited);
        };
        let is_due = left > NEARLY_WHOLE && waited >= self.trial_pause && link_allows();
        if is_due {
            self.trial_pause = (self.trial_pause * 2).min(LONGEST_TRIAL_PAUSE);
        }
        is_due
    }

    /// How long the best of the replies that are arriving still needs.
    fn soonest_end(&self) -> Option<Duration> {
        self.running.iter().filter_map(Attempt::time_left).min()
    }
}

impl<F> Attempt<F> {
    fn measure(&mut self) {
        let Some(began) = self.progress.reply_began() else { return };
        let (now, received_bytes) = (Instant::now(), self.progress.received_bytes());
        let (seen_bytes, seen_at) = std::mem::replace(&mut self.seen, (received_bytes, now));
        let elapsed = (now - seen_at.max(began)).max(Duration::from_millis(1));
        let rate = (received_bytes - seen_bytes) as f64 / elapsed.as_secs_f64();
        // Each look counts for as long as it lasted, so that short ones add no noise.
        let weight = elapsed.div_duration_f64((now - began).min(TRIAL).max(elapsed));
        self.bytes_per_s += (rate - self.bytes_per_s) * weight;
        if received_bytes > seen_bytes {
            self.last_moved = Some(now);
        }
    }

    /// `None` unless its reply is arriving.
    fn time_left(&self) -> Option<Duration> {
        self.last_moved.filter(|at| at.elapsed() < STALL)?;
        Some(self.time_left_at(self.bytes_per_s))
    }

    /// The same at its mean rate since it was asked for, whether or not it has paused.
    fn mean_time_left(&self) -> Duration {
        self.time_left_at(self.seen.0 as f64 / self.asked_at.elapsed().as_secs_f64())
    }

    fn time_left_at(&self, bytes_per_s: f64) -> Duration {
        // What comes after the plaintext is short, but a node could dribble that too.
        let left_bytes = self.size_bytes.saturating_sub(self.seen.0).max(1 << 10) as f64;
        Duration::from_secs_f64(left_bytes / bytes_per_s.max(1.0))
    }
}

/// Takes out the first call to end. With none running it waits for ever.
async fn first_to_end<F: Future>(running: &mut Vec<Attempt<F>>) -> (Holder, F::Output) {
    poll_fn(|context| {
        for index in 0..running.len() {
            if let Poll::Ready(outcome) = running[index].call.as_mut().poll(context) {
                return Poll::Ready((running.remove(index).holder, outcome));
            }
        }
        Poll::Pending
    })
    .await
}
