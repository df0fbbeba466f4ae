//! Answering the calls on one connection.

use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use daemon::lock;
use fair::Weight;
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use protocol::{PublicKey, TrafficClass};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::budget::{Budget, Charge, Stranger};
use crate::homes::Homes;
use crate::inflow::Inflow;
use crate::meter::Meter;
use crate::progress::{Outgoing, Patience, Progress};
use crate::router::Routes;
use crate::uplink::{PACER, PacedReply, PacedSocket, Pacer};
use crate::wire::{self, BodyError};
use crate::{CookieIssuer, Limits, Refusal, cookie};

/// Callers watch their own connections closely. A server only clears away those who vanished.
const PING_INTERVAL_AND_TIMEOUT: Duration = Duration::from_secs(20);
/// On the bulk class a ping waits behind a few hundred kilobytes, which may leave at the least rate.
const BULK_PING_TIMEOUT: Duration = Duration::from_secs(120);
/// What a call counts for apart from its bytes. It holds less, but each must also be run.
const CALL_BYTES: usize = 32 << 10;
/// A body that moves at this rate is never cut off, since its caller may share a slow link.
const LEAST_BYTES_PER_S: u32 = 8 << 10;
/// The same for a reply on the bulk class. It is below a reader's least rate, so that the reader
/// decides: to hang up here would also end every other reply on the connection.
const LEAST_BULK_REPLY_BYTES_PER_S: u32 = 2 << 10;

/// The buffers of one connection, and the room that it keeps for each call that was in flight at once.
const CONNECTION_BYTES: usize = 128 << 10;
const STREAM_BYTES: usize = 1 << 10;

/// What all of a server's sessions share.
pub(crate) struct Service {
    pub(crate) routes: Routes,
    pub(crate) limits: Limits,
    pub(crate) budget: Arc<Budget>,
    /// For what connections hold apart from their calls, on all classes together.
    pub(crate) connections: Arc<Budget>,
    pub(crate) homes: Homes,
}

impl Service {
    /// What a key counts for at this address.
    pub(crate) fn weight_of(&self, key: PublicKey, source: IpAddr) -> Weight {
        let weight = self.routes.weight_of(&key);
        let counts =
            weight > Weight::NONE && self.homes.admits(key, source, std::time::Instant::now());
        if counts { weight } else { Weight::NONE }
    }
}

pub(crate) struct Session {
    pub(crate) service: Arc<Service>,
    pub(crate) caller: PublicKey,
    pub(crate) from: IpAddr,
    pub(crate) class: TrafficClass,
    pub(crate) stranger: Option<Stranger>,
    pub(crate) close: CancellationToken,
    pub(crate) meter: Meter,
    pub(crate) inflow: Inflow,
}

impl Session {
    fn recognise(&self) {
        self.meter.recognise(|| self.service.weight_of(self.caller, crate::source(self.from)));
    }

    pub(crate) async fn run(self, pacer: Arc<Pacer>) -> io::Result<()> {
        self.recognise();
        let streams = self.service.limits.streams;
        let mut room = self
            .service
            .connections
            .open((self.caller, TrafficClass::Control), self.stranger.clone());
        if !room.grow(CONNECTION_BYTES) {
            return Err(io::Error::other("this address holds too much of the strangers' memory"));
        }
        let room = Mutex::new(room);
        let session = Arc::new(self);
        let socket = TokioIo::new(PacedSocket(pacer.clone()));
        let service = service_fn(|request| {
            // Each call that is being answered, and each reply that waits, holds the session.
            let in_flight = Arc::strong_count(&session) + session.inflow.calls_since_flush();
            let bytes = CONNECTION_BYTES + in_flight.min(streams as usize) * STREAM_BYTES;
            if !lock(&room).grow_to(bytes) {
                session.close.cancel();
            }
            let response = PACER.scope(pacer.clone(), session.clone().respond(request));
            session.meter.clone().charge(response)
        });
        let mut builder = http2::Builder::new(TokioExecutor::new());
        builder
            .timer(TokioTimer::new())
            .auto_date_header(false)
            .initial_stream_window_size(wire::STREAM_WINDOW_BYTES)
            .initial_connection_window_size(wire::CONNECTION_WINDOW_BYTES)
            .max_frame_size(wire::MAX_FRAME_BYTES)
            .max_header_list_size(wire::MAX_HEADER_BYTES)
            .max_concurrent_streams(streams)
            // After a pause of ours, an honest caller's every call may arrive already cancelled.
            .max_pending_accept_reset_streams(streams as usize)
            .keep_alive_interval(PING_INTERVAL_AND_TIMEOUT)
            .keep_alive_timeout(PING_INTERVAL_AND_TIMEOUT);
        if session.class.has_long_bodies() {
            builder.keep_alive_timeout(BULK_PING_TIMEOUT);
            // A reply's progress is counted as HTTP/2 takes it, so that must not run far ahead.
            builder.max_send_buf_size(wire::UNSENT_BYTES as usize);
        }
        let serving = builder.serve_connection(socket, service);
        let connection = async {
            tokio::select! {
                // A writer that was woken must have its turn before the pacer finds it idle.
                biased;
                ended = serving => ended.map_err(io::Error::other),
                ended = pacer.run() => ended,
            }
        };
        session.meter.run(connection).await
    }

    async fn respond(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> Result<Response<Outgoing>, Infallible> {
        let progress = Progress::default();
        let mut call = self.charge();
        let cookie = self.service.routes.cookies.as_deref().zip(cookie::read(request.headers()));
        let issuer = cookie.as_ref().map(|&(issuer, _)| issuer);
        let reply = self.answer(request, cookie, &mut call).await;
        let held = reply.map(|reply| self.hold(reply, call, progress.clone()));
        let (status, body) = match held {
            Ok(Some(reply)) => (StatusCode::OK, reply),
            // The handler has run, so this must not pass for a refusal.
            Ok(None) => (StatusCode::INSUFFICIENT_STORAGE, Bytes::new()),
            Err(refusal) => (refusal.status(), Bytes::new()),
        };
        crate::traffic::count_sent(body.len());
        let mut response = Response::new(Outgoing::new(body, Some(progress)));
        *response.status_mut() = status;
        if let Some(cookie) = issuer.and_then(CookieIssuer::issue) {
            cookie::write(response.headers_mut(), &cookie);
        }
        Ok(response)
    }

    async fn answer(
        &self,
        request: Request<Incoming>,
        cookie: Option<(&dyn CookieIssuer, Vec<u8>)>,
        call: &mut Charge,
    ) -> Result<Vec<u8>, Refusal> {
        self.recognise();
        let route = self.service.routes.find(request.uri().path(), self.class);
        let route = route.ok_or(Refusal::UnknownCall)?;
        if !(route.allows)(&self.caller) {
            return Err(Refusal::Forbidden);
        }
        call.grow(CALL_BYTES).then_some(()).ok_or(Refusal::Busy)?;
        // The charge outlives the bytes, since the handler holds the call that they became.
        let mut charge = self.charge();
        let body = self.receive(request.into_body(), route.max_request_bytes, &mut charge).await?;
        self.meter.admit_call().await;
        if let Some((issuer, cookie)) = cookie
            && !issuer.accepts(self.caller, cookie).await
        {
            return Err(Refusal::CookieRejected);
        }
        let reply = (route.start)(self.caller, self.from, &body).map_err(|_| Refusal::Malformed)?;
        drop(body);
        Ok(reply.await)
    }

    async fn receive(
        &self,
        body: Incoming,
        max_bytes: usize,
        charge: &mut Charge,
    ) -> Result<Bytes, Refusal> {
        let progress = Progress::default();
        let read = wire::read_body(body, max_bytes, |bytes| {
            progress.count_received(bytes);
            charge.grow(bytes)
        });
        let read = tokio::select! {
            biased;
            read = read => read,
            () = self.patience().run_out(|| progress.received_bytes()) => Err(Refusal::TooSlow)?,
        };
        read.map_err(|error| match error {
            BodyError::TooLarge => Refusal::TooLarge,
            BodyError::NoRoom => Refusal::Busy,
            BodyError::Broken(_) => Refusal::Malformed,
        })
    }

    /// Charges the caller for a reply, and still for its call, until it has left. Hangs up on one
    /// who won't take it.
    fn hold(
        self: &Arc<Self>,
        bytes: Vec<u8>,
        mut charge: Charge,
        progress: Progress,
    ) -> Option<Bytes> {
        if !charge.grow(bytes.len()) {
            return None;
        }
        let share = self.service.routes.share_for(self.caller, self.class, bytes.len());
        let paced = share.map(|principal| PACER.get().pace_reply(principal)).transpose().ok()?;
        let (mut patience, close) = (self.patience(), self.close.clone());
        if self.class == TrafficClass::Bulk {
            patience.least_bytes_per_s = LEAST_BULK_REPLY_BYTES_PER_S;
        }
        let hang_up = AbortOnDropHandle::new(tokio::spawn(async move {
            patience.run_out(|| progress.sent_bytes()).await;
            close.cancel();
        }));
        Some(Bytes::from_owner(UnsentReply {
            bytes,
            _charge: charge,
            _paced: paced,
            _session: self.clone(),
            _hang_up: hang_up,
        }))
    }

    fn patience(&self) -> Patience {
        let silence = self.service.limits.transfer_timeout;
        Patience { silence, least_bytes_per_s: LEAST_BYTES_PER_S }
    }

    fn charge(&self) -> Charge {
        self.service.budget.open((self.caller, self.class), self.stranger.clone())
    }
}

/// Dropped by HTTP/2 when the last byte is written or the stream ends.
struct UnsentReply {
    bytes: Vec<u8>,
    _charge: Charge,
    _paced: Option<PacedReply>,
    _session: Arc<Session>,
    _hang_up: AbortOnDropHandle<()>,
}

impl AsRef<[u8]> for UnsentReply {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
