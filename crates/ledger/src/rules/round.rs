//! Opening a round, hearing its reports, and acting on the judgement.

use proof::challenge::DRAWS_PER_REPLICA;
use protocol::calls::node::MAX_TARGETS;
use protocol::threshold::NetworkSignature;
use protocol::{Miss, NodeId, RoundId, RoundOpened, UnixTime};

use crate::Ledger;
use crate::judging::{self, Judgement};
use crate::state::{Purpose, Round};

impl Ledger {
    /// Its beacon signs the block being applied, so it can be made only once that block is final.
    pub(super) fn open_round(&mut self, purpose: Purpose) {
        let round = self.head.next_round;
        self.head.next_round = round.after(1);
        let opened = RoundOpened { round, block: self.head.block };
        let (beacon, forgers, reports, clocks, cutoffs) = Default::default();
        let open = Round { opened, purpose, beacon, forgers, reports, clocks, cutoffs };
        self.tables.rounds.insert(round, open);
    }

    pub(super) fn report(
        &mut self,
        seat: usize,
        id: RoundId,
        beacon: NetworkSignature,
        clock: UnixTime,
        misses: Option<Vec<(NodeId, Miss)>>,
    ) {
        let Some(round) = self.tables.rounds.get(id) else { return };
        let fits = |misses| judging::is_well_formed(misses) && self.was_asked(round, misses);
        let is_first = !round.has_report(seat) && misses.as_deref().is_none_or(fits);
        if is_first && self.accept_beacon(seat, id, beacon) {
            if misses.is_some() {
                self.tables.rounds[id].clocks.insert(seat, clock);
            }
            self.tables.rounds[id].reports.insert(seat, misses.map(Into::into));
            self.decide(id);
        }
    }

    /// Judging takes time for each miss, so a liar may list little more than the round asked.
    fn was_asked(&self, round: &Round, misses: &[(NodeId, Miss)]) -> bool {
        let most_openings = |node: NodeId| {
            let replicas = u64::from(self.tables.nodes[node].proving.replicas);
            let in_a_window = (DRAWS_PER_REPLICA + 1) * replicas;
            MAX_TARGETS as u64 + in_a_window / u64::from(self.profile().window_slots)
        };
        let asked = round.purpose.nodes();
        misses.iter().all(|(node, miss)| {
            asked.binary_search(node).is_ok()
                && miss.openings().last().is_none_or(|&last| u64::from(last) < most_openings(*node))
        })
    }

    /// A check takes over a millisecond, so each seat gets one in a round.
    fn accept_beacon(&mut self, seat: usize, id: RoundId, beacon: NetworkSignature) -> bool {
        let round = &self.tables.rounds[id];
        if round.beacon.is_none() && !round.forgers.contains(&seat) {
            if self.is_certified(&round.opened, &beacon) {
                self.tables.rounds[id].beacon = Some(beacon);
            } else {
                self.tables.rounds[id].forgers.insert(seat);
            }
        }
        self.tables.rounds[id].beacon == Some(beacon)
    }

    /// It counts only after the verifier's own report, so a leader that holds back reports cannot
    /// reach the cutoff without those of f+1 honest verifiers.
    pub(super) fn cutoff(&mut self, seat: usize, id: RoundId) {
        let counts = |round: &Round| round.has_report(seat) && !round.has_cutoff(seat);
        if self.tables.rounds.get(id).is_some_and(counts) {
            self.tables.rounds[id].cutoffs.insert(seat);
            self.decide(id);
        }
    }

    fn decide(&mut self, id: RoundId) {
        let Some(judgement) = self.judge(&self.tables.rounds[id]) else { return };
        let Some(Round { purpose, beacon: Some(beacon), clocks, .. }) =
            self.tables.rounds.remove(id)
        else {
            return;
        };
        let seed = beacon.seed();
        match purpose {
            Purpose::Slot { turn, nodes } => {
                if judgement.counts {
                    self.date_slot(clocks.into_values().collect(), nodes, &judgement);
                }
                self.settle_slot(id, turn, nodes, &seed, &judgement);
            }
            Purpose::Placement { sector, owner, ends } => {
                self.place_sector(sector, owner, ends, &seed)
            }
            Purpose::FirstChallenge(debuts) => self.settle_debuts(&debuts, &seed, &judgement),
        }
    }

    fn judge(&self, round: &Round) -> Option<Judgement> {
        if matches!(round.purpose, Purpose::Placement { .. }) {
            return Some(Judgement::default());
        }
        let committee = &self.head.committee;
        let cut_off = round.cutoffs.len() >= committee.quorum();
        let awaited = if cut_off { 0 } else { committee.verifiers.len() - round.reports.len() };
        let reports: Vec<_> =
            round.reports.values().filter_map(|report| report.as_deref()).collect();
        // A second chance at a first challenge is worth nothing, since the segments are decoded too.
        let needed = if round.is_slot() { committee.quorum() } else { committee.one_honest() };
        Judgement::of(&reports, committee.one_honest(), needed, awaited)
    }
}
