//! What nodes and their operators do about outages: announce them, and redeem their copies after.

use ledger::Answers;
use protocol::calls::question::RedeemableBy;
use protocol::{Action, ReplicaId};

use crate::Millis;
use crate::founding::{NODES, key, sign};
use crate::nodes::is_around;
use crate::surroundings::Surroundings;

const OFFER_PAUSE_MS: Millis = 1000;

/// A maintenance that an operator announces, whether or not its node then goes away.
#[derive(Debug)]
pub(crate) struct Announcement {
    pub(crate) at: Millis,
    pub(crate) node: usize,
    pub(crate) windows: u32,
}

/// Cheaters offer every copy too, whether they have it or not.
pub(crate) fn step(around: &mut Surroundings) {
    let Surroundings { now, plan, .. } = *around;
    let Some(announcements) = &plan.announcements else { return };
    let ledger = around.chain.tip().clone();
    for &Announcement { node, windows, .. } in announcements.iter().filter(|it| it.at == now) {
        let action = Action::AnnounceMaintenance { node: key("node", node).public(), windows };
        around.chain.submit(None, sign(&ledger, &key("operator", node), action));
    }
    if !now.is_multiple_of(OFFER_PAUSE_MS) {
        return;
    }
    for secret in (0..NODES).filter(|&it| is_around(plan, now, it)).map(|it| key("node", it)) {
        let listed = ledger.answer(&RedeemableBy { node: secret.public(), from: ReplicaId::FIRST });
        let copies = listed.into_iter().flatten().map(|copy| copy.replica);
        let copies: Vec<_> = copies.take(RedeemableBy::AT_ONCE).collect();
        if !copies.is_empty() {
            around.chain.submit(None, sign(&ledger, &secret, Action::Redeem(copies)));
        }
    }
}
