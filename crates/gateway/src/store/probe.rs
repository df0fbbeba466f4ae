//! One query of the catalogue for all who ask at once whether it is there, since anyone may ask.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::catalogue::{Catalogue, CatalogueError};

const LEAST_INTERVAL: Duration = Duration::from_millis(20);

/// When the last query began, and how it ended, unless its caller hung up first.
#[derive(Default)]
pub(super) struct Probe(Mutex<Option<(Instant, Option<Outcome>)>>);

type Outcome = Result<(), CatalogueError>;

impl Probe {
    /// The outcome of a query that began after this call did, so it is never an old one.
    pub(super) async fn query(&self, catalogue: &Catalogue) -> Outcome {
        let asked = Instant::now();
        let mut last = self.0.lock().await;
        match &*last {
            Some((began, Some(outcome))) if *began > asked => return outcome.clone(),
            Some((began, _)) => sleep_until(*began + LEAST_INTERVAL).await,
            None => {}
        }
        let (_, outcome) = last.insert((Instant::now(), None));
        outcome.insert(catalogue.leases().await.map(drop)).clone()
    }
}
