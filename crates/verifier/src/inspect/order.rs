//! Checking one sealed segment, which a verifier and its decoders do alike.

use std::time::Duration;

use bytes::Bytes;
use proof::{DataRoot, SealedRoot};
use protocol::calls::node::{FetchSealed, NodeError, Warrant};
use protocol::{Call, Peer, Signed};
use serde::{Deserialize, Serialize};

/// Room for roots and framing. A node is not let fill our memory with more than we asked for and this.
const SPARE_REPLY_BYTES: usize = 64 << 10;

/// Why a segment could not be judged.
#[derive(Debug, thiserror::Error)]
pub(super) enum Undelivered {
    #[error(transparent)]
    Call(#[from] net::Error),
    #[error(transparent)]
    Node(#[from] NodeError),
    #[error("the node sent what it never committed to")]
    Uncommitted,
}

/// Who holds a segment, and what it must be.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Order {
    pub(super) node: Peer,
    pub(super) seal: seal::Params,
    pub(super) sealed_root: SealedRoot,
    pub(super) data_root: DataRoot,
    /// Whether it must decode to zeros, in place of the lost data that has this root.
    pub(super) is_placeholder: bool,
}

/// A verifier has a decoder fetch and decode a segment. The reply is whether it was seen to be sound.
#[derive(Debug, Serialize, Deserialize)]
pub struct Decode {
    pub(super) order: Order,
    pub(super) warrant: Signed<Warrant>,
    /// Whether a pad or a seat waits for it, as none does for the backlog.
    pub(super) is_urgent: bool,
}

impl Call for Decode {
    const NAME: &'static str = "decoder/decode/3";
    type Reply = bool;
}

/// A verifier asks whether a decoder is there.
#[derive(Debug, Serialize, Deserialize)]
pub struct Hail;

impl Call for Hail {
    const NAME: &'static str = "decoder/hail/1";
    /// A connection of its own, or it could wait behind the work that it is to watch over.
    const LANE: protocol::Lane = protocol::Lane::Proof;
    type Reply = ();
}

/// Asks a node for data of at most this size.
pub(super) async fn fetch<T>(
    client: &net::Client,
    node: &Peer,
    most_bytes: usize,
    call: &impl Call<Reply = Result<T, NodeError>>,
    timeout: Duration,
) -> Result<T, Undelivered> {
    let client = client.reading_at_most(most_bytes + SPARE_REPLY_BYTES);
    Ok(client.call(node, call, timeout).await??)
}

impl Order {
    /// Only bytes under the committed root can be a forgery. Anything else may be a bad disk or link.
    pub(super) fn decodes(&self, place: FetchSealed, sealed: Bytes) -> Result<bool, Undelivered> {
        if SealedRoot::of(&sealed) != Ok(self.sealed_root) {
            return Err(Undelivered::Uncommitted);
        }
        let FetchSealed { replica, segment } = place;
        let key = replica.seal_key(&self.seal, &self.node.key, segment, &self.data_root);
        let mut segment = Vec::from(sealed);
        let unsealed = seal::unseal(&self.seal, &key, &mut segment);
        let is_exact = match self.is_placeholder {
            true => segment.iter().all(|&byte| byte == 0),
            false => self.data_root.matches(&segment),
        };
        Ok(unsealed.is_ok() && is_exact)
    }
}
