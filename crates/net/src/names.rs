//! Looking up peers' names. A look-up blocks and cannot be called off, and a node may give a name
//! whose servers never answer. So each has a thread of its own, and none waits behind another.

use std::collections::HashSet;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};

use daemon::lock;
use protocol::{Peer, TrafficClass};
use tokio::sync::oneshot;

/// The number tells a class's connections apart.
pub(crate) type Link = (Peer, TrafficClass, usize);

/// The look-ups under way, of which a link has at most one.
#[derive(Clone, Default)]
pub(crate) struct Names(Arc<Mutex<HashSet<Link>>>);

struct UnderWay(Names, Link);

impl Names {
    pub(crate) async fn look_up(&self, link @ (peer, ..): &Link) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = peer.address.parse() {
            return Ok(vec![address]);
        }
        if !lock(&self.0).insert(link.clone()) {
            return Err(io::Error::other("its name is still being looked up"));
        }
        let (under_way, (tell, told)) = (UnderWay(self.clone(), link.clone()), oneshot::channel());
        let name = peer.address.clone();
        std::thread::Builder::new().name("look-up".into()).spawn(move || {
            let found = name.to_socket_addrs().map(Vec::from_iter);
            drop(under_way);
            tell.send(found)
        })?;
        told.await.map_err(io::Error::other)?
    }
}

impl Drop for UnderWay {
    fn drop(&mut self) {
        lock(&self.0.0).remove(&self.1);
    }
}
