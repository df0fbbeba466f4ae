//! Checking a receipt, and looking up where its file lives now.

use axum::Form;
use axum::extract::State;
use axum::response::Html;
use daemon::blocking;
use daemon::words::{count, size};
use futures::future::join_all;
use itertools::Itertools;
use maud::{Markup, html};
use protocol::calls::question::Locate;
use protocol::{NetworkKey, Receipt, SectorId};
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
    let sectors: Vec<_> = receipt.replicas().map(|(sector, _)| sector).dedup().collect();
    let listed = sectors.iter().take(LISTED_SECTORS);
    let rows = join_all(listed.map(|&sector| sector_row(sector, lookout))).await;
    html! {
        p #verdict .notice.good {
            strong { "Valid: " } "s3://" (label.bucket) "/" (label.key) " (" (size(entry.size_bytes())) ") was saved in "
            (count(sectors.len() as u64, "sector")) ", each on three nodes."
        }
        section #homes {
            h2 { "Where it is now" }
            table {
                tr { th { "Sector" } th { "Paid until" } th colspan="3" { "Replicas" } }
                @for row in rows { (row) }
            }
            @if sectors.len() > LISTED_SECTORS { p { "These are the first " (LISTED_SECTORS) " sectors." } }
        }
    }
}

async fn sector_row(sector: SectorId, lookout: &Lookout) -> Markup {
    let located = lookout.ask(&Locate(sector)).await;
    html! { tr {
        td { (sector) }
        @match located {
            Ok(Some(info)) => {
                td { "window " (info.ends) }
                @for seat in &info.seats { td.legend {
                    @if seat.passing { i.good {} "passing " } @else { i.bad {} "faulty " }
                    (node_link(&seat.node.key))
                } }
            }
            Ok(None) => td colspan="4" { "Its term has ended, and it is no longer kept." },
            Err(error) => td colspan="4" { (error) },
        }
    } }
}
