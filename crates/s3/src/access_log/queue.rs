//! The lines that wait to be written.
//!
//! A request waits for its lines however busy the gateway is, so load slows requests and loses
//! nothing. One thread writes all that has gathered, so no line waits for a task to be scheduled.
//! Only a disk that fails or hangs lets a request go ahead without its lines.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use daemon::lock;
use fair::{Tenant, TenantTurns, Turn};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::{AccessLog, Author};

/// For the requests of each class. Any others wait for a place, and tenants take turns at that.
const PLACES: usize = 256;
/// A disk has hung once a single write has taken this long.
const HUNG_AFTER: Duration = Duration::from_secs(10);
const LOOK_PAUSE: Duration = Duration::from_secs(1);

pub(super) struct Queue {
    places: [TenantTurns; 2],
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    waiting: VecDeque<Waiting>,
    has_writer: bool,
    /// When the write that is in progress began.
    writing_since: Option<Instant>,
}

struct Waiting {
    author: Author,
    lines: Vec<u8>,
    written: oneshot::Sender<io::Result<()>>,
    _place: Turn<Tenant>,
}

impl Default for Queue {
    fn default() -> Self {
        Self { places: [(); 2].map(|()| TenantTurns::new(PLACES)), state: Mutex::default() }
    }
}

impl AccessLog {
    /// Lines that have a place are written in the end, even if their request stops waiting.
    pub(super) async fn write_in_turn(
        self: &Arc<Self>,
        author: Author,
        lines: Vec<u8>,
    ) -> io::Result<()> {
        let until_written = async {
            let _place = self.queue.places[author.class as usize].turn().await;
            let (written, outcome) = oneshot::channel();
            self.enqueue(Waiting { author, lines, written, _place });
            outcome.await.map_err(io::Error::other)?
        };
        tokio::select! {
            biased;
            outcome = until_written => outcome,
            () = self.until_disk_hangs() => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    fn enqueue(self: &Arc<Self>, lines: Waiting) {
        let mut state = lock(&self.queue.state);
        state.waiting.push_back(lines);
        if !std::mem::replace(&mut state.has_writer, true) {
            let log = self.clone();
            tokio::task::spawn_blocking(move || log.write_all_waiting());
        }
    }

    fn write_all_waiting(&self) {
        let next = || {
            let mut state = lock(&self.queue.state);
            let next = state.waiting.pop_front();
            (state.has_writer, state.writing_since) =
                (next.is_some(), next.is_some().then(Instant::now));
            next
        };
        while let Some(Waiting { author, lines, written, _place }) = next() {
            _ = written.send(self.write(author, &lines));
        }
    }

    async fn until_disk_hangs(&self) {
        while lock(&self.queue.state).writing_since.is_none_or(|it| it.elapsed() < HUNG_AFTER) {
            sleep(LOOK_PAUSE).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use futures::{FutureExt, TryStreamExt};
    use jiff::Timestamp;
    use prometheus_client::registry::Registry;

    use super::*;
    use crate::AccessRecord;

    const REQUESTS: usize = 2 * PLACES;

    fn record() -> [AccessRecord; 1] {
        let line = r#"{"time": "2030-01-01T00:00:00Z", "request_id": "1", "key_id": "key",
                       "address": "192.0.2.7", "operation": "GetObject"}"#;
        [serde_json::from_str(line).unwrap()]
    }

    async fn lines_in(log: &AccessLog) -> usize {
        let files = log.read("lab", Timestamp::MIN).await.unwrap();
        let text = files.map_ok(Vec::from).try_concat().await.unwrap();
        text.iter().filter(|&&byte| byte == b'\n').count()
    }

    #[test]
    fn a_gateway_that_is_short_of_threads_slows_its_requests_and_loses_no_line() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).max_blocking_threads(1).build();
        runtime.unwrap().block_on(async {
            let (folder, record) = (tempfile::tempdir().unwrap(), record());
            let log = AccessLog::new(folder.path().into(), None, &mut Registry::default());
            let (free, until_freed) = std::sync::mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || until_freed.recv());
            let mut requests =
                Box::pin(join_all((0..REQUESTS).map(|_| log.append("lab", &record))));
            for _ in 0..100 {
                assert!((&mut requests).now_or_never().is_none(), "they went ahead unlogged");
                tokio::time::advance(HUNG_AFTER).await;
            }
            assert_eq!(lock(&log.queue.state).waiting.len(), PLACES);
            drop(free);
            requests.await;
            assert_eq!((lines_in(&log).await, log.lost.get()), (REQUESTS, 0));
        });
    }

    #[tokio::test(start_paused = true)]
    async fn a_disk_that_hangs_stops_no_request_and_is_reported() {
        let (folder, record) = (tempfile::tempdir().unwrap(), record());
        let log = AccessLog::new(folder.path().into(), None, &mut Registry::default());
        let hung =
            State { has_writer: true, writing_since: Some(Instant::now()), ..State::default() };
        *lock(&log.queue.state) = hung;
        join_all((0..REQUESTS).map(|_| log.append("lab", &record))).await;
        assert_eq!(log.lost.get(), REQUESTS as u64);
        log.write_all_waiting();
        assert_eq!(lines_in(&log).await, PLACES);
    }
}
