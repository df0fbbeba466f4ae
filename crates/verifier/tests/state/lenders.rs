//! Verifiers that do nothing but serve checkpoints.

use std::sync::Arc;

use bytes::Bytes;
use net::{Limits, Router};
use protocol::{Committee, Genesis, NetworkKey, Peer, Profile, SecretKey, Verifier};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use verifier::state::{FetchParts, ListCheckpoints, Shelf};

/// Seat 0 is the borrower's, and also the treasury's.
pub(crate) fn key(seat: usize) -> SecretKey {
    SecretKey::from_seed([seat as u8; 32])
}

/// A network of four, with a listener for each seat.
pub(crate) async fn network() -> (Genesis, Vec<TcpListener>) {
    let (mut verifiers, mut listeners) = (Vec::new(), Vec::new());
    for seat in 0..4 {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let peer = Peer { key: key(seat).public(), address };
        verifiers.push(Verifier { peer, consensus_address: String::new() });
        listeners.push(listener);
    }
    let (profile, committee) = (Profile::production(), Committee { epoch: 0, verifiers });
    let genesis =
        Genesis { key: NetworkKey([0; 96]), treasury: key(0).public(), profile, committee };
    (genesis, listeners)
}

/// Serves a shelf, and lets `meddle` see or change each reply.
pub(crate) fn lend(
    seat: usize,
    listener: TcpListener,
    shelf: Arc<Shelf>,
    meddle: impl Fn(&mut Vec<Option<Bytes>>) + Send + Sync + 'static,
) -> JoinHandle<()> {
    let meddle = Arc::new(meddle);
    let fetch = move |shelf: Arc<Shelf>, _, parts| {
        let meddle = meddle.clone();
        async move {
            let mut reply = shelf.fetch(parts).await;
            meddle(&mut reply.0);
            reply
        }
    };
    let list = |shelf: Arc<Shelf>, _, _| async move { shelf.list() };
    let router = Router::new(shelf).route::<ListCheckpoints>(list).route::<FetchParts>(fetch);
    tokio::spawn(net::serve(listener, &key(seat), router, Limits::default()))
}
