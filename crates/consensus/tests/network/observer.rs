//! The smallest application: it takes blocks, obeys changes of committee, and checks all that it
//! sees against what every other verifier saw.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use commonware_cryptography::bls12381::primitives::group::Share;
use consensus::{Anchor, Block, Blocks, Error, Member};
use tokio::sync::{oneshot, watch};

const NAME_COMMITTEE: &[u8] = b"committee ";
pub(crate) static HOLD: Bytes = Bytes::from_static(b"hold the handover");
pub(crate) static RELEASE: Bytes = Bytes::from_static(b"release the handover");

/// Never the same bytes twice, or an earlier naming would pass for this one's delivery.
pub(crate) fn name_committee(members: &[Member]) -> Bytes {
    [NAME_COMMITTEE, &codec::encode(&(members, rand::random::<u64>()))].concat().into()
}

#[derive(Default)]
pub(crate) struct History {
    pub blocks: BTreeMap<u64, (Block, Anchor)>,
    /// Where each transaction first appeared.
    pub heights: HashMap<Bytes, u64>,
    pub contradictions: Vec<String>,
}

impl History {
    fn check(&mut self, block: &Block, anchor: &Anchor) {
        for transaction in &block.transactions {
            self.heights.entry(transaction.clone()).or_insert(block.height);
        }
        let first = self.blocks.entry(block.height).or_insert((block.clone(), anchor.clone()));
        if first.0 != *block || codec::encode(&first.1) != codec::encode(anchor) {
            self.contradictions.push(format!("two histories at {}", block.height));
        }
    }
}

/// Where one verifier's application stands.
#[derive(Clone)]
pub(crate) struct Seen {
    pub anchor: Anchor,
    pub share: Option<Share>,
    pub behind: bool,
}

impl Seen {
    pub(crate) fn of(blocks: &Blocks) -> Self {
        Self { anchor: blocks.anchor().clone(), share: blocks.share().cloned(), behind: false }
    }
}

pub(crate) async fn follow(
    mut blocks: Blocks,
    history: Arc<Mutex<History>>,
    seen: watch::Sender<Seen>,
    mut stop: oneshot::Receiver<()>,
    mut held: watch::Receiver<bool>,
) {
    loop {
        let expected = blocks.anchor().height() + 1;
        let next = async {
            let _ = held.wait_for(|held| !held).await;
            blocks.next().await
        };
        let next = tokio::select! { next = next => next, _ = &mut stop => break };
        let mut history = history.lock().unwrap();
        match next {
            Ok(block) if block.height == expected => {
                for named in
                    block.transactions.iter().filter_map(|t| t.strip_prefix(NAME_COMMITTEE))
                {
                    let (members, _nonce): (_, u64) = codec::decode(named).unwrap();
                    blocks.change_committee(members).unwrap();
                }
                if let Some(order) =
                    block.transactions.iter().rfind(|&it| *it == HOLD || *it == RELEASE)
                {
                    blocks.hold_handover(*order == HOLD);
                }
                history.check(&block, blocks.anchor());
                seen.send_replace(Seen::of(&blocks));
                continue;
            }
            Ok(block) => history.contradictions.push(format!("{} for {expected}", block.height)),
            Err(Error::Behind) => seen.send_modify(|seen| seen.behind = true),
            Err(error) => history.contradictions.push(format!("{error} at {expected}")),
        }
        break;
    }
    blocks.stop().await;
}
