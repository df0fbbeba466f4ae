//! A few turns at costly work, handed round among those who ask.

use std::hash::Hash;
use std::sync::{Arc, Mutex};

use daemon::lock;
use protocol::calls::node::NodeError;
use tokio::sync::oneshot;

use crate::queue::FairQueue;

/// Lets so many callers work at once, and the rest wait fairly or be refused.
#[derive(Debug)]
pub struct Turns<K: Copy + Eq + Hash>(Arc<Mutex<State<K>>>);

#[derive(Debug)]
struct State<K: Copy + Eq + Hash> {
    idle: usize,
    queue: FairQueue<K, oneshot::Sender<Turn<K>>>,
}

/// The caller has as much waiting as it may.
#[derive(Debug)]
pub struct QueueFull;

impl From<QueueFull> for NodeError {
    fn from(_: QueueFull) -> Self {
        Self::Busy
    }
}

/// The right to work. Dropping it passes it on.
#[derive(Debug)]
pub struct Turn<K: Copy + Eq + Hash>(Arc<Mutex<State<K>>>);

impl<K: Copy + Eq + Hash> Turns<K> {
    /// So many turns at once, and so many places to wait for one.
    pub fn new(turns: usize, places: usize) -> Self {
        Self(Arc::new(Mutex::new(State { idle: turns, queue: FairQueue::new(places) })))
    }

    /// Waits for a turn, or is refused at once if the caller has its share waiting.
    pub async fn turn(&self, caller: K) -> Result<Turn<K>, QueueFull> {
        let (give, given) = oneshot::channel();
        {
            let mut state = lock(&self.0);
            if state.idle > 0 {
                state.idle -= 1;
                return Ok(Turn(self.0.clone()));
            }
            if !state.queue.has_room_for(&caller) {
                state.queue.retain(|waiter| !waiter.is_closed());
            }
            if !state.queue.push(caller, give) {
                return Err(QueueFull);
            }
        }
        given.await.map_err(|_| QueueFull)
    }
}

impl<K: Copy + Eq + Hash> Drop for Turn<K> {
    fn drop(&mut self) {
        let mut state = lock(&self.0);
        let next = std::iter::from_fn(|| state.queue.pop()).find(|waiter| !waiter.is_closed());
        state.idle += usize::from(next.is_none());
        drop(state);
        // If the waiter has left since, the turn is dropped again and goes to the one after.
        if let Some(next) = next {
            let _ = next.send(Self(self.0.clone()));
        }
    }
}
