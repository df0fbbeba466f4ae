//! What the other verifiers last reported, and how much of it can be believed.

use std::collections::BTreeMap;

use crate::membership::Era;
use crate::message::Report;
use crate::types::Key;

#[derive(Default)]
pub(crate) struct Peers(pub BTreeMap<Key, Report>);

impl Peers {
    fn members<'a>(&'a self, era: &'a Era) -> impl Iterator<Item = &'a Report> {
        era.members().iter().filter_map(|member| self.0.get(member))
    }

    /// A height that some honest member has, by the reports that `counts`. It is unknown until 2f
    /// members have made such a report.
    pub(crate) fn height(&self, era: &Era, counts: impl Fn(&Report) -> bool) -> Option<u64> {
        let mut heights: Vec<_> =
            self.members(era).filter(|report| counts(report)).map(|report| report.height).collect();
        heights.sort_unstable();
        let vouched = heights.iter().rev().nth(era.faults()).copied().unwrap_or(0);
        (heights.len() + 1 >= era.quorum()).then_some(vouched)
    }

    /// Whether some honest member has deleted the block after `height` in this era's chain.
    pub(crate) fn have_moved_on_from(&self, era: &Era, height: u64) -> bool {
        let answers = self.members(era).filter_map(|report| report.help.as_ref());
        let answers = answers.filter(|help| help.era == era.number && help.stuck_at == height);
        answers.filter(|help| help.gone).count() > era.faults()
    }
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::bls12381::dkg::feldman_desmedt::deal;
    use commonware_cryptography::bls12381::primitives::sharing::Mode;
    use commonware_utils::{N3f1, ordered::Set};
    use protocol::SecretKey;

    use super::*;
    use crate::message::Help;
    use crate::types::{Wire, to_key};

    fn stuck_at_5(height: u64, gone: bool) -> Report {
        let help = Some(Help { era: 0, stuck_at: 5, floor: None, gone });
        Report { height, help, ..Report::default() }
    }

    #[test]
    fn one_liar_and_a_stranger_neither_raise_the_tip_nor_force_a_sync() {
        let keys = [(); 5].map(|()| to_key(&SecretKey::generate().public()).unwrap());
        let members = Set::from_iter_dedup(keys[..4].to_vec());
        let output = deal::<_, _, N3f1>(rand::rng(), Mode::NonZeroCounter, members).unwrap().0;
        let era = Era { number: 0, lineage: 0, base: 0, output: Wire(output) };
        let mut peers = Peers([0, 4].map(|at| (keys[at].clone(), stuck_at_5(999, true))).into());
        assert_eq!(peers.height(&era, |_| true), None);
        peers.0.insert(keys[1].clone(), stuck_at_5(7, false));
        assert_eq!(peers.height(&era, |_| true), Some(7));
        assert!(!peers.have_moved_on_from(&era, 5));
        peers.0.insert(keys[2].clone(), stuck_at_5(8, true));
        assert!(peers.have_moved_on_from(&era, 5) && !peers.have_moved_on_from(&era, 6));
        assert!(!peers.have_moved_on_from(&Era { number: 1, base: 5, ..era }, 5));
    }
}
