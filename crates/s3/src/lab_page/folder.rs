//! One page of a folder, with what the ledger says now of each file.

use std::time::Duration;

use client::health::{Condition, FileHealth, Footprint, HealthChecker, ReplicaState};
use daemon::words::{date, size};
use futures::{StreamExt, stream};
use maud::{Markup, html};
use metadata::names::Bucket;
use objects::{Failure, Listed, Query, Store};
use protocol::{REPLICAS, UnixTime, Window};
use tenants::Scope;
use tokio::time::{Instant, timeout_at};

use super::{link, name};

const FILES_PER_PAGE: usize = 50;
/// Each holds a receipt in memory, and may have a node decode a segment.
const CHECKS_AT_ONCE: usize = 8;
/// For the whole page. A file that has not been checked by then is shown as unknown.
const CHECK_TIMEOUT: Duration = Duration::from_secs(15);

/// A file's health, or why it is unknown.
type Checked = Result<FileHealth, String>;

/// Shows the files and folders after `after` that lie directly under `prefix`.
pub(crate) async fn folder(
    store: &Store,
    scope: &Scope,
    bucket: Bucket,
    prefix: &str,
    after: &str,
) -> Result<Markup, Failure> {
    let query = Query {
        prefix: prefix.into(),
        delimiter: "/".into(),
        after: after.into(),
        limit: FILES_PER_PAGE,
        ..Query::all(bucket.clone())
    };
    let (page, settings) =
        (store.reads.list_known_objects(query).await?, store.reads.settings(&bucket).await?);
    let deadline = Instant::now() + CHECK_TIMEOUT;
    let checker = HealthChecker::new(store.reads.reader().clone(), CHECK_TIMEOUT / 2);
    let checks = page.items.iter().map(|file| check(store, &checker, file, deadline));
    let checks = stream::iter(Vec::from_iter(checks)).buffered(CHECKS_AT_ONCE).collect();
    let (checks, network): (Vec<_>, _) =
        tokio::join!(checks, timeout_at(deadline, checker.check_network()));
    Ok(html! {
        h1 { (breadcrumbs(scope, &bucket.name, prefix)) }
        (partial_notice(store))
        @if let Ok(Err(problem)) = network { p #unproven .notice.bad { "Warning: " (problem) "." } }
        p #outdated .notice.weak hidden { "These proofs may be out of date. " button.again { "Check again" } }
        section #files {
            table {
                tr { th { "Name" } th.n { "Size" } th { "Saved" } th { "Paid until" } th { "Proofs" } th { "Form" } }
                @for folder in &page.folders {
                    tr { td.name colspan="6" { a href=(link(&bucket.name, folder, "")) { (name(&folder[prefix.len()..])) } } }
                }
                @for (file, checked) in page.items.iter().zip(&checks) { (row(store, prefix, file, checked)) }
            }
            @if page.folders.is_empty() && page.items.is_empty() { p { "There is nothing here." } }
            @if let Some((last, _)) = &page.next { p.pages { a href=(link(&bucket.name, prefix, last)) { "Next" } } }
        }
        p #renewal {
            @if settings.renewal_off { strong { "Renewal is off for this bucket, so each file ends on its date." } }
            @else { "Files are renewed from your credit, which moves their dates." }
        }
        p {
            "The gateway checked these proofs at " span #checked {} ". To check them without trusting it, run "
            code { "lanternvault audit" } ". " button.again { "Check again" }
        }
    })
}

pub(super) fn partial_notice(store: &Store) -> Markup {
    html! { @if store.reads.check_whole().is_err() {
        p.notice.bad {
            "The gateway is in read-only mode, and its catalogue is not whole, so this page may lack files or be out of date."
        }
    } }
}

async fn check(store: &Store, checker: &HealthChecker, file: &Listed, by: Instant) -> Checked {
    let check = async {
        let receipt = async {
            let claim = store.reads.claim(file.serial).await.ok()??;
            store.reads.receipt(claim).await.ok()
        };
        let footprint = Footprint::of(&receipt.await.ok_or("the gateway cannot find its receipt")?);
        checker.check_file_and_repairs(&footprint).await.map_err(|error| error.to_string())
    };
    let late = |_| Err("there was no time to check it; run `lanternvault audit`".into());
    timeout_at(by, Box::pin(check)).await.unwrap_or_else(late)
}

fn breadcrumbs(scope: &Scope, bucket: &str, prefix: &str) -> Markup {
    let parts = prefix.split_inclusive('/').scan(0, |end, part| {
        *end += part.len();
        Some((part, &prefix[..*end]))
    });
    let top = format!("{bucket}/");
    html! { @for (part, path) in [(top.as_str(), "")].into_iter().chain(parts) {
        @if scope.covers(path) { a href=(link(bucket, path, "")) { (name(part)) } } @else { (name(part)) }
    } }
}

fn row(store: &Store, prefix: &str, file: &Listed, checked: &Checked) -> Markup {
    let health = checked.as_ref().ok();
    let ends = health.and_then(paid_until).zip(store.leadership.calendar());
    let problem = checked.as_ref().map_or_else(|why| Some(why.clone()), FileHealth::problem);
    html! { tr.file {
        td.name.wide {
            (name(&file.key[prefix.len()..]))
            @if let Some(problem) = problem { small { (problem) } }
        }
        td.n { (size(file.size_bytes)) }
        td { (date(UnixTime(file.modified_ms.cast_unsigned()))) }
        td.ends { (ends.map_or("unknown".into(), |(window, calendar)| date(calendar.end_of(window)))) }
        td.legend.proofs { (health.map_or(html! { i.idle {} "unknown" }, proofs)) }
        td { @if let Some(form) = health.and_then(FileHealth::form) { (form) } }
    } }
}

/// A file ends with the first of its sectors.
fn paid_until(health: &FileHealth) -> Option<Window> {
    health.0.iter().map(|sector| Some(sector.custody.as_ref()?.0.ends)).min().flatten()
}

/// It counts the replicas in the file's worst sector.
fn proofs(health: &FileHealth) -> Markup {
    let states = health.0.iter().flat_map(|sector| &sector.custody).map(|(_, states)| states);
    let proven = states.map(|all| all.iter().filter(|it| **it == ReplicaState::Proven).count());
    let proven = proven.min().unwrap_or(0);
    html! { @match health.condition() {
        Condition::Proven => { i.good {} (proven) " of " (REPLICAS) " proven" }
        Condition::AtRisk => { i.weak {} (proven) " of " (REPLICAS) " proven" }
        other => { i.bad {} (other.name().replace('_', " ")) }
    } }
}
