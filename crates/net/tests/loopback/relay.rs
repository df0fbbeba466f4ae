//! A stretch of network between a client and a server, which a test can watch and block.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use protocol::Peer;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// Where the server sees relayed connections come from.
const ELSEWHERE: &str = "127.0.0.2:0";

pub(crate) struct Relay {
    /// The server, as reached through the relay.
    pub(crate) peer: Peer,
    pub(crate) target: Mutex<String>,
    /// The bytes that may still pass towards the server. A connection that runs out is silent for good.
    pub(crate) up_bytes: AtomicUsize,
    /// The same towards the client.
    pub(crate) down_bytes: AtomicUsize,
    /// Whether it passes at most 16 MB/s each way.
    pub(crate) is_slow: AtomicBool,
    /// Whether the next connection to pass a long piece falls silent instead.
    pub(crate) blocks_next: AtomicBool,
    pub(crate) opened: AtomicUsize,
    pub(crate) closed: AtomicUsize,
}

impl Relay {
    pub(crate) async fn to(server: &Peer) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let relay = Arc::new(Self {
            peer: Peer { key: server.key, address: listener.local_addr().unwrap().to_string() },
            target: server.address.clone().into(),
            up_bytes: usize::MAX.into(),
            down_bytes: usize::MAX.into(),
            is_slow: false.into(),
            blocks_next: false.into(),
            opened: 0.into(),
            closed: 0.into(),
        });
        let accepting = relay.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(accepting.clone().carry(client));
            }
        });
        relay
    }

    async fn carry(self: Arc<Self>, mut client: TcpStream) {
        self.opened.fetch_add(1, SeqCst);
        let target = self.target.lock().unwrap().clone();
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(ELSEWHERE.parse().unwrap()).unwrap();
        if let Ok(mut server) = socket.connect(target.parse().unwrap()).await {
            let ((from_client, to_client), (from_server, to_server)) =
                (client.split(), server.split());
            tokio::select! {
                _ = pass(from_client, to_server, &self.up_bytes, &self) => {}
                _ = pass(from_server, to_client, &self.down_bytes, &self) => {}
            }
        }
        self.closed.fetch_add(1, SeqCst);
    }
}

async fn pass(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    allowance: &AtomicUsize,
    relay: &Relay,
) -> std::io::Result<()> {
    let mut buffer = vec![0; 16 << 10];
    while let bytes @ 1.. = from.read(&mut buffer).await? {
        if (bytes > 4096 && relay.blocks_next.swap(false, SeqCst))
            || allowance.fetch_update(SeqCst, SeqCst, |left| left.checked_sub(bytes)).is_err()
        {
            std::future::pending::<()>().await;
        }
        if relay.is_slow.load(SeqCst) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        to.write_all(&buffer[..bytes]).await?;
    }
    Ok(())
}
