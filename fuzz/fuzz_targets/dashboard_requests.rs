//! Any path, query and pasted receipt at a running dashboard. No stranger's markup may come back.

#![no_main]

mod lived_in;

use std::sync::LazyLock;

use arbitrary::Arbitrary;
use fuzz::{Damage, RUNTIME, http, receipt};
use ledger::{Answers, Ledger};
use lived_in::world::key;
use lived_in::{NODES, WORLD};
use net::{Limits, Router};
use protocol::calls::question::Question;
use protocol::calls::report::{CustodyOf, GetStatus, HistoryOf, RecentWindows, StatusOf};
use protocol::calls::verifier::ReadClock;
use reqwest::Url;
use tokio::net::TcpListener;

const MARKUP: &str = "\"><marquee>";

#[derive(Arbitrary, Debug)]
enum Input {
    Path(String),
    Nodes { words: Option<String>, page: u64 },
    Node(u8, Damage),
    Receipt(Damage),
}

static SITE: LazyLock<Url> = LazyLock::new(|| {
    let listen = || RUNTIME.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let (verifier, site, mut genesis) = (listen(), listen(), WORLD.ledger.genesis().clone());
    genesis.key = receipt::SAVED.0;
    genesis.committee.verifiers.truncate(1);
    genesis.committee.verifiers[0].peer.address = verifier.local_addr().unwrap().to_string();
    let routes = [
        route::<GetStatus>,
        route::<RecentWindows>,
        route::<StatusOf>,
        route::<HistoryOf>,
        route::<CustodyOf>,
    ];
    let router = routes.iter().fold(Router::new(()), |router, add| add(router));
    let router = router.route::<ReadClock>(async |(), _, _| Some(WORLD.clock));
    RUNTIME.spawn(async {
        net::serve(verifier, &key("verifier", 0), router, Limits::default()).await
    });
    let url = format!("http://{}", site.local_addr().unwrap());
    RUNTIME.spawn(async {
        dashboard::serve(site, client::Network::new(genesis, &key("onlooker", 0))).await
    });
    url.parse().unwrap()
});

fn route<Q: Question>(router: Router<()>) -> Router<()>
where
    Ledger: Answers<Q>,
{
    router.route::<Q>(|(), _, question| async move { WORLD.ledger.answer(&question) })
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let (mut url, text) =
        (SITE.clone(), |bytes: Vec<u8>| String::from_utf8_lossy(&bytes).into_owned());
    let mut pasted = None;
    match input {
        Input::Path(path) => url.set_path(&path),
        Input::Nodes { words, page } => {
            url.set_path("/nodes");
            let words = words.map(|words| words + MARKUP).unwrap_or_default();
            url.query_pairs_mut()
                .append_pair("words", &words)
                .append_pair("page", &page.to_string());
        }
        Input::Node(node, damage) => {
            let id = key("node", u32::from(node) % (NODES + 1)).public().to_string();
            url.set_path(&format!("/nodes/{}", text(damage.to_bytes(id.as_bytes()))));
        }
        Input::Receipt(damage) => {
            url.set_path("/receipt");
            pasted = Some(text(damage.to_bytes(&serde_json::to_vec(&receipt::SAVED.1).unwrap())));
        }
    }
    let request = match pasted {
        Some(receipt) => http().post(url).form(&[("receipt", receipt)]),
        None => http().get(url),
    };
    RUNTIME.block_on(async {
        // A path may be too long for HTTP.
        let Ok(response) = request.send().await else { return };
        assert!(!response.status().is_server_error(), "{response:?}");
        assert!(!response.text().await.unwrap().contains(MARKUP));
    });
});
