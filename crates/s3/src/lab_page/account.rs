//! The first page: the lab's credit, how long it lasts, and its buckets.

use std::time::Duration;

use daemon::web::figure;
use daemon::words::{date, grouped, size, span};
use maud::{Markup, html};
use metadata::names::Bucket;
use objects::{Failure, Store};
use protocol::{CreditLimit, Outlook, Quote, UnixTime};
use tenants::Scope;

use super::link;
use crate::need::Need;

/// Each bucket's settings take a query, and a tenant may have thousands.
const BUCKETS_PER_PAGE: usize = 100;

/// Shows the buckets after `after` that the scope reaches, and the credit if it `sees_credit`.
pub(crate) async fn account(
    store: &Store,
    (tenant, scope): (&str, &Scope),
    sees_credit: bool,
    after: &str,
) -> Result<Markup, Failure> {
    let quote = if sees_credit { Some(store.accounts.quote(tenant, &[]).await?) } else { None };
    let mut buckets = store.reads.buckets(tenant.into()).await?;
    buckets.retain(|(name, _)| scope.reaches(name) && **name > *after);
    let last = (buckets.len() > BUCKETS_PER_PAGE).then(|| buckets[BUCKETS_PER_PAGE - 1].0.clone());
    let mut rows = Vec::new();
    for (name, made_ms) in buckets.into_iter().take(BUCKETS_PER_PAGE) {
        let settings =
            store.reads.settings(&Bucket { tenant: tenant.into(), name: name.clone() }).await?;
        rows.push(html! { tr {
            td.wide { a href=(link(&name, scope.folder(), "")) { (name) } }
            td { (date(UnixTime(made_ms.cast_unsigned()))) }
            td { @if settings.is_public() { strong { "public" } } @else { "private" } }
            td { @if settings.renewal_off { strong { "not renewed" } } @else { "renewed" } }
        } });
    }
    Ok(html! {
        h1 { (tenant) }
        p.pages {
            @if Need::Bill.is_met_by(scope) { a href="#view=statement" { "Statement" } }
            @if Need::Administer.is_met_by(scope) { a href="#view=keys" { "Access keys" } }
        }
        (super::folder::partial_notice(store))
        @if let Some(quote) = &quote { (credit(quote)) }
        section #buckets {
            h2 { "Buckets" }
            @if rows.is_empty() { p { "There are none yet." } } @else {
                table {
                    tr { th { "Name" } th { "Made" } th { "Access" } th { "Files are" } }
                    @for row in rows { (row) }
                }
            }
            @if let Some(last) = last { p.pages { a href=(link("", "", &last)) { "Next" } } }
        }
    })
}

fn credit(quote: &Quote) -> Markup {
    let outlook = &quote.outlook;
    // A read-only gateway does not know the ledger's time, and so has no outlook.
    let has_outlook = *outlook != Outlook::default();
    let lasts = outlook.limit.map_or("nothing to renew".into(), |limit| date(limit.lasts_until));
    let period = span(Duration::from_secs(outlook.renewal_s));
    html! {
        (warning(outlook))
        dl #credit {
            (figure("Balance, in credits", grouped(quote.balance.0), ""))
            @if has_outlook {
                (figure("It lasts until", lasts, if short_limit(outlook).is_some() { "bad" } else { "good" }))
                (figure(&format!("Renewing for {period} costs"), grouped(outlook.renewal_price.0), ""))
            }
            (figure("Saved so far, in all versions", size(quote.stored_bytes), ""))
        }
    }
}

fn warning(outlook: &Outlook) -> Markup {
    html! {
        @if let Some(paid_until) = outlook.overdue {
            p .notice.bad {
                "This gateway has failed to renew files that are paid for only until " (date(paid_until)) ". Tell whoever runs it, or files may be lost."
            }
        }
        @if let Some(limit) = short_limit(outlook) {
            p #short .notice.bad {
                "Your credit keeps all your files only until " (date(limit.lasts_until)) ". Ask whoever runs this gateway for "
                (grouped(limit.shortfall.0)) " more credits. They must arrive before " (date(limit.grace_until)) ", or files will be lost."
            }
        }
    }
}

fn short_limit(outlook: &Outlook) -> Option<CreditLimit> {
    outlook.limit.filter(|limit| limit.shortfall.0 > 0)
}

#[cfg(test)]
mod tests {
    use protocol::Credits;

    use super::*;

    #[test]
    fn a_lab_is_warned_only_if_its_credit_is_short() {
        let shown = |shortfall| {
            let [lasts_until, grace_until] = [1, 2].map(|days| UnixTime(days * 24 * 3600 * 1000));
            let limit = Some(CreditLimit { lasts_until, grace_until, shortfall });
            warning(&Outlook { limit, ..Outlook::default() }).into_string()
        };
        assert_eq!(shown(Credits::ZERO), "");
        let warned = shown(Credits(1500));
        for words in ["until 1970-01-02", "1,500 more credits", "before 1970-01-03"] {
            assert!(warned.contains(words), "{warned}");
        }
    }
}
