//! Checking one sealed segment, which a verifier and its decoders do alike.

use std::time::Duration;

use bytes::Bytes;
use net::{Encoded, Patience, Progress};
use proof::{DataRoot, SealedRoot};
use protocol::calls::node::{FetchSealed, NodeError, Warrant};
use protocol::{Call, Peer, Signed};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

/// Room for roots and framing. A node is not let fill our memory with more than we asked for and this.
const SPARE_REPLY_BYTES: usize = 64 << 10;
/// A node with a slow link may be sending to every verifier at once, several replies to each.
const LEAST_BYTES_PER_S: u32 = 16 << 10;

/// How long a node is given for one reply.
#[derive(Clone, Copy)]
pub(super) struct Timeouts {
    /// How long it may send nothing.
    pub(super) silence: Duration,
    /// How long it may take in all, while bytes keep coming.
    pub(super) whole: Duration,
}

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
    const CLASS: protocol::TrafficClass = protocol::TrafficClass::Proof;
    type Reply = ();
}

/// Asks a node for data of at most this size.
pub(super) async fn fetch<T>(
    client: &net::Client,
    node: &Peer,
    most_bytes: usize,
    call: &impl Call<Reply = Result<T, NodeError>>,
    timeouts: Timeouts,
) -> Result<T, Undelivered> {
    let client = client.reading_at_most(most_bytes + SPARE_REPLY_BYTES);
    let patience = Patience { silence: timeouts.silence, least_bytes_per_s: LEAST_BYTES_PER_S };
    let (call, progress) = (Encoded::new(call), Progress::default());
    let reply = timeout(timeouts.whole, client.call_patiently(node, &call, patience, &progress));
    Ok(reply.await.map_err(|_| net::Error::TimedOut)???)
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
            true => is_zeros(&segment),
            false => self.data_root.matches(&segment),
        };
        Ok(unsealed.is_ok() && is_exact)
    }
}

/// It has no early exit, so that it compiles to vector instructions.
pub(super) fn is_zeros(bytes: &[u8]) -> bool {
    bytes.iter().fold(0, |any, byte| any | byte) == 0
}

#[cfg(test)]
mod tests {
    use protocol::calls::tails::FetchPad;
    use protocol::{PadId, SecretKey};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    const PAD_BYTES: usize = 2 << 20;

    /// A node that takes at least five seconds to send a pad.
    async fn slow_node() -> Peer {
        let key = SecretKey::generate();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let behind = listener.local_addr().unwrap();
        let router = net::Router::new(())
            .route::<FetchPad>(|(), _, _| async { Ok(vec![0; PAD_BYTES].into()) });
        tokio::spawn(net::serve(listener, &key, router, net::Limits::default()));
        let link = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = link.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            let (mut from_caller, mut to_caller) = link.accept().await?.0.into_split();
            let (mut from_node, mut to_node) = TcpStream::connect(behind).await?.into_split();
            tokio::spawn(async move { tokio::io::copy(&mut from_caller, &mut to_node).await });
            let mut packet = [0; 8 << 10];
            while let bytes @ 1.. = from_node.read(&mut packet).await? {
                to_caller.write_all(&packet[..bytes]).await?;
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            Ok::<_, std::io::Error>(())
        });
        Peer { key: key.public(), address }
    }

    #[tokio::test]
    async fn a_reply_that_keeps_coming_is_waited_for_but_not_for_ever() {
        let client = net::Client::new(&SecretKey::generate());
        let fetch_within = async |whole| {
            let timeouts = Timeouts { silence: Duration::from_secs(3), whole };
            fetch(&client, &slow_node().await, PAD_BYTES, &FetchPad(PadId(0)), timeouts).await
        };
        assert_eq!(fetch_within(Duration::from_secs(120)).await.unwrap().len(), PAD_BYTES);
        let late = fetch_within(Duration::from_secs(3)).await;
        assert!(matches!(late, Err(Undelivered::Call(net::Error::TimedOut))));
    }
}
