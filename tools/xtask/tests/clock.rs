//! The test clock of `tools/clock`, which nextest has built.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant, SystemTime};
use std::{env, fs, thread};

use rustix::process::{Pid, Signal, kill_process, kill_process_group};

const BUILT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/nextest/clock");
const INSIDE: &str = "IS_ON_THE_CLOCK_UNDER_TEST";
const STALL: Duration = Duration::from_secs(3);
const WAIT: Duration = Duration::from_secs(1);
const READY: &str = "ready to be stopped";

/// Each of these should take `WAIT`.
const PYTHON_WAITS: [&str; 4] = [
    "time.sleep(1)",
    "threading.Event().wait(1)",
    "select.poll().poll(1000)",
    "select.epoll().poll(1)",
];

fn heartbeat() -> Command {
    let mut command = Command::new(format!("{BUILT}/heartbeat"));
    // It must start on the real clock.
    command.arg(format!("{BUILT}/shim.so")).env_remove("LD_PRELOAD").env_remove("TEST_CLOCK");
    command
}

/// Runs the calling test again on a clock of its own, where it does `work`. When that calls
/// [`ask_for_the_stall`], `signal` stops it for [`STALL`].
fn stalled(signal: fn(Pid, Signal) -> rustix::io::Result<()>, work: impl FnOnce()) {
    if env::var_os(INSIDE).is_some() {
        return work();
    }
    let mut command = heartbeat();
    command.arg(env::current_exe().unwrap());
    command.args(["--exact", "--nocapture", thread::current().name().unwrap()]).env(INSIDE, "");
    command.process_group(0).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = command.spawn().expect("run tools/clock/build first");
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().ends_with(READY)));
    signal(Pid::from_child(&child), Signal::STOP).unwrap();
    thread::sleep(STALL);
    writeln!(child.stdin.take().unwrap()).unwrap();
    signal(Pid::from_child(&child), Signal::CONT).unwrap();
    assert!(child.wait().unwrap().success());
}

/// Returns when it is over.
fn ask_for_the_stall() {
    println!("{READY}");
    std::io::stdin().read_line(&mut String::new()).unwrap();
}

#[test]
fn a_stall_of_the_host_shows_in_no_clock_and_in_no_file_time() {
    stalled(kill_process_group, || {
        let path = env::temp_dir().join(format!("file-time-{}", std::process::id()));
        let (began, wall) = (Instant::now(), SystemTime::now());
        let file = fs::File::create(&path).unwrap();
        fs::remove_file(path).unwrap();
        let modified = || file.metadata().unwrap().modified().unwrap();
        let created = modified();

        ask_for_the_stall();
        assert!(began.elapsed() < STALL / 2 && wall.elapsed().unwrap() < STALL / 2);
        assert_eq!(modified(), created);
        writeln!(&file).unwrap();
        assert!(created < modified() && modified() <= SystemTime::now());
        let now = SystemTime::now();
        for time in [created, now, now - WAIT * 1000, now + WAIT * 1000] {
            file.set_modified(time).unwrap();
            assert_eq!(modified(), time);
        }
    });
}

#[test]
fn no_wait_ends_early_for_a_stall_of_the_host() {
    stalled(kill_process_group, || {
        let python = |wait| {
            let script = format!(
                "import select, threading, time\nbegan = time.monotonic()\nprint(flush=True)\n{wait}\n\
                 assert time.monotonic() - began >= 1, '{wait}'"
            );
            let mut python = Command::new("python3");
            python.args(["-c", &script]).stdout(Stdio::piped()).spawn().unwrap()
        };
        let mut scripts = PYTHON_WAITS.map(python);
        for script in &mut scripts {
            BufReader::new(script.stdout.take().unwrap()).lines().next();
        }
        let on_a_lock = || drop(Condvar::new().wait_timeout(Mutex::new(()).lock().unwrap(), WAIT));
        let waits = [on_a_lock, || thread::sleep(WAIT)].map(|wait: fn()| {
            let began = Instant::now();
            thread::spawn(move || {
                wait();
                began.elapsed()
            })
        });
        ask_for_the_stall();
        assert!(waits.into_iter().all(|wait| wait.join().unwrap() >= WAIT));
        assert!(scripts.iter_mut().all(|script| script.wait().unwrap().success()));
    });
}

#[test]
fn a_process_that_is_paused_alone_sees_the_pause() {
    stalled(kill_process, || {
        let began = Instant::now();
        ask_for_the_stall();
        // Its clock and ours may be held up at different moments.
        assert!(began.elapsed() > STALL / 3);
    });
}

#[test]
fn time_passes_for_a_process_that_outlives_its_test() {
    let began = Instant::now();
    let left_behind = heartbeat().args(["sh", "-c", "(sleep 1; echo woke) & sleep 0.5"]).output();
    assert_eq!(left_behind.unwrap().stdout, b"woke\n");
    assert!(began.elapsed() < WAIT * 60);
}
