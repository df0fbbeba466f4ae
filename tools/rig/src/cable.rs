//! A stretch of network that can be cut, or full.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use daemon::lock;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

const PACKET_BYTES: usize = 1500;
/// What a shaped cable takes from a server before it stops acknowledging.
const SHAPED_BUFFER_BYTES: u32 = 4096;
/// A shaped cable sends this far ahead of time, since timers are no finer.
const BURST: Duration = Duration::from_millis(2);

/// Carries any number of links. While it is cut nothing passes, and neither end is told.
#[derive(Clone, Default)]
pub struct Cable {
    is_cut: watch::Sender<bool>,
    queue: watch::Sender<Duration>,
    uplink: Option<Arc<Uplink>>,
}

/// A rate that all links share, a packet each in turn, much as TCP connections do.
struct Uplink {
    bytes_per_s: u32,
    free_at: Mutex<Instant>,
    sent_bytes: AtomicUsize,
}

impl Uplink {
    async fn wait_to_send(&self, bytes: usize) {
        self.sent_bytes.fetch_add(bytes, Ordering::Relaxed);
        let now = Instant::now();
        let sent_at = {
            let mut free_at = lock(&self.free_at);
            *free_at = now.max(*free_at) + Duration::from_secs(bytes as u64) / self.bytes_per_s;
            *free_at
        };
        if sent_at > now + BURST {
            sleep_until(sent_at - BURST).await;
        }
    }
}

impl Cable {
    /// One over which the servers, all together, can send only so much.
    pub fn with_uplink(bytes_per_s: u32) -> Self {
        let uplink =
            Uplink { bytes_per_s, free_at: Mutex::new(Instant::now()), sent_bytes: 0.into() };
        Self { uplink: Some(Arc::new(uplink)), ..Self::default() }
    }

    /// How much the servers have sent over that uplink.
    pub fn uplink_bytes(&self) -> usize {
        self.uplink.as_ref().map_or(0, |uplink| uplink.sent_bytes.load(Ordering::Relaxed))
    }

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
        let socket = TcpSocket::new_v4()?;
        if self.uplink.is_some() {
            socket.set_recv_buffer_size(SHAPED_BUFFER_BYTES)?;
        }
        let mut server = socket.connect(server).await?;
        client.set_nodelay(true).and(server.set_nodelay(true))?;
        let ((from_client, to_client), (from_server, to_server)) = (client.split(), server.split());
        tokio::select! {
            ended = self.pass(from_client, to_server, None) => ended,
            ended = self.pass(from_server, to_client, self.uplink.as_deref()) => ended,
        }
    }

    async fn pass(
        &self,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
        uplink: Option<&Uplink>,
    ) -> io::Result<()> {
        let mut buffer = vec![0; if uplink.is_some() { PACKET_BYTES } else { 64 << 10 }];
        let mut is_cut = self.is_cut.subscribe();
        loop {
            let read = from.read(&mut buffer).await;
            _ = is_cut.wait_for(|is_cut| !is_cut).await;
            let mut rest = match read? {
                0 => return Ok(()),
                bytes => &buffer[..bytes],
            };
            if let Some(uplink) = uplink {
                uplink.wait_to_send(rest.len()).await;
            }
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
