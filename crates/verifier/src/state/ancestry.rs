//! Whether a checkpoint that lies beyond our log descends from the block that we last answered from.
//! Only the peers that have the blocks in between can tell.

use std::time::Duration;

use consensus::{Anchor, Handle, Placement};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::Call;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::shared::Shared;

const ASK_TIMEOUT: Duration = Duration::from_secs(10);

type BlockDigest = [u8; 32];

/// Asks a verifier which earlier block a checkpoint's block descends from.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct AncestorOf {
    height: u64,
    block: BlockDigest,
    earlier_height: u64,
}

/// The answer to [`AncestorOf`].
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Ancestor {
    /// The verifier is still starting, is behind the checkpoint, or has another block at its height.
    NoSuchBlock,
    /// It no longer has the earlier block.
    Deleted,
    /// That block's digest.
    Is(BlockDigest),
}

impl Call for AncestorOf {
    const NAME: &'static str = "verifier/ancestor/1";
    type Reply = Ancestor;
}

/// A running consensus, and the last block executed. Unlike a head, it needs no quorum.
#[derive(Clone)]
pub(crate) struct Log(pub(crate) Handle, pub(crate) watch::Receiver<Anchor>);

impl AncestorOf {
    pub(crate) async fn answer(self, shared: &Shared) -> Ancestor {
        let Some(Log(log, executed)) = shared.log.borrow().clone() else {
            return Ancestor::NoSuchBlock;
        };
        let executed = executed.borrow().clone();
        let ours = log.block_digest(&executed, self.height).await;
        if executed.height() < self.height || ours.is_some_and(|ours| ours != self.block) {
            return Ancestor::NoSuchBlock;
        }
        log.block_digest(&executed, self.earlier_height)
            .await
            .map_or(Ancestor::Deleted, Ancestor::Is)
    }
}

/// Where f+1 verifiers place the checkpoint. Those that cannot tell count for it, since a verifier
/// that was away for longer than blocks are kept has no other way back.
pub(crate) async fn place_by_peers(
    shared: &Shared,
    log: &consensus::Config,
    anchor: &Anchor,
) -> Result<Placement, consensus::Error> {
    let (height, earlier_height) = (anchor.height(), shared.watermark.height());
    if !(1..height).contains(&earlier_height) {
        return Ok(Placement::OnLog);
    }
    let question = AncestorOf { height, block: anchor.digest(), earlier_height };
    let committee = shared.network.committee().borrow().clone();
    let ask = |peer| shared.network.client().call(peer, &question, ASK_TIMEOUT);
    let mut replies: FuturesUnordered<_> =
        committee.verifiers.iter().map(|it| ask(&it.peer)).collect();
    let mut verdicts = Vec::new();
    while let Some(reply) = replies.next().await {
        let is_off_log = match reply {
            Ok(Ancestor::Is(block)) => {
                consensus::placement_of_block(log, anchor, earlier_height, block).await?
                    == Placement::OffLog
            }
            Ok(Ancestor::Deleted) => false,
            Ok(Ancestor::NoSuchBlock) | Err(_) => continue,
        };
        verdicts.push(is_off_log);
        if verdicts.iter().filter(|it| **it == is_off_log).count() == committee.one_honest() {
            return Ok(if is_off_log { Placement::OffLog } else { Placement::OnLog });
        }
    }
    Ok(Placement::Unknown)
}
