//! Accepting connections: who they are, whether there is room, and where they run.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fair::Weight;
use protocol::{Peer, PublicKey, SecretKey, TrafficClass};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::budget::{Budget, Stranger};
use crate::homes::Homes;
use crate::meter::{Meters, Party};
use crate::names::Names;
use crate::seats::Seats;
use crate::session::{Service, Session};
use crate::uplink::{Pacer, Uplink};
use crate::{Limits, Router, reverse, tls};

/// `accept` fails when descriptors or memory run short, which trying again at once won't mend.
const ACCEPT_RETRY_PAUSE: Duration = Duration::from_millis(50);
/// A verifier needs one, and a few more may be dead without our knowing it yet.
const PROOF_CONNECTIONS_PER_KEY: usize = 4;
/// After an offer of a socket has failed: at first, and in the end.
const OFFER_PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(16)];
/// After one has been taken, so that no peer can keep us dialling.
const NEXT_OFFER_PAUSE: Duration = Duration::from_millis(250);

struct Server {
    key: SecretKey,
    names: Names,
    service: Arc<Service>,
    tls: tls::Acceptor,
    handshakes: Seats<IpAddr>,
    strangers: Seats<IpAddr>,
    callers: Seats<(PublicKey, TrafficClass)>,
    proof_callers: Seats<PublicKey>,
    uplink: Arc<Uplink>,
    meters: Meters,
}

/// Answers calls for ever. Dropping the future closes the listener and every connection.
pub fn serve<S>(
    listener: TcpListener,
    key: &SecretKey,
    router: Router<S>,
    limits: Limits,
) -> impl Future<Output = ()> + Send + use<S> {
    let server = Server {
        key: key.clone(),
        names: Names::default(),
        tls: tls::Acceptor::new(key),
        handshakes: Seats::new(limits.handshakes, usize::MAX),
        strangers: Seats::new(limits.stranger_connections, usize::MAX),
        callers: Seats::new(usize::MAX, limits.connections_per_key),
        proof_callers: Seats::new(usize::MAX, PROOF_CONNECTIONS_PER_KEY),
        uplink: Uplink::new(),
        meters: Meters::new(router.routes.knows_keys()),
        service: Arc::new(Service {
            routes: router.routes,
            budget: Budget::new(limits.caller_bytes, limits.stranger_bytes),
            connections: Budget::new(usize::MAX, limits.stranger_connection_bytes),
            homes: Homes::default(),
            limits,
        }),
    };
    Arc::new(server).accept_for_ever(listener)
}

impl Server {
    async fn accept_for_ever(self: Arc<Self>, listener: TcpListener) {
        let close_all = CancellationToken::new();
        let _on_drop = close_all.drop_guard_ref();
        let offering = self.clone().offer_to_all(close_all.clone());
        let _offering = AbortOnDropHandle::new(tokio::spawn(offering));
        let _resizing = AbortOnDropHandle::new(tokio::spawn(self.clone().follow_peers()));
        loop {
            match listener.accept().await {
                Ok((socket, from)) => self.start_attending(socket, from, close_all.child_token()),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_PAUSE).await;
                }
            }
        }
    }

    async fn follow_peers(self: Arc<Self>) {
        let Some(mut peers) = self.service.routes.peers.clone() else { return };
        peers.mark_changed();
        while peers.changed().await.is_ok() {
            let limits = self.service.limits.for_peers(*peers.borrow_and_update());
            self.handshakes.resize(limits.handshakes);
            self.strangers.resize(limits.stranger_connections);
            self.service.connections.resize(limits.stranger_connection_bytes);
            self.service.budget.resize(limits.stranger_bytes);
        }
    }

    async fn offer_to_all(self: Arc<Self>, close_all: CancellationToken) {
        let Some(mut peers) = self.service.routes.offers_to.clone() else { return };
        let mut tasks = HashMap::new();
        peers.mark_changed();
        while peers.changed().await.is_ok() {
            let mut earlier = std::mem::take(&mut tasks);
            for peer in peers.borrow_and_update().iter() {
                let task = earlier.remove(peer).unwrap_or_else(|| {
                    let offering = self.clone().keep_offering(peer.clone(), close_all.clone());
                    AbortOnDropHandle::new(tokio::spawn(offering))
                });
                tasks.insert(peer.clone(), task);
            }
        }
    }

    async fn keep_offering(self: Arc<Self>, peer: Peer, close_all: CancellationToken) {
        let mut pause = Duration::ZERO;
        loop {
            match reverse::offer(&self.key, &self.names, &peer).await {
                Ok(taken) => {
                    if let Some(socket) = taken
                        && let Ok(from) = socket.peer_addr()
                    {
                        self.start_attending(socket, from, close_all.child_token());
                    }
                    pause = NEXT_OFFER_PAUSE;
                }
                Err(_) => pause = (pause * 2).clamp(OFFER_PAUSES[0], OFFER_PAUSES[1]),
            }
            sleep(pause).await;
        }
    }

    fn start_attending(
        self: &Arc<Self>,
        socket: TcpStream,
        from: SocketAddr,
        close: CancellationToken,
    ) {
        let server = self.clone();
        tokio::spawn(async move {
            let connection = server.attend(socket, from, &close);
            if let Some(Err(error)) = close.run_until_cancelled(connection).await {
                tracing::debug!(%from, %error, "connection ended");
            }
        });
    }

    /// `None` for a socket that was offered to our own client.
    async fn shake_hands(
        &self,
        socket: TcpStream,
    ) -> io::Result<Option<(tls::Accepted, (PublicKey, TrafficClass))>> {
        let (routes, me) = (&self.service.routes, self.key.public());
        let socket = match &routes.offered {
            Some(offered) => offered.keep_if_offer(socket, me, |key| routes.trusts(key)).await?,
            None => Some(socket),
        };
        let Some(socket) = socket else { return Ok(None) };
        self.tls.accept(socket).await.map(Some)
    }

    /// The life of one connection.
    async fn attend(
        self: &Arc<Self>,
        socket: TcpStream,
        from: SocketAddr,
        close: &CancellationToken,
    ) -> io::Result<()> {
        let (Service { routes, limits, .. }, source) = (&*self.service, source(from.ip()));
        let accepted = Instant::now();
        let greeted = {
            let _seat = self.handshakes.take(source, close);
            let meter = self.meters.of(Party::Address(source), &Handle::current());
            let handshake = meter.run(self.shake_hands(socket));
            let ended = timeout(limits.handshake_timeout, handshake).await;
            meter.recognise(|| match &ended {
                Ok(Ok(Some((_, (caller, _))))) => self.service.weight_of(*caller, source),
                _ => Weight::NONE,
            });
            ended??
        };
        let Some((mut stream, (caller, class))) = greeted else { return Ok(()) };
        // The handshake takes one round trip.
        let round_trip = accepted.elapsed();
        let trusted = routes.trusts(&caller);
        let _own_seat = self.callers.take((caller, class), close);
        let _proof_seat =
            (class == TrafficClass::Proof).then(|| self.proof_callers.take(caller, close));
        let _shared_seat = (!trusted).then(|| self.strangers.take(source, close));

        let stranger = (!trusted).then(|| Stranger { source, close: close.clone() });
        let (from, close) = (from.ip().to_canonical(), close.clone());
        let runtime = routes.runtime_for(class, trusted);
        let party = if trusted { Party::Trusted(caller) } else { Party::Address(source) };
        let meter = self.meters.of(party, runtime.unwrap_or(&Handle::current()));
        let session = Session {
            service: self.service.clone(),
            caller,
            from,
            class,
            stranger,
            close,
            meter,
            inflow: stream.inflow.clone(),
        };
        if let Some(runtime) = runtime {
            move_socket(stream.socket(), runtime)?;
        }
        let pacer =
            Pacer::new(self.uplink.clone(), stream, round_trip, source, session.close.clone());
        match runtime {
            Some(runtime) => AbortOnDropHandle::new(runtime.spawn(session.run(pacer))).await?,
            None => session.run(pacer).await,
        }
    }
}

/// A socket is woken by the runtime it was made in, however busy that one is, so it is made anew.
fn move_socket(socket: &mut TcpStream, runtime: &Handle) -> io::Result<()> {
    let _entered = runtime.enter();
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(())
}

/// What one attacker is taken to hold: an IPv4 address or an IPv6 /64.
pub fn source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(v6) => Ipv6Addr::from_bits(v6.to_bits() >> 64 << 64).into(),
        v4 => v4,
    }
}
