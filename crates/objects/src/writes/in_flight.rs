//! This gateway's writes in flight, and the retries that join them or another gateway's.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use daemon::lock;
use fair::{Permit, Quota, is_fair};
use metadata::names::{Name, Serial};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tenants::Authority;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::Writes;
use crate::failure::Failure;

/// One tenant can have half of these.
const MAX_FLIGHTS: u64 = 32_768;
/// Stock clients wait at most 20 s between giving up and trying again.
const RETRY_PATIENCE: Duration = Duration::from_secs(60);
const FOLLOW_PAUSE: Duration = Duration::from_millis(200);

/// When the version was written, or `None` if there was no need to write one.
pub(crate) type Outcome = Result<Option<i64>, Failure>;
pub(super) type Completion = watch::Sender<Option<Outcome>>;

#[derive(Default)]
pub(super) struct WritesInFlight {
    /// The last write to each key, until its client has heard of it or is not expected back.
    unheard: Mutex<HashMap<Name, (Serial, blake3::Hash)>>,
    places: Quota,
    in_flight: Gauge,
    pub(crate) joined: Counter,
}

/// A write that goes on whether or not anyone waits for it.
#[derive(Clone)]
pub struct PendingWrite {
    pub version: Serial,
    pub(crate) outcome: watch::Receiver<Option<Outcome>>,
}

impl WritesInFlight {
    pub(crate) fn register(&self, registry: &mut Registry) {
        let (in_flight, joined) = (self.in_flight.clone(), self.joined.clone());
        registry.register("writes_in_flight", "Writes that wait for their receipts", in_flight);
        registry.register("writes_joined", "Retries that joined an earlier write", joined);
    }

    pub(crate) fn place(&self, tenant: &str) -> Result<Permit, Failure> {
        self.place_for(tenant, &Authority::default())
    }

    /// A key with limits has a share of its own.
    pub(crate) fn place_for(&self, tenant: &str, authority: &Authority) -> Result<Permit, Failure> {
        let fits = |own, total| is_fair(own, total, authority.share_of(MAX_FLIGHTS));
        self.places.hold(authority.limited_key().unwrap_or(tenant), 1, fits).ok_or(Failure::Busy)
    }

    pub(crate) async fn until_none(&self) {
        while self.places.total() > 0 {
            sleep(FOLLOW_PAUSE).await;
        }
    }

    pub(crate) fn unheard(&self, name: &Name) -> Option<(Serial, blake3::Hash)> {
        lock(&self.unheard).get(name).copied()
    }

    /// Sees a save through. One that nobody is there to hear of stays joinable for a while, for the
    /// retry that is on its way.
    pub(crate) async fn fly(
        &self,
        (name, version, fingerprint): (Name, Serial, Option<blake3::Hash>),
        save: impl Future<Output = Outcome>,
        completion: Completion,
    ) {
        if let Some(fingerprint) = fingerprint {
            lock(&self.unheard).insert(name.clone(), (version, fingerprint));
        }
        self.in_flight.inc();
        let outcome = save.await;
        self.in_flight.dec();
        if outcome.is_ok() && completion.is_closed() {
            sleep(RETRY_PATIENCE).await;
        }
        let mut unheard = lock(&self.unheard);
        if unheard.get(&name).is_some_and(|(last, _)| *last == version) {
            unheard.remove(&name);
        }
        completion.send_replace(Some(outcome));
    }
}

impl Writes {
    /// Waits for a write that another request began, at any gateway. If that one dies, the write is
    /// settled by whoever takes over.
    pub(super) async fn follow(self: Arc<Self>, version: Serial) -> Outcome {
        let began = Instant::now();
        loop {
            if let Ok(false) = self.catalogue.is_in_flight(version).await
                && let Ok(modified_ms) = self.catalogue.modified_ms(version).await
            {
                let refused = || Failure::Network("an earlier attempt failed; try again".into());
                return modified_ms.map(Some).ok_or_else(refused);
            }
            // Most writes land within a second, and a completion may be waiting for this one.
            sleep((began.elapsed() / 16).clamp(FOLLOW_PAUSE / 16, FOLLOW_PAUSE)).await;
        }
    }

    /// Admits one more write of a tenant's.
    pub(crate) fn permit(&self, tenant: &str) -> Result<Permit, Failure> {
        self.in_flight.place(tenant)
    }
}

impl PendingWrite {
    /// Waits until the write is in the catalogue or has failed for good. `None` if the gateway is
    /// stopping, and cannot tell.
    pub async fn outcome(mut self) -> Option<Outcome> {
        self.outcome.wait_for(Option::is_some).await.ok()?.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use metadata::names::Bucket;

    #[tokio::test(start_paused = true)]
    async fn a_save_that_nobody_heard_of_waits_a_while_for_its_retry_but_no_other_does() {
        let name = Bucket { tenant: "lab".into(), name: "runs".into() }.key("key");
        let (saved, refused) = (Ok(Some(0)), Err(Failure::Busy));
        for (outcome, heard, joins) in
            [(saved.clone(), false, true), (saved, true, false), (refused, false, false)]
        {
            let (flights, (completion, listener)) =
                (WritesInFlight::default(), watch::channel(None));
            let _listener = Some(listener).filter(|_| heard);
            let write = (name.clone(), Serial(1), Some(blake3::hash(b"a")));
            tokio::join!(flights.fly(write, async { outcome }, completion), async {
                sleep(RETRY_PATIENCE / 2).await;
                assert_eq!(flights.unheard(&name).is_some(), joins);
            });
            assert_eq!(flights.unheard(&name), None);
        }
    }

    #[test]
    fn a_tenant_that_fills_the_queue_leaves_room_for_the_others() {
        let flights = WritesInFlight::default();
        let fill = |tenant| Vec::from_iter(std::iter::from_fn(|| flights.place(tenant).ok()));
        let held = [fill("greedy"), fill("next")];
        assert_eq!(held.map(|held| held.len() as u64), [MAX_FLIGHTS / 2, MAX_FLIGHTS / 4]);
    }
}
