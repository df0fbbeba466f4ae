//! Jobs, metrics, signals and priorities.

use std::os::unix::process::ExitStatusExt;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use daemon::Jobs;
use prometheus_client::registry::Registry;
use rustix::process::{Signal, getpid, getpriority_process, kill_process};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, timeout};

async fn scrape(registry: Registry) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    tokio::spawn(daemon::serve_metrics(listener, Arc::new(registry)));
    socket.write_all(b"GET /metrics HTTP/1.1\r\nhost: test\r\n\r\n").await.unwrap();
    let mut page = String::new();
    socket.read_to_string(&mut page).await.unwrap();
    page
}

#[tokio::test(start_paused = true)]
async fn a_failing_job_backs_off_recovers_and_is_counted() {
    let mut registry = Registry::default();
    let mut jobs = Jobs::new(&mut registry);
    let (report, mut reports) = tokio::sync::mpsc::unbounded_channel();
    let (mut outcomes, mut last) = ("xxxxxxxx.x".chars(), Instant::now());
    jobs.repeat("sweep", Duration::from_secs(1), move || {
        report.send(std::mem::replace(&mut last, Instant::now()).elapsed().as_millis()).unwrap();
        std::future::ready(if outcomes.next() == Some('x') { Err("no") } else { Ok(()) })
    });
    for pause_ms in [0, 50, 100, 200, 400, 800, 1600, 2000, 2000, 1000, 50] {
        assert_eq!(reports.recv().await, Some(pause_ms));
    }
    drop(jobs);
    assert_eq!(reports.recv().await, None);

    tokio::time::resume();
    let page = scrape(registry).await;
    assert!(page.contains(r#"job_runs_total{job="sweep",outcome="error"} 9"#), "{page}");
    assert!(page.contains(r#"job_runs_total{job="sweep",outcome="ok"} 2"#), "{page}");
}

#[tokio::test]
async fn a_job_that_panics_ends_the_process() {
    if std::env::var_os("BE_THE_CHILD").is_some() {
        daemon::init_logs();
        let mut jobs = Jobs::new(&mut Registry::default());
        jobs.spawn("doomed", async { panic!() });
        return sleep(Duration::from_secs(10)).await;
    }
    let scratch = tempfile::tempdir().unwrap();
    let child = Command::new(std::env::current_exe().unwrap())
        .arg("a_job_that_panics")
        .env("BE_THE_CHILD", "1")
        .env_remove("RUST_LOG")
        .current_dir(&scratch)
        .output()
        .unwrap();
    assert_eq!(child.status.signal(), Some(Signal::ABORT.as_raw()));
    assert!(String::from_utf8_lossy(&child.stderr).contains(r#""job":"doomed""#));
}

#[tokio::test]
async fn a_signal_is_caught_even_before_it_is_awaited() {
    for signal in [Signal::INT, Signal::TERM] {
        let stop = daemon::stop_signal();
        kill_process(getpid(), signal).unwrap();
        timeout(Duration::from_secs(30), stop).await.unwrap();
    }
}

#[test]
fn lowering_a_threads_priority_leaves_the_others_alone() {
    let priority = || getpriority_process(None).unwrap();
    let before = priority();
    let lowered = std::thread::spawn(move || {
        daemon::lower_thread_priority(daemon::Priority::Lowest).map(|()| priority())
    });
    assert_eq!(lowered.join().unwrap().unwrap(), 19);
    assert_eq!(priority(), before);
}

#[tokio::test(start_paused = true)]
async fn a_job_that_seldom_runs_goes_on_failing_often_enough_for_its_alert() {
    let mut jobs = Jobs::new(&mut Registry::default());
    let (report, mut reports) = tokio::sync::mpsc::unbounded_channel();
    jobs.repeat("renewals", Duration::from_secs(1800), move || {
        report.send(()).unwrap();
        std::future::ready(Err("no"))
    });
    for _ in 0..30 {
        timeout(Duration::from_secs(300), reports.recv()).await.expect("a failure in five minutes");
    }
}
