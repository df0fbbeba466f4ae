//! Whether an upload would succeed. A yes rests on what the verifiers have said since the question
//! came. A no waits until they have been silent for some time, so that a slow moment is no outage.

use std::time::Duration;

use catalogue::Reach;
use daemon::lock;
use futures::future::join;
use protocol::Committee;
use protocol::calls::question::LeaseOf;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::Leadership;
use crate::context::ASK_TIMEOUT;
use crate::failure::{CatchUpError, Failure};

/// Anyone may ask whether we are ready, and must not be able to flood the verifiers through us.
const LEAST_INTERVAL: Duration = Duration::from_millis(20);
const LOOK_PAUSE: Duration = Duration::from_millis(250);

/// Questions that 2f+1 verifiers must answer. Each serves all who were waiting when it began.
#[derive(Default)]
pub(super) struct QuorumChecks {
    wanted: Notify,
    /// When the latest one that was answered began.
    answered: watch::Sender<Option<Instant>>,
}

impl Leadership {
    /// Asks once, and returns when the next question is due.
    pub(crate) async fn try_to_reach_quorum(&self) -> Result<(), CatchUpError> {
        let (question, began) = (LeaseOf(self.network.key().public()), Instant::now());
        self.network.ask_until(Committee::quorum, &question, ASK_TIMEOUT).await?;
        *lock(&self.heard_from_quorum) = Some(Instant::now());
        self.quorum_checks.answered.send_replace(Some(began));
        let wanted = timeout(self.profile.slot(), self.quorum_checks.wanted.notified());
        _ = join(wanted, sleep(LEAST_INTERVAL)).await;
        Ok(())
    }

    /// Whether an upload would succeed now, as far as we know.
    pub async fn is_ready(&self) -> Result<bool, Failure> {
        let asked = Instant::now();
        // Only a query shows that the database is still there.
        self.probe.query(&self.catalogue).await?;
        let until_unready = async {
            while self.was_lately_ready() {
                sleep(LOOK_PAUSE).await;
            }
        };
        Ok(tokio::select! {
            biased;
            () = until_unready => false,
            _ = join(self.until_quorum_answers(asked), self.until_in_step(asked)) => {
                self.was_lately_ready()
            }
        })
    }

    fn was_lately_ready(&self) -> bool {
        !self.catalogue.is_doubting()
            && self.reach() == Reach::VerifiersAndNodes
            && self.were_verifiers_in_step(self.silence())
    }

    async fn until_quorum_answers(&self, since: Instant) {
        self.quorum_checks.wanted.notify_one();
        _ = self.quorum_checks.answered.subscribe().wait_for(|began| *began >= Some(since)).await;
    }

    async fn until_in_step(&self, since: Instant) {
        while self.confirm_lease().await.is_err() || !self.were_verifiers_in_step(since.elapsed()) {
            sleep(LOOK_PAUSE).await;
        }
    }
}
