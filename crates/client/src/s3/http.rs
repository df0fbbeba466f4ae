//! Exchanges with a gateway, each with a bound on its wait.

use std::future::ready;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt, stream};
use reqwest::{RequestBuilder, Response, StatusCode};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::S3Error;

/// How long a gateway may stay silent. An upload may wait for pads, a seal or a halted ledger.
pub(super) const PATIENCE: Duration = Duration::from_secs(900);
const MAX_ERROR_BYTES: usize = 64 << 10;
const MAX_DOCUMENT_BYTES: usize = 1 << 30;

pub(super) async fn send(request: RequestBuilder, wait: Duration) -> Result<Response, S3Error> {
    let response = timeout(wait, request.send()).await.map_err(|_| S3Error::silence())??;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let xml = collect(body(response), MAX_ERROR_BYTES).await.unwrap_or_default();
    Err(S3Error::answered(status, &String::from_utf8_lossy(&xml)))
}

/// Sends a request whose answer is XML or JSON.
pub(super) async fn document(request: RequestBuilder) -> Result<String, S3Error> {
    text(send(request, PATIENCE).await?).await
}

pub(super) async fn text(response: Response) -> Result<String, S3Error> {
    let bytes = collect(body(response), MAX_DOCUMENT_BYTES).await?;
    String::from_utf8(bytes).map_err(|_| S3Error::Malformed)
}

/// Sends a slow request, which may fail after its 200. Success ends with `last_tag`.
pub(super) async fn outcome(request: RequestBuilder, last_tag: &str) -> Result<(), S3Error> {
    // The connection breaks just before the end of an error, which is then the better explanation.
    let mut broken = None;
    let chunks = body(send(request, PATIENCE).await?).or_else(|error| {
        broken = Some(error);
        ready(Ok(Bytes::new()))
    });
    let xml = collect(chunks, MAX_DOCUMENT_BYTES).await?;
    let xml = String::from_utf8_lossy(&xml);
    match broken {
        Some(error) if !xml.contains("</Message>") => Err(error),
        _ if xml.contains(last_tag) => Ok(()),
        _ => Err(S3Error::answered(StatusCode::OK, &xml)),
    }
}

pub(super) fn parse_xml<T: DeserializeOwned>(xml: &str) -> Result<T, S3Error> {
    quick_xml::de::from_str(xml).map_err(|_| S3Error::Malformed)
}

pub(super) fn body(response: Response) -> impl Stream<Item = Result<Bytes, S3Error>> + Send {
    stream::try_unfold(response, |mut response| async move {
        let chunk = timeout(PATIENCE, response.chunk()).await.map_err(|_| S3Error::silence())??;
        Ok(chunk.map(|chunk| (chunk, response)))
    })
}

pub(super) async fn collect(
    chunks: impl Stream<Item = Result<Bytes, S3Error>>,
    max_bytes: usize,
) -> Result<Vec<u8>, S3Error> {
    let append = |mut all: Vec<u8>, chunk: Bytes| async move {
        all.extend_from_slice(&chunk);
        if all.len() > max_bytes { Err(S3Error::Malformed) } else { Ok(all) }
    };
    chunks.try_fold(Vec::new(), append).await
}
