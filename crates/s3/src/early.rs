//! Keeping a client waiting, as S3 does: the status goes out early, then spaces, then a body that
//! tells the outcome. Not every client looks for an error in a 200, and some stop reading at the end
//! of any document. So an error lacks its end tag, and then the connection is broken.
//!
//! Most writes take under a second. But a completion waits for the parts that the nodes have had no
//! pads for, and a tenant may wait for seals. Either outlasts a stock client's 60 s of patience.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use daemon::lock;
use futures::future::{BoxFuture, FutureExt};
use futures::stream::{self, BoxStream, StreamExt};
use hyper::header::{CONTENT_TYPE, HeaderMap, HeaderValue};
use metadata::names::Serial;
use objects::Throttle;
use s3s::dto::StreamingBlob;
use s3s::{HttpResponse, S3Request, s3_error};
use sync_wrapper::SyncStream;
use tokio::sync::{SetOnce, watch};
use tokio::time::{sleep, timeout};

use crate::{encryption, quirks};

/// A status that can say what went wrong is better, so it is given this long.
const SILENCE: Duration = Duration::from_secs(10);
/// Short enough for [an impatient client](quirks::is_impatient).
const SHORT_SILENCE: Duration = Duration::from_millis(1500);
const SPACE_PAUSE: Duration = Duration::from_millis(250);
/// Lets an error's document go out before the connection is broken.
const FLUSH_PAUSE: Duration = Duration::from_millis(100);
/// It has to come first, even before spaces.
const DECLARATION: &[u8] = br#"<?xml version="1.0" encoding="UTF-8"?>"#;
const VERSION_ID: &str = "x-amz-version-id";

/// A call's leave to answer early.
#[derive(Default, Clone)]
pub(crate) struct Early {
    /// With the version that it is writing. A later one replaces it.
    leave: watch::Sender<Option<Leave>>,
    /// An early status is an answer too, so it waits for the verifiers.
    lease: Arc<SetOnce<()>>,
}

#[derive(Clone, Default)]
struct Leave {
    version: Option<Serial>,
    is_urgent: bool,
    never_breaks: bool,
    /// The headers that say how the file is encrypted.
    encryption: HeaderMap,
}

/// The rest of a part's wait, which is spent in the body of its answer.
#[derive(Default, Clone)]
pub(crate) struct Hold(Arc<Mutex<Option<Throttle>>>);

/// Holds back the answer to a part that is kept, in silence for as long as its client bears that.
pub(crate) async fn hold_part<T: Sync>(request: &S3Request<T>, mut throttle: Throttle) {
    let hold = request.extensions.get().filter(|_| quirks::is_impatient(&request.headers));
    let Some(Hold(rest)) = hold else { return throttle.await };
    if timeout(SHORT_SILENCE, &mut throttle).await.is_err() {
        *lock(rest) = Some(throttle);
    }
}

impl Hold {
    pub(crate) fn draw_out(self, response: &mut HttpResponse) {
        let rest = lock(&self.0).take().filter(|_| response.status().is_success());
        if let Some(rest) = rest {
            let end = |()| HttpResponse::new(Bytes::from_static(b"<UploadPartResult/>").into());
            *response.body_mut() = spaces_until(rest.map(end).boxed(), false);
        }
    }
}

/// Says that a request has passed its checks, and that its body alone can tell the rest.
pub(crate) fn allow<T>(request: &S3Request<T>, version: Option<Serial>) {
    give(request, Leave { version, ..Leave::default() });
}

/// The same for a copy, whose answer confirms the encryption that it asked for.
pub(crate) fn allow_copy<T>(request: &S3Request<T>, version: Option<Serial>) {
    let encryption = encryption::confirmation(&request.headers);
    give(request, Leave { version, encryption, ..Leave::default() });
}

/// The same for a completion, which often has to wait in ordinary use.
pub(crate) fn allow_soon<T>(request: &S3Request<T>, version: Serial, is_sse_s3: bool) {
    let mut encryption = HeaderMap::new();
    if is_sse_s3 {
        encryption.insert(encryption::BY_GATEWAY, HeaderValue::from_static(encryption::AES256));
    }
    give(
        request,
        Leave { version: Some(version), is_urgent: true, encryption, never_breaks: false },
    );
}

fn give<T>(request: &S3Request<T>, mut leave: Leave) {
    leave.is_urgent |= quirks::is_impatient(&request.headers);
    leave.never_breaks = quirks::overlooks_a_break(&request.headers);
    if let Some(Early { leave: given, .. }) = request.extensions.get() {
        given.send_replace(Some(leave));
    }
}

impl Early {
    pub(crate) fn note_lease_confirmed(&self) {
        _ = self.lease.set(());
    }

    /// The response if it comes in time or may not be answered early, and otherwise its stand-in.
    pub(crate) async fn answer(
        self,
        mut pending: BoxFuture<'static, HttpResponse>,
    ) -> HttpResponse {
        let overdue = async {
            let silence = sleep(SILENCE);
            _ = self.leave.subscribe().wait_for(Option::is_some).await;
            let leave = || self.leave.borrow().clone();
            if leave().is_some_and(|it| it.is_urgent) { sleep(SHORT_SILENCE) } else { silence }
                .await;
            self.lease.wait().await;
            leave().unwrap_or_default()
        };
        tokio::select! {
            response = &mut pending => response,
            leave = overdue => stand_in(pending, leave),
        }
    }
}

fn stand_in(pending: BoxFuture<'static, HttpResponse>, leave: Leave) -> HttpResponse {
    let version = leave.version;
    let pending = pending.map(move |response| unless_contradicted(response, version)).boxed();
    let mut response = HttpResponse::new(spaces_until(pending, leave.never_breaks));
    let headers = response.headers_mut();
    headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
    if let Some(Ok(version)) = version.map(|version| version.to_string().try_into()) {
        headers.insert(VERSION_ID, version);
    }
    headers.extend(leave.encryption);
    response
}

fn spaces_until(pending: BoxFuture<'static, HttpResponse>, never_breaks: bool) -> s3s::Body {
    let rest = stream::unfold(Some(pending), move |pending| async move {
        let mut pending = pending?;
        Some(match timeout(SPACE_PAUSE, &mut pending).await {
            Ok(response) => (ending(&response, never_breaks), None),
            Err(_) => (stream::iter([Ok(Bytes::from_static(b" "))]).boxed(), Some(pending)),
        })
    });
    let body = stream::iter([Ok(Bytes::from_static(DECLARATION))]).chain(rest.flatten());
    let body = SyncStream::new(body.boxed());
    StreamingBlob::wrap(body).into()
}

/// A success cannot follow a status that named another version. The client's retry gets the right one.
fn unless_contradicted(response: HttpResponse, named: Option<Serial>) -> HttpResponse {
    let saved = response.headers().get(VERSION_ID).zip(named);
    if saved.is_none_or(|(saved, named)| *saved == named.to_string()) {
        return response;
    }
    let error =
        s3_error!(InternalError, "another attempt saved this first: send the request again");
    error.to_http_response().expect("an error with no headers is a valid response")
}

fn ending(response: &HttpResponse, never_breaks: bool) -> BoxStream<'static, io::Result<Bytes>> {
    let xml = response.body().bytes().unwrap_or_default();
    let document = xml.strip_prefix(DECLARATION).unwrap_or(&xml);
    // With no break to follow, an error that cannot be parsed would pass for a success.
    let unended = document.strip_suffix(b"</Error>").filter(|_| !never_breaks);
    let document = xml.slice_ref(unended.unwrap_or(document));
    let has_failed = !response.status().is_success();
    if has_failed {
        // Most clients report only the broken connection.
        tracing::warn!(error = %document.escape_ascii(), "a call failed after its early status");
    }
    let failure = (has_failed && !never_breaks).then_some(async {
        sleep(FLUSH_PAUSE).await;
        Err(io::Error::other("the call failed after its status was sent"))
    });
    stream::iter([Ok(document)]).chain(stream::iter(failure).then(|it| it)).boxed()
}

#[cfg(test)]
mod tests {
    use hyper::StatusCode;
    use s3s::s3_error;
    use tokio::time::Instant;

    use super::*;

    /// The status, the body, and whether the body came to a proper end.
    async fn refusal_after(wait: Duration, allowed: bool) -> (StatusCode, String, bool) {
        let leave = Leave::default();
        let (early, _) = request();
        early.leave.send_replace(allowed.then_some(leave));
        let refusal = async move {
            sleep(wait).await;
            s3_error!(SlowDown).to_http_response().unwrap()
        };
        let (head, body) = early.answer(Box::pin(refusal)).await.into_parts();
        let chunks: Vec<_> = body.collect().await;
        let text = chunks.iter().flatten().map(|chunk| str::from_utf8(chunk).unwrap()).collect();
        (head.status, text, chunks.iter().all(Result::is_ok))
    }

    #[tokio::test(start_paused = true)]
    async fn a_refusal_after_an_early_status_is_told_and_then_breaks_the_connection() {
        let late = SILENCE + SPACE_PAUSE * 7 / 2;
        let (status, prompt, is_whole) = refusal_after(SILENCE / 2, true).await;
        assert_eq!((status, is_whole), (StatusCode::SERVICE_UNAVAILABLE, true));
        assert_eq!(refusal_after(late, false).await, (status, prompt.clone(), true));
        let spaced = prompt.replace("?><Error>", "?>   <Error>").replace("</Error>", "");
        assert_eq!(refusal_after(late, true).await, (StatusCode::OK, spaced, false));
    }

    fn request() -> (Early, S3Request<()>) {
        let early = Early::default();
        early.note_lease_confirmed();
        let mut request = S3Request {
            input: (),
            method: hyper::Method::POST,
            uri: Default::default(),
            headers: Default::default(),
            extensions: Default::default(),
            credentials: None,
            region: None,
            service: None,
            trailing_headers: None,
        };
        request.extensions.insert(early.clone());
        (early, request)
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_copy_s_early_status_says_how_it_is_encrypted() {
        let md5 = "x-amz-server-side-encryption-customer-key-md5";
        for (has_key, name, value) in
            [(false, encryption::BY_GATEWAY, "AES256"), (true, md5, "ours")]
        {
            let (early, mut request) = request();
            if has_key {
                request.headers.insert(md5, HeaderValue::from_static(value));
            }
            allow_copy(&request, None);
            let answer = early.answer(Box::pin(std::future::pending())).await;
            assert_eq!(answer.headers()[name], value);
            assert_ne!(answer.headers().contains_key(encryption::BY_GATEWAY), has_key);
        }
    }

    /// A completion takes the first version for its own, and after so long finds the second saved.
    /// Returns the version in the early status, and whether the body came to a proper end.
    async fn corrected_after(wait: Duration, [first, saved]: [Serial; 2]) -> (HeaderValue, bool) {
        let (early, request) = request();
        let completion = async move {
            allow_soon(&request, first, true);
            sleep(wait).await;
            allow_soon(&request, saved, true);
            sleep(SILENCE).await;
            let mut response = HttpResponse::default();
            response.headers_mut().insert(VERSION_ID, saved.to_string().try_into().unwrap());
            response
        };
        let (head, body) = early.answer(Box::pin(completion)).await.into_parts();
        (head.headers[VERSION_ID].clone(), body.all(async |chunk| chunk.is_ok()).await)
    }

    #[tokio::test(start_paused = true)]
    async fn an_early_status_names_the_version_that_was_saved_or_ends_in_an_error() {
        let versions = [Serial(1), Serial(2)];
        let (named, is_whole) = corrected_after(SHORT_SILENCE / 2, versions).await;
        assert!(named == versions[1].to_string() && is_whole, "{named:?}");
        let (named, is_whole) = corrected_after(SHORT_SILENCE * 2, versions).await;
        assert!(named == versions[0].to_string() && !is_whole, "{named:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_completion_that_waits_is_never_too_quiet_for_pyarrow() {
        let leave = Leave { is_urgent: true, ..Leave::default() };
        let (early, began) = (request().0, Instant::now());
        early.leave.send_replace(Some(leave));
        let body = early.answer(Box::pin(std::future::pending())).await.into_body();
        assert!(began.elapsed() < Duration::from_secs(3));
        let spaces = body.skip(1).take_until(sleep(Duration::from_secs(3))).count().await;
        assert!(spaces > 3, "{spaces}");
    }

    #[tokio::test(start_paused = true)]
    async fn no_status_goes_out_early_before_the_lease_is_confirmed() {
        let early = Early::default();
        early.leave.send_replace(Some(Leave::default()));
        let mut answer = Box::pin(early.clone().answer(std::future::pending().boxed()));
        assert!(timeout(10 * SILENCE, &mut answer).await.is_err());
        early.note_lease_confirmed();
        assert!(timeout(SPACE_PAUSE, answer).await.unwrap().status().is_success());
    }
}
