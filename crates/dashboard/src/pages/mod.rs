//! The pages, and the frame and parts that they share.

pub(crate) mod node;
pub(crate) mod nodes;
pub(crate) mod overview;
pub(crate) mod receipt;

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{Html, IntoResponse, Response};
use client::NoAnswer;
use daemon::words::span;
use maud::{DOCTYPE, Markup, html};
use protocol::PublicKey;
use protocol::calls::report::{NodeStatus, Standing};

use crate::lookout::{Lookout, Sight};

type Shared = State<Arc<Lookout>>;
type Page = Result<Html<String>, Trouble>;

/// Why there is no page.
pub(crate) struct Trouble(StatusCode, String);

impl From<NoAnswer> for Trouble {
    fn from(error: NoAnswer) -> Self {
        Self(StatusCode::SERVICE_UNAVAILABLE, error.to_string())
    }
}

impl IntoResponse for Trouble {
    fn into_response(self) -> Response {
        (self.0, frame("Nothing to show", html! { #live { p.notice.bad { (self.1) } } }))
            .into_response()
    }
}

/// `page.js` keeps whatever is in `#live` fresh.
fn frame(title: &str, content: Markup) -> Html<String> {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (title) " · Lanternvault" }
                link rel="stylesheet" href="/style.css";
                link rel="icon" href="/icon.svg";
                script src="/page.js" defer {}
            }
            body {
                nav {
                    a.name href="/" { img src="/icon.svg" alt=""; "Lanternvault" }
                    a href="/" { "Network" }
                    a href="/nodes" { "Nodes" }
                    a href="/receipt" { "Check a receipt" }
                }
                p #gone .notice.bad hidden { "The dashboard is not answering, so this page is out of date." }
                main { h1 { (title) } (content) }
            }
        }
    };
    Html(page.into_string())
}

fn age_notice(sight: &Sight) -> Markup {
    html! {
        @if let Some(age) = sight.stale_for() {
            p.notice.bad { "The verifiers have not answered for " (span(age)) ", so these figures are that old." }
        }
        @if let Some(warning) = sight.health.warning() { p #unproven .notice.bad { "Warning: " (warning) "." } }
    }
}

/// The style of a count that ought to be zero.
fn bad_if_any(count: u64) -> &'static str {
    if count == 0 { "good" } else { "bad" }
}

fn tone(node: &NodeStatus) -> &'static str {
    match node.standing {
        Standing::Left(_) => "idle",
        _ if node.maintenance_until.is_some() => "weak",
        _ if !node.present => "bad",
        _ if node.faulty_replicas > 0 => "weak",
        Standing::Leaving => "idle",
        Standing::Active => "good",
    }
}

fn node_link(key: &PublicKey) -> Markup {
    html! { a.key href={ "/nodes/" (key) } { (format!("{:.16}", key.to_string())) } }
}
