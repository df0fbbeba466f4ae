//! Web pages that show how a network is doing.
//!
//! It holds no key and no state, and but for a node's traffic shows only what f+1 verifiers agree on. Pages are made here and
//! not in the browser, so a network of 3,000 nodes costs the reader no more than a page of them.

mod lookout;
mod pace;
mod pages;

use std::io;
use std::sync::Arc;

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::middleware::map_response;
use axum::response::Response;
use axum::routing::get;
use client::Network;
use daemon::web::{ICON, STYLE};
use tokio::net::TcpListener;

use crate::lookout::Lookout;
use crate::pages::{node, nodes, overview, receipt};

/// Enough for the receipt of a file of several gigabytes.
const MAX_FORM_BYTES: usize = 8 << 20;
/// Regions and file names are strangers' words, so nothing but our own files may run or load.
const ONLY_OURS: &str = "default-src 'self'; form-action 'self'; frame-ancestors 'none'";

/// Serves the pages until the future is dropped.
pub async fn serve(listener: TcpListener, network: Network) -> io::Result<()> {
    let lookout = Arc::new(Lookout::new(network.clone()));
    let asset = |kind, text: &'static str| get(async move || ([(CONTENT_TYPE, kind)], text));
    let site = Router::new()
        .route("/", get(overview::show))
        .route("/nodes", get(nodes::show))
        .route("/nodes/{key}", get(node::show))
        .route("/receipt", get(receipt::ask).post(receipt::check))
        .route("/style.css", asset("text/css", STYLE))
        .route("/page.js", asset("text/javascript", include_str!("page.js")))
        .route("/icon.svg", asset("image/svg+xml", ICON))
        .layer(DefaultBodyLimit::max(MAX_FORM_BYTES))
        .layer(map_response(async |response: Response| {
            ([(CONTENT_SECURITY_POLICY, ONLY_OURS)], response)
        }))
        .with_state(lookout.clone());
    tokio::select! {
        served = axum::serve(listener, site) => served,
        _ = futures::future::join(lookout.watch(), network.follow()) => Ok(()),
    }
}
