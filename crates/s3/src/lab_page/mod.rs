//! The page on which a lab sees its credit, its buckets, and each file's proofs and end date, and
//! manages its keys and reads its statements.
//!
//! The frame is the same for everyone. Its script signs each request for what goes in it with the
//! lab's access key, so the secret stays in the browser, and the gateway keeps no session.
//!
//! Any tenant's files are served from the same origin. So the frame carries its own script and
//! style, and its policy lets nothing else run or load, not even from this origin.

mod account;
mod folder;
mod keys;
mod statement;

use base64::prelude::{BASE64_STANDARD, Engine};
use daemon::web::{ICON, STYLE};
use hyper::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use s3s::HttpResponse;

pub(crate) use self::account::account;
pub(crate) use self::folder::folder;
pub(crate) use self::keys::keys;
pub(crate) use self::statement::statement;

/// No bucket can have this name.
pub(crate) const PATH: &str = "/_lab";
pub(crate) const HTML: &str = "text/html; charset=utf-8";

/// The frame, with a form for the key. It needs neither the catalogue nor the verifiers.
pub(crate) fn frame() -> HttpResponse {
    let nonce = hex::encode(rand::random::<[u8; 16]>());
    let policy = format!(
        "default-src 'none'; script-src 'nonce-{nonce}'; style-src 'nonce-{nonce}'; img-src data:; \
         connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
    );
    let response = hyper::Response::builder()
        .header(CONTENT_TYPE, HTML)
        .header(CONTENT_SECURITY_POLICY, policy)
        .header("cross-origin-opener-policy", "same-origin")
        .header("cache-control", "no-store");
    response.body(document(&nonce).into_string().into()).expect("these headers are valid")
}

fn document(nonce: &str) -> Markup {
    let icon = format!("data:image/svg+xml;base64,{}", BASE64_STANDARD.encode(ICON));
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "Your files · Lanternvault" }
                link rel="icon" href=(icon);
                style nonce=(nonce) { (PreEscaped(STYLE)) }
            }
            body {
                nav {
                    a.name href="#" { img src=(icon) alt=""; "Lanternvault" }
                    a.signed-in href="#" hidden { "Buckets" }
                    a.signed-in href=(PATH) hidden { "Sign out" }
                }
                p #trouble .notice.bad hidden {}
                main {
                    form #sign-in {
                        h1 { "Sign in" }
                        section {
                            p {
                                "Use your lab's access key. A read-only one is enough to see the files. The secret stays in this tab, "
                                "and is forgotten when you close or reload it."
                            }
                            p.search { input #key-id required autocomplete="username" aria-label="Access key id" placeholder="Access key id"; }
                            p.search { input #secret required type="password" autocomplete="current-password" aria-label="Secret key" placeholder="Secret key"; }
                            button { "Sign in" }
                        }
                    }
                    #view {}
                    template #issued-template { #issued .notice.good {
                        p { "Give these lines to the new key's holder. Copy them now: the secret is not shown again." }
                        pre.key {}
                    } }
                }
                script type="module" nonce=(nonce) { (PreEscaped(include_str!("page.js"))) }
            }
        }
    }
}

/// A link to a page of a folder. The script reads it from the fragment, so the tab keeps its key.
fn link(bucket: &str, prefix: &str, after: &str) -> String {
    let pairs = [("bucket", bucket), ("prefix", prefix), ("after", after)];
    let mut fragment = form_urlencoded::Serializer::for_suffix(String::from("#"), 1);
    fragment.extend_pairs(pairs.into_iter().filter(|(_, value)| !value.is_empty())).finish()
}

/// Whoever can write to a bucket chooses its names. Characters that are invisible, or that reorder
/// the text around them, could make one name pass for another, so they are spelt out.
fn name(text: &str) -> Markup {
    let is_deceptive = |it: char| {
        it.is_control()
            || matches!(it, '\u{61c}' | '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{feff}')
            || matches!(it, '\u{2028}'..='\u{202e}' | '\u{2060}'..='\u{2069}')
    };
    let spell =
        |it: char| if is_deceptive(it) { it.escape_unicode().to_string() } else { it.into() };
    html! { bdi { (text.chars().map(spell).collect::<String>()) } }
}
