//! Accepting connections: who they are, whether there is room, and where they run.

use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fair::Weight;
use protocol::{PublicKey, SecretKey, TrafficClass};
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::budget::{Budget, Stranger};
use crate::homes::Homes;
use crate::meter::{Meters, Party};
use crate::seats::Seats;
use crate::session::{Service, Session};
use crate::uplink::{Pacer, Uplink};
use crate::{Limits, Router, tls, wire};

/// `accept` fails when descriptors or memory run short, which trying again at once won't mend.
const ACCEPT_RETRY_PAUSE: Duration = Duration::from_millis(50);
/// A verifier needs one, and a few more may be dead without our knowing it yet.
const PROOF_CONNECTIONS_PER_KEY: usize = 4;

struct Server {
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
        loop {
            match listener.accept().await {
                Ok((socket, from)) => {
                    let (server, close) = (self.clone(), close_all.child_token());
                    tokio::spawn(async move {
                        let connection = server.attend(socket, from, &close);
                        if let Some(Err(error)) = close.run_until_cancelled(connection).await {
                            tracing::debug!(%from, %error, "connection ended");
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_PAUSE).await;
                }
            }
        }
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
        let (mut stream, (caller, class)) = {
            let _seat = self.handshakes.take(source, close);
            let meter = self.meters.of(Party::Address(source), &Handle::current());
            let handshake = meter.run(self.tls.accept(socket));
            let ended = timeout(limits.handshake_timeout, handshake).await;
            meter.recognise(|| match &ended {
                Ok(Ok((_, (caller, _)))) => self.service.weight_of(*caller, source),
                _ => Weight::NONE,
            });
            ended??
        };
        // The handshake takes one round trip.
        let round_trip = accepted.elapsed();
        if class.has_long_bodies() {
            SockRef::from(&*stream.socket()).set_tcp_notsent_lowat(wire::UNSENT_BYTES)?;
        }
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
