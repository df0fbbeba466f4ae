//! Halving what a verifier takes in. In each slot f+1 verifiers *read* the proofs. The others are
//! *witnesses*, who time only a fingerprint of each opening, and wait for the readers' reports.
//!
//! An opening with f+1 yes on the ledger has passed, whatever a witness says. For any other the
//! witness *recalls* the node: it asks for the proof after all, and holds it to the fingerprints.
//! So no ruling rests on a reader, and verifiers need not even agree on who the readers are.

use std::sync::Arc;
use std::time::Instant;

use ledger::{Round, Summons};
use proof::{Fingerprint, Salt};
use protocol::calls::node::{Challenge, Pledge, Proof};
use protocol::{Committee, RoundId};
use tokio::time::timeout_at;

use super::challenge::{Listener, heard_instead};
use super::stagger::Pace;
use crate::rounds::{Heard, Hearing, is_isolated};
use crate::shared::Head;

/// With fewer openings, a proof costs little more than the call that carries it.
const LEAST_PLEDGED_OPENINGS: usize = 16;
/// Readers have as long as we listen, and this part of a deadline more to be ordered.
const ORDERING_PER_DEADLINE: u32 = 4;

/// A hearing, and what it still rests on.
struct Testimony {
    hearing: Hearing,
    summons: Arc<Summons>,
    /// One for each target, if the node sent fingerprints and not the openings.
    unchecked: Option<(Salt, Vec<Option<Fingerprint>>)>,
}

/// The seats that read in this turn of a window: the next f+1 that are up.
pub(super) fn readers(committee: &Committee, turn: u32, down: &[usize]) -> Vec<usize> {
    let up: Vec<_> = (0..committee.verifiers.len()).filter(|seat| !down.contains(seat)).collect();
    let readers = committee.one_honest();
    let skipped = turn as usize * readers % up.len().max(1);
    up.iter().cycle().skip(skipped).take(readers.min(up.len())).copied().collect()
}

impl Listener {
    /// Hears a slot's nodes as a witness.
    pub(super) async fn witness(
        self: &Arc<Self>,
        round: RoundId,
        summonses: Vec<Summons>,
        readers: &[usize],
    ) -> Vec<Hearing> {
        let began = Instant::now();
        let pledge = |summons: Summons| {
            (summons.challenge.targets.len(), self.clone().take_pledge(summons.into()))
        };
        let mut testimonies =
            Pace::SLOT.stagger(self.deadline, summonses.into_iter().map(pledge).collect()).await;
        if testimonies.iter().any(|testimony| testimony.unchecked.is_some()) {
            let last_left = testimonies.iter().map(|it| it.hearing.left).fold(began, Instant::max);
            let give_up_at = last_left + self.listen_for + self.deadline / ORDERING_PER_DEADLINE;
            let head = self.await_readers(round, readers, give_up_at).await;
            let settle = move || {
                testimonies.iter_mut().for_each(|it| it.rest_on(head.as_deref(), round));
                testimonies
            };
            testimonies = self.shared.workers.proofs.run(settle).await;
        }
        if testimonies.iter().any(|testimony| testimony.unchecked.is_some()) {
            return self.recall_all(testimonies).await;
        }
        testimonies.into_iter().map(|testimony| testimony.hearing).collect()
    }

    async fn take_pledge(self: Arc<Self>, summons: Arc<Summons>) -> Testimony {
        let (left, targets) = (Instant::now(), summons.challenge.targets.len());
        if targets < LEAST_PLEDGED_OPENINGS {
            return self.read_instead(summons, left).await;
        }
        let pledge = Pledge { challenge: summons.challenge.clone(), salt: Salt(rand::random()) };
        let reply = self.call(&summons, &pledge, left).await;
        let mut unchecked = None;
        let heard = match &reply {
            Err(net::Error::Refused(net::Refusal::UnknownCall)) => {
                return self.read_instead(summons, left).await;
            }
            Err(error) => heard_instead(error),
            Ok(reply) => match reply.decode() {
                Ok(prints) if prints.len() == targets => {
                    let missing = (0..).zip(&prints).filter(|(_, print)| print.is_none());
                    let bad = missing.map(|(place, _)| place).collect();
                    unchecked = Some((pledge.salt, prints));
                    Heard::Proof { arrived: reply.arrived, bad }
                }
                _ => Heard::Nonsense,
            },
        };
        Testimony { hearing: self.record(&summons, left, heard, reply.err()), summons, unchecked }
    }

    async fn read_instead(&self, summons: Arc<Summons>, left: Instant) -> Testimony {
        let hearing = self.read(summons.clone(), left).await;
        Testimony { hearing, summons, unchecked: None }
    }

    /// The ledger once the readers have had their say, or their time.
    async fn await_readers(
        &self,
        round: RoundId,
        readers: &[usize],
        give_up_at: Instant,
    ) -> Option<Arc<Head>> {
        let have_spoken = |round: &Round| {
            round.voters() >= readers.len() || readers.iter().all(|&seat| round.has_report(seat))
        };
        let mut heads = self.shared.head.subscribe();
        let spoken = heads.wait_for(|head| {
            head.as_ref().and_then(|head| head.ledger.round(round)).is_none_or(have_spoken)
        });
        drop(timeout_at(give_up_at.into(), spoken).await);
        self.shared.head()
    }

    /// Nodes that are not in doubt are asked for nothing, to learn whether we are cut off.
    async fn recall_all(self: &Arc<Self>, testimonies: Vec<Testimony>) -> Vec<Hearing> {
        let recall = |testimony: Testimony| {
            let openings = testimony.unchecked.as_ref().map_or(0, |(_, prints)| prints.len());
            (openings, self.clone().recall(testimony))
        };
        let recalled = Pace::RECALL
            .stagger(self.deadline, testimonies.into_iter().map(recall).collect())
            .await;
        let (mut hearings, recalls): (Vec<_>, Vec<_>) = recalled.into_iter().unzip();
        let cut_off = is_isolated(&recalls);
        for hearing in &mut hearings {
            if let Heard::Withheld { isolated, .. } = &mut hearing.heard {
                *isolated = cut_off;
            }
        }
        hearings
    }

    /// The first hearing as it now stands, and the second.
    async fn recall(self: Arc<Self>, testimony: Testimony) -> (Hearing, Hearing) {
        let (Testimony { hearing: first, summons, unchecked }, left) = (testimony, Instant::now());
        let Some((salt, prints)) = unchecked else {
            let heard = self.roll_call(&summons, &first, left).await;
            return (first.clone(), Hearing { left, heard, ..first });
        };
        self.shared.metrics.recalls.inc();
        let strike_unpledged = move |proof: &mut Proof| {
            for (opening, print) in proof.openings.iter_mut().zip(prints) {
                opening.take_if(|opening| Some(opening.fingerprint(&salt)) != print);
            }
        };
        let reply = self.call(&summons, &summons.challenge, left).await;
        let heard = self.check(summons.clone(), &reply, strike_unpledged).await;
        let amended = match (&first.heard, heard.clone()) {
            (&Heard::Proof { arrived, .. }, Heard::Proof { bad, .. }) => {
                Heard::Proof { arrived, bad }
            }
            (_, Heard::Nothing) => Heard::Withheld { recalled: left, isolated: false },
            _ => Heard::Nonsense,
        };
        let second = Hearing { left, heard, ..first };
        if amended == first.heard {
            return (first, second);
        }
        (self.record(&summons, first.left, amended, reply.err()), second)
    }

    /// Waiting again for a node that was silent would hold up our report, and tell nothing.
    async fn roll_call(&self, summons: &Summons, first: &Hearing, left: Instant) -> Heard {
        if first.heard == Heard::Nothing {
            return Heard::Nothing;
        }
        let nothing = Challenge { round: summons.challenge.round, targets: Vec::new() };
        match self.call(summons, &nothing, left).await {
            Ok(reply) => Heard::Proof { arrived: reply.arrived, bad: Vec::new() },
            Err(error) => heard_instead(&error),
        }
    }
}

impl Testimony {
    /// Lets the fingerprints go if nothing that we say of them can matter any more.
    fn rest_on(&mut self, head: Option<&Head>, round: RoundId) {
        let Some(Head { ledger, .. }) = head else { return };
        let (node, needed) = (self.hearing.node, ledger.committee().one_honest());
        self.unchecked.take_if(|(_, prints)| {
            let mut pledged = (0..).zip(prints).filter(|(_, print)| print.is_some());
            ledger
                .round(round)
                .is_none_or(|round| pledged.all(|(place, _)| round.yeses(node, place) >= needed))
        });
    }
}

#[cfg(test)]
mod tests {
    use protocol::{Peer, PublicKey, Verifier};

    use super::*;

    #[test]
    fn verifiers_read_in_turn_and_share_the_turns_of_one_that_is_down() {
        let peer = Peer { key: PublicKey([0; 32]), address: String::new() };
        let verifier = Verifier { peer, consensus_address: String::new() };
        let seven = Committee { epoch: 0, verifiers: vec![verifier; 7] };
        assert_eq!(
            [0, 1, 2].map(|turn| readers(&seven, turn, &[])),
            [[0, 1, 2], [3, 4, 5], [6, 0, 1]]
        );
        assert_eq!(
            [0, 1, 2].map(|turn| readers(&seven, turn, &[1])),
            [[0, 2, 3], [4, 5, 6], [0, 2, 3]]
        );
    }
}
