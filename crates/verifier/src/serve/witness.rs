//! The calls by which the log is witnessed.

use std::sync::Arc;

use protocol::calls::verifier::Endorsed;
use protocol::calls::witness::{CertifyMark, LogMark, Testify};
use protocol::{Certified, PublicKey};

use super::Desk;
use crate::witnesses;

pub(super) async fn certify_mark(
    desk: Arc<Desk>,
    caller: PublicKey,
    CertifyMark { height }: CertifyMark,
) -> Option<Endorsed<LogMark>> {
    let ration = desk.ration(caller);
    let reached = desk.wait_for(&ration, |it| (it.ledger.height() >= height).then(|| it.clone()));
    let head = reached.await?;
    let mark = LogMark { height, block: head.block_digest(height).await? };
    desk.endorse(&ration, head, mark).await
}

pub(super) async fn testify(
    desk: Arc<Desk>,
    caller: PublicKey,
    Testify(held): Testify,
) -> Option<Certified<LogMark>> {
    if let Some(held) = held {
        let ration = desk.ration(caller);
        let _waiting = desk.take_place(&ration.waiting)?;
        let _turn = ration.working.acquire().await;
        // A witness that took our mark in exchange would lose the evidence against it.
        if !witnesses::hear(&desk.shared, caller, held).await {
            return None;
        }
    }
    desk.shared.seated_head().and(desk.shared.witnesses.latest())
}
