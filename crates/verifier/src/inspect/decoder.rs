//! A process that fetches and decodes segments for one verifier. It keeps nothing, and needs
//! neither the genesis nor the ledger.

use std::fmt::Debug;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use daemon::{Jobs, Priority, listen};
use prometheus_client::metrics::counter::Counter;
use protocol::PublicKey;
use protocol::calls::node::FetchOnBehalf;
use protocol::calls::tails::FetchPadOnBehalf;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use super::order::{Decode, Hail, Timeouts, Undelivered, fetch};
use super::pad::DecodePad;
use crate::Error;
use crate::config::check_key;
use crate::workers::{Pool, threads};

/// Enough to keep a core busy while segments are on their way from far off.
const SEGMENTS_PER_CORE: usize = 32;
/// A fetch ends on silence, below a least rate, or when the verifier stops waiting for it.
const FETCH_TIMEOUTS: Timeouts =
    Timeouts { silence: Duration::from_secs(60), whole: Duration::MAX };

/// A decoder's configuration file.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DecoderConfig {
    /// Its identity, which the verifier lists under `decoders`.
    pub key_file: PathBuf,
    /// The only key that it works for.
    pub verifier: PublicKey,
    /// Where it answers calls.
    pub listen: SocketAddr,
    /// Where it serves `/metrics`, if anywhere.
    // Off by default, and no reason is recorded. Set it wherever Prometheus should watch this
    // process, as deploy/prometheus.yml does. The gain was not measured. No journal entry discusses
    // it.
    pub metrics_listen: Option<SocketAddr>,
}

struct Decoder {
    client: net::Client,
    urgent: Bench,
    backlog: Bench,
    sound: Counter,
    returned: Counter,
}

/// Threads, and room in memory for what waits for them.
struct Bench {
    workers: Pool,
    room: Semaphore,
}

/// Runs a decoder until SIGINT or SIGTERM.
pub async fn run_decoder(config: DecoderConfig) -> Result<(), Error> {
    let stop = daemon::stop_signal();
    daemon::raise_open_files_limit()?;
    let key = daemon::load_key(&config.key_file)?;
    check_key(&config.verifier, "verifier")?;
    let decoder = Arc::new(Decoder {
        client: net::Client::new(&key),
        urgent: Bench::start("decoding", Priority::Low)?,
        backlog: Bench::start("backlog", Priority::Lowest)?,
        sound: Counter::default(),
        returned: Counter::default(),
    });
    let mut registry = daemon::registry();
    registry.register("decoder_sound", "Segments and pads vouched for", decoder.sound.clone());
    registry.register(
        "decoder_returned",
        "Segments and pads left to the verifier",
        decoder.returned.clone(),
    );

    let is_verifier = move |caller: &PublicKey| *caller == config.verifier;
    let router = net::Router::new(decoder)
        .trust(is_verifier)
        .route_if::<Hail>(move |_, caller| is_verifier(caller), |_, _, Hail| async {})
        .route_if::<Decode>(move |_, caller| is_verifier(caller), Decoder::vouch)
        .route_if::<DecodePad>(move |_, caller| is_verifier(caller), Decoder::vouch_for_pad);
    let mut jobs = Jobs::new(&mut registry);
    let calls = listen(config.listen, "`listen`").await?;
    jobs.spawn("serve", net::serve(calls, &key, router, <_>::default()));
    if let Some(address) = config.metrics_listen {
        let scrapes = listen(address, "`metrics_listen`").await?;
        jobs.spawn("metrics", daemon::serve_metrics(scrapes, Arc::new(registry)));
    }
    tracing::info!(key = %key.public(), listen = %config.listen, "decoder started");
    stop.await;
    Ok(())
}

impl Decoder {
    async fn vouch(self: Arc<Self>, _verifier: PublicKey, call: Decode) -> bool {
        let wanted = call.warrant.statement.wanted;
        self.count(wanted, self.decode(call).await)
    }

    async fn vouch_for_pad(self: Arc<Self>, _verifier: PublicKey, call: DecodePad) -> bool {
        let wanted = call.warrant.statement.wanted;
        self.count(wanted, self.decode_pad(call).await)
    }

    fn count(&self, wanted: impl Debug, outcome: Result<bool, Undelivered>) -> bool {
        let is_sound = matches!(outcome, Ok(true));
        if !is_sound {
            tracing::info!(?wanted, ?outcome, "leaving a segment to the verifier");
        }
        if is_sound { &self.sound } else { &self.returned }.inc();
        is_sound
    }

    async fn decode(&self, call: Decode) -> Result<bool, Undelivered> {
        let Decode { order, warrant, is_urgent } = call;
        let bench = if is_urgent { &self.urgent } else { &self.backlog };
        let _room = bench.room.acquire().await;
        let (place, call) = (warrant.statement.wanted, FetchOnBehalf(warrant));
        let sealed =
            fetch(&self.client, &order.node, order.seal.segment_bytes(), &call, FETCH_TIMEOUTS)
                .await?;
        bench.workers.run(move || order.decodes(place, sealed)).await
    }

    async fn decode_pad(&self, call: DecodePad) -> Result<bool, Undelivered> {
        let DecodePad { order, warrant } = call;
        let _room = self.urgent.room.acquire().await;
        let (wanted, call) = (warrant.statement.wanted, FetchPadOnBehalf(warrant));
        let pad =
            fetch(&self.client, &order.node, order.seal.segment_bytes(), &call, FETCH_TIMEOUTS)
                .await?;
        self.urgent.workers.run(move || order.decodes(wanted, pad)).await
    }
}

impl Bench {
    fn start(name: &'static str, priority: Priority) -> std::io::Result<Self> {
        let cores = threads(usize::MAX);
        let room = Semaphore::new(cores * SEGMENTS_PER_CORE);
        Ok(Self { workers: Pool::start(name, cores, Some(priority))?, room })
    }
}
