//! The calls of a witness, whose rules are those of [`Testimony`].

use std::sync::Arc;
use std::time::Instant;

use ledger::Summons;
use proof::Salt;
use protocol::RoundId;
use protocol::calls::node::{Challenge, Pledge, Proof};
use tokio::time::timeout_at;

use super::challenge::{Listener, heard_instead};
use super::stagger::Pace;
use crate::rounds::{Heard, Hearing, Pledged, Readers, Testimony};
use crate::shared::Head;

/// With fewer openings, a proof costs little more than the call that carries it.
const LEAST_PLEDGED_OPENINGS: usize = 16;

type Case = (Arc<Summons>, Testimony);

impl Listener {
    /// Hears a slot's nodes as a witness.
    pub(super) async fn witness(
        self: &Arc<Self>,
        round: RoundId,
        summonses: Vec<Summons>,
        readers: &Readers,
    ) -> Vec<Hearing> {
        let began = Instant::now();
        let pledge = |summons: Summons| {
            let (listener, summons) = (self.clone(), Arc::new(summons));
            let openings = summons.challenge.targets.len();
            (openings, async move { (summons.clone(), listener.take_pledge(summons).await) })
        };
        let mut cases =
            Pace::SLOT.stagger(self.deadline, summonses.into_iter().map(pledge).collect()).await;
        if is_in_doubt(&cases) {
            let last_left = cases.iter().map(|(_, it)| it.hearing.left).fold(began, Instant::max);
            if let Some(head) = self.await_readers(round, readers, last_left).await {
                let settle = move || {
                    cases.iter_mut().for_each(|(_, it)| it.rest_on(&head.ledger, round));
                    cases
                };
                cases = self.shared.workers.proofs.run(settle).await;
            }
        }
        if is_in_doubt(&cases) {
            return self.recall_all(cases).await;
        }
        cases.into_iter().map(|(_, testimony)| testimony.hearing).collect()
    }

    async fn take_pledge(&self, summons: Arc<Summons>) -> Testimony {
        let (left, targets) = (Instant::now(), summons.challenge.targets.len());
        if targets < LEAST_PLEDGED_OPENINGS {
            return self.read(summons, left).await.into();
        }
        let salt = Salt(rand::random());
        let pledge = Pledge { challenge: summons.challenge.clone(), salt };
        let reply = self.call(&summons, &pledge, left).await;
        let (heard, unchecked) = match &reply {
            Err(net::Error::Refused(net::Refusal::UnknownCall)) => {
                return self.read(summons, left).await.into();
            }
            Err(error) => (heard_instead(error), None),
            Ok(reply) => match reply.decode() {
                Ok(prints) if prints.len() == targets => {
                    self.shared.metrics.pledges.inc();
                    let pledged = Pledged { salt, prints };
                    (pledged.heard(reply.arrived), Some(pledged))
                }
                _ => (Heard::Nonsense, None),
            },
        };
        Testimony { hearing: self.record(&summons, left, heard, reply.err()), unchecked }
    }

    /// The ledger once the readers have had their say, or their time.
    async fn await_readers(
        &self,
        round: RoundId,
        readers: &Readers,
        last_left: Instant,
    ) -> Option<Arc<Head>> {
        let give_up_at = last_left + Readers::patience(self.deadline, self.listen_for);
        let mut heads = self.shared.head.subscribe();
        let spoken = heads
            .wait_for(|head| head.as_ref().is_none_or(|it| readers.have_spoken(&it.ledger, round)));
        drop(timeout_at(give_up_at.into(), spoken).await);
        self.shared.head()
    }

    async fn recall_all(self: &Arc<Self>, cases: Vec<Case>) -> Vec<Hearing> {
        let recall = |(summons, testimony): Case| {
            let openings = testimony.unchecked.as_ref().map_or(0, |it| it.prints.len());
            let listener = self.clone();
            (openings, async move {
                let recall = listener.recall(summons, &testimony).await;
                (testimony, recall)
            })
        };
        let recalled =
            Pace::RECALL.stagger(self.deadline, cases.into_iter().map(recall).collect()).await;
        let (testimonies, recalls): (Vec<_>, Vec<_>) = recalled.into_iter().unzip();
        Testimony::conclude(testimonies, &recalls)
    }

    async fn recall(&self, summons: Arc<Summons>, testimony: &Testimony) -> Hearing {
        let (first, left) = (&testimony.hearing, Instant::now());
        let heard = match testimony.unchecked.clone() {
            Some(pledged) => self.hold_to(pledged, summons, first, left).await,
            None if testimony.is_called_again() => self.roll_call(&summons, left).await,
            None => Heard::Nothing,
        };
        Hearing { left, heard, ..*first }
    }

    async fn hold_to(
        &self,
        pledged: Pledged,
        summons: Arc<Summons>,
        first: &Hearing,
        left: Instant,
    ) -> Heard {
        self.shared.metrics.recalls.inc();
        let reply = self.call(&summons, &summons.challenge, left).await;
        let strike = move |proof: &mut Proof| pledged.strike_the_rest(proof);
        let heard = self.check(summons.clone(), &reply, strike).await;
        let amended = first.heard.amended_by(&heard, left, false);
        if amended != first.heard {
            self.record(&summons, first.left, amended, reply.err());
        }
        heard
    }

    async fn roll_call(&self, summons: &Summons, left: Instant) -> Heard {
        let nothing = Challenge { round: summons.challenge.round, targets: Vec::new() };
        match self.call(summons, &nothing, left).await {
            Ok(reply) => Heard::Proof { arrived: reply.arrived, bad: Vec::new() },
            Err(error) => heard_instead(&error),
        }
    }
}

fn is_in_doubt(cases: &[Case]) -> bool {
    cases.iter().any(|(_, testimony)| testimony.unchecked.is_some())
}
