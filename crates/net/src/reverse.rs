//! Connections that a server opens to its callers, for those who cannot dial it.
//!
//! The server dials, sends an [`Offer`], and waits. The caller may later use that socket in place of
//! one that it has dialled, and from the first byte of TLS on nothing differs.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use daemon::lock;
use protocol::{Peer, PublicKey, SecretKey, Signature, TrafficClass};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::names::Names;

/// No TLS record begins like this.
const MAGIC: [u8; 20] = *b"lanternvault offer 1";
/// The first byte of a handshake.
const TLS_HANDSHAKE: u8 = 22;
const OFFER_BYTES: usize = size_of::<Offer>();
const DIAL_TIMEOUT: Duration = Duration::from_secs(5);
/// An unused socket is replaced this often, since nothing would show that it is dead.
const OFFER_LIFE: Duration = Duration::from_secs(60);

/// The server, and its signature on the caller's key. That only keeps strangers from displacing the
/// socket: it is the handshake that shows who is there.
type Offer = ([u8; 20], PublicKey, Signature);

/// The latest socket that each server has offered a client.
#[derive(Clone, Default)]
pub(crate) struct Offered {
    sockets: Arc<Mutex<HashMap<PublicKey, std::net::TcpStream>>>,
    added: Arc<Notify>,
}

impl Offered {
    /// Keeps a new connection if it is an offer from a trusted key, and gives it back if it is no offer.
    pub(crate) async fn keep_if_offer(
        &self,
        mut socket: TcpStream,
        me: PublicKey,
        trusts: impl Fn(&PublicKey) -> bool,
    ) -> io::Result<Option<TcpStream>> {
        let mut bytes = [0; OFFER_BYTES];
        socket.peek(&mut bytes[..1]).await?;
        if bytes[0] != MAGIC[0] {
            return Ok(Some(socket));
        }
        socket.read_exact(&mut bytes).await?;
        match codec::decode::<Offer>(&bytes) {
            Ok((MAGIC, key, signature)) if trusts(&key) && key.signed(&message(me), &signature) => {
                lock(&self.sockets).insert(key, socket.into_std()?);
                self.added.notify_waiters();
                Ok(None)
            }
            _ => Err(io::ErrorKind::InvalidData.into()),
        }
    }

    pub(crate) fn take(&self, server: PublicKey) -> Option<TcpStream> {
        TcpStream::from_std(lock(&self.sockets).remove(&server)?).ok()
    }

    /// Waits for a socket, and takes it. Safe to cancel.
    pub(crate) async fn next(&self, server: PublicKey) -> TcpStream {
        loop {
            let added = self.added.notified();
            match self.take(server) {
                Some(socket) => return socket,
                None => added.await,
            }
        }
    }
}

/// Offers a caller one socket, and returns it if the caller begins a handshake in time.
pub(crate) async fn offer(
    key: &SecretKey,
    names: &Names,
    caller: &Peer,
) -> io::Result<Option<TcpStream>> {
    let link = (caller.clone(), TrafficClass::Control, 0);
    let dial = async { TcpStream::connect(&names.look_up(&link).await?[..]).await };
    let mut socket = timeout(DIAL_TIMEOUT, dial).await??;
    let offer: Offer = (MAGIC, key.public(), key.sign(&message(caller.key)));
    socket.write_all(&codec::encode(&offer)).await?;
    let mut first = [0];
    match timeout(OFFER_LIFE, socket.peek(&mut first)).await.ok().transpose()? {
        // A caller that takes no offers answers with an alert, or hangs up.
        Some(_) if first != [TLS_HANDSHAKE] => Err(io::ErrorKind::ConnectionRefused.into()),
        peeked => Ok(peeked.map(|_| socket)),
    }
}

fn message(caller: PublicKey) -> Vec<u8> {
    codec::encode(&(MAGIC, caller))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Limits, Router, serve};

    #[tokio::test]
    async fn an_offer_to_a_peer_that_takes_none_fails() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let key = SecretKey::generate();
        let peer = Peer { key: key.public(), address: listener.local_addr().unwrap().to_string() };
        tokio::spawn(serve(listener, &key, Router::new(()), Limits::default()));
        assert!(offer(&SecretKey::generate(), &Names::default(), &peer).await.is_err());
    }
}
