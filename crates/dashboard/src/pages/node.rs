//! One node: what it holds, how it has proved, and what it has earned.

use axum::extract::{Path, State};
use axum::http::StatusCode;
use client::health::discount_if_stale;
use daemon::words::{count, grouped, size};
use maud::{Markup, html};
use protocol::PublicKey;
use protocol::calls::report::{HistoryOf, PaySlip, StatusOf};

use super::nodes::Filter;
use super::{Page, Shared, Trouble, age_notice, bad_if_any, figure, frame, tone};

const BAR_HEIGHT: u128 = 100;

pub(crate) async fn show(State(lookout): Shared, Path(key): Path<String>) -> Page {
    let unknown = || Trouble(StatusCode::NOT_FOUND, "No node of this network has that key.".into());
    let key: PublicKey = key.parse().map_err(|_| unknown())?;
    let (status, history) = (StatusOf(key), HistoryOf(key));
    let (node, history) = tokio::try_join!(lookout.ask(&status), lookout.ask(&history))?;
    let mut node = node.ok_or_else(unknown)?;
    let sight = lookout.sight().await?;
    discount_if_stale(&mut node, sight.health.now, lookout.profile());
    let bytes =
        |segments: u64| size(segments.saturating_mul(lookout.profile().segment_bytes() as u64));
    let faulty = node.faulty_replicas.into();
    let content = html! { #live {
        (age_notice(&sight))
        p {
            span.key { (node.id) } br;
            "At " (node.address) " in " a href=(Filter::for_words(&node.region).link()) { (node.region) } ". "
            a href=(Filter::for_words(&node.operator.to_string()).link()) { "Its operator's nodes" }
        }
        dl {
            (figure("State", node.state(), tone(&node)))
            (figure("Replicas", grouped(node.replicas.into()), ""))
            (figure("Faulty now", grouped(faulty), bad_if_any(faulty)))
            (figure("Sealed", bytes(node.segments), ""))
            (figure("Capacity", bytes(node.capacity_segments), ""))
        }
        dl {
            (figure("Earnings not yet withdrawn", grouped(node.balance.0), ""))
            (figure("Pay that waits for a check", grouped(node.withheld.0), ""))
            (figure("Collateral", grouped(node.collateral.0), ""))
        }
        (pay(&history))
    } };
    Ok(frame("Node", content))
}

fn pay(history: &[PaySlip]) -> Markup {
    let earned = history.iter().map(|slip| slip.pay.0).sum();
    html! { section #history {
        h2 { "History" }
        p { (count(earned, "credit")) " earned in the last " (count(history.len() as u64, "window")) "." }
        (bars(history))
        table {
            tr { th { "Window" } th { "Verdict" } th.n { "Faulty replicas" } th.n { "Pay" } }
            @for slip in history.iter().rev() { tr {
                td { (slip.window) }
                td.legend {
                    i.(bad_if_any((!slip.passed).into())) {}
                    @if slip.passed { "passed" } @else { "failed" }
                }
                td.n { (grouped(slip.faulty_replicas.into())) }
                td.n { (grouped(slip.pay.0)) }
            } }
        }
    } }
}

fn bars(history: &[PaySlip]) -> Markup {
    let most = history.iter().map(|slip| slip.pay.0).fold(1, u64::max);
    let view = format!("0 0 {} {BAR_HEIGHT}", PaySlip::KEPT_WINDOWS);
    html! { svg.bars viewBox=(view) preserveAspectRatio="none" role="img" aria-label="Pay by window" {
        @for (x, slip) in history.iter().enumerate() {
            @let height = (u128::from(slip.pay.0) * BAR_HEIGHT / u128::from(most)).max(3);
            rect.(bad_if_any((!slip.passed).into())) x=(x) y=(BAR_HEIGHT - height) width="0.85" height=(height) {
                title { "window " (slip.window) ": " (count(slip.pay.0, "credit")) }
            }
        }
    } }
}
