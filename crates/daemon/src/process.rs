//! The process and its surroundings: logs, signals, limits and priorities.

use std::io::{self, IsTerminal};

use rustix::process::{Resource, getrlimit, setpriority_process, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

/// How far a thread gives way, as a nice value. Each step of one takes a fifth off its weight.
#[derive(Debug, Clone, Copy)]
pub enum Priority {
    /// Behind ordinary threads: it gets a quarter of a core that it shares with one.
    Low = 5,
    /// Behind all others.
    Lowest = 19,
}

/// At `info`, commonware opens a span for every message.
const DEFAULT_LOG_FILTER: &str = "info,commonware=warn";

/// Logs to stderr: text on a terminal, JSON lines otherwise. `RUST_LOG` filters, by default `info`.
///
/// Only the first call in a process has any effect.
pub fn init_logs() {
    let asked = std::env::var(EnvFilter::DEFAULT_ENV);
    let filter = EnvFilter::new(asked.as_deref().unwrap_or(DEFAULT_LOG_FILTER));
    // `s3s` would log requests with their signatures, and the right signature for a wrong one.
    // PostgreSQL's client would log the keys to files.
    let mut silenced = vec!["s3s=off", "tokio_postgres=off"];
    if filter.max_level_hint().is_some_and(|most| most < LevelFilter::DEBUG) {
        // These would log a warning for each odd frame that a stranger sends.
        // With them on, 10 MB from a stranger wrote 112 MB of log. They help to debug a connection,
        // a gain that was not measured, so set `RUST_LOG=debug` only for that. See
        // journal/bug-stranger-takes-memory.md.
        silenced.extend(["h2=off", "rustls=off"]);
    }
    let silenced = silenced.into_iter().map(|off| off.parse().expect("a directive"));
    let logs = tracing_subscriber::fmt()
        .with_env_filter(silenced.fold(filter, EnvFilter::add_directive))
        .with_writer(io::stderr)
        // Reporting a failed write to stderr, on stderr, would panic when the log's disk is full.
        .log_internal_errors(false);
    let _already_set = match io::stderr().is_terminal() {
        true => logs.try_init(),
        false => logs.json().flatten_event(true).try_init(),
    };
}

/// Completes at the first SIGINT or SIGTERM after this call, even one that came before the `await`.
///
/// # Panics
/// Outside a tokio runtime.
pub fn stop_signal() -> impl Future<Output = ()> {
    let listen = |kind| signal(kind).expect("SIGINT and SIGTERM can be caught");
    let mut interrupt = listen(SignalKind::interrupt());
    let mut terminate = listen(SignalKind::terminate());
    async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    }
}

/// Lets the process open as many files and sockets as the system allows it, and says how many.
pub fn raise_open_files_limit() -> io::Result<u64> {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit)?;
    Ok(limit.current.unwrap_or(u64::MAX))
}

/// Makes the calling thread give way, for good. Threads that it starts inherit this.
pub fn lower_thread_priority(to: Priority) -> io::Result<()> {
    Ok(setpriority_process(Some(rustix::thread::gettid()), to as i32)?)
}
