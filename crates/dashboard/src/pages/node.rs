//! One node: what it holds, how it has proved, and what it has earned.

use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use client::health::discount_if_stale;
use client::operator::{DAY, bandwidth, reasons};
use daemon::web::figure;
use daemon::words::{clock_time, count, grouped, size, span};
use maud::{Markup, html};
use protocol::calls::faults::{Faults, FaultsOf};
use protocol::calls::report::{HistoryOf, NodeStatus, PaySlip, StatusOf};
use protocol::calls::traffic::{GetTraffic, Traffic};
use protocol::{Credits, PublicKey, Window};

use super::nodes::Filter;
use super::{Page, Shared, Trouble, age_notice, bad_if_any, frame, tone};
use crate::lookout::Lookout;

const BAR_HEIGHT: u128 = 100;
const TRAFFIC_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) async fn show(State(lookout): Shared, Path(key): Path<String>) -> Page {
    let unknown = || Trouble(StatusCode::NOT_FOUND, "No node of this network has that key.".into());
    let key: PublicKey = key.parse().map_err(|_| unknown())?;
    let (status, history, faults) = (StatusOf(key), HistoryOf(key), FaultsOf(key));
    let (node, history, faults) =
        tokio::try_join!(lookout.ask(&status), lookout.ask(&history), lookout.ask(&faults))?;
    let mut node = node.ok_or_else(unknown)?;
    let sight = lookout.sight().await?;
    discount_if_stale(&mut node, sight.health.now, lookout.profile());
    let bytes =
        |segments: u64| size(segments.saturating_mul(lookout.profile().segment_bytes() as u64));
    let faulty = node.faulty_replicas.into();
    let forfeits: Credits = faults.iter().map(|(_, faults)| faults.forfeits()).sum();
    let daily_pay = lookout.profile().pay(node.segments, DAY);
    let traffic = traffic(&lookout, &node).await;
    let content = html! { #live {
        (age_notice(&sight))
        @if let Some(until) = node.maintenance_until {
            @let windows = until.0.saturating_sub(sight.health.status.window.0);
            p #maintenance .notice.weak {
                "Its operator has announced maintenance, which lasts for at least "
                (span(lookout.profile().window() * windows)) " more."
            }
        }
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
            (figure("Expected pay a day", grouped(daily_pay.0), ""))
            (figure("Collateral", grouped(node.collateral.0), ""))
            (figure("Suspended until proved", grouped(node.suspended.0), bad_if_any(node.suspended.0)))
            (figure("Forfeited in the windows below", grouped(forfeits.0), bad_if_any(forfeits.0)))
        }
        section #bandwidth {
            h2 { "Bandwidth, by the node's own word" }
            p { (traffic.map_or("not known: the node does not answer".into(), bandwidth)) }
        }
        (troubles(&faults, &history))
        (pay(&history))
    } };
    Ok(frame("Node", content))
}

async fn traffic(lookout: &Lookout, node: &NodeStatus) -> Option<Traffic> {
    let peer = node.present.then(|| node.peer())?;
    lookout.network.client().call(&peer, &GetTraffic, TRAFFIC_TIMEOUT).await.ok()
}

fn troubles(faults: &[(Window, Faults)], history: &[PaySlip]) -> Markup {
    let ended = |window: Window| {
        let slip = history.iter().find(|slip| slip.window == window);
        slip.map_or("not judged yet".into(), |slip| clock_time(slip.closed_at))
    };
    html! { section #faults {
        h2 { "Faults and forfeits" }
        @if faults.is_empty() { p { "None on record." } } @else { table {
            tr { th { "Ended" } th { "Window" } th.wide { "What happened" } }
            @for &(window, faults) in faults.iter().rev() { @for reason in reasons(faults) {
                tr { td { (ended(window)) } td { (window) } td { (reason) } }
            } }
        } }
    } }
}

fn pay(history: &[PaySlip]) -> Markup {
    let earned = history.iter().map(|slip| slip.pay.0).sum();
    html! { section #history {
        h2 { "History" }
        p { (count(earned, "credit")) " earned in the last " (count(history.len() as u64, "window")) "." }
        (bars(history))
        table {
            tr { th { "Ended" } th { "Window" } th { "Verdict" } th.n { "Faulty replicas" } th.n { "Pay" } }
            @for slip in history.iter().rev() { tr {
                td { (clock_time(slip.closed_at)) }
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
                title { (clock_time(slip.closed_at)) ": " (count(slip.pay.0, "credit")) }
            }
        }
    } }
}
