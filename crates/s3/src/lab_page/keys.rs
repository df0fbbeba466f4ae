//! A lab's access keys, and the form that issues one. The script sends the form and the revocations.

use maud::{Markup, html};
use tenants::{Access, KeyInfo};

use super::name;

pub(crate) fn keys(tenant: &str, keys: &[KeyInfo]) -> Markup {
    html! {
        h1 { "Access keys of " (tenant) }
        section {
            h2 { "Issue a key" }
            form #issue .fields {
                label { "For whom" input name="name" maxlength="100" placeholder="Ada, Oslo"; }
                label { "Access" select name="access" { @for it in Access::ALL { option { (it.name()) } } } }
                label { "Bucket" input name="bucket" required; }
                label { "Folder" input name="prefix" placeholder="the whole bucket"; }
                label { "Last day, in UTC" input name="until" type="date" required; }
                button { "Issue" }
            }
        }
        section #keys { table {
            tr { @for head in ["Key", "For whom", "Access", "Reaches", "Expires", ""] { th { (head) } } }
            @for key in keys { (row(key)) }
        } }
        p {
            "A revoked key stops working at once. Receipts that its holder has fetched still read their files. "
            "Only the gateway's operator can revoke a key with no limits."
        }
    }
}

fn row(KeyInfo { access_key_id: id, name: label, scope, expired, .. }: &KeyInfo) -> Markup {
    html! { tr {
        td.key { (id) }
        td.name { (name(label.as_deref().unwrap_or_default())) }
        td { @if scope.is_unlimited() { strong { "no limits" } } @else { (scope.access.name()) } }
        td.name { @match &scope.bucket {
            Some(bucket) => (name(&format!("s3://{bucket}/{}", scope.folder()))),
            None => "every bucket",
        } }
        td { @match scope.expires {
            Some(_) if *expired => strong { "expired" },
            Some(time) => (time.strftime("%F %R UTC")),
            None => "never",
        } }
        td.n { @if !scope.is_unlimited() { button.small.revoke value=(id) { "Revoke" } } }
    } }
}
