//! What each kind of lying verifier says.

use ledger::{Inspection, Summons};
use protocol::threshold::SignatureShare;
use protocol::{Finding, Miss, NodeId, RoundId, Vote};

use crate::tricks::TIPPED_DEADLINES;

/// How a verifier lies. All of them call every cutoff at once, and give labs false verdicts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Treachery {
    /// Says yes to its friends and no to all others, in rounds and in inspections.
    FalseReports,
    /// Excuses its friends, or sits the round out, in the hope of a void.
    Abstains,
    /// Keeps up its heartbeat, so that nobody takes over its work, and gives no share and no vote.
    Withholds,
    /// Tells its friends each challenge, and keeps its share back until they have had time to reseal.
    Leaks,
    /// Sends half of the others a false share, and casts each vote both ways.
    Equivocates,
    /// Releases every share as soon as its round opens, to hurry the slots along.
    Bursts,
    /// Attests to false states, to its peers and in the blocks that it proposes.
    FalseDigests,
    /// Keeps the ledger and the rounds going, and gives no tip.
    WithholdsTips,
}

type Report = Option<Vec<(NodeId, Miss)>>;

impl Treachery {
    /// What a peer gets in place of our share. It is due once that peer has sent its own, and the
    /// beacon may have been ours for so many deadlines.
    pub(super) fn share(
        self,
        own: SignatureShare,
        seat: usize,
        is_due: bool,
        known_for_deadlines: Option<f64>,
    ) -> Option<SignatureShare> {
        match self {
            Self::Withholds => None,
            Self::Bursts => Some(own),
            Self::Leaks => (known_for_deadlines? > TIPPED_DEADLINES).then_some(own),
            Self::Equivocates if seat.is_multiple_of(2) => {
                Some(SignatureShare { index: seat as u32, ..own })
            }
            _ => is_due.then_some(own),
        }
    }

    /// Its reports on a round, in the order in which they are submitted.
    pub(super) fn reports(
        self,
        round: RoundId,
        friends: &[Summons],
        others: &[Summons],
    ) -> Vec<Report> {
        let all = |nodes: &[Summons], miss: Miss| {
            Some(nodes.iter().map(|summons| (summons.node, miss.clone())).collect())
        };
        match (self, round.0.is_multiple_of(2)) {
            (Self::Withholds, _) => vec![],
            (Self::Abstains, true) => vec![None],
            (Self::Abstains, false) => vec![all(friends, Miss::Excused(Vec::new()))],
            (Self::Equivocates, true) => {
                vec![all(friends, Miss::Silent), all(others, Miss::Silent)]
            }
            (Self::Equivocates, false) => {
                vec![all(others, Miss::Silent), all(friends, Miss::Silent)]
            }
            (Self::FalseReports, _) => vec![all(others, Miss::Silent)],
            (Self::Leaks | Self::Bursts | Self::FalseDigests | Self::WithholdsTips, _) => {
                vec![Some(Vec::new())]
            }
        }
    }

    /// Its votes on an inspection that it has not made.
    pub(super) fn findings(self, asked: &Inspection, is_friend: bool) -> Vec<Vote> {
        let findings: &[Finding] = match self {
            Self::Withholds | Self::Abstains => &[],
            Self::Equivocates => &[Finding::Forged, Finding::Sound],
            Self::FalseReports if !is_friend => &[Finding::Forged],
            _ => &[Finding::Sound],
        };
        let &Inspection { scope, replica, serial, .. } = asked;
        findings
            .iter()
            .map(|&finding| Vote::Inspected { scope, replica, serial, finding })
            .collect()
    }
}
