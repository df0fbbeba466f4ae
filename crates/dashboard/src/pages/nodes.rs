//! Finding a node among thousands.

use std::cmp::Reverse;

use axum::extract::{Query, State};
use daemon::words::{count, grouped, size};
use itertools::Itertools;
use maud::{Markup, html};
use protocol::calls::report::NodeStatus;
use serde::Deserialize;

use super::{Page, Shared, age_notice, frame, node_link, tone};

const NODES_PER_PAGE: usize = 50;

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct Filter {
    words: String,
    page: usize,
}

impl Filter {
    pub(super) fn for_words(words: &str) -> Self {
        Self { words: words.into(), page: 0 }
    }

    pub(super) fn link(&self) -> String {
        let words: String = form_urlencoded::byte_serialize(self.words.as_bytes()).collect();
        format!("/nodes?words={words}&page={}", self.page)
    }

    fn admits(&self, node: &NodeStatus) -> bool {
        let words = self.words.trim();
        let starts = [node.id.to_string(), node.operator.to_string(), node.address.clone()];
        node.region == words || starts.iter().any(|text| text.starts_with(words))
    }

    fn link_to_page(&self, page: usize, label: &str) -> Markup {
        html! { a href=(Self { page, ..Self::for_words(&self.words) }.link()) { (label) } }
    }
}

pub(crate) async fn show(State(lookout): Shared, Query(filter): Query<Filter>) -> Page {
    let (sight, segment_bytes) = (lookout.sight().await?, lookout.profile().segment_bytes() as u64);
    let found = sight.health.status.nodes.iter().filter(|node| filter.admits(node));
    let found = found.sorted_by_key(|node| (node.present, Reverse(node.faulty_replicas)));
    let found = found.as_slice();
    let mut pages = found.chunks(NODES_PER_PAGE).skip(filter.page);
    let content = html! {
        form.search {
            input name="words" value=(filter.words) aria-label="Search"
                placeholder="A region, or the start of a node's key, its operator's key or its address";
            button { "Search" }
        }
        section #live {
            (age_notice(&sight))
            p { (count(found.len() as u64, "node")) ", those in trouble first." }
            table {
                tr {
                    th { "Node" } th { "State" } th { "Region" } th { "Address" }
                    th.n { "Replicas" } th.n { "Faulty" } th.n { "Sealed" } th.n { "Balance" }
                }
                @for node in pages.next().unwrap_or_default() { tr {
                    td { (node_link(&node.id)) }
                    td.legend { i.(tone(node)) {} (node.state()) }
                    td { (node.region) }
                    td { (node.address) }
                    td.n { (grouped(node.replicas.into())) }
                    td.n { (grouped(node.faulty_replicas.into())) }
                    td.n { (size(node.segments * segment_bytes)) }
                    td.n { (grouped(node.balance.0)) }
                } }
            }
            p.pages {
                @if filter.page > 0 { (filter.link_to_page(filter.page - 1, "Previous")) }
                @if pages.next().is_some() { (filter.link_to_page(filter.page + 1, "Next")) }
            }
        }
    };
    Ok(frame("Nodes", content))
}
