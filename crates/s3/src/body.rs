//! Taking in a request's body: within bounds, whole, and matching every checksum that came with it.

use std::borrow::Cow;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use daemon::lock;
use futures::TryStreamExt;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::{HeaderMap, Uri};
use metadata::checksum::{Algorithm, Checksum};
use metadata::encryption::Encryptor;
use objects::{Failure, Stage, Staging};
use s3s::crypto::{Checksum as _, Md5};
use s3s::dto::StreamingBlob;
use s3s::{S3Error, S3Request, S3Result, StdError, s3_error};
use tokio::time::{Sleep, sleep};

use super::intake::{Received, take_in};
use super::pace::{Direction, Pace};
use super::rations::Ration;
use super::request::{Sent, parameters};
use super::visit::Caller;
use super::{Api, errors, headers, xml};

/// `s3s` holds a whole aws-chunked chunk in memory, however long it claims to be.
pub(crate) const MAX_UNREAD_BYTES: u64 = 16 << 20;
/// S3's own limit on one body. Larger files come in parts.
pub(crate) const MAX_BODY_BYTES: u64 = 5 << 30;
/// More than the framing and the trailers of a chunk, and what is read from the socket at once.
const FRAMING_BYTES: u64 = 128 << 10;
/// What `s3s` spends on holding a frame, however short.
const MIN_FRAME_BYTES: u64 = 64;
/// Enough for 10,000 parts with all their checksums. Each element can take 200 bytes once parsed.
const MAX_ELEMENTS: u64 = 81_000;
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

/// A body as it comes off the socket, which fails if it stalls or piles up.
pub(crate) struct Bounded {
    body: Incoming,
    progress: Arc<Progress>,
    pace: Arc<Pace>,
    stall: Option<Pin<Box<Sleep>>>,
}

/// How far a body has come.
#[derive(Default)]
pub(crate) struct Progress {
    /// What has come off the socket since any of it was last taken in.
    unread_bytes: AtomicU64,
    /// The length that a file was said to have. Its ration of memory follows from that.
    declared_bytes: OnceLock<u64>,
    ended: AtomicBool,
    /// A copy of a document, which `s3s` parses and does not hand on. Its limit bounds this too.
    document: Mutex<Vec<u8>>,
    elements: AtomicU64,
    is_file: AtomicBool,
}

#[derive(Debug, thiserror::Error)]
enum OutOfBounds {
    #[error("the body stalled")]
    Stalled,
    #[error("a chunk of the body is over {MAX_UNREAD_BYTES} bytes, or longer than the body")]
    PiledUp,
}

/// What a request's headers say of its body.
pub(crate) struct Expected {
    pub(crate) size_bytes: u64,
    pub(crate) digests: Digests,
}

/// The checksums that a request's headers or its query give or announce.
pub(crate) struct Digests {
    md5: Option<[u8; 16]>,
    pub(crate) algorithm: Option<Algorithm>,
    in_trailer: bool,
}

impl Bounded {
    pub(crate) fn new(body: Incoming, progress: Arc<Progress>, pace: Arc<Pace>) -> Self {
        progress.ended.store(body.is_end_stream(), Ordering::Relaxed);
        Self { body, progress, pace, stall: None }
    }
}

impl Progress {
    /// For a body that is a file or a part, and not a document.
    pub(crate) fn keep_no_copy(&self) {
        self.is_file.store(true, Ordering::Relaxed);
    }

    pub(crate) fn check_elements(&self) -> S3Result {
        if self.elements.load(Ordering::Relaxed) > MAX_ELEMENTS {
            return Err(s3_error!(MalformedXML, "a document has at most {MAX_ELEMENTS} elements"));
        }
        Ok(())
    }

    fn has_piled_up(&self) -> bool {
        let declared_bytes = self.declared_bytes.get().unwrap_or(&MAX_UNREAD_BYTES);
        self.unread_bytes.load(Ordering::Relaxed)
            > MAX_UNREAD_BYTES.min(declared_bytes + FRAMING_BYTES)
    }

    fn note(&self, frame: &[u8]) -> S3Result {
        self.unread_bytes.fetch_add(MIN_FRAME_BYTES.max(frame.len() as u64), Ordering::Relaxed);
        if self.is_file.load(Ordering::Relaxed) {
            return Ok(());
        }
        let mut document = lock(&self.document);
        let from = document.len().saturating_sub(1);
        document.extend_from_slice(frame);
        let starts = document[from..].windows(2).filter(|pair| pair[0] == b'<' && pair[1] != b'/');
        self.elements.fetch_add(starts.count() as u64, Ordering::Relaxed);
        self.check_elements()
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.ended.load(Ordering::Relaxed)
    }
}

impl Body for Bounded {
    type Data = Bytes;
    type Error = StdError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, StdError>>> {
        if self.progress.has_piled_up() {
            return Poll::Ready(Some(Err(OutOfBounds::PiledUp.into())));
        }
        let Poll::Ready(frame) = Pin::new(&mut self.body).poll_frame(context)? else {
            self.pace.note(Direction::FromClient, Poll::Pending);
            let stall = self.stall.get_or_insert_with(|| Box::pin(sleep(STALL_TIMEOUT)));
            ready!(stall.as_mut().poll(context));
            return Poll::Ready(Some(Err(OutOfBounds::Stalled.into())));
        };
        self.stall = None;
        self.progress.ended.store(frame.is_none(), Ordering::Relaxed);
        let bytes = frame.as_ref().and_then(Frame::data_ref);
        self.pace.note(Direction::FromClient, Poll::Ready(bytes.map_or(0, Bytes::len)));
        if let Some(bytes) = bytes {
            self.progress.note(bytes)?;
        }
        Poll::Ready(frame.map(Ok))
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Expected {
    pub(crate) fn of<T>(request: &S3Request<T>) -> S3Result<Self> {
        let text = |name| headers::text(&request.headers, name);
        let length = text("x-amz-decoded-content-length").or(text("content-length"));
        let size_bytes = length.and_then(|length| length.parse().ok());
        let size_bytes = size_bytes.ok_or_else(|| s3_error!(MissingContentLength))?;
        if size_bytes > MAX_BODY_BYTES {
            return Err(s3_error!(EntityTooLarge, "send a file of over 5 GiB in parts"));
        }
        Ok(Self { size_bytes, digests: Digests::of(request)? })
    }
}

impl Digests {
    fn of<T>(request: &S3Request<T>) -> S3Result<Self> {
        let headers = &request.headers;
        let is_given =
            |name| headers.contains_key(name) || in_query(&request.uri, name).next().is_some();
        let md5 = Sent::of(&request.extensions)?.headers.get("content-md5").map(|text| {
            let digest = BASE64_STANDARD.decode(text).ok().and_then(|bytes| bytes.try_into().ok());
            digest.ok_or_else(|| s3_error!(InvalidDigest, "Content-MD5 is not an MD5 in base64"))
        });
        let trailer = headers::text(headers, "x-amz-trailer").map(str::trim);
        let trails = |one: Algorithm| trailer.is_some_and(|t| t.eq_ignore_ascii_case(one.header()));
        let is_sent = |&one: &Algorithm| trails(one) || is_given(one.header());
        let mut sent = Algorithm::ALL.into_iter().filter(is_sent);
        let algorithm = sent.next();
        if sent.next().is_some() || trailer.is_some() != algorithm.is_some_and(trails) {
            return Err(s3_error!(InvalidRequest, "send at most one x-amz-checksum that we know"));
        }
        if algorithm.is_none() && is_given("x-amz-sdk-checksum-algorithm") {
            let why = "x-amz-sdk-checksum-algorithm announces a checksum, and none was sent";
            return Err(s3_error!(InvalidRequest, "{why}"));
        }
        // With no value to check, this header asks for one to be worked out.
        let named = headers::text(headers, "x-amz-checksum-algorithm").and_then(Algorithm::named);
        if named.zip(algorithm).is_some_and(|(named, sent)| named != sent) {
            return Err(s3_error!(
                InvalidRequest,
                "the checksum is not of x-amz-checksum-algorithm"
            ));
        }
        let algorithm = algorithm.or(named);
        Ok(Self { md5: md5.transpose()?, algorithm, in_trailer: trailer.is_some() })
    }

    fn check<T>(
        &self,
        request: &S3Request<T>,
        md5: [u8; 16],
        checksum: Option<&Checksum>,
    ) -> S3Result {
        if self.md5.is_some_and(|claimed| claimed != md5) {
            return Err(s3_error!(BadDigest, "the body does not match its Content-MD5"));
        }
        let trailers =
            Sent::of(&request.extensions)?.trailers.as_ref().and_then(|trailers| trailers.take());
        let is_checked = |name: &str| {
            name == "x-amz-trailer-signature"
                || checksum.is_some_and(|checksum| checksum.algorithm.header() == name)
        };
        if !trailers.iter().flat_map(HeaderMap::keys).all(|name| is_checked(name.as_str())) {
            return Err(s3_error!(InvalidRequest, "send no trailer but that in x-amz-trailer"));
        }
        let Some(checksum) = checksum else { return Ok(()) };
        let claims = [Some(&request.headers), trailers.as_ref()]
            .map(|headers| headers?.get(checksum.algorithm.header()));
        if self.in_trailer && claims[1].is_none() {
            return Err(s3_error!(IncompleteBody, "the checksum's trailer never came"));
        }
        if !claims.iter().flatten().all(|claim| claim.to_str().is_ok_and(|text| checksum.is(text)))
        {
            return Err(s3_error!(BadDigest, "the body does not match its x-amz-checksum"));
        }
        if !in_query(&request.uri, checksum.algorithm.header()).all(|claim| checksum.is(&claim)) {
            return Err(s3_error!(
                BadDigest,
                "the body does not match the x-amz-checksum in its URL. A presigner that is given \
                 no body signs the checksum of an empty one, unless its requestChecksumCalculation \
                 is WHEN_REQUIRED"
            ));
        }
        Ok(())
    }
}

/// The values of a header that a presigner has moved into the query, in whatever case it spells it.
fn in_query<'a>(uri: &'a Uri, header: &'a str) -> impl Iterator<Item = Cow<'a, str>> {
    parameters(uri).filter(|(name, _)| name.eq_ignore_ascii_case(header)).map(|it| it.1)
}

impl Api {
    /// Makes room in the spool with `stage`, at the cost of slow uploads that crowd it, if each of
    /// them holds at least as much as the sender would in all.
    pub(crate) async fn stage_despite_slow_uploads<F: Future<Output = Result<Staging, Failure>>>(
        &self,
        stage: impl Fn() -> F,
    ) -> Result<Staging, Failure> {
        Stage::Lookup.end();
        loop {
            match stage().await.inspect(|_| Stage::Admission.end()) {
                Err(Failure::Crowded { wanted_bytes })
                    if self.arriving.evict_slowest(wanted_bytes).await => {}
                outcome => return outcome,
            }
        }
    }

    /// Stages a request's body, and checks it.
    pub(crate) async fn receive<T: Sync>(
        &self,
        request: &S3Request<T>,
        body: Option<StreamingBlob>,
        expected: &Expected,
        staging: Staging,
        encryptor: Option<Box<Encryptor>>,
    ) -> S3Result<Received> {
        let caller = Caller::of(&request.extensions)?;
        let _enrolment =
            staging.takes_room().then(|| self.arriving.enrol(&caller.pace, expected.size_bytes));
        let (body, _ration) = self.open_body(request, body, expected).await?;
        Stage::Admission.end();
        let Expected { size_bytes, digests } = expected;
        let received = take_in(body, *size_bytes, digests.algorithm, staging, encryptor).await?;
        digests.check(request, received.md5, received.checksum.as_ref())?;
        Ok(received)
    }

    /// Reads a request's body to its end, and keeps none of it.
    pub(crate) async fn discard<T: Sync>(
        &self,
        request: &S3Request<T>,
        body: Option<StreamingBlob>,
        expected: &Expected,
    ) -> S3Result {
        let (mut body, _ration) = self.open_body(request, body, expected).await?;
        while body.try_next().await?.is_some() {}
        Ok(())
    }

    async fn open_body<T: Sync>(
        &self,
        request: &S3Request<T>,
        body: Option<StreamingBlob>,
        expected: &Expected,
    ) -> S3Result<(impl futures::Stream<Item = S3Result<Bytes>> + Unpin + use<T>, Option<Ration>)>
    {
        let progress = request.extensions.get::<Arc<Progress>>().cloned().unwrap_or_default();
        let caller = Caller::of(&request.extensions)?;
        let ration = match Sent::of(&request.extensions)?.trailers {
            Some(_) => {
                let most_bytes = progress.declared_bytes.get_or_init(|| expected.size_bytes);
                Some(self.rations.take(caller, most_bytes + FRAMING_BYTES).await)
            }
            None => None,
        };
        let body = body.unwrap_or_else(|| s3s::Body::empty().into()).map_err(broken);
        Ok((body.inspect_ok(move |_| progress.unread_bytes.store(0, Ordering::Relaxed)), ration))
    }
}

/// Checks a request's XML against the checksums that came with it, and that all of it is understood.
pub(crate) fn check_xml<T>(request: &S3Request<T>) -> S3Result {
    xml::check(&checked_document(request, Digests::of(request)?)?)
}

/// The same for a completion, whose `x-amz-checksum-*` headers are those of the whole file.
pub(crate) fn check_list_of_parts<T>(request: &S3Request<T>) -> S3Result {
    let digests = Digests { algorithm: None, ..Digests::of(request)? };
    xml::check(&checked_document(request, digests)?)
}

/// Checks a request's JSON against the checksums that came with it.
pub(crate) fn check_json<T>(request: &S3Request<T>) -> S3Result {
    checked_document(request, Digests::of(request)?).map(drop)
}

fn checked_document<T>(request: &S3Request<T>, digests: Digests) -> S3Result<Vec<u8>> {
    let progress = request.extensions.get::<Arc<Progress>>();
    let document = progress.map(|it| std::mem::take(&mut *lock(&it.document))).unwrap_or_default();
    let checksum = digests.algorithm.map(|algorithm| {
        let mut hasher = algorithm.hasher();
        hasher.update(&document);
        hasher.finish()
    });
    digests.check(request, Md5::checksum(&document), checksum.as_ref())?;
    Ok(document)
}

/// The errors of `s3s`'s streams are private types that hide their sources: only the text is left.
fn broken(error: StdError) -> S3Error {
    match error.to_string() {
        text if text.contains("Sha256Mismatch") => errors::bad_request(
            "XAmzContentSHA256Mismatch",
            "the body does not match its x-amz-content-sha256",
        ),
        text if text.contains("SignatureMismatch") => {
            s3_error!(SignatureDoesNotMatch, "a chunk of the body does not match its signature")
        }
        text if text.contains(&OutOfBounds::Stalled.to_string()) => {
            s3_error!(RequestTimeout, "no part of the body came for {STALL_TIMEOUT:?}")
        }
        text => s3_error!(IncompleteBody, "{text}"),
    }
}
