//! The finalized blocks, as the application takes them.

use std::sync::Arc;

use bytes::Bytes;
use commonware_consensus::types::Height;
use commonware_cryptography::{Digested, Digestible};
use protocol::PublicKey;
use tokio::sync::watch;
use tokio::task::JoinHandle;

use crate::anchor::Handover;
use crate::backlog::Backlog;
use crate::chain::Reader;
use crate::membership::Membership;
use crate::pool::SharedPool;
use crate::proposal::Proposal;
use crate::runtime::Runtime;
use crate::secrets::Secrets;
use crate::types::{Share, Signer};
use crate::{Anchor, Attestation, Error, Member, reshare};

/// A finalized block. It is the same at every verifier, and is on this one's disk.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Block {
    /// One more than the block before. The first is 1.
    pub height: u64,
    /// Commits to this block and the chain before it. Its leader could grind it: it isn't random.
    pub digest: [u8; 32],
    /// What to execute, which a lying leader may have made up.
    pub transactions: Vec<Bytes>,
    /// Its leader, and the state that the leader says an earlier block led to.
    pub attestation: Option<(PublicKey, Attestation)>,
    /// This is its committee's last block. [`Blocks::anchor`] and [`Blocks::share`] are now the
    /// next committee's, and the old share has been erased.
    pub handover: bool,
    /// It would have been the last, but for [`Blocks::hold_handover`].
    pub is_handover_due: bool,
}

/// Every finalized block, in order. Blocks wait on disk until they are taken, however slowly, but
/// with over a block's worth waiting this verifier votes for no more.
/// Dropping this ends consensus.
pub struct Blocks {
    pub(crate) anchor: Anchor,
    pub(crate) share: Option<Share>,
    pub(crate) signer: Signer,
    pub(crate) secrets: Secrets,
    pub(crate) pool: Arc<SharedPool>,
    pub(crate) backlog: Backlog,
    pub(crate) reader: watch::Receiver<Reader>,
    /// Outlives a cancelled call, or a caller that cancels often would never get a block.
    pub(crate) reading: Option<JoinHandle<Result<Digested<Proposal>, Error>>>,
    pub(crate) membership: watch::Sender<Arc<Membership>>,
    pub(crate) runtimes: [Runtime; 2],
    pub(crate) is_handover_held: bool,
}

impl Blocks {
    /// Waits for the next block. Safe to cancel. After an error, [`stop`](Self::stop).
    pub async fn next(&mut self) -> Result<Block, Error> {
        let era = &self.anchor.membership.era;
        let index = self.anchor.height.saturating_sub(era.base) + 1;
        let begin = || tokio::spawn(read(self.reader.clone(), era.number, index));
        let read = self.reading.get_or_insert_with(begin).await;
        self.reading = None;
        let block = read.map_err(|_| Error::Stopped)??;
        let mut anchor = self.anchor.clone();
        let handover = anchor.advance(&block, self.is_handover_held)?;
        if handover == Handover::Done {
            self.share = reshare::take_up_share(&self.secrets, &self.signer, &anchor.membership)?;
        }
        self.anchor = anchor;
        self.publish_membership();
        self.backlog.taken(&self.anchor);
        self.pool.lock().delivered(block.inner());
        let transactions = block.inner().transactions.iter().map(|t| t.bytes.clone()).collect();
        Ok(Block {
            height: self.anchor.height,
            digest: block.digest().0,
            transactions,
            attestation: block.inner().attested(),
            handover: handover == Handover::Done,
            is_handover_due: handover == Handover::Held,
        })
    }

    /// Offers again those of the last block's transactions that were waiting here. This is for a
    /// block that was not executed to its end, or its leader could discard others' transactions.
    pub fn offer_again(&self) {
        self.pool.lock().put_back();
        self.pool.arrived.notify_waiters();
    }

    /// What to save with the state that the last block led to.
    pub fn anchor(&self) -> &Anchor {
        &self.anchor
    }

    /// Our share under [`Anchor::sharing`]. There is none if we are not a member, if we are
    /// replaying the blocks of a committee that has since handed over, or if it was lost. Naming
    /// the same committee again gives everyone a new one.
    pub fn share(&self) -> Option<&Share> {
        self.share.as_ref()
    }

    /// Begins handing the network key to `next`, in place of any change that is under way.
    ///
    /// Every verifier must call this while executing the same block, in a replay too, and before
    /// taking that block's anchor. It takes effect with a later [`Block::handover`], once 2f+1 of
    /// this committee and all of the next are running; until then this committee goes on. A
    /// committee that fails [`Member::check_committee`] changes nothing.
    pub fn change_committee(&mut self, next: Vec<Member>) -> Result<(), Error> {
        Arc::make_mut(&mut self.anchor.membership).name(&next)?;
        self.publish_membership();
        Ok(())
    }

    /// Keeps the following blocks from handing over, or lets them. Every verifier must say the same
    /// before each block, from its state after the one before.
    pub fn hold_handover(&mut self, is_held: bool) {
        self.is_handover_held = is_held;
    }

    /// Gives up any change that is under way. It is to be called as [`Self::change_committee`] is.
    pub fn keep_committee(&mut self) {
        Arc::make_mut(&mut self.anchor.membership).change = None;
        self.publish_membership();
    }

    /// Ends consensus, and waits until its port and folders are free for another start.
    pub async fn stop(self) {
        futures::future::join_all(self.runtimes.map(Runtime::stop)).await;
    }

    fn publish_membership(&self) {
        if *self.membership.borrow() != self.anchor.membership {
            self.membership.send_replace(self.anchor.membership.clone());
        }
    }
}

async fn read(
    mut reader: watch::Receiver<Reader>,
    era: u64,
    index: u64,
) -> Result<Digested<Proposal>, Error> {
    let opened = reader.wait_for(|reader| reader.era == era).await.map(|reader| reader.clone());
    let Reader { marshal, mut progress, .. } = opened.map_err(|_| Error::Stopped)?;
    let arrived = progress.wait_for(|progress| progress.index >= index || progress.behind).await;
    if arrived.map(|progress| progress.index).map_err(|_| Error::Stopped)? < index {
        return Err(Error::Behind);
    }
    match marshal.get_block(Height::new(index)).await {
        Some(block) => Ok(block),
        None if marshal.get_processed().await.is_some() => Err(Error::Behind),
        None => Err(Error::Stopped),
    }
}
