//! Telling a gateway that it comes from a fork, or from its own past.

use std::sync::Arc;

use protocol::calls::history::{HasBlock, ShowStamp, Stamp};
use protocol::{PublicKey, Signed};

use super::Desk;

pub(super) async fn has_block(desk: Arc<Desk>, caller: PublicKey, asked: HasBlock) -> Option<bool> {
    let ration = desk.ration(caller);
    let head =
        desk.wait_for(&ration, |it| (it.ledger.height() >= asked.height).then(|| it.clone()));
    let (head, _turn) = (head.await?, ration.working.acquire().await);
    Some(match head.block_digest(asked.height).await {
        Some(ours) => ours == asked.block,
        None => !desk.shared.fingerprints.contradicts(asked.height, &asked.block),
    })
}

/// The signature is for the gateway to check, since only it acts on a stamp.
pub(super) async fn show_stamp(
    desk: Arc<Desk>,
    caller: PublicKey,
    ShowStamp(shown): ShowStamp,
) -> Option<Signed<Stamp>> {
    if shown.author != caller {
        return None;
    }
    Some(desk.stamps.keep_highest(shown, desk.is_known(caller)).await)
}
