//! The whole network: regions, windows and repair.

use axum::extract::State;
use daemon::web::figure;
use daemon::words::{count, grouped, size, span};
use itertools::Itertools;
use maud::{Markup, html};
use protocol::Profile;
use protocol::calls::report::{NodeStatus, Repairs, WindowSummary};

use super::nodes::Filter;
use super::{Page, Shared, age_notice, bad_if_any, frame, tone};
use crate::lookout::Sight;

const LISTED_WINDOWS: usize = 5;

pub(crate) async fn show(State(lookout): Shared) -> Page {
    let (sight, profile) = (lookout.sight().await?, lookout.profile());
    let status = &sight.health.status;
    let silent = status.nodes.iter().filter(|node| !node.present).count() as u64;
    let content = html! { #live {
        (age_notice(&sight))
        @if profile.insecure { p.notice.weak { "This network's profile is insecure, and only for tests." } }
        dl {
            (figure("Sealed", size(status.sealed_bytes), ""))
            (figure("Masked, to be sealed", size(status.masked_bytes), ""))
            (figure("Sectors", grouped(status.sectors), ""))
            (figure("Short of three replicas", grouped(status.under_replicated), bad_if_any(status.under_replicated)))
            (figure("Nodes", grouped(status.nodes.len() as u64), ""))
            (figure("Silent nodes", grouped(silent), bad_if_any(silent)))
        }
        .pair { (windows(&sight, profile)) (repair(&sight)) }
        (regions(&status.nodes, profile))
    } };
    Ok(frame("Network", content))
}

fn windows(sight: &Sight, profile: &Profile) -> Markup {
    let words = |summary: &WindowSummary| {
        format!("window {}: {} failed", summary.window, count(summary.failed_nodes.into(), "node"))
    };
    html! { section #windows {
        h2 { "Windows" }
        p { "Window " (sight.health.status.window) " is open. Each takes about " (span(profile.window())) "." }
        .strip {
            @for summary in &sight.windows {
                i.(bad_if_any(summary.failed_nodes.into())) title=(words(summary)) {}
            }
        }
        table {
            tr { th { "Window" } th.n { "Nodes passed" } th.n { "Failed" } th.n { "Faulty replicas" } }
            @for summary in sight.windows.iter().rev().take(LISTED_WINDOWS) {
                tr {
                    td { (summary.window) }
                    td.n { (grouped(summary.passed_nodes.into())) }
                    td.n { (grouped(summary.failed_nodes.into())) }
                    td.n { (grouped(summary.faulty_replicas)) }
                }
            }
        }
    } }
}

fn repair(sight: &Sight) -> Markup {
    let Repairs { queued, running, unchecked, done, .. } = sight.health.status.repairs;
    let rows = [
        ("Waiting for a node", queued),
        ("Being sealed", running),
        ("Saved, and still to be decoded in full", unchecked),
        ("Saved, ever", done),
    ];
    html! { section #repair {
        h2 { "Repair" }
        @let warnings: Vec<_> = sight.health.status.repairs.warnings().collect();
        @if !warnings.is_empty() {
            @for warning in warnings { p.notice.bad { (warning) } }
        } @else if queued + running == 0 {
            p { "Nothing is due for repair." }
        } @else if let Some(left) = sight.repair_time_left {
            p { "About " strong { (span(left)) " left" } ", at the present pace." }
        } @else {
            p { "The time left will show once a repair has ended." }
        }
        table {
            tr { th {} th.n { "Replicas" } }
            @for (label, replicas) in rows { tr { td { (label) } td.n { (grouped(replicas)) } } }
        }
    } }
}

fn regions(nodes: &[NodeStatus], profile: &Profile) -> Markup {
    let by_region = nodes.iter().into_group_map_by(|node| &node.region);
    let troubled = |nodes: &[&NodeStatus]| nodes.iter().filter(|node| node.is_troubled()).count();
    let worst_first = (by_region.into_iter())
        .sorted_by_key(|(region, nodes)| (std::cmp::Reverse(troubled(nodes)), *region));
    html! { section #regions {
        h2 { "Regions" }
        p.legend { i.good {} "proving" i.weak {} "has faulty replicas" i.bad {} "silent" i.idle {} "leaving" }
        table {
            tr { th { "Region" } th.n { "Answering" } th.n { "Faulty replicas" } th.n { "Sealed" } th { "Nodes" } }
            @for (region, nodes) in worst_first { (region_row(region, &nodes, profile)) }
        }
    } }
}

fn region_row(region: &str, nodes: &[&NodeStatus], profile: &Profile) -> Markup {
    let present = nodes.iter().filter(|node| node.present).count();
    let faulty = nodes.iter().map(|node| u64::from(node.faulty_replicas)).sum();
    let segments: u64 = nodes.iter().map(|node| node.segments).sum();
    html! { tr {
        td { a href=(Filter::for_words(region).link()) { (region) } }
        td.n { (present) " of " (nodes.len()) }
        td.n { (grouped(faulty)) }
        td.n { (size(segments * profile.segment_bytes() as u64)) }
        td.wide { .map {
            @for node in nodes { a.(tone(node)) href={ "/nodes/" (node.id) } title=(node.address) tabindex="-1" {} }
        } }
    } }
}
