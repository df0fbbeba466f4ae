//! Stories in which a file could be left to end, or a hidden one could show again. Each outlasts the
//! files' first renewal, and the seed chooses which it is.

use std::fs;
use std::path::Path;

use catalogue::fixtures;
use ledger::Answers;
use protocol::calls::question::Locate;
use protocol::{Credits, Window};
use sim::founding;
use tenants::Tenants;

use crate::run::{KEYS, Pace, Run, new_folder};
use crate::{Millis, clients, host};

/// Its grace period is long enough for the key to change hands twice.
const TERM_WINDOWS: u32 = 64;
const AMPLE: Credits = Credits(1 << 50);

/// Gives what the run reached, or the promise that it broke.
pub(crate) fn run(seed: u64, is_traced: bool) -> Result<String, String> {
    let stories = [
        hold_as_grace_begins,
        doubt_and_renew,
        rebuild_among_duplicates,
        outlast_deletions,
        lose_a_sector,
    ];
    let folder = new_folder();
    let mut run = Run::new(folder.path(), TERM_WINDOWS, false);
    // The standby is on another machine, so it has a usage file of its own.
    let standby = &mut run.machines[1];
    let own = folder.path().join("standby");
    fs::create_dir(&own).expect("a writable folder");
    fs::copy(&standby.folders.tenants_file, own.join("tenants.toml")).expect("a writable folder");
    (standby.folders.tenants_file, standby.idle_until) = (own.join("tenants.toml"), Millis::MAX);
    run.history.borrow_mut().keeps_receipts = true;
    run.open(is_traced)?;

    stories[seed as usize % stories.len()](&mut run)?;
    run.idle_until(2 * TERM_WINDOWS);
    run.read_every_key()?;
    let history = run.history.borrow();
    let lasts = |id| run.network.ledger.answer(&Locate(id)).flatten().is_some();
    history.check_reads().and_then(|()| history.check_receipts(lasts))?;
    run.network.ledger.assert_invariants();
    Ok(history.to_string())
}

/// Credit and holds come while the ledger has yet to take the grace period's renewals.
fn hold_as_grace_begins(run: &mut Run) -> Result<(), String> {
    run.write_for(15_000);
    run.set_credit(false);
    run.idle_until(TERM_WINDOWS * 3 / 4 - 1);
    run.network.delays_renewals = true;
    run.until("a grace period", |run| run.network.has_delayed_renewals())?;
    run.set_credit(true);
    for key in 0..KEYS {
        run.request_of_all(|store, history| clients::hold(store, history, key));
    }
    run.go_on(2000, Pace::quiet(None));
    run.network.delays_renewals = false;
    run.write_for(3000);
    Ok(())
}

/// A standby doubts files in their grace period, and later reads that they were renewed.
fn doubt_and_renew(run: &mut Run) -> Result<(), String> {
    run.write_for(15_000);
    run.set_credit(false);
    run.idle_until(TERM_WINDOWS + 3);
    run.hand_over_to(1)?;
    run.set_credit(true);
    run.hand_over_to(0)?;
    run.go_on(10_000, Pace::quiet(None));
    run.hand_over_to(1)
}

/// The gateway cannot know which of a batch's lanes each receipt names.
fn rebuild_among_duplicates(run: &mut Run) -> Result<(), String> {
    run.network.lanes.misses = 0.5;
    run.write_for(40_000);
    run.network.lanes.misses = 0.0;
    run.go_on(30_000, Pace::quiet(None));
    run.lose_the_catalogue();
    Ok(())
}

/// No gateway runs until the deletions have ended, and somebody has renewed what they hid.
fn outlast_deletions(run: &mut Run) -> Result<(), String> {
    run.write_for(15_000);
    run.network.renew_all(&founding::key("gateway", 0), Window(1000));
    run.hand_over_to(0)?;
    for key in 0..KEYS {
        run.request_of_all(|store, history| clients::delete(store, history, key));
    }
    run.go_on(20_000, Pace::quiet(None));
    run.lose_the_catalogue();
    if rand::random() {
        run.network.nodes.are_away = true;
        run.go_on(10_000, Pace::quiet(None));
        run.network.nodes.are_away = false;
        run.history.borrow_mut().note("rebuilds interrupted", ());
    }
    (run.machines[0].gateway, run.machines[0].idle_until) = (None, Millis::MAX);
    run.idle_until(TERM_WINDOWS * 3 / 2);
    run.hand_over_to(0)
}

/// The sector of the last file is lost together with the catalogue, and its operator gives it up.
fn lose_a_sector(run: &mut Run) -> Result<(), String> {
    run.write_for(15_000);
    run.hand_over_to(0)?;
    run.write_for(8000);
    run.go_on(20_000, Pace::quiet(None));
    let lost = run.history.borrow_mut().lose_the_last_sector();
    run.network.nodes.lost.extend(lost);
    run.machines[0].folders.lost_sectors.extend(lost);
    run.lose_the_catalogue();
    run.read_every_key()
}

impl Pace {
    pub(crate) fn quiet(write_ms: Option<Millis>) -> Self {
        Self { write_ms, read_ms: 20_000, fault_ms: u32::MAX.into() }
    }
}

impl Run {
    fn write_for(&mut self, duration: Millis) {
        self.go_on(duration, Pace::quiet(Some(500)));
    }

    fn idle_until(&mut self, window: u32) {
        while self.network.ledger.time().window < Window(window) {
            self.go_on(1000, Pace::quiet(None));
        }
    }

    fn set_credit(&mut self, is_ample: bool) {
        let change = if is_ample { Tenants::credit } else { Tenants::debit };
        let edit =
            |file: &Path| Tenants::edit(file, |all| change(all, &fixtures::bucket().tenant, AMPLE));
        self.machines.iter().for_each(|it| edit(&it.folders.tenants_file).expect("it is enrolled"));
        self.history.borrow_mut().note("changes of credit", is_ample);
    }

    fn lose_the_catalogue(&mut self) {
        self.machines[0].gateway = None;
        _ = fs::remove_dir_all(&self.machines[0].folders.shared);
        self.history.borrow_mut().note("catalogues lost", ());
    }

    /// Starts one machine anew, and keeps the other down.
    fn hand_over_to(&mut self, index: usize) -> Result<(), String> {
        self.crash_both();
        (self.machines[index].idle_until, self.machines[1 - index].idle_until) = (0, Millis::MAX);
        self.read_every_key()
    }

    /// A doubt counts as an answer.
    fn read_every_key(&mut self) -> Result<(), String> {
        let since = host::now() + 1;
        self.until("an answer for every key", |run| {
            let is_unanswered = |&key: &usize| !run.history.borrow().has_answer(key, since);
            let unanswered = Vec::from_iter((0..KEYS).filter(is_unanswered));
            for &key in &unanswered {
                run.request_of_all(|store, history| clients::get(store, history, key));
            }
            unanswered.is_empty()
        })
    }
}
