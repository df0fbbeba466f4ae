//! When files are renewed and what that costs. This is arithmetic alone: `store::renewal` acts on it.
//!
//! An upload pays for one term. A quarter of a term before a file's paid time runs out, its tenant is
//! charged for half a term more. A file that cannot be paid for is kept for an eighth of a term
//! longer at the gateway's expense, which is its grace period. On `production` those are six
//! months, a year and three months.

use protocol::{Calendar, CreditLimit, Credits, Outlook, Profile, Window};

use crate::Rent;
use crate::lock::Lock;

/// Paid time is counted in days, of which a term has this many. Files that were saved together then
/// fall due together, and a bucket's dues add up to few rows.
const DAYS_IN_TERM: u32 = 730;

/// The lengths of time that govern renewals, in windows.
#[derive(Debug, Clone, Copy)]
pub struct Schedule {
    term: u32,
    day: u32,
    lead: u32,
    step: u32,
    grace: u32,
}

impl Schedule {
    pub fn of(profile: &Profile) -> Self {
        let term = profile.term_windows;
        let day = (term / DAYS_IN_TERM).max(1);
        let step = term.div_ceil(2).next_multiple_of(day);
        Self { term, day, lead: term / 4, step, grace: term.div_ceil(8) }
    }

    /// The window until which an upload pays for its file.
    pub fn first_paid(&self, now: Window) -> Window {
        self.end_of_day(now.after(self.term))
    }

    /// A file that a tombstone hid is paid for only until before this window, if that tombstone has
    /// ended by now. `None` if none can have.
    pub fn outlived_tombstone_before(&self, now: Window) -> Option<Window> {
        now.0.checked_sub(self.term + 1).map(|hidden| self.first_paid(Window(hidden)).after(1))
    }

    /// The price of one renewal, at the rate of an upload that costs `term_price`.
    pub fn price(&self, term_price: Credits) -> Credits {
        let price = (u128::from(term_price.0) * u128::from(self.step)).div_ceil(self.term.into());
        Credits(price.try_into().unwrap_or(u64::MAX))
    }

    /// Files that are paid for only until this window, or less, are due for renewal.
    pub fn due_by(&self, now: Window) -> Window {
        now.after(self.lead)
    }

    /// Files that are paid for only until this window should have been renewed long ago.
    pub fn overdue_by(&self, now: Window) -> Window {
        now.after(self.lead.div_ceil(2))
    }

    /// Whether a file that is paid for until this window shows that renewals are failing. With a very
    /// short term, one is overdue before the job has had its turn.
    pub fn is_neglected(&self, paid: Window, now: Window) -> bool {
        paid <= self.overdue_by(now) && paid.after(2) <= self.due_by(now)
    }

    /// When to look again at what is not overdue now, with time to spare before any of it ends.
    pub fn next_look(&self, now: Window) -> Window {
        now.after(self.lead / 8)
    }

    /// The window until which a renewal pays for a file. It covers the grace that the file has used.
    pub fn renewed(&self, paid: Window, now: Window) -> Window {
        self.owed_from(paid, now).after(self.step)
    }

    /// The window until which so many more renewals pay, if each is made in time.
    pub fn paid_after(&self, paid: Window, renewals: u64) -> Window {
        let more = self.step.saturating_mul(renewals.try_into().unwrap_or(u32::MAX));
        Window(paid.0.saturating_add(more))
    }

    /// The last window of the grace period of a file that is not renewed.
    pub fn grace_until(&self, paid: Window) -> Window {
        paid.after(self.grace)
    }

    /// Nothing is owed for time before this window. A file that has outlived its grace period did so
    /// on sectors that were renewed for others.
    pub fn forgiven_until(&self, now: Window) -> Window {
        self.end_of_day(Window(now.0.saturating_sub(self.grace)))
    }

    /// The first window of the period in which a renewal that pays until this window is counted.
    pub fn period_of(&self, paid: Window) -> Window {
        Window(paid.0 - paid.0 % (self.term / 16).max(1))
    }

    /// The entry of a renewal may have ended by now only if its period begins no later than this.
    pub fn periods_ended(&self, now: Window) -> Option<Window> {
        now.0.checked_sub(self.term - self.lead - self.step).map(Window)
    }

    /// The credit that keeps every file for one renewal's length from now. Uploads cannot spend it.
    pub fn reserve(&self, dues: &[(Window, Credits)], now: Window) -> Credits {
        Credits(self.cost_to_outlast(dues, now, now.after(self.step)))
    }

    /// The price of the renewals that a lock still needs, which is never nothing while it needs any.
    /// A legal hold has no date, so it always needs the next one.
    pub fn lock_price(&self, lock: &Lock, rent: Rent) -> Credits {
        let unpaid = self.paid_to_outlast(lock).0.saturating_sub(rent.paid.0);
        let renewals = unpaid.div_ceil(self.step).max(lock.legal_hold.into());
        let price = rent.renewal_price.0.max(1).saturating_mul(renewals.into());
        // No tenant has this much, and sums of it do not overflow.
        Credits(price.min(Credits::MAX_SUPPLY.0 + 1))
    }

    /// The paid time that keeps a version until its retention's date. An upload's is rounded up to a
    /// day, which its sectors need not last.
    pub fn paid_to_outlast(&self, lock: &Lock) -> Window {
        Window(lock.last_window.0.saturating_add(self.day - 1))
    }

    /// How far a balance goes. `dues` has the price of renewing the files that are paid for until
    /// each window.
    pub fn outlook(
        &self,
        dues: &[(Window, Credits)],
        balance: Credits,
        now: Window,
        calendar: &Calendar,
    ) -> Outlook {
        let reserve = self.reserve(dues, now);
        let renewal_price = Credits(dues.iter().map(|due| due.1.0).fold(0, u64::saturating_add));
        let limit = (renewal_price > Credits::ZERO).then(|| {
            let last = first_where(|window| self.cost_to_outlast(dues, now, window) > balance.0);
            CreditLimit {
                lasts_until: calendar.end_of(last),
                grace_until: calendar.end_of(self.grace_until(last)),
                shortfall: Credits(reserve.0.saturating_sub(balance.0)),
            }
        });
        let renewal_ms = calendar.end_of(now.after(self.step)).0 - calendar.end_of(now).0;
        let earliest = dues.iter().map(|due| due.0).min().filter(|_| reserve <= balance);
        let overdue =
            earliest.filter(|paid| self.is_neglected(*paid, now)).map(|paid| calendar.end_of(paid));
        Outlook { renewal_price, renewal_s: renewal_ms / 1000, reserve, limit, overdue }
    }

    fn cost_to_outlast(&self, dues: &[(Window, Credits)], now: Window, window: Window) -> u64 {
        let each = dues.iter().filter_map(|&(paid, price)| {
            let unpaid = window.0.checked_sub(self.owed_from(paid, now).0)?;
            Some(price.0.saturating_mul(u64::from(unpaid / self.step) + 1))
        });
        each.fold(0, u64::saturating_add)
    }

    fn owed_from(&self, paid: Window, now: Window) -> Window {
        paid.max(self.forgiven_until(now))
    }

    fn end_of_day(&self, window: Window) -> Window {
        Window(window.0.checked_next_multiple_of(self.day).unwrap_or(u32::MAX))
    }
}

/// The first window of which something holds that then holds of all later ones, or else the last.
fn first_where(holds: impl Fn(Window) -> bool) -> Window {
    let (mut low, mut high) = (0, u32::MAX);
    while low < high {
        let middle = low.midpoint(high);
        if holds(Window(middle)) {
            high = middle;
        } else {
            low = middle + 1;
        }
    }
    Window(low)
}

#[cfg(test)]
mod tests {
    use protocol::UnixTime;

    use super::*;

    const DAY_MS: u64 = 24 * 3600 * 1000;

    fn day(number: u32) -> Window {
        Window(number * 48)
    }

    /// The days on which the credit and the grace period end, and the shortfall, as seen on `today`.
    fn limit(dues: &[(u32, u64)], balance: u64, today: u32) -> Option<(u64, u64, u64)> {
        let profile = Profile::production();
        let calendar = Calendar::new(&profile, Window(0), UnixTime(0));
        let dues = Vec::from_iter(dues.iter().map(|&(paid, price)| (day(paid), Credits(price))));
        let outlook =
            Schedule::of(&profile).outlook(&dues, Credits(balance), day(today), &calendar);
        let limit = outlook.limit?;
        Some((limit.lasts_until.0 / DAY_MS, limit.grace_until.0 / DAY_MS, limit.shortfall.0))
    }

    #[test]
    fn a_balance_lasts_until_the_first_renewal_that_it_does_not_cover() {
        let dues = [(400, 10), (730, 100)];
        assert_eq!(limit(&[], 5, 0), None);
        assert_eq!(limit(&dues, 9, 0), Some((400, 491, 0)));
        assert_eq!(limit(&dues, 10, 0), Some((730, 821, 0)));
        assert_eq!(limit(&dues, 110, 0), Some((765, 856, 0)));
        assert_eq!(limit(&dues, 1100, 0), Some((400 + 3650, 491 + 3650, 0)));
    }

    #[test]
    fn a_tenant_is_warned_a_year_before_its_credit_runs_out() {
        assert_eq!(limit(&[(730, 100)], 60, 364), Some((730, 821, 0)));
        assert_eq!(limit(&[(730, 100)], 60, 365), Some((730, 821, 40)));
        assert_eq!(limit(&[(730, 100)], 100, 365), Some((1095, 1186, 0)));
    }

    /// A rebuild forgets a renewal once the entry that recorded it has ended. By then it must make no
    /// difference to the next charge.
    #[test]
    fn the_record_of_a_renewal_outlasts_what_it_paid_for() {
        for term_windows in (5..3000).chain([35_040, 1_051_200]) {
            let schedule = Schedule::of(&Profile { term_windows, ..Profile::production() });
            let now = Window(7 * term_windows);
            let paid = schedule.renewed(schedule.due_by(now), now);
            assert!(paid <= schedule.forgiven_until(now.after(term_windows + 1)), "{term_windows}");
            let ended = schedule.periods_ended(now.after(term_windows));
            assert!(Some(schedule.period_of(paid)) <= ended, "{term_windows}");
            assert!(schedule.renewed(Window(0), now) > schedule.due_by(now), "{term_windows}");
        }
    }
}
