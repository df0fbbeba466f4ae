//! Where a role listens, and where it says that it can be called.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::num::NonZeroU16;

use tokio::net::TcpListener;

/// An address is taken, or is not this machine's.
#[derive(Debug, thiserror::Error)]
#[error("cannot listen on {address}: {cause}; {}change {setting}", self.other_way())]
pub struct ListenError {
    /// The address.
    pub address: SocketAddr,
    /// The option or the field that names it.
    pub setting: &'static str,
    /// What the system said.
    pub cause: io::Error,
}

impl ListenError {
    fn other_way(&self) -> &'static str {
        if self.cause.kind() == ErrorKind::AddrInUse { "stop what is using it, or " } else { "" }
    }
}

/// Listens on the address that the option or field `setting` names.
pub async fn listen(
    address: SocketAddr,
    setting: &'static str,
) -> Result<TcpListener, ListenError> {
    TcpListener::bind(address).await.map_err(|cause| ListenError { address, setting, cause })
}

/// Whether this has the form `host:port`, and is more than a wildcard to listen on.
pub fn is_dialable(address: &str) -> bool {
    let is_name =
        |(host, port): (&str, &str)| is_host_name(host) && port.parse::<NonZeroU16>().is_ok();
    match address.parse::<SocketAddr>() {
        Ok(address) => {
            let ip = address.ip();
            !ip.is_unspecified() && !ip.is_multicast() && address.port() != 0
        }
        Err(_) => address.split_once(':').is_some_and(is_name),
    }
}

/// A name that ends in a number is a mistyped IPv4 address.
fn is_host_name(host: &str) -> bool {
    let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_".contains(c);
    let mut labels = host.strip_suffix('.').unwrap_or(host).split('.');
    labels.clone().all(|label| !label.is_empty() && label.chars().all(is_plain))
        && labels.next_back().is_some_and(|last| last.contains(|c: char| !c.is_ascii_digit()))
}
