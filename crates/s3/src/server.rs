//! The HTTP server in front of S3, and the bounds that it sets on slow and hostile clients.

use std::convert::Infallible;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::future::{join, ready};
use futures::{FutureExt, TryFutureExt};
use hyper::body::{Body as _, Incoming};
use hyper::header::{CONNECTION, EXPECT, HeaderValue, VARY};
use hyper::http::uri::Scheme;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, StatusCode, Version};
use hyper_util::rt::{TokioIo, TokioTimer};
use net::Seats;
use objects::{Failure, LeaseQuestion, Stage, Stopwatch, Store};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use protocol::READ_ONLY_HEADER;
use rustix::net::sockopt;
use rustix::process::{Resource, getrlimit};
use s3s::service::S3Service;
use s3s::{Body, HttpResponse, S3Result, s3_error};
use tenants::Roster;
use tokio::io::{AsyncRead, AsyncWrite, copy, sink};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use super::access::Refusals;
use super::body::{Bounded, Progress};
use super::cors::CrossOrigin;
use super::documents::Room;
use super::door::{Door, Pass};
use super::early::{Early, Hold};
use super::mend::{Asked, lay_out, mend};
use super::pace::{Pace, Paced};
use super::quirks::{self, Heedless};
use super::request::parameter;
use super::signed::Signatures;
use super::spelling::spell_as_s3;
use super::visit::Visit;
use super::{Api, HostNames, errors, guard};
use crate::access_log::AccessLog;
use crate::lab_page;

/// No bucket can have these names.
const READY_PATH: &str = "/_ready";
const WAITING_PATH: &str = "/_waiting";
const CATCHING_UP: &str = "the gateway is catching up with the network";
const CORS_REQUEST_HEADERS: &str =
    "Origin, Access-Control-Request-Method, Access-Control-Request-Headers";
const MAX_CONNECTIONS: u64 = 32_768;
/// The most that a connection buffers, which is also the limit on a request's headers.
const BUFFER_BYTES: usize = 64 << 10;
/// How long a connection may take over its next request's headers, or leave a response unread.
const PATIENCE: Duration = Duration::from_secs(120);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// A download that is cut off can be taken up again, so none holds up a stop for long.
const HANG_UP_PATIENCE: Duration = Duration::from_secs(3);
/// How long the rest of a refused body is discarded for. Closing with it unread resets the connection,
/// which a proxy takes for a failure of the gateway.
const LINGER: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_PAUSE: Duration = Duration::from_millis(50);
const LISTING_PAUSE: Duration = Duration::from_secs(1);

type Admitted<'a> = (&'a (Api, S3Service), Option<Pass>, Option<LeaseQuestion<'a>>);
type Labels = [(&'static str, String); 2];

/// Accepts connections, and serves S3 on them once it has been opened.
pub struct Server {
    open: OnceLock<(Api, S3Service)>,
    /// It says why the server has not been opened.
    starting: OnceLock<Arc<Store>>,
    signatures: Signatures,
    refusals: Refusals,
    access_log: Arc<AccessLog>,
    host_names: HostNames,
    tls: Option<TlsAcceptor>,
    is_read_only: bool,
    seats: Seats<IpAddr>,
    writes: Door,
    connections: Door,
    seconds: Family<Labels, Histogram, fn() -> Histogram>,
}

impl Server {
    /// A server that answers 503 to everything until it is opened.
    pub fn new(
        tls: Option<TlsAcceptor>,
        is_read_only: bool,
        (roster, access_log): (Arc<Roster>, Arc<AccessLog>),
        host_names: HostNames,
        registry: &mut Registry,
    ) -> Arc<Self> {
        // The rest are left for the spool, the catalogue and the nodes.
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 4 * 3;
        let server = Self {
            open: OnceLock::new(),
            starting: OnceLock::new(),
            signatures: Signatures::new(roster.clone()),
            refusals: Refusals::new(roster),
            access_log,
            host_names,
            tls,
            is_read_only,
            seats: Seats::new(files.min(MAX_CONNECTIONS) as usize, usize::MAX),
            writes: Door::default(),
            connections: Door::default(),
            seconds: Family::new_with_constructor(|| {
                Histogram::new(exponential_buckets(1e-3, 2., 20))
            }),
        };
        let seconds = server.seconds.clone();
        registry.register("s3_response_seconds", "Time to each response's headers", seconds);
        Arc::new(server)
    }

    /// Until it is opened, its refusals give this store's reasons.
    pub fn wait_for(&self, store: Arc<Store>) {
        _ = self.starting.set(store);
    }

    /// Answers requests from now on, instead of refusing them with a 503.
    pub fn open(&self, store: Arc<Store>) {
        let api = Api::new(store, self.access_log.clone());
        self.open.get_or_init(|| (api.clone(), super::service(api)));
    }

    /// Refuses new writes, and waits until the others have their answers. Reads go on meanwhile.
    pub async fn finish_writes(&self) {
        self.writes.shut().await;
    }

    /// Closes each connection once it has sent the answer that it is at.
    pub async fn hang_up(&self) {
        _ = timeout(HANG_UP_PATIENCE, self.connections.shut()).await;
    }

    /// Dropping the future closes every connection.
    pub async fn serve(self: Arc<Self>, listener: TcpListener) {
        let close_all = CancellationToken::new();
        let _on_drop = close_all.drop_guard_ref();
        loop {
            let Ok((socket, from)) = listener.accept().await else {
                tokio::time::sleep(ACCEPT_RETRY_PAUSE).await;
                continue;
            };
            let (server, close) = (self.clone(), close_all.child_token());
            tokio::spawn(async move {
                let _seat = server.seats.take(net::source(from.ip()), &close);
                let pace = Arc::new(Pace::new(close.clone()));
                close.run_until_cancelled(server.attend(socket, from.ip(), &pace)).await;
            });
        }
    }

    async fn attend(self: &Arc<Self>, socket: TcpStream, from: IpAddr, pace: &Arc<Pace>) {
        _ = socket.set_nodelay(true);
        _ = sockopt::set_tcp_user_timeout(&socket, PATIENCE.as_millis() as u32);
        let socket = Paced { socket, pace: pace.clone() };
        let Some(tls) = &self.tls else { return self.converse(socket, from, pace).await };
        match timeout(HANDSHAKE_TIMEOUT, Box::pin(tls.accept(socket))).await {
            Ok(Ok(stream)) => Box::pin(self.converse(stream, from, pace)).await,
            failed => tracing::debug!(error = ?failed.map(Result::err), "no TLS handshake"),
        }
    }

    async fn converse(
        self: &Arc<Self>,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        from: IpAddr,
        pace: &Arc<Pace>,
    ) {
        let Some(mut pass) = self.connections.enter() else { return };
        let service = service_fn(|request| Box::pin(self.respond(request, from, pace)));
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(PATIENCE).max_buf_size(BUFFER_BYTES);
        http.max_headers(client::s3::MAX_HEADERS);
        let ended = {
            let mut connection = pin!(http.serve_connection(TokioIo::new(&mut stream), service));
            tokio::select! {
                ended = &mut connection => ended,
                () = pass.until_shut() => {
                    connection.as_mut().graceful_shutdown();
                    connection.await
                }
            }
        };
        drop(pass);
        match ended {
            Ok(()) => _ = timeout(LINGER, copy(&mut stream, &mut sink())).await,
            Err(error) => tracing::debug!(%error, "connection ended"),
        }
    }

    async fn respond(
        self: &Arc<Self>,
        mut request: Request<Incoming>,
        from: IpAddr,
        pace: &Arc<Pace>,
    ) -> Result<HttpResponse, Infallible> {
        let (began, method) = (Instant::now(), method_label(request.method()));
        let (progress, early) = (Arc::new(Progress::default()), Early::default());
        let (room, hold) = (Room::default(), Hold::default());
        let (visit, page) = (Visit::new(from, pace.clone()), CrossOrigin::of(&request));
        let bounded = guard::check_bounds(&request).map(|()| guard::complete_headers(&mut request));
        let asked = Asked::of(&request, visit.id);
        request.extensions_mut().insert(if self.tls.is_some() {
            Scheme::HTTPS
        } else {
            Scheme::HTTP
        });
        request.extensions_mut().insert(visit.clone());
        request.extensions_mut().insert(room.clone());
        request.extensions_mut().insert(hold.clone());
        request.extensions_mut().insert(progress.clone());
        // An HTTP/1.0 body ends when its connection does, so a late failure could not be signalled.
        if request.version() > Version::HTTP_10 {
            request.extensions_mut().insert(early.clone());
        }
        // `hyper` sends no 100 Continue for an empty body. boto3 then takes this answer's status
        // for that of its next upload on the connection.
        let skips_continue =
            request.headers().contains_key(EXPECT) && request.body().is_end_stream();
        let request =
            request.map(|body| Body::http_body(Bounded::new(body, progress.clone(), pace.clone())));
        let (server, to_log, heedless) = (self.clone(), visit.clone(), Heedless::of(&request));
        let routed = async move {
            let bare = |_| with_status(StatusCode::INTERNAL_SERVER_ERROR, "");
            let stopwatch = Stopwatch::start();
            let outcome = stopwatch.time(ready(bounded).and_then(|()| server.route(request))).await;
            let response =
                outcome.unwrap_or_else(|error| error.to_http_response().unwrap_or_else(bare));
            to_log.log_answer(&server.access_log, response.status(), response.headers()).await;
            if let (Some((api, _)), Some((_, record))) = (server.open.get(), to_log.record.get()) {
                api.store.writes.stage_times.observe(&record.operation, &stopwatch);
            }
            asked.explain(response)
        };
        let mut response =
            early.answer(Box::pin(fair::Tenant::default().scope(routed.boxed()))).await;
        hold.draw_out(&mut response);
        if let Some(heedless) = heedless {
            let is_signed = visit.record.get().is_some_and(|(_, it)| it.key_id.is_some());
            Box::pin(heedless.adapt(&mut response, is_signed)).await;
        }
        // A client that was refused before it sent its body would have its next request taken for it.
        if !progress.has_ended() || skips_continue {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        if self.is_read_only {
            response.headers_mut().insert(READ_ONLY_HEADER, HeaderValue::from_static("true"));
        }
        if let Some(page) = page {
            page.mark(visit.cors_rules(), &[], response.headers_mut());
        }
        // A cache must not give one page the answer that was marked for another, or for none.
        response.headers_mut().insert(VARY, HeaderValue::from_static(CORS_REQUEST_HEADERS));
        mend(&mut response, visit.id);
        spell_as_s3(&mut response).await;
        room.keep_for(&mut response);
        let labels = [("method", method.into()), ("status", response.status().as_str().into())];
        self.seconds.get_or_create(&labels).observe(began.elapsed().as_secs_f64());
        Ok(response)
    }

    /// Fails if no such request can be served now, whoever sent it.
    async fn admit(&self, is_for_writing: bool, confirms_first: bool) -> S3Result<Admitted<'_>> {
        let behind = || match self.starting.get().and_then(|store| store.why_closed()) {
            Some(why) => Failure::Network(format!("{CATCHING_UP}, and is closed because {why}")),
            None => Failure::unconfirmed(CATCHING_UP),
        };
        let open = self.open.get().ok_or_else(behind)?;
        let stopping = || s3_error!(ServiceUnavailable, "the gateway is stopping; try again");
        let pass = is_for_writing.then(|| self.writes.enter().ok_or_else(stopping)).transpose()?;
        if self.is_read_only {
            return if is_for_writing { Err(errors::read_only()) } else { Ok((open, pass, None)) };
        }
        let question = open.0.store.leadership.ask_for_lease().await?;
        if confirms_first {
            question.confirmed().await?;
        }
        Ok((open, pass, Some(question)))
    }

    /// Whether nothing is known that would make us refuse every listing.
    async fn can_list(&self) -> bool {
        self.admit(false, true).await.is_ok_and(|((api, _), ..)| {
            api.store.roster.now().is_ok() && api.store.reads.check_whole().is_ok()
        })
    }

    async fn route(&self, mut request: Request<Body>) -> S3Result<HttpResponse> {
        if quirks::takes_a_refusal_for_no_files(&request)
            && self.signatures.is_signed(&request).await
        {
            while self.host_names.check(request.headers()).is_err()
                || !Box::pin(self.can_list()).await
            {
                tokio::time::sleep(LISTING_PAUSE).await;
            }
        }
        // At a bucket's host, even the gateway's own paths are keys.
        if let Err(refusal) = self.host_names.check(request.headers()) {
            Box::pin(self.refusals.attribute(request, &self.signatures)).await;
            return Err(refusal);
        }
        if request.method() == Method::GET && request.uri().path() == lab_page::PATH {
            return Ok(lab_page::frame());
        }
        // This needs no lease, since the verifiers may be what uploads are waiting for.
        if request.method() == Method::GET && request.uri().path() == WAITING_PATH {
            let holdup = self.open.get().and_then(|(api, _)| api.store.writes.holdup());
            let answer = serde_json::json!({ "uploads_wait_for": holdup.map(|it| it.to_string()) });
            return Ok(with_status(StatusCode::OK, &format!("{answer}\n")));
        }
        let asks_if_ready = request.uri().path() == READY_PATH;
        // A revocation needs no receipt, and a stolen key reads for as long as anyone can.
        let revokes = request.method() == Method::DELETE
            && request.uri().path() == "/"
            && parameter(request.uri(), "access-keys").is_some();
        let is_for_writing = asks_if_ready || !(request.method().is_safe() || revokes);
        let may_answer_early =
            request.method() == Method::POST || request.headers().contains_key("x-amz-copy-source");
        if !may_answer_early {
            request.extensions_mut().remove::<Early>();
        }
        // Such a call waits for the lease first, so that it can still be refused. A completion ends
        // an upload whose client is waiting for a receipt, and so begins at once as a put does.
        let completes =
            request.method() == Method::POST && parameter(request.uri(), "uploadId").is_some();
        let (early, confirms_first) =
            (request.extensions().get::<Early>().cloned(), may_answer_early && !completes);
        let (open, _pass, question) = match self.admit(is_for_writing, confirms_first).await {
            Ok(admitted) => admitted,
            Err(refusal) => {
                Box::pin(self.refusals.attribute(request, &self.signatures)).await;
                return Err(refusal);
            }
        };
        Stage::Lease.end();
        let may_write = !request.method().is_safe();
        let work = Box::pin(self.carry_out(open, request)).inspect(|_| Stage::Other.end());
        let Some(question) = question else { return work.await };
        let allow_early = async {
            if let Some(early) = early
                && Box::pin(question.upholds_work()).await.is_ok()
            {
                early.note_lease_confirmed();
            }
        };
        let outcome = match may_write {
            true => join(question.beside_write(work, may_have_written), allow_early).await.0,
            false => join(question.beside_read(work), allow_early).await.0,
        };
        Stage::Lease.end();
        outcome?
    }

    async fn carry_out(
        &self,
        (api, service): &(Api, S3Service),
        request: Request<Body>,
    ) -> S3Result<HttpResponse> {
        let store = &api.store;
        let tenants = store.roster.now().map_err(Failure::from)?;
        if request.uri().path() == READY_PATH {
            let why = "an upload would fail now: too few nodes or verifiers, or too little credit";
            let is_ready = store.leadership.is_ready().await?;
            store.writes.check_disks().await?;
            let ready = is_ready.then(|| with_status(StatusCode::OK, "ready\n"));
            return ready.ok_or_else(|| s3_error!(ServiceUnavailable, "{why}"));
        }
        if request.method() == Method::OPTIONS {
            return Box::pin(api.preflight(request)).await;
        }
        guard::screen(&request, &tenants)?;
        let visit = Visit::of(request.extensions())?.clone();
        if let Err(refusal) = guard::check_signed(request.uri(), request.headers()) {
            // If its signature is good, this puts it in the access log.
            visit.refuse();
            _ = Box::pin(self.signatures.pass_on(request, service)).await;
            return Err(refusal);
        }
        let progress = request.extensions().get::<Arc<Progress>>().cloned().unwrap_or_default();
        let room = request.extensions().get::<Room>().cloned().unwrap_or_default();
        let mut response = self.signatures.pass_on(request, service).await?;
        // `s3s` takes any failure to read a document for a fault of ours.
        progress.check_elements()?;
        lay_out(&mut response);
        room.fit(&response);
        Box::pin(api.release(&visit, response)).await
    }
}

/// A 500 or 504 says that a write may be saved, so it must not give way to a 503, which denies that.
fn may_have_written(outcome: &S3Result<HttpResponse>) -> bool {
    let status = outcome.as_ref().map_or_else(|error| error.status_code(), |it| Some(it.status()));
    let unsure = [StatusCode::INTERNAL_SERVER_ERROR, StatusCode::GATEWAY_TIMEOUT];
    status.is_none_or(|it| it.is_success() || unsure.contains(&it))
}

fn with_status(status: StatusCode, text: &str) -> HttpResponse {
    let mut response = HttpResponse::new(text.to_owned().into());
    *response.status_mut() = status;
    response
}

/// A client can make up any number of methods, and each label costs memory.
fn method_label(method: &Method) -> &'static str {
    let known = ["GET", "HEAD", "PUT", "POST", "DELETE"];
    known.into_iter().find(|known| method == known).unwrap_or("other")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_refusal_may_be_replaced_when_the_lease_is_not_confirmed() {
        let errors =
            || [s3_error!(InternalError), s3_error!(PreconditionFailed), s3_error!(SlowDown)];
        for outcomes in [errors().map(Err), errors().map(|error| error.to_http_response())] {
            assert_eq!(outcomes.each_ref().map(may_have_written), [true, false, false]);
        }
        assert!(may_have_written(&Ok(with_status(StatusCode::NO_CONTENT, ""))));
    }

    #[test]
    fn an_unfinished_renewal_is_no_refusal() {
        assert!(may_have_written(&Err(Failure::NotYetRenewed.into())));
    }
}
