//! Checking a receipt, and looking up where its file lives now.

use axum::Form;
use axum::extract::State;
use axum::response::Html;
use client::health::{Footprint, ReplicaState, SectorHealth};
use daemon::blocking;
use daemon::words::{count, size};
use maud::{Markup, html};
use protocol::{NetworkKey, Receipt};
use serde::Deserialize;

use super::{Shared, frame, node_link};
use crate::lookout::Lookout;

const LISTED_SECTORS: usize = 50;

#[derive(Deserialize)]
pub(crate) struct Pasted {
    receipt: String,
}

pub(crate) async fn ask() -> Html<String> {
    page(html! {})
}

pub(crate) async fn check(State(lookout): Shared, Form(pasted): Form<Pasted>) -> Html<String> {
    let key = lookout.network.genesis().key;
    page(match blocking(move || verified(&pasted.receipt, &key)).await {
        Ok(receipt) => valid(&receipt, &lookout).await,
        Err(reason) => html! { p #verdict .notice.bad { strong { "Not valid: " } (reason) } },
    })
}

fn verified(json: &str, key: &NetworkKey) -> Result<Receipt, String> {
    let receipt = serde_json::from_str(json).map_err(|_| "this is not a receipt")?;
    client::verify(&receipt, key).map_err(|error| error.to_string())?;
    Ok(receipt)
}

fn page(outcome: Markup) -> Html<String> {
    let content = html! {
        (outcome)
        section { form method="post" {
            p {
                "A receipt lets whoever has it read the file, so give it only to a dashboard that you trust. "
                code { "lanternvault verify" } " checks one offline, and against the file's bytes too."
            }
            p { input #file type="file" aria-label="A receipt's file"; }
            textarea #receipt name="receipt" rows="8" required aria-label="A receipt" placeholder="Or paste it here" {}
            button { "Check" }
        } }
    };
    frame("Check a receipt", content)
}

async fn valid(receipt: &Receipt, lookout: &Lookout) -> Markup {
    let (entry, label) = (&receipt.claim.entry, &receipt.claim.entry.label);
    let footprint = Footprint::of(receipt);
    let sectors = footprint.sectors().len();
    let health =
        lookout.files.check_file_and_repairs(&footprint.first_sectors(LISTED_SECTORS)).await;
    html! {
        p #verdict .notice.good {
            strong { "Valid: " } "s3://" (label.bucket) "/" (label.key) " (" (size(entry.size_bytes())) ") was saved in "
            (count(sectors as u64, "sector")) ", each on three nodes. The receipt is for " (receipt.form()) " replicas."
        }
        section #homes {
            h2 { "Where it is now" }
            @match &health {
                Ok(health) => {
                    @if let Some(problem) = health.problem() { p.notice.bad { "Warning: " (problem) "." } }
                    table {
                        tr { th { "Sector" } th { "Paid until" } th colspan="3" { "Replicas" } }
                        @for sector in &health.0 { (sector_row(sector)) }
                    }
                }
                Err(error) => p.notice.bad { "Warning: " (error) "." },
            }
            @if sectors > LISTED_SECTORS { p { "These are the first " (LISTED_SECTORS) " sectors." } }
        }
    }
}

fn sector_row(sector: &SectorHealth) -> Markup {
    html! { tr {
        td { (sector.id) }
        @if let Some((custody, states)) = &sector.custody {
            td { "window " (custody.ends) }
            @for (keeper, state) in custody.keepers.iter().zip(states) { td.legend {
                @match state {
                    ReplicaState::Proven => { i.good {} "passing " }
                    ReplicaState::Sampled => { i.weak {} "only sampled " }
                    ReplicaState::Stale => { i.bad {} "no fresh proof " }
                    ReplicaState::Failing => { i.bad {} "faulty " }
                    ReplicaState::Unreadable => { i.bad {} "unreadable " }
                }
                (node_link(&keeper.node))
            } }
        } @else {
            td colspan="4" { "The ledger does not hold this part of the file." }
        }
    } }
}
