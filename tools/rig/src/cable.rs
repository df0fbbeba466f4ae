//! A stretch of network that can be cut, or full.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::sleep;

const PACKET_BYTES: usize = 1500;

/// Carries any number of links. While it is cut nothing passes, and neither end is told.
#[derive(Clone, Default)]
pub struct Cable {
    is_cut: watch::Sender<bool>,
    queue: watch::Sender<Duration>,
}

impl Cable {
    /// A new address that leads to `server` through this cable.
    pub async fn lead_to(&self, server: SocketAddr) -> SocketAddr {
        self.lead(SocketAddr::from(([127, 0, 0, 1], 0)), server).await
    }

    /// The same, from an address that is free.
    pub async fn lead(&self, from: SocketAddr, server: SocketAddr) -> SocketAddr {
        let listener = TcpListener::bind(from).await.expect("a port");
        let (address, cable) = (listener.local_addr().expect("an address"), self.clone());
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(cable.clone().carry(client, server));
            }
        });
        address
    }

    /// Holds back everything, both ways.
    pub fn cut(&self) {
        self.is_cut.send_replace(true);
    }

    /// Lets it all through again, late.
    pub fn mend(&self) {
        self.is_cut.send_replace(false);
    }

    /// Caps each link at one packet in this time, as if that were its share of a full cable.
    pub fn fill(&self, queue: Duration) {
        self.queue.send_replace(queue);
    }

    async fn carry(self, mut client: TcpStream, server: SocketAddr) -> io::Result<()> {
        let mut server = TcpStream::connect(server).await?;
        client.set_nodelay(true).and(server.set_nodelay(true))?;
        let ((from_client, to_client), (from_server, to_server)) = (client.split(), server.split());
        tokio::select! {
            ended = self.pass(from_client, to_server) => ended,
            ended = self.pass(from_server, to_client) => ended,
        }
    }

    async fn pass(
        &self,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let (mut buffer, mut is_cut) = (vec![0; 64 << 10], self.is_cut.subscribe());
        loop {
            let read = from.read(&mut buffer).await;
            _ = is_cut.wait_for(|is_cut| !is_cut).await;
            let mut rest = match read? {
                0 => return Ok(()),
                bytes => &buffer[..bytes],
            };
            while !rest.is_empty() {
                let queue = *self.queue.borrow();
                let most_bytes = if queue.is_zero() { rest.len() } else { PACKET_BYTES };
                let (packet, after) = rest.split_at(most_bytes.min(rest.len()));
                if !queue.is_zero() {
                    sleep(queue).await;
                }
                to.write_all(packet).await?;
                rest = after;
            }
        }
    }
}
