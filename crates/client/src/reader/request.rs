//! What a reader asks of one node.

use futures::FutureExt;
use futures::future::BoxFuture;
use net::{Client, Error, Progress, Refusal};
use protocol::calls::node::{LabRead, Read};
use protocol::{Call, Peer};

use super::race::SILENCE;

/// A call, or a choice between calls that have the same reply.
pub(super) trait Request: Sync {
    const NAME: &'static str;
    type Reply;

    fn send<'a>(
        &'a self,
        client: &'a Client,
        node: &'a Peer,
        progress: &'a Progress,
    ) -> BoxFuture<'a, Result<Self::Reply, Error>>;
}

impl<C: Call> Request for C {
    const NAME: &'static str = C::NAME;
    type Reply = C::Reply;

    fn send<'a>(
        &'a self,
        client: &'a Client,
        node: &'a Peer,
        progress: &'a Progress,
    ) -> BoxFuture<'a, Result<C::Reply, Error>> {
        client.call_until_silent(node, self, SILENCE, progress).boxed()
    }
}

pub(super) enum ChunksRequest {
    Read(Read),
    /// A node that does not know this call is sent the [`Read`] in it.
    LabRead(LabRead),
}

impl Request for ChunksRequest {
    const NAME: &'static str = <Read as Call>::NAME;
    type Reply = <Read as Call>::Reply;

    fn send<'a>(
        &'a self,
        client: &'a Client,
        node: &'a Peer,
        progress: &'a Progress,
    ) -> BoxFuture<'a, Result<Self::Reply, Error>> {
        match self {
            Self::Read(read) => read.send(client, node, progress),
            Self::LabRead(call) => Box::pin(async move {
                match call.send(client, node, progress).await {
                    Err(Error::Refused(Refusal::UnknownCall)) => {
                        call.read.send(client, node, progress).await
                    }
                    reply => reply,
                }
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use net::Router;
    use protocol::calls::node::NodeError;
    use protocol::{ReplicaId, SecretKey};

    use super::*;

    #[tokio::test]
    async fn a_node_that_knows_only_the_first_kind_of_read_is_sent_that() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let key = SecretKey::generate();
        let node = Peer { key: key.public(), address: listener.local_addr().unwrap().to_string() };
        let router = Router::new(()).route::<Read>(|(), _, _| async { Err(NodeError::Full) });
        tokio::spawn(net::serve(listener, &key, router, <_>::default()));

        let read =
            Read { replica: ReplicaId::FIRST, segment: 0, batch: None, chunks: 0..1, grant: None };
        let request =
            ChunksRequest::LabRead(LabRead { read, is_patient: false, may_be_unsealed: true });
        let reply = request.send(&Client::new(&key), &node, &Progress::default()).await;
        assert!(matches!(reply, Ok(Err(NodeError::Full))), "{reply:?}");
    }
}
