//! Taking many files on several threads. One thread can see only a few thousand small files a second
//! through their requests and system calls.

use std::sync::atomic::{AtomicUsize, Ordering};

use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use tokio::runtime::Handle;
use tokio::sync::mpsc;

const MAX_THREADS: usize = 4;
/// Fewer are not worth another thread.
const ITEMS_PER_THREAD: usize = 256;

/// Does `work` for each item, beginning them in order and so many at once. `follow` is given the
/// outcomes as they come. It blocks its thread until both have ended.
pub(super) fn spread<T: Sync, O: Send + 'static, R>(
    items: &[T],
    at_once: usize,
    work: impl AsyncFn(&T) -> O + Sync,
    follow: impl AsyncFnOnce(BoxStream<'static, O>) -> R,
) -> R {
    let threads = items.len().div_ceil(ITEMS_PER_THREAD).min(MAX_THREADS).min(at_once);
    let (runtime, next) = (&Handle::current(), AtomicUsize::new(0));
    let (ended, mut outcomes) = mpsc::channel(at_once);
    let take_items = async |ended: mpsc::Sender<O>| {
        let taken = std::iter::from_fn(|| items.get(next.fetch_add(1, Ordering::Relaxed)));
        let see_through = async |item| _ = ended.send(work(item).await).await;
        stream::iter(taken).for_each_concurrent(at_once / threads, see_through).await;
    };
    tokio::task::block_in_place(|| {
        std::thread::scope(|scope| {
            for ended in std::iter::repeat_n(ended, threads) {
                scope.spawn(|| runtime.block_on(take_items(ended)));
            }
            runtime.block_on(follow(stream::poll_fn(move |it| outcomes.poll_recv(it)).boxed()))
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(flavor = "multi_thread")]
    async fn each_item_is_taken_once_and_no_more_are_under_way_than_allowed() {
        for (count, at_once) in [(0, 8), (1, 8), (300, 1), (2000, 10)] {
            let (items, room) = (Vec::from_iter(0..count), tokio::sync::Semaphore::new(at_once));
            let work = async |item: &usize| {
                let _turn = room.try_acquire().expect("too many are under way");
                tokio::time::sleep(std::time::Duration::from_millis(1)).await;
                *item
            };
            let mut done: Vec<_> = spread(&items, at_once, work, async |it| it.collect().await);
            done.sort_unstable();
            assert_eq!(done, items);
        }
    }
}
