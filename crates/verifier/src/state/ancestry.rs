//! Whether a checkpoint that lies beyond our log descends from the block that we last answered from.
//! Only the peers that have executed that block can tell.

use std::time::Duration;

use consensus::{Anchor, Handle};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::Call;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::fingerprints::{Fingerprint, fingerprint};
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
    /// It has no trace of the earlier block.
    Deleted,
    /// That block's digest.
    Is(BlockDigest),
    /// The start of it, if the block is gone.
    Begins(Fingerprint),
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
        if let Some(digest) = log.block_digest(&executed, self.earlier_height).await {
            return Ancestor::Is(digest);
        }
        shared.fingerprints.get(self.earlier_height).map_or(Ancestor::Deleted, Ancestor::Begins)
    }
}

/// What the peers say of a checkpoint and our last block.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Descent {
    Shown,
    Refuted,
    /// They have the checkpoint, and cannot tell.
    Forgotten,
    /// Too few have answered.
    Unheard,
}

pub(crate) async fn descent_by_peers(
    shared: &Shared,
    log: &consensus::Config,
    anchor: &Anchor,
) -> Result<Descent, consensus::Error> {
    let (height, earlier_height) = (anchor.height(), shared.watermark.height());
    if !(1..height).contains(&earlier_height) {
        return Ok(Descent::Shown);
    }
    let in_log = consensus::digest_in_log(log, anchor, earlier_height).await?;
    let ours = in_log.as_ref().map(fingerprint).or_else(|| shared.fingerprints.get(earlier_height));
    let question = AncestorOf { height, block: anchor.digest(), earlier_height };
    let committee = shared.network.committee().borrow().clone();
    let ask = |peer| shared.network.client().call(peer, &question, ASK_TIMEOUT);
    let mut replies: FuturesUnordered<_> =
        committee.verifiers.iter().map(|it| ask(&it.peer)).collect();
    let (mut agreements, enough) = (Vec::new(), committee.one_honest());
    while let Some(reply) = replies.next().await {
        let theirs = match reply {
            Ok(Ancestor::Is(block)) => Some(fingerprint(&block)),
            Ok(Ancestor::Begins(fingerprint)) => Some(fingerprint),
            Ok(Ancestor::Deleted) => None,
            Ok(Ancestor::NoSuchBlock) | Err(_) => continue,
        };
        let agrees = theirs.zip(ours).map(|(theirs, ours)| theirs == ours);
        agreements.push(agrees);
        if agrees.is_some() && count(&agreements, agrees) == enough {
            break;
        }
    }
    Ok(weigh(&agreements, enough))
}

/// Each verifier agrees with our block, disagrees, or cannot tell. One that cannot tell may have been
/// away itself, so it backs another's word, and never stands in for it.
fn weigh(agreements: &[Option<bool>], one_honest: usize) -> Descent {
    let [yes, no, unsure] = [Some(true), Some(false), None].map(|it| count(agreements, it));
    if no >= one_honest {
        Descent::Refuted
    } else if yes >= one_honest || (yes > 0 && no == 0 && yes + unsure >= one_honest) {
        Descent::Shown
    } else if agreements.len() >= one_honest {
        Descent::Forgotten
    } else {
        Descent::Unheard
    }
}

fn count(agreements: &[Option<bool>], wanted: Option<bool>) -> usize {
    agreements.iter().filter(|it| **it == wanted).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peers_that_cannot_tell_do_not_show_that_a_checkpoint_is_ours() {
        let (yes, no) = (Some(true), Some(false));
        assert_eq!(weigh(&[None, None, None], 2), Descent::Forgotten);
        assert_eq!(weigh(&[yes, no, None], 2), Descent::Forgotten);
        assert_eq!(weigh(&[yes], 2), Descent::Unheard);
        assert_eq!(weigh(&[yes, None], 2), Descent::Shown);
        assert_eq!(weigh(&[yes, no, yes], 2), Descent::Shown);
        assert_eq!(weigh(&[no, yes, no], 2), Descent::Refuted);
    }
}
