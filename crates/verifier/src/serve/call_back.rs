//! Telling a would-be node whether it can be reached, in a way that is of no use against others.
//!
//! The caller names no host, so it cannot aim us at anyone. It pays for a handshake and a call, and
//! gets at most one handshake back. Whatever shares its address is told from nothing only if it holds
//! the caller's key: a closed port, a silent one and any other server give one answer, equally late.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use protocol::calls::verifier::{CallBack, CalledBack};
use protocol::{Peer, PublicKey, SecretKey, TrafficClass};
use tokio::time::sleep;

use super::Desk;

const PATIENCE: Duration = Duration::from_secs(3);

pub(super) async fn call_back(
    desk: Arc<Desk>,
    caller: PublicKey,
    address: IpAddr,
    CallBack { port }: CallBack,
) -> Option<CalledBack> {
    if !desk.ration(caller).call_backs.allows(Instant::now()) {
        desk.shared.metrics.turned_away.count("call_backs");
        return None;
    }
    let peer = Peer { key: caller, address: SocketAddr::new(address, port).to_string() };
    // Under a key of no account, and with no connection left over.
    let (client, whole_wait) = (net::Client::new(&SecretKey::generate()), sleep(PATIENCE));
    let reached = client.warm(&peer, TrafficClass::Control, PATIENCE).await.is_ok();
    if !reached {
        whole_wait.await;
    }
    Some(CalledBack { address, reached })
}
