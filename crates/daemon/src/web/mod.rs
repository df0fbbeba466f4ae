//! The look that the dashboard and a gateway's page for labs share.

use std::fmt::Display;

use maud::{Markup, html};

/// The style sheet.
pub const STYLE: &str = include_str!("style.css");
/// The icon, as SVG.
pub const ICON: &str = include_str!("icon.svg");

/// A labelled number, for a `dl`. Its `tone` is one of the style sheet's colours, or empty.
pub fn figure(label: &str, value: impl Display, tone: &str) -> Markup {
    html! { .figure.(tone) { dt { (label) } dd { (value.to_string()) } } }
}
