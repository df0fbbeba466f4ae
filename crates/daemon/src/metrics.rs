//! The Prometheus endpoint.

use std::convert::Infallible;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::{Metric, Registry};
use protocol::Release;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const MAX_SCRAPES: usize = 16;
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_PAUSE: Duration = Duration::from_secs(1);
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// A process's registry. It starts with `lanternvault_info{release, rules}`.
pub fn registry() -> Registry {
    let Release { version, rules } = Release::current();
    let labels = [("release", version), ("rules", rules.to_string())];
    let mut registry = Registry::default();
    registry.register("lanternvault", "The release that this process runs", Info::new(labels));
    registry
}

/// Adds a metric to the registry, and gives it back to be counted with.
pub fn registered<M: Metric + Clone>(to: &mut Registry, name: &str, help: &str, metric: M) -> M {
    to.register(name, help, metric.clone());
    metric
}

/// Serves the registry at `/metrics` over plain HTTP, until the future is dropped.
pub async fn serve_metrics(listener: TcpListener, registry: Arc<Registry>) {
    let mut scrapes = JoinSet::new();
    loop {
        if scrapes.len() == MAX_SCRAPES {
            scrapes.join_next().await;
        }
        match listener.accept().await {
            Ok((socket, _)) => {
                scrapes.spawn(timeout(SCRAPE_TIMEOUT, scrape(socket, registry.clone())));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a scrape");
                sleep(ACCEPT_RETRY_PAUSE).await;
            }
        }
    }
}

async fn scrape(socket: TcpStream, registry: Arc<Registry>) -> hyper::Result<()> {
    let service =
        service_fn(|request| ready(Ok::<_, Infallible>(page(request.uri().path(), &registry))));
    http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(socket), service).await
}

fn page(path: &str, registry: &Registry) -> Response<String> {
    let mut page = Response::new(String::new());
    if path != "/metrics" {
        *page.status_mut() = StatusCode::NOT_FOUND;
    } else if encode(page.body_mut(), registry).is_err() {
        *page.status_mut() = StatusCode::INTERNAL_SERVER_ERROR;
    } else {
        page.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(OPEN_METRICS));
    }
    page
}
