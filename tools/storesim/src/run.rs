//! One seed: requests among faults, a calm, and a last rebuild that must find everything.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use catalogue::fixtures;
use objects::Store;
use protocol::{Credits, Prices, Profile, Window};
use sim::founding;
use tenants::Tenants;

use crate::clients::{self, Shared};
use crate::gateway::{Folders, Gateway};
use crate::links::Links;
use crate::network::Network;
use crate::outage::Outage;
use crate::{Millis, host};

const STEP_MS: Millis = 10;
pub(crate) const KEYS: usize = 6;
const STORM_MS: Millis = 60_000;
const WINDOW_SLOTS: u32 = 10;
/// A quarter of it is longer than any one fault keeps both gateways from their jobs.
const SHORT_TERM_WINDOWS: u32 = 32;
pub(crate) const LONG_TERM_WINDOWS: u32 = 10_000;
const LONGEST_FAULT_MS: Millis = 12_000;
/// With no fault, what takes longer than this never happens.
const PATIENCE_MS: Millis = 180_000;

pub(crate) struct Run {
    pub(crate) network: Network,
    links: Links,
    pub(crate) machines: [Machine; 2],
    pub(crate) history: Shared,
    /// An old copy of a catalogue.
    backup: PathBuf,
}

pub(crate) struct Machine {
    pub(crate) folders: Folders,
    pub(crate) gateway: Option<Gateway>,
    /// Until then it is down, or paused if it has a gateway.
    pub(crate) idle_until: Millis,
}

/// How often things happen, on average.
pub(crate) struct Pace {
    pub(crate) write_ms: Option<Millis>,
    pub(crate) read_ms: Millis,
    pub(crate) fault_ms: Millis,
}

/// Gives what the run reached, or the promise that it broke.
pub(crate) fn run(
    seed: u64,
    has_short_terms: bool,
    has_lane_faults: bool,
    is_traced: bool,
) -> Result<String, String> {
    let folder = new_folder();
    let term_windows = if has_short_terms { SHORT_TERM_WINDOWS } else { LONG_TERM_WINDOWS };
    let mut run = Run::new(folder.path(), term_windows, seed.is_multiple_of(2));
    run.open(is_traced)?;

    run.network.lanes.misses = if has_lane_faults { 0.15 } else { 0.0 };
    run.links.trouble = rand::random_range(0.0..0.03);
    if has_short_terms {
        run.go_on(STORM_MS / 2, Pace { write_ms: Some(1000), read_ms: 1000, fault_ms: 30_000 });
        // The deletions that come next are then outlived by what they hide.
        if rand::random() {
            run.network.renew_all(&founding::key("gateway", 0), Window(1000));
        }
        run.crash_both();
        run.go_on(STORM_MS / 3, Pace { write_ms: Some(2000), read_ms: 1000, fault_ms: 30_000 });
        let terms_ms = Millis::from(SHORT_TERM_WINDOWS * WINDOW_SLOTS) * 2200;
        run.go_on(terms_ms, Pace { write_ms: None, read_ms: 5000, fault_ms: 90_000 });
    } else {
        run.go_on(STORM_MS, Pace { write_ms: Some(400), read_ms: 300, fault_ms: 8000 });
    }

    run.links.trouble = 0.0;
    for is_rebuilt in [false, true] {
        run.crash_both();
        if is_rebuilt {
            run.machines.iter().for_each(|it| _ = fs::remove_dir_all(&it.folders.shared));
        }
        run.check(has_short_terms)?;
    }
    run.network.ledger.assert_invariants();
    Ok(run.history.borrow().to_string())
}

/// A verifier goes down, and then the site starts again from its disk. To the successor, a crash is
/// the same as a copy whose original runs on, cut off with that verifier and a liar.
pub(crate) fn run_outage(seed: u64, is_traced: bool) -> Result<String, String> {
    let [is_copied, is_sudden] = [1, 2].map(|bit| seed & bit != 0);
    let folder = new_folder();
    let mut run = Run::new(folder.path(), LONG_TERM_WINDOWS, !is_copied);
    let serve = |run: &mut Run, duration: Millis| {
        for _ in 0..duration / STEP_MS {
            run.send_requests(Some(1500), 200);
            run.step();
        }
    };
    run.machines[1].idle_until = if is_copied { Millis::MAX } else { 0 };
    run.open(is_traced)?;
    serve(&mut run, 10_000);
    run.links.outage = Some(Outage::begin(&run.network.ledger));
    serve(&mut run, rand::random_range(if is_sudden { 0..3000 } else { 6000..12_000 }));
    if is_copied {
        // A write may reach the ledger, and the original never hear of that.
        let original = run.machines[0].gateway.as_ref().expect("nothing has harmed it");
        original.spawn(|store| clients::put(store, run.history.clone(), 0));
        serve(&mut run, rand::random_range(0..500));
        copy_catalogue(&run.machines[0].folders.shared, &run.machines[1].folders.shared);
        run.machines[1].idle_until = 0;
        run.links.outage.iter_mut().for_each(|outage| outage.cut_off = Some(0));
    } else {
        run.crash_both();
    }

    let since = host::now();
    serve(&mut run, 15_000);
    let has_read = (0..KEYS).any(|key| run.history.borrow().has_read(key, since));
    serve(&mut run, if is_sudden { 325_000 } else { 15_000 });
    if !has_read || !run.history.borrow().has_written(since) {
        return Err(format!(
            "Converges: with a verifier down, {} were late",
            if has_read { "writes" } else { "reads" }
        ));
    }
    serve(&mut run, 15_000);
    run.links.outage = None;
    run.crash_both();
    run.check(false)?;
    Ok(run.history.borrow().to_string())
}

/// Random names would be the same for all who run one seed at once.
pub(crate) fn new_folder() -> tempfile::TempDir {
    let prefix = format!("storesim-{}-", std::process::id());
    tempfile::TempDir::with_prefix(prefix).expect("a temporary folder")
}

impl Run {
    pub(crate) fn new(folder: &Path, term_windows: u32, shares_a_catalogue: bool) -> Self {
        let profile = Profile {
            insecure: true,
            seal: seal::Params::new(64 << 10, 1).expect("a power of two"),
            sector_segments: 4,
            max_pads: 16,
            window_slots: WINDOW_SLOTS,
            open_windows: 3,
            // So that no small file's price is lost in rounding.
            prices: Prices { segment_window: Credits(1000), ..Profile::rig().prices },
            term_windows,
            ..Profile::rig()
        };
        let tenants_file = folder.join("tenants.toml");
        let enrol = |all: &mut Tenants| all.enrol(&fixtures::bucket().tenant, Credits(1 << 50));
        Tenants::edit(&tenants_file, enrol).expect("a writable folder");
        let machines = ["first", "second"].map(|name| {
            let data = folder.join(name);
            let shared = if shares_a_catalogue { folder.join("shared") } else { data.clone() };
            let folders = Folders {
                data,
                shared,
                tenants_file: tenants_file.clone(),
                lost_sectors: Vec::new(),
            };
            Machine { folders, gateway: None, idle_until: 0 }
        });
        let (network, backup) = (Network::new(profile), folder.join("backup"));
        Self { network, links: Links::default(), machines, history: Shared::default(), backup }
    }

    pub(crate) fn open(&mut self, is_traced: bool) -> Result<(), String> {
        self.history.borrow_mut().is_traced = is_traced;
        self.until("a bucket", |run| {
            run.request(clients::make_bucket);
            run.history.borrow().has_bucket
        })
    }

    fn step(&mut self) {
        host::advance(STEP_MS);
        for (index, machine) in self.machines.iter_mut().enumerate() {
            if host::now() < machine.idle_until {
                continue;
            }
            let start = || Gateway::start(self.network.ledger.genesis(), &machine.folders);
            let gateway = machine.gateway.get_or_insert_with(start);
            gateway.step(STEP_MS);
            self.links.collect(index, &gateway.outbox);
            if gateway.has_ended() {
                self.history.borrow_mut().note("gateways deposed or taken for dead", index);
                machine.gateway = None;
            }
        }
        self.network.step();
        self.links.step(&mut self.network);
        for what in self.network.lanes.news.drain(..) {
            self.history.borrow_mut().note(what, ());
        }
    }

    /// Sends a request to either gateway, even one that is paused or has lost its lease.
    fn request<F: Future<Output = ()> + 'static>(
        &self,
        request: impl FnOnce(Arc<Store>, Shared) -> F,
    ) {
        if let Some(gateway) = &self.machines[rand::random_range(0..2)].gateway {
            gateway.spawn(|store| request(store, self.history.clone()));
        }
    }

    /// Sends a request to each gateway that is up.
    pub(crate) fn request_of_all<F: Future<Output = ()> + 'static>(
        &self,
        request: impl Fn(Arc<Store>, Shared) -> F,
    ) {
        for gateway in self.machines.iter().flat_map(|machine| &machine.gateway) {
            gateway.spawn(|store| request(store, self.history.clone()));
        }
    }

    pub(crate) fn go_on(&mut self, duration: Millis, pace: Pace) {
        for _ in 0..duration / STEP_MS {
            self.send_requests(pace.write_ms, pace.read_ms);
            if is_time(pace.fault_ms) {
                self.inject_fault();
            }
            self.step();
        }
    }

    fn send_requests(&self, write_ms: Option<Millis>, read_ms: Millis) {
        let key = rand::random_range(0..KEYS);
        if write_ms.is_some_and(is_time) {
            match rand::random_ratio(3, 4) {
                true => self.request(|store, history| clients::put(store, history, key)),
                false => self.request(|store, history| clients::delete(store, history, key)),
            }
        }
        if is_time(read_ms) {
            self.request(|store, history| clients::get(store, history, key));
        }
    }

    fn inject_fault(&mut self) {
        let (index, until) =
            (rand::random_range(0..2), host::now() + rand::random_range(0..LONGEST_FAULT_MS));
        let shared = self.machines[index].folders.shared.clone();
        let what = match rand::random_range(0..8) {
            0 | 1 => {
                (self.machines[index].gateway, self.machines[index].idle_until) = (None, until);
                "crashes"
            }
            2 => {
                self.machines[index].idle_until = until;
                "pauses"
            }
            3 => {
                self.links.cut_until[index] = until;
                "gateways cut off"
            }
            4 => {
                self.network.halted_until = until;
                "halts of the ledger"
            }
            5 => {
                // No transaction is open between steps, so this is a snapshot.
                copy_catalogue(&shared, &self.backup);
                "backups"
            }
            kind => {
                let users = self.machines.iter_mut().filter(|it| it.folders.shared == shared);
                users.for_each(|machine| machine.gateway = None);
                _ = fs::remove_dir_all(&shared);
                if kind == 6 && self.backup.exists() {
                    copy_catalogue(&self.backup, &shared);
                    "old catalogues put back"
                } else {
                    "catalogues lost"
                }
            }
        };
        self.history.borrow_mut().note(what, (index, until));
        if self.network.lanes.misses > 0.0 && rand::random() {
            self.network.lanes.lose_shares();
            self.history.borrow_mut().note("losses of shares", ());
        }
    }

    pub(crate) fn crash_both(&mut self) {
        self.machines.iter_mut().for_each(|machine| machine.gateway = None);
    }

    /// Looks once a second.
    pub(crate) fn until(
        &mut self,
        what: &str,
        mut has_come: impl FnMut(&Self) -> bool,
    ) -> Result<(), String> {
        let deadline = host::now() + PATIENCE_MS;
        while !has_come(self) {
            if host::now() > deadline {
                return Err(format!("Converges: with no fault, the gateways never gave {what}"));
            }
            (0..1000 / STEP_MS).for_each(|_| self.step());
        }
        Ok(())
    }

    /// Reads every key and the bill, and holds all that has happened to the promises.
    fn check(&mut self, has_short_terms: bool) -> Result<(), String> {
        let since = host::now() + 1;
        self.history.borrow_mut().bill = None;
        self.until("the last answers", |run| {
            let is_unread = |&key: &usize| !run.history.borrow().has_read(key, since);
            let unread = Vec::from_iter((0..KEYS).filter(is_unread));
            for &key in &unread {
                run.request(|store, history| clients::get(store, history, key));
            }
            let has_bill = run.history.borrow().bill.is_some();
            if !has_bill {
                run.request(clients::bill);
            }
            unread.is_empty() && has_bill
        })?;
        let history = self.history.borrow();
        let bill = history.bill.expect("it was waited for");
        // A renewal pays for half a term, and the first is due after three quarters of one.
        let terms = self.network.ledger.time().window.0.div_ceil(SHORT_TERM_WINDOWS);
        let renewals = KEYS as u64 * u64::from(2 * terms - 1) * bill.price.div_ceil(2);
        history.check_reads().and(history.check_bill(bill, has_short_terms.then_some(renewals)))
    }
}

fn is_time(every: Millis) -> bool {
    rand::random_ratio(STEP_MS as u32, every as u32)
}

fn copy_catalogue(from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to);
    fs::create_dir_all(to).expect("a writable folder");
    for name in ["catalogue.sqlite", "catalogue.sqlite-wal"] {
        _ = fs::copy(from.join(name), to.join(name));
    }
}
