//! Typed calls over HTTP/2 and TLS 1.3, between peers known by their Ed25519 keys.
//!
//! A [`protocol::Call`] is a POST to its name, on the connection of its class, with the encoded call
//! and reply as the bodies. A status other than 200 is the transport's own: see [`Refusal`].
//!
//! ```
//! # use std::time::Duration;
//! # use net::{Client, Limits, Router};
//! # use protocol::{Call, Peer, SecretKey};
//! #[derive(serde::Serialize, serde::Deserialize)]
//! struct Multiply(u32);
//!
//! impl Call for Multiply {
//!     const NAME: &'static str = "multiply";
//!     type Reply = u32;
//! }
//!
//! # #[tokio::main] async fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let key = SecretKey::generate();
//! let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
//! let peer = Peer { key: key.public(), address: listener.local_addr()?.to_string() };
//! let router = Router::new(6).route::<Multiply>(|by, _caller, call| async move { call.0 * by });
//! tokio::spawn(net::serve(listener, &key, router, Limits::default()));
//!
//! let client = Client::new(&SecretKey::generate());
//! assert_eq!(client.call(&peer, &Multiply(7), Duration::from_secs(30)).await?, 42);
//! # Ok(()) }
//! ```

mod budget;
mod client;
mod congestion;
mod cookie;
mod error;
mod homes;
mod inflow;
mod limits;
mod meter;
mod names;
mod pool;
mod progress;
mod read_ahead;
mod reverse;
mod router;
mod scarcity;
mod seats;
mod server;
mod session;
mod timekeeper;
mod tls;
mod traffic;
mod transport;
mod tuning;
mod uplink;
mod wire;

pub use client::{Client, Encoded, Stamped};
pub use cookie::{CookieIssuer, Cookies};
pub use error::{Error, Refusal};
pub use limits::Limits;
pub use progress::{Patience, Progress};
pub use router::{Handler, Router};
pub use seats::{Seat, Seats};
pub use server::{serve, source};
pub use traffic::{received_bytes, sent_bytes};
pub use transport::Transport;
pub use uplink::{Principal, send_as};
