//! Telling a gateway that it comes from a fork, or from its own past.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use daemon::lock;
use protocol::calls::history::{HasBlock, ShowStamp, Stamp};
use protocol::{PublicKey, Signed};

use super::Desk;

/// More than one key has gateways.
const MAX_RUNS: usize = 64;

/// The highest stamp of each of a caller's latest runs, those that were last heard from first.
#[derive(Default)]
pub(super) struct Stamps(Mutex<VecDeque<Signed<Stamp>>>);

pub(super) async fn has_block(desk: Arc<Desk>, caller: PublicKey, asked: HasBlock) -> Option<bool> {
    let ration = desk.ration(caller);
    let head =
        desk.wait_for(&ration, |it| (it.ledger.height() >= asked.height).then(|| it.clone()));
    let (head, _turn) = (head.await?, ration.working.acquire().await);
    Some(head.block_digest(asked.height).await.is_none_or(|ours| ours == asked.block))
}

/// The signature is for the gateway to check, since only it acts on a stamp.
pub(super) async fn show_stamp(
    desk: Arc<Desk>,
    caller: PublicKey,
    ShowStamp(shown): ShowStamp,
) -> Option<Signed<Stamp>> {
    (shown.author == caller).then(|| desk.ration(caller).stamps.keep_highest(shown))
}

impl Stamps {
    fn keep_highest(&self, shown: Signed<Stamp>) -> Signed<Stamp> {
        let (mut all, run_of) = (lock(&self.0), |it: &Signed<Stamp>| (it.author, it.statement.run));
        let known = all.iter().position(|it| run_of(it) == run_of(&shown));
        let known = known.and_then(|place| all.remove(place));
        let highest =
            known.filter(|it| it.statement.count >= shown.statement.count).unwrap_or(shown);
        all.truncate(MAX_RUNS - 1);
        all.push_front(highest.clone());
        highest
    }
}
