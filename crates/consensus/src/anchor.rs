//! The point from which consensus resumes.

use std::sync::Arc;

use commonware_cryptography::bls12381::primitives::{sharing::Sharing, variant::MinSig};
use commonware_cryptography::{Digested, Digestible};
use protocol::PublicKey;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::membership::Membership;
use crate::proposal::Proposal;
use crate::types::{Output, Wire, from_key};

/// All that consensus needs to resume after a block: a few kilobytes, with nothing secret in them.
///
/// Every verifier's anchor at one height encodes to the same bytes, so it can be part of a
/// checkpoint that peers vouch for. It is trusted as the rest of that checkpoint is.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    pub(crate) height: u64,
    /// What the next block must name as its parent, and the view in which that was proposed.
    pub(crate) digest: [u8; 32],
    pub(crate) view: u64,
    pub(crate) membership: Arc<Membership>,
}

impl Anchor {
    pub(crate) fn genesis(output: Output) -> Self {
        let membership = Arc::new(Membership::founded(output));
        Self { height: 0, digest: membership.era.root_digest().0, view: 0, membership }
    }

    /// The height of the last block delivered; 0 before the first.
    pub fn height(&self) -> u64 {
        self.height
    }

    /// What the next block must name as its parent.
    pub fn digest(&self) -> [u8; 32] {
        self.digest
    }

    /// Whether no handover lies between the two.
    pub fn is_on_one_chain_with(&self, other: &Self) -> bool {
        self.membership.era == other.membership.era
    }

    /// The committee in force for the next block, in the order of their shares' indices.
    pub fn members(&self) -> Vec<PublicKey> {
        self.membership.era.members().iter().map(from_key).collect()
    }

    /// The public side of that committee's shares. Its `public()` is the network key.
    pub fn sharing(&self) -> &Sharing<MinSig> {
        self.membership.era.output.0.public()
    }

    /// Moves past the next block. Once enough dealers' logs are in, the era ends with the first
    /// block that is not held, so no dealer can stall a handover that has become due.
    pub(crate) fn advance(
        &mut self,
        block: &Digested<Proposal>,
        is_held: bool,
    ) -> Result<Handover, Error> {
        let proposal = block.inner();
        if proposal.parent.0 != self.digest {
            return Err(Error::Diverged);
        }
        (self.height, self.digest, self.view) = (self.height + 1, block.digest().0, proposal.view);
        if self.membership.change.is_some()
            && let Ok(Wire(log)) = codec::decode(&proposal.dealer_log)
        {
            Arc::make_mut(&mut self.membership).record(log);
        }
        let Some(output) = self.membership.outcome() else { return Ok(Handover::None) };
        if is_held {
            return Ok(Handover::Held);
        }
        Arc::make_mut(&mut self.membership).hand_over(output, self.height);
        (self.digest, self.view) = (self.membership.era.root_digest().0, 0);
        Ok(Handover::Done)
    }
}

/// What a block does to its era.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Handover {
    None,
    Held,
    Done,
}
