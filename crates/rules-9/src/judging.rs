//! How verifiers' words become one ruling, when f of the 3f+1 may be silent or lying.

use std::collections::{BTreeMap, BTreeSet};

use crate::protocol::{Finding, Miss, NodeId};

/// What is decided about one opening.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Ruling {
    /// An honest verifier saw it, right and in time.
    Pass,
    /// An honest verifier did not, and too few did.
    Fail,
    /// Too few verifiers said either. It is made up with fresh randomness.
    Void,
}

/// Who has had their say in a round.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Turnout {
    /// f+1.
    pub one_honest: usize,
    /// Verifiers that said yes or no.
    pub voters: usize,
    /// Verifiers that may still report. None may after the cutoff.
    pub awaited: usize,
}

impl Turnout {
    /// The ruling on an opening to which `no` of the voters said no, unless those awaited could
    /// still change it. Failing takes f+1 and not 2f+1, or one liar could void a friend's misses.
    pub(crate) fn rule(self, no: usize) -> Option<Ruling> {
        Some(if self.reaches(self.voters - no, self.one_honest)? {
            Ruling::Pass
        } else if self.reaches(no, self.one_honest)? {
            Ruling::Fail
        } else {
            Ruling::Void
        })
    }

    fn reaches(self, votes: usize, needed: usize) -> Option<bool> {
        (votes >= needed || votes + self.awaited < needed).then_some(votes >= needed)
    }

    fn without(self, abstaining: usize) -> Self {
        Self { voters: self.voters - abstaining, ..self }
    }
}

/// What is decided about a whole round.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Judgement {
    /// Whether enough verifiers took part for anything to pass. Failures stand all the same.
    pub counts: bool,
    /// The nodes that failed, and how.
    pub failures: BTreeMap<NodeId, Miss>,
    /// The nodes with an opening that neither passed nor failed, but that f+1 verifiers asked for and
    /// did not get. Either the verifiers were cut off, or the nodes agreed to make it look so.
    pub unheard: BTreeSet<NodeId>,
    /// The nodes with a void opening. Those that were unheard are among them.
    void: BTreeSet<NodeId>,
    /// Whether f+1 verifiers took part, and so said yes to any node that no report names.
    has_witnesses: bool,
}

impl Judgement {
    /// Judges the reports of those who took part, unless those awaited could still change anything.
    ///
    /// A slot needs 2f+1 of them that were in touch with the nodes. Then f+1 are honest, and would
    /// have failed any miss. With fewer, liars could pass a friend when it has the leaves, and void
    /// the slot when it has not.
    pub(crate) fn of(
        reports: &[&[(NodeId, Miss)]],
        one_honest: usize,
        needed: usize,
        awaited: usize,
    ) -> Option<Self> {
        let turnout = Turnout { one_honest, voters: reports.len(), awaited };
        let in_touch = reports.iter().filter(|report| !Miss::suspects_outage(report)).count();
        let counts = turnout.reaches(in_touch, needed)?;
        let mut judgement = Self { counts, ..Self::default() };
        // Those awaited may yet fail a node that no report has named.
        judgement.has_witnesses = turnout.rule(0)? == Ruling::Pass;
        for (node, tally) in tally(reports) {
            judgement.judge_node(node, &tally, turnout)?;
        }
        Some(judgement)
    }

    /// Whether the node's challenge must be drawn again.
    pub(crate) fn is_void_for(&self, node: NodeId) -> bool {
        !self.counts || self.void.contains(&node)
    }

    /// Whether an honest verifier had the node's whole proof in time, even if the slot does not count.
    pub(crate) fn has_heard(&self, node: NodeId) -> bool {
        self.has_witnesses && !self.void.contains(&node) && !self.failures.contains_key(&node)
    }

    fn judge_node(&mut self, node: NodeId, tally: &Tally, turnout: Turnout) -> Option<()> {
        let mut fails = |Count { no, abstaining }| {
            let ruling = turnout.without(abstaining + tally.unheard).rule(no)?;
            if ruling == Ruling::Void {
                self.void.insert(node);
                if turnout.reaches(no + tally.unheard, turnout.one_honest)? {
                    self.unheard.insert(node);
                }
            }
            Some(ruling == Ruling::Fail)
        };
        if fails(tally.unlisted)? {
            self.failures.insert(node, Miss::Silent);
            return Some(());
        }
        let mut failed = Vec::new();
        for (&opening, &count) in &tally.listed {
            failed.extend(fails(count)?.then_some(opening));
        }
        if !failed.is_empty() {
            self.failures.insert(node, Miss::Openings(failed));
        }
        Some(())
    }
}

/// The voters that did not say yes to an opening.
#[derive(Clone, Copy, Default)]
struct Count {
    no: usize,
    abstaining: usize,
}

/// The counts for one node's openings.
#[derive(Default)]
struct Tally {
    /// The voters that got none of them, but may have been cut off.
    unheard: usize,
    unlisted: Count,
    listed: BTreeMap<u32, Count>,
}

fn tally(reports: &[&[(NodeId, Miss)]]) -> BTreeMap<NodeId, Tally> {
    let (mut tallies, misses) =
        (BTreeMap::<NodeId, Tally>::new(), || reports.iter().copied().flatten());
    let is_excused = |miss: &Miss| usize::from(matches!(miss, Miss::Excused(_)));
    for (node, miss) in misses() {
        let Tally { unheard, unlisted: count, .. } = tallies.entry(*node).or_default();
        *unheard += usize::from(*miss == Miss::Unheard);
        count.no += usize::from(*miss == Miss::Silent);
        count.abstaining += is_excused(miss);
    }
    for (node, miss) in misses() {
        let Tally { unlisted, listed, .. } = tallies.entry(*node).or_default();
        for &opening in miss.openings() {
            let count = listed.entry(opening).or_insert(*unlisted);
            count.no += 1;
            count.abstaining -= is_excused(miss);
        }
    }
    tallies
}

/// Whether a report says nothing twice, which would count as two votes.
pub(crate) fn is_well_formed(misses: &[(NodeId, Miss)]) -> bool {
    misses.is_sorted_by(|(a, _), (b, _)| a < b)
        && misses.iter().all(|(_, miss)| miss.openings().is_sorted_by(|a, b| a < b))
}

/// What an inspection's findings so far decide. An honest verifier that decoded the bytes settles
/// it either way. One that only failed to get them may have a bad link, so that takes 2f+1.
pub(crate) fn conclude(findings: &[Finding], one_honest: usize) -> Option<Finding> {
    let count = |wanted| findings.iter().filter(|&&finding| finding == wanted).count();
    if count(Finding::Sound) >= one_honest {
        Some(Finding::Sound)
    } else if count(Finding::Forged) >= one_honest {
        Some(Finding::Forged)
    } else {
        let against = findings.len() - count(Finding::Sound);
        (against >= 2 * one_honest - 1).then_some(Finding::Undelivered)
    }
}
