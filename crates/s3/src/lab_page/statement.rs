//! What each of a lab's buckets was charged, a month at a time.

use daemon::words::{count, grouped, signed, size};
use maud::{Markup, html};
use metadata::charges::{Month, Period};
use tenants::{Bill, BucketBill, MonthlyBill};

pub(crate) fn statement(bill: &Bill, period: Period) -> Markup {
    let link = |period: Period, words: &str| {
        html! { a href={ "#view=statement&period=" (period) } { (words) } }
    };
    html! {
        h1 { "Statement of " (bill.lab) " for " (period) @if period == Period::All { " months" } }
        p.pages {
            @if let Period::Month(Month(month)) = period {
                (link(Period::Month(Month(month.saturating_sub(1))), "Previous month"))
                @if Month(month) < Month::now() { (link(Period::Month(Month(month + 1)), "Next month")) }
            } @else { (link(Period::Month(Month::now()), "This month")) }
            @if period != Period::All { (link(Period::All, "All months")) }
            button.small.csv value=(period) { "Download as CSV" }
        }
        @if bill.not_itemised > 0 { p.notice.weak {
            "Not shown below: " (count(bill.not_itemised, "credit")) ", charged before this gateway kept statements."
        } }
        @if bill.months.is_empty() { section { p { "No charges are recorded for this period." } } }
        @for month in bill.months.iter().rev() { (table(month)) }
        p { "Months are in UTC. An upload pays for its whole term at once, and so does a renewal." }
    }
}

fn table(MonthlyBill { month, price, buckets, credits, amount }: &MonthlyBill) -> Markup {
    html! { section.month {
        h2 { (month) @if *month >= Month::now() { ", so far" } }
        table {
            tr {
                th { "Bucket" }
                @for head in ["Files saved", "Size", "Uploads", "Renewals", "Other", "Credits in all"] { th.n { (head) } }
                @if let Some(price) = price { th.n { (price.currency) } }
            }
            @for BucketBill { bucket, charges, credits, amount } in buckets { tr {
                td.wide { (bucket.as_deref().unwrap_or("Refunds")) }
                td.n { (grouped(charges.files_saved)) }
                td.n { (size(charges.bytes_saved)) }
                @for part in [charges.uploads, charges.renewals, charges.other] { td.n { (grouped(part)) } }
                td.n { (signed(*credits)) }
                @if let Some(amount) = amount { td.n { (amount) } }
            } }
            tr.total {
                td colspan="6" { strong { "Total" } }
                td.n { strong { (signed(*credits)) } }
                @if let Some(amount) = amount { td.n { strong { (amount) } } }
            }
        }
        p { @match price {
            Some(price) => { "At " (price) "." },
            None => "The gateway's operator has set no price in money for this month.",
        } }
    } }
}
