//! Admission by itself, on virtual time, in front of a network that saves files at a given rate.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use archive::admission::{Admission, Decision, MAX_WAIT_FOR_REFUSAL, Put, Reason, Ticket};

const MB: u64 = 1_000_000;
const STEP: Duration = Duration::from_millis(10);
const HEAVY: &str = "heavy";
const LIGHT: &str = "light";

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn put(tenant: &str, name_hash: u64, size_bytes: u64) -> Put<'_> {
    Put { tenant, limited_key: None, name_hash, size_bytes, is_repeat: false }
}

struct Gateway {
    admission: Admission,
    now: Duration,
    next_name: u64,
    /// When each open put arrived.
    open: HashMap<Ticket, Duration>,
    inside: VecDeque<Ticket>,
    /// How many files the network could have saved by now, and has not.
    credit: f64,
    saved: Vec<Duration>,
    refused: Vec<(Duration, Reason)>,
}

impl Gateway {
    fn new() -> Self {
        let (now, next_name, open, inside, credit, saved, refused) = Default::default();
        let admission = Admission::new(1 << 30);
        Self { admission, now, next_name, open, inside, credit, saved, refused }
    }

    /// Returns the decision on it, if there is one at once.
    fn add(&mut self, put: Put) -> Option<Decision> {
        let ticket = self.admission.add_put(put, self.now);
        self.open.insert(ticket, self.now);
        self.poll().into_iter().find_map(|it| (it.0 == ticket).then_some(it.1))
    }

    fn add_new(&mut self, tenant: &str, size_bytes: u64) -> Option<Decision> {
        self.next_name += 1;
        self.add(put(tenant, self.next_name, size_bytes))
    }

    fn poll(&mut self) -> Vec<(Ticket, Decision)> {
        let decisions = self.admission.poll(self.now);
        for &(ticket, decision) in &decisions {
            if let Decision::Refuse(reason) = decision {
                self.refused.push((self.now - self.open.remove(&ticket).unwrap(), reason));
            } else {
                self.admission.note_whole(ticket);
                self.inside.push_back(ticket);
            }
        }
        decisions
    }

    /// For a while, the network saves so many files a second. `offer` says from the step and the number
    /// of open puts how many of 1 MB arrive.
    fn run(
        &mut self,
        lasts_s: u64,
        per_s: f64,
        is_short_of_pads: bool,
        offer: impl Fn(u64, usize) -> usize,
    ) {
        for step in 0..lasts_s * 100 {
            self.now += STEP;
            if is_short_of_pads {
                self.admission.note_short_of_pads(self.now);
            }
            self.credit = self.credit.min(1.0) + per_s * STEP.as_secs_f64();
            while self.credit >= 1.0
                && let Some(ticket) = self.inside.pop_front()
            {
                self.credit -= 1.0;
                self.saved.push(self.now - self.open.remove(&ticket).unwrap());
                self.admission.leave(ticket, true, self.now);
            }
            self.poll();
            (0..offer(step, self.open.len())).for_each(|_| _ = self.add_new(HEAVY, MB));
        }
    }

    fn overloaded() -> Self {
        let mut gateway = Self::new();
        gateway.run(30, 100.0, true, |_, _| 3);
        gateway
    }
}

#[test]
fn a_tenant_that_offers_three_times_the_capacity_is_soon_refused_the_excess_and_no_other_is() {
    for (per_s, each_steps, longest) in [(100, 1, seconds(8)), (1, 100, seconds(30))] {
        let mut gateway = Gateway::new();
        gateway.run(120, per_s as f64, true, |step, _| if step % each_steps == 0 { 3 } else { 0 });
        let Gateway { saved, refused, .. } = &gateway;
        assert!(saved.len() >= 118 * per_s && refused.len() >= 200 * per_s);
        assert!(saved.iter().all(|took| *took <= longest), "{:?}", saved.iter().max());
        assert!(refused.iter().all(|it| it.0 <= MAX_WAIT_FOR_REFUSAL && it.1 == Reason::Pads));
        assert_eq!(refused.last().unwrap().0, Duration::ZERO);
        assert!((0..10).all(|_| gateway.add_new(LIGHT, MB) == Some(Decision::Go(None))));
    }
}

#[test]
fn neither_a_burst_nor_a_client_with_a_fixed_number_of_uploads_is_refused() {
    let refusals = |offer: fn(u64, usize) -> usize| {
        let mut gateway = Gateway::new();
        gateway.run(120, 1.0, true, offer);
        assert!(gateway.saved.len() >= 118);
        gateway.refused.len()
    };
    assert_eq!(refusals(|step, _| if step < 500 { 2 } else { 0 }), 0);
    assert_eq!(refusals(|_, open| 50 - open), 0);
    assert_eq!(refusals(|_, open| 2048 - open), 0);
    // Another such client starts every twenty seconds.
    assert_eq!(refusals(|step, open| 20 * (1 + step as usize / 2000) - open), 0);
}

#[test]
fn an_outage_of_ten_seconds_only_delays_a_real_day_and_so_does_a_wait_for_the_first_pads() {
    for (before_s, is_short_of_pads) in [(10, false), (0, true)] {
        let mut gateway = Gateway::new();
        gateway.run(before_s, 150.0, false, |_, _| 1);
        gateway.run(10, 0.0, is_short_of_pads, |_, _| 1);
        gateway.run(30, 150.0, false, |_, _| 1);
        assert_eq!((gateway.refused.len(), gateway.open.len()), (0, 1));
    }
}

#[test]
fn a_surge_that_runs_short_of_pads_waits() {
    let mut gateway = Gateway::new();
    gateway.run(10, 150.0, false, |_, _| 1);
    gateway.run(12, 150.0, true, |_, _| 2);
    gateway.run(20, 150.0, true, |_, _| 1);
    assert_eq!((gateway.refused.len(), gateway.open.len()), (0, 1));
}

#[test]
fn an_overload_that_leaves_pads_to_spare_is_refused_too() {
    let mut gateway = Gateway::new();
    gateway.run(60, 100.0, false, |_, _| 3);
    let is_prompt = |it: &(_, _)| it.0 <= MAX_WAIT_FOR_REFUSAL && it.1 == Reason::Receipts;
    assert!(gateway.refused.iter().all(is_prompt) && gateway.saved.len() >= 5900);
    let Gateway { saved, .. } = &gateway;
    assert!(saved.iter().all(|took| *took <= seconds(8)), "{:?}", saved.iter().max());
    assert!(saved.last() <= Some(&Duration::from_millis(2200)));
}

#[test]
fn a_retry_waits_a_repeat_goes_in_and_all_is_forgiven_after_the_overload() {
    let mut gateway = Gateway::overloaded();
    let refused = Some(Decision::Refuse(Reason::Pads));
    assert_eq!([0, 0].map(|name| gateway.add(put(HEAVY, name, MB))), [refused, None]);
    let repeat = Put { is_repeat: true, ..put(HEAVY, u64::MAX, MB) };
    assert_eq!(gateway.add(repeat), Some(Decision::Go(None)));
    gateway.run(31, 100.0, true, |_, _| 0);
    assert!((0..1000).all(|_| gateway.add_new(HEAVY, MB) != refused));
}

#[test]
fn a_put_behind_a_long_line_gets_in_while_its_client_is_still_there() {
    let mut gateway = Gateway::new();
    gateway.run(1, 1.0, true, |_, open| 256 - open);
    assert_eq!(gateway.add_new(HEAVY, MB), None);
    gateway.run(18, 1.0, true, |_, _| 0);
    assert!(gateway.inside.len() <= 17);
    gateway.run(3, 1.0, true, |_, _| 0);
    assert_eq!((gateway.inside.len(), gateway.refused.len()), (gateway.open.len(), 0));
}

#[test]
fn a_tenant_s_small_files_do_not_wait_behind_its_large_ones() {
    let mut gateway = Gateway::new();
    gateway.admission.note_short_of_pads(Duration::ZERO);
    while gateway.add_new(HEAVY, 8 * MB).is_some() {}
    assert_eq!(gateway.add_new(HEAVY, 1000), Some(Decision::Go(None)));
}

#[test]
fn many_heavy_tenants_leave_memory_for_a_newcomer() {
    let mut gateway = Gateway::new();
    for tenant in ["a", "b", "c"] {
        while gateway.add_new(tenant, MB).is_some() {}
    }
    assert!(gateway.inside.len() as u64 * MB < 512 << 20);
    assert!((0..30).all(|_| gateway.add_new(LIGHT, MB).is_some()));
}

#[test]
fn bodies_that_stall_fill_no_window_and_a_client_that_gives_up_leaves_the_line() {
    let mut admission = Admission::new(1 << 30);
    let tickets =
        Vec::from_iter((0..30).map(|it| admission.add_put(put(HEAVY, it, 1 << 30), STEP)));
    assert_eq!(admission.poll(STEP).len(), 16);
    admission.leave(tickets[29], false, STEP);
    assert_eq!(admission.poll(seconds(6)).len(), 13);
    assert!(!admission.is_crowded());
}

#[test]
fn a_limited_key_s_puts_shut_out_neither_its_owner_nor_other_keys_whose_number_gains_little() {
    let mut gateway = Gateway::new();
    let mut goes = |key: Option<usize>| {
        let key = key.map(|it| it.to_string());
        let put = Put { limited_key: key.as_deref(), ..put(HEAVY, 0, 100) };
        gateway.add(put) == Some(Decision::Go(None))
    };
    assert_eq!((0..6000).filter(|_| goes(Some(0))).count(), 5120);
    assert!(goes(None));
    assert_eq!((1..1000).filter(|key| goes(Some(*key))).count(), 256);
    assert!(gateway.refused.iter().all(|it| *it == (Duration::ZERO, Reason::OpenPuts)));
}

#[test]
fn a_flood_is_slowed_only_on_a_busy_gateway_that_another_tenant_is_using() {
    let let_in_within_a_second = |other_called_s: u64, lag_ms| {
        let mut gateway = Gateway::new();
        gateway.admission.note_request(LIGHT, seconds(other_called_s));
        gateway.admission.note_request(HEAVY, seconds(10));
        gateway.admission.note_lag(Duration::from_millis(lag_ms));
        gateway.now = seconds(10);
        (0..2000).for_each(|_| _ = gateway.add_new(HEAVY, 1000));
        gateway.run(1, 0.0, false, |_, _| 0);
        gateway.inside.len()
    };
    assert_eq!([(0, 1), (10, 0)].map(|it| let_in_within_a_second(it.0, it.1)), [2000; 2]);
    assert!((375..=385).contains(&let_in_within_a_second(10, 1)));
    assert!((300..=310).contains(&let_in_within_a_second(10, 10)));
}

#[test]
fn parts_wait_in_order_and_two_of_any_size_fit() {
    for (size_bytes, fit) in [(8 << 20, 86), (5 << 30, 2)] {
        let (mut admission, now) = (Admission::new(1 << 30), Duration::ZERO);
        admission.note_short_of_pads(now);
        let parts = Vec::from_iter((0..6000).map(|_| admission.add_part(HEAVY, size_bytes, now)));
        assert_eq!(admission.poll(now).len(), fit);
        admission.leave(parts[0], true, now);
        assert_eq!(admission.poll(now), [(parts[fit], Decision::Go(Some(Reason::Pads)))]);
    }
}
