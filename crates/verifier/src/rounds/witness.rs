//! Halving what a verifier takes in. In each slot f+1 verifiers *read* the proofs. The others are
//! *witnesses*, who time only a fingerprint of each opening, and wait for the readers' reports.
//!
//! An opening with f+1 yes on the ledger has passed, whatever a witness says. For any other the
//! witness *recalls* the node: it asks for the proof after all, and holds it to the fingerprints.
//! So no ruling rests on a reader, and verifiers need not even agree on who the readers are.

use std::time::{Duration, Instant};

use ledger::Ledger;
use proof::{Fingerprint, Salt};
use protocol::calls::node::Proof;
use protocol::{Committee, RoundId};

use super::judge::{Heard, Hearing, is_isolated};

/// Readers have as long as we listen, and this part of a deadline more to be ordered.
const ORDERING_PER_DEADLINE: u32 = 4;

/// The seats that a witness waits for in one slot.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Readers(Vec<usize>);

impl Readers {
    /// Those whose turn it is in this turn of a window: the next f+1 that are up.
    pub(super) fn in_turn(committee: &Committee, turn: u32, down: &[usize]) -> Self {
        let seats = 0..committee.verifiers.len();
        let up: Vec<_> = seats.filter(|seat| !down.contains(seat)).collect();
        let readers = committee.one_honest();
        let skipped = turn as usize * readers % up.len().max(1);
        Self(up.iter().cycle().skip(skipped).take(readers.min(up.len())).copied().collect())
    }

    pub(super) fn include(&self, seat: usize) -> bool {
        self.0.contains(&seat)
    }

    /// How long to wait for them, from when our last challenge left.
    pub fn patience(deadline: Duration, listen_for: Duration) -> Duration {
        listen_for + deadline / ORDERING_PER_DEADLINE
    }

    /// Whether they, or as many others, have had their say.
    pub fn have_spoken(&self, ledger: &Ledger, round: RoundId) -> bool {
        ledger.round(round).is_none_or(|round| {
            round.voters() >= self.0.len() || self.0.iter().all(|&seat| round.has_report(seat))
        })
    }
}

/// What a node sent in place of a proof.
#[derive(Debug, Clone)]
pub struct Pledged {
    /// What we sent it.
    pub salt: Salt,
    /// One for each target. `None` owns up to a missing leaf.
    pub prints: Vec<Option<Fingerprint>>,
}

impl Pledged {
    /// What it comes to, if the fingerprints are true.
    pub fn heard(&self, arrived: Instant) -> Heard {
        let missing = (0..).zip(&self.prints).filter(|(_, print)| print.is_none());
        Heard::Proof { arrived, bad: missing.map(|(place, _)| place).collect() }
    }

    /// Takes out of a recalled proof whatever the node did not have when it was timed.
    pub fn strike_the_rest(&self, proof: &mut Proof) {
        for (opening, print) in proof.openings.iter_mut().zip(&self.prints) {
            opening.take_if(|opening| Some(opening.fingerprint(&self.salt)) != *print);
        }
    }
}

/// A hearing, and what it still rests on.
#[derive(Debug, Clone)]
pub struct Testimony {
    /// As it was timed.
    pub hearing: Hearing,
    /// While this is there, the node must be recalled.
    pub unchecked: Option<Pledged>,
}

impl From<Hearing> for Testimony {
    fn from(hearing: Hearing) -> Self {
        Self { hearing, unchecked: None }
    }
}

impl Testimony {
    /// Lets the fingerprints go if nothing that we say of them can matter any more.
    pub fn rest_on(&mut self, ledger: &Ledger, round: RoundId) {
        let (node, one_honest) = (self.hearing.node, ledger.committee().one_honest());
        match ledger.round(round) {
            Some(round) => self.rest_on_yeses(one_honest, |place| round.yeses(node, place)),
            None => self.unchecked = None,
        }
    }

    /// The same, given how many reports on the ledger say yes to the opening at each place.
    pub fn rest_on_yeses(&mut self, one_honest: usize, yeses: impl Fn(u32) -> usize) {
        self.unchecked.take_if(|Pledged { prints, .. }| {
            let mut pledged = (0..).zip(prints).filter(|(_, print)| print.is_some());
            pledged.all(|(place, _)| yeses(place) >= one_honest)
        });
    }

    /// Whether to call the node when any is recalled. One that is not in doubt is asked for nothing,
    /// to learn whether we are cut off. Waiting again for one that was silent would tell nothing.
    pub fn is_called_again(&self) -> bool {
        self.hearing.heard != Heard::Nothing
    }

    /// The hearings as they stand after a second call, given in the same order.
    pub fn conclude(testimonies: Vec<Self>, recalls: &[Hearing]) -> Vec<Hearing> {
        let isolated = is_isolated(recalls);
        let amend = |(Self { mut hearing, unchecked }, recall): (Self, &Hearing)| {
            if unchecked.is_some() {
                hearing.heard = hearing.heard.amended_by(&recall.heard, recall.left, isolated);
            }
            hearing
        };
        testimonies.into_iter().zip(recalls).map(amend).collect()
    }
}

impl Heard {
    /// Fingerprints, after their recall: the time is theirs, and the openings are the recall's.
    pub(crate) fn amended_by(&self, recall: &Self, recalled: Instant, isolated: bool) -> Self {
        match (self, recall) {
            (&Self::Proof { arrived, .. }, Self::Proof { bad, .. }) => {
                Self::Proof { arrived, bad: bad.clone() }
            }
            (_, Self::Nothing) => Self::Withheld { recalled, isolated },
            _ => Self::Nonsense,
        }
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
        let turns = |down| [0, 1, 2].map(|turn| Readers::in_turn(&seven, turn, down).0);
        assert_eq!(turns(&[]), [[0, 1, 2], [3, 4, 5], [6, 0, 1]]);
        assert_eq!(turns(&[1]), [[0, 2, 3], [4, 5, 6], [0, 2, 3]]);
    }
}
