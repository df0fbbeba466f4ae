//! Sends what is submitted here to every other verifier, so that whoever leads can propose it.
//! Nothing is passed on second-hand: what a peer misses, its origin proposes in its own turn.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use codec::AtMost;
use protocol::PublicKey;
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval, sleep_until};

use crate::links::Channel;
use crate::membership::Membership;
use crate::pool::SharedPool;
use crate::proposal::{MAX_BLOCK_TRANSACTIONS, Transaction};
use crate::types::from_key;
use crate::{Class, Error};

/// Keeps batches within the channel's rate limit.
const BATCH_GAP: Duration = Duration::from_millis(1);
const REPEAT_AFTER: Duration = Duration::from_secs(1);

pub(crate) async fn run(
    me: PublicKey,
    mut channel: Channel,
    pool: Arc<SharedPool>,
    membership: watch::Receiver<Arc<Membership>>,
) -> Result<(), Error> {
    let mut upkeep = interval(REPEAT_AFTER);
    upkeep.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut next_batch = Instant::now();
    loop {
        let submitted = async {
            if Instant::now() < next_batch {
                sleep_until(next_batch.into()).await;
            }
            pool.submitted.notified().await;
        };
        tokio::select! {
            () = submitted => {
                let news = pool.lock().news(me);
                if !news.is_empty() {
                    channel.broadcast(&news);
                    next_batch = Instant::now() + BATCH_GAP;
                    pool.submitted.notify_one();
                }
            }
            _ = upkeep.tick() => {
                let mut locked = pool.lock();
                locked.age(Instant::now());
                locked.repeat(me, Instant::now() - REPEAT_AFTER);
                pool.submitted.notify_one();
            }
            received = channel.receive() => {
                let (from, batch) = received?;
                if membership.borrow().everyone(false).position(&from).is_some() {
                    hear(&pool, from_key(&from), batch);
                }
            }
        }
    }
}

fn hear(pool: &SharedPool, from: PublicKey, batch: AtMost<(Class, Bytes), MAX_BLOCK_TRANSACTIONS>) {
    for (class, bytes) in batch.0 {
        let transaction = Transaction::from(bytes);
        pool.lock().hear((class, from), transaction, Instant::now());
    }
    pool.heard.notify_one();
    pool.arrived.notify_waiters();
}
