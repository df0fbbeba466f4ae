//! One query of the catalogue for all who ask at once whether it is there, since anyone may ask.

use std::time::Duration;

use catalogue::{Catalogue, CatalogueError};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

const LEAST_INTERVAL: Duration = Duration::from_millis(20);
/// A connection that hangs is given up only much later, and all who ask would wait behind it.
const PATIENCE: Duration = Duration::from_secs(5);

/// When the last query began, and how it ended, unless its caller hung up first.
#[derive(Default)]
pub(super) struct Probe(Mutex<Option<(Instant, Option<Outcome>)>>);

type Outcome = Result<(), CatalogueError>;

impl Probe {
    /// The outcome of a query that began after this call did, so it is never an old one.
    pub(crate) async fn query(&self, catalogue: &Catalogue) -> Outcome {
        let late = |_| CatalogueError::Unusable("it does not answer a probe in time".into());
        timeout(PATIENCE, self.share_query(catalogue)).await.map_err(late)?
    }

    async fn share_query(&self, catalogue: &Catalogue) -> Outcome {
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

#[cfg(test)]
mod tests {
    use super::*;
    use catalogue::fixtures::file_in;

    #[tokio::test]
    async fn a_probe_fails_rather_than_wait_behind_a_query_that_hangs() {
        let (folder, probe) = (tempfile::tempdir().unwrap(), Probe::default());
        let catalogue = Catalogue::open(file_in(&folder)).await.unwrap();
        let _hanging = probe.0.lock().await;
        tokio::time::pause();
        let answer = timeout(PATIENCE * 2, probe.query(&catalogue)).await;
        assert!(answer.expect("the probe hangs too").is_err());
    }
}
