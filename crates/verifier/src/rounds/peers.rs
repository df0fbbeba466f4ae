//! What pulses tell of the other verifiers: their shares, who is up, and whether we are level.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use protocol::calls::question::LeaseConfirmation;
use protocol::threshold::SignatureShare;
use protocol::{Committee, RoundId};

use super::{Beat, Pulse};

/// How long a peer's word that we are level holds, and so how old an answer of ours can be.
const LEVEL_FOR: Duration = LeaseConfirmation::CURRENT_FOR;
/// The silence after which others take over a verifier's inspections.
const DOWN_AFTER: Duration = Duration::from_secs(1);
/// The shares kept from one peer.
const MAX_SHARES: usize = 16_384;

pub(super) struct Peers {
    run: u64,
    origin: Instant,
    own_seat: usize,
    one_honest: usize,
    quorum: usize,
    seats: Vec<Seat>,
    level_until: Option<Instant>,
    /// Until when 2f+1 verifiers vouch for that.
    confirmed_until: Option<Instant>,
}

#[derive(Default, Clone)]
struct Seat {
    beat: Option<Beat>,
    heard_at: Option<Instant>,
    /// A height that it had after this time, and that we have yet to reach.
    ahead: Option<(Instant, u64)>,
    /// We have reached a height that it had after this time.
    level_at: Option<Instant>,
    shares: BTreeMap<RoundId, Received>,
}

/// A peer's share, as it first came.
#[derive(Clone, Copy)]
pub(super) struct Received {
    pub(super) share: SignatureShare,
    /// By the peer's word, nobody had seen the share at this time.
    pub(super) unseen_at: Option<Instant>,
}

impl Peers {
    pub(super) fn new(committee: &Committee, own_seat: usize, run: u64, now: Instant) -> Self {
        Self {
            run,
            origin: now,
            own_seat,
            one_honest: committee.one_honest(),
            quorum: committee.quorum(),
            seats: vec![Seat::default(); committee.verifiers.len()],
            level_until: None,
            confirmed_until: None,
        }
    }

    pub(super) fn others(&self) -> impl Iterator<Item = usize> + use<> {
        let own_seat = self.own_seat;
        (0..self.seats.len()).filter(move |&seat| seat != own_seat)
    }

    pub(super) fn beat(&self, now: Instant) -> Beat {
        Beat { run: self.run, micros: now.duration_since(self.origin).as_micros() as u64 }
    }

    /// The latest beat from each seat.
    pub(super) fn echoes(&self) -> Vec<Option<Beat>> {
        self.seats.iter().map(|seat| seat.beat).collect()
    }

    /// When we sent the beat that a peer echoes, if we did.
    pub(super) fn time_of(&self, echo: Option<Beat>, now: Instant) -> Option<Instant> {
        time_of(echo, self.beat(now), self.origin)
    }

    pub(super) fn handle_pulse(&mut self, now: Instant, from: usize, pulse: &Pulse) {
        let (current, origin) = (self.beat(now), self.origin);
        let time_of = |echo| time_of(echo, current, origin);
        let Some(seat) = self.seats.get_mut(from).filter(|_| from != self.own_seat) else { return };
        seat.heard_at = Some(now);
        if seat.beat.is_none_or(|old| old.run != pulse.beat.run || old.micros < pulse.beat.micros) {
            seat.beat = Some(pulse.beat);
        }
        if seat.ahead.is_none_or(|(at, height)| at + LEVEL_FOR < now || pulse.height < height) {
            seat.ahead = time_of(pulse.echo).map(|at| (at, pulse.height));
        }
        for release in pulse.releases.iter().take(Pulse::MAX_RELEASES) {
            let received = Received { share: release.share, unseen_at: time_of(release.echo) };
            seat.shares.entry(release.round).or_insert(received);
            if seat.shares.len() > MAX_SHARES {
                seat.shares.pop_first();
            }
        }
    }

    pub(super) fn shares(&self, round: RoundId) -> impl Iterator<Item = &Received> {
        self.seats.iter().filter_map(move |seat| seat.shares.get(&round))
    }

    pub(super) fn keep_shares(&mut self, wanted: impl Fn(RoundId) -> bool) {
        self.seats.iter_mut().for_each(|seat| seat.shares.retain(|&round, _| wanted(round)));
    }

    /// Becoming level takes 2f+1 verifiers, ourselves included. Staying so takes only f+1, unless
    /// f+1 are ahead, so that a ledger that has halted can still be read.
    pub(super) fn review(&mut self, now: Instant, height: u64) {
        for seat in &mut self.seats {
            let reached = seat.ahead.take_if(|(_, theirs)| *theirs <= height);
            seat.level_at = seat.level_at.max(reached.map(|(at, _)| at));
        }
        let is_ahead = |seat: &&Seat| {
            within(seat.heard_at, DOWN_AFTER, now) && !within(seat.level_at, LEVEL_FOR, now)
        };
        let outrun = self.seats.iter().filter(is_ahead).count() >= self.one_honest;
        let needed = if self.is_level(now) && !outrun { self.one_honest } else { self.quorum };
        let vouched_until = |count| {
            let times = self.seats.iter().filter_map(|seat| seat.level_at).chain([now]);
            nth_latest(times, count).map(|at| at + LEVEL_FOR)
        };
        self.level_until = vouched_until(needed);
        self.confirmed_until = vouched_until(self.quorum);
    }

    pub(super) fn confirmed_until(&self) -> Option<Instant> {
        self.confirmed_until
    }

    pub(super) fn level_until(&self) -> Option<Instant> {
        self.level_until
    }

    pub(super) fn is_level(&self, now: Instant) -> bool {
        self.level_until.is_some_and(|until| now < until)
    }

    pub(super) fn down(&self, now: Instant) -> Vec<usize> {
        self.others().filter(|&seat| !within(self.seats[seat].heard_at, DOWN_AFTER, now)).collect()
    }
}

fn time_of(echo: Option<Beat>, current: Beat, origin: Instant) -> Option<Instant> {
    let ours = echo.filter(|beat| beat.run == current.run && beat.micros <= current.micros);
    ours.map(|beat| origin + Duration::from_micros(beat.micros))
}

fn within(time: Option<Instant>, span: Duration, now: Instant) -> bool {
    time.is_some_and(|time| now < time + span)
}

/// The latest time that `count` of these are at or after.
pub(super) fn nth_latest(times: impl Iterator<Item = Instant>, count: usize) -> Option<Instant> {
    let mut times: Vec<_> = times.collect();
    times.sort_unstable();
    times.get(times.len().checked_sub(count)?).copied()
}
