//! Imitates a host that stalls, by stopping the processes of one run of the tests.

use std::collections::{HashMap, HashSet};
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::Result;
use rustix::process::{Pid, Signal, kill_process};

use crate::run;

const STALL: Duration = Duration::from_secs(3);
/// A thread that waits for a stopped file system or for a stopped child never stops itself.
const STOPPING_PATIENCE: Duration = Duration::from_millis(300);
/// Every process of a run inherits it, even one whose parent has since died.
const RUN_VARIABLE: &str = "STALLED_RUN";
/// Tests that race a real seal lack it.
const CLOCK_VARIABLE: &str = "TEST_CLOCK=";

/// Runs `nextest`, and once in every `period` stops each test that has the test clock, with all that
/// it has started.
pub(crate) fn run_with_stalls(nextest: &mut Command, period: Duration) -> Result<()> {
    let this_run = std::process::id().to_string();
    let mark = format!("{RUN_VARIABLE}={this_run}");
    nextest.env(RUN_VARIABLE, this_run);
    let (running, ended) = mpsc::channel::<()>();
    thread::scope(|scope| {
        scope.spawn(move || {
            let pause = period.saturating_sub(STALL);
            while ended.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
                stall(&mark);
            }
        });
        let _running = running;
        run(nextest)
    })
}

fn stall(mark: &str) {
    // A role that a test has paused must stay paused. So whatever may pause one is stopped first, and
    // only then do we look at which roles are running. Heartbeats go with the roles, as on a real host.
    let is_last = |pid: &Pid| ["lanternvault\n", "heartbeat\n"].contains(&&*read(*pid, "comm"));
    let mut stopped = stop(processes_of(mark).into_iter().filter(|pid| !is_last(pid)));
    let began = Instant::now();
    while began.elapsed() < STOPPING_PATIENCE && !stopped.iter().all(|&pid| has_stopped(pid)) {
        thread::sleep(Duration::from_millis(5));
    }
    stopped.extend(stop(processes_of(mark).into_iter()));
    thread::sleep(STALL);
    for &pid in stopped.iter().rev() {
        _ = kill_process(pid, Signal::CONT);
    }
    eprintln!("stopped {} processes for {STALL:?}", stopped.len());
}

/// Stops those that nobody has stopped yet, and says which they were.
fn stop(pids: impl Iterator<Item = Pid>) -> Vec<Pid> {
    let is_paused = |pid| {
        let status = read(pid, "status");
        let pending = field(&status, "ShdPnd").and_then(|it| u64::from_str_radix(it, 16).ok());
        let is_pending = pending.is_some_and(|set| set >> (Signal::STOP.as_raw() - 1) & 1 == 1);
        is_pending || states(pid).any(|state| state == 'T')
    };
    let running: Vec<_> = pids.filter(|&pid| !is_paused(pid)).collect();
    running.into_iter().filter(|&pid| kill_process(pid, Signal::STOP).is_ok()).collect()
}

fn has_stopped(pid: Pid) -> bool {
    states(pid).all(|state| matches!(state, 'T' | 'Z'))
}

/// The state of each of its threads.
fn states(pid: Pid) -> impl Iterator<Item = char> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads.filter_map(|thread| {
        fs::read_to_string(thread.path().join("stat")).ok()?.rsplit_once(") ")?.1.chars().next()
    })
}

/// Those with the run's mark and a clock, and their descendants, which may have dropped both.
fn processes_of(mark: &str) -> HashSet<Pid> {
    let (mut children, mut found) = (HashMap::<Pid, Vec<Pid>>::new(), Vec::new());
    let pid_in = |text: &str| Pid::from_raw(text.parse().ok()?);
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    for pid in entries.filter_map(|entry| pid_in(entry.file_name().to_str()?)) {
        if let Some(parent) = field(&read(pid, "status"), "PPid").and_then(pid_in) {
            children.entry(parent).or_default().push(pid);
        }
        let environment = read(pid, "environ");
        let variables = || environment.split('\0');
        if variables().any(|it| it == mark) && variables().any(|it| it.starts_with(CLOCK_VARIABLE))
        {
            found.push(pid);
        }
    }
    let mut all = HashSet::new();
    while let Some(pid) = found.pop() {
        all.insert(pid);
        found.extend(children.remove(&pid).unwrap_or_default());
    }
    all
}

/// Empty if the process has ended.
fn read(pid: Pid, file: &str) -> String {
    String::from_utf8_lossy(&fs::read(format!("/proc/{pid}/{file}")).unwrap_or_default()).into()
}

fn field<'a>(status: &'a str, name: &str) -> Option<&'a str> {
    status.lines().find_map(|line| Some(line.strip_prefix(name)?.strip_prefix(':')?.trim()))
}
