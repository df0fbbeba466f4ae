//! Keeping a client waiting, as S3 does: the status goes out early, then spaces, then a body that
//! tells the outcome. Not every client looks for an error in a 200, so after one the connection is
//! broken, which they all notice.
//!
//! Most writes take under a second. But a completion waits for the parts that the nodes have had no
//! pads for, and a tenant may wait for seals. Either outlasts a stock client's 60 s of patience.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, StreamExt};
use hyper::header::{CONTENT_TYPE, HeaderValue};
use s3s::dto::StreamingBlob;
use s3s::{HttpResponse, S3Request};
use sync_wrapper::SyncStream;
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};

use crate::names::Serial;

/// A status that can say what went wrong is better, so it is given this long.
const SILENCE: Duration = Duration::from_secs(10);
/// The AWS SDK for C++, which pyarrow uses, gives up after 3 s of less than a byte a second.
const SHORT_SILENCE: Duration = Duration::from_millis(1500);
const SPACE_PAUSE: Duration = Duration::from_millis(250);
/// Lets an error's document go out before the connection is broken.
const FLUSH_PAUSE: Duration = Duration::from_millis(100);
/// It has to come first, even before spaces.
const DECLARATION: &[u8] = br#"<?xml version="1.0" encoding="UTF-8"?>"#;

/// A call's leave to answer early, with the version that it is writing.
#[derive(Default, Clone)]
pub(super) struct Early(Arc<SetOnce<Leave>>);

#[derive(Clone, Copy)]
struct Leave {
    version: Option<Serial>,
    is_urgent: bool,
}

/// Says that a request has passed its checks, and that its body alone can tell the rest.
pub(super) fn allow<T>(request: &S3Request<T>, version: Option<Serial>) {
    give(request, Leave { version, is_urgent: false });
}

/// The same for a completion, which often has to wait in ordinary use.
pub(super) fn allow_soon<T>(request: &S3Request<T>, version: Serial) {
    give(request, Leave { version: Some(version), is_urgent: true });
}

fn give<T>(request: &S3Request<T>, leave: Leave) {
    if let Some(Early(given)) = request.extensions.get() {
        _ = given.set(leave);
    }
}

impl Early {
    /// The response if it comes in time or may not be answered early, and otherwise its stand-in.
    pub(super) async fn answer(
        self,
        mut pending: BoxFuture<'static, HttpResponse>,
    ) -> HttpResponse {
        let overdue = async {
            let silence = sleep(SILENCE);
            let leave = *self.0.wait().await;
            if leave.is_urgent { sleep(SHORT_SILENCE) } else { silence }.await;
            leave.version
        };
        tokio::select! {
            response = &mut pending => response,
            version = overdue => stand_in(pending, version),
        }
    }
}

fn stand_in(pending: BoxFuture<'static, HttpResponse>, version: Option<Serial>) -> HttpResponse {
    let rest = stream::unfold(Some(pending), async |pending| {
        let mut pending = pending?;
        Some(match timeout(SPACE_PAUSE, &mut pending).await {
            Ok(response) => (ending(&response), None),
            Err(_) => (stream::iter([Ok(Bytes::from_static(b" "))]).boxed(), Some(pending)),
        })
    });
    let body = stream::iter([Ok(Bytes::from_static(DECLARATION))]).chain(rest.flatten());
    let body = SyncStream::new(body.boxed());
    let mut response = HttpResponse::new(StreamingBlob::wrap(body).into());
    let headers = response.headers_mut();
    headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
    if let Some(Ok(version)) = version.map(|version| version.to_string().try_into()) {
        headers.insert("x-amz-version-id", version);
    }
    response
}

fn ending(response: &HttpResponse) -> BoxStream<'static, io::Result<Bytes>> {
    let xml = response.body().bytes().unwrap_or_default();
    let document = xml.slice_ref(xml.strip_prefix(DECLARATION).unwrap_or(&xml));
    let failure = (!response.status().is_success()).then_some(async {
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
        let leave = Leave { version: None, is_urgent: false };
        let early = Early(Arc::new(SetOnce::new_with(allowed.then_some(leave))));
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
        let spaced = prompt.replace("?><Error>", "?>   <Error>");
        assert_eq!(refusal_after(late, true).await, (StatusCode::OK, spaced, false));
    }

    #[tokio::test(start_paused = true)]
    async fn a_completion_that_waits_is_never_too_quiet_for_pyarrow() {
        let leave = Leave { version: None, is_urgent: true };
        let (early, began) = (Early(Arc::new(SetOnce::new_with(Some(leave)))), Instant::now());
        let body = early.answer(Box::pin(std::future::pending())).await.into_body();
        assert!(began.elapsed() < Duration::from_secs(3));
        let spaces = body.skip(1).take_until(sleep(Duration::from_secs(3))).count().await;
        assert!(spaces > 3, "{spaces}");
    }
}
