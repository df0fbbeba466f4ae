//! A gateway that appends one full segment at a time, to each of its open sectors in turn, and leaves
//! the three nodes to seal it.

use std::collections::VecDeque;

use ledger::{Answers, Ledger, synthetic};
use proof::{Batch, Commitment, DataRoot, SealedRoot};
use protocol::calls::lanes::{EndOfLane, LaneEnd};
use protocol::calls::question::Locate;
use protocol::calls::report::StatusOf;
use protocol::{
    Action, Chain, Credits, LaneBatch, LaneId, Locked, LockedBatches, NodeId, PublicKey, REPLICAS,
    SealCommit, SeatInfo, SectorId, SectorInfo, Vote,
};

use super::blocks::{Author, Work};
use super::crew::Crew;
use super::status;
use crate::founding::{key, network_signature};

pub(super) struct Uploads {
    gateway: Author,
    verifier: Author,
    per_slot: f64,
    open_sectors: usize,
    owed: f64,
    /// The first sector that we have not seen placed, and how many we have asked for since.
    next_sector: SectorId,
    opening: usize,
    idle: VecDeque<SectorId>,
    /// The appends that are neither saved nor refused.
    appending: Vec<(SectorInfo, LaneId)>,
    /// The nodes that it knows to be gone.
    gone: Vec<PublicKey>,
    pub(super) saved: u64,
    pub(super) refused: u64,
}

impl Uploads {
    pub(super) fn new(ledger: &Ledger, per_s: f64, open_sectors: usize) -> Self {
        Self {
            gateway: key("gateway", 0).into(),
            verifier: key("verifier", 0).into(),
            per_slot: per_s * ledger.profile().slot().as_secs_f64(),
            open_sectors,
            owed: 0.0,
            next_sector: SectorId(status(ledger).sectors),
            opening: 0,
            idle: VecDeque::new(),
            appending: Vec::new(),
            gone: Vec::new(),
            saved: 0,
            refused: 0,
        }
    }

    pub(super) fn lose(&mut self, lost: &[NodeId]) {
        self.gone = lost.iter().map(|node| synthetic::node_key(node.0).public()).collect();
    }

    pub(super) fn step(&mut self, ledger: &Ledger, crew: &mut Crew) -> Work {
        if ledger.time().tick.0 == 0 {
            let funds = Action::Issue { to: self.gateway.1, amount: Credits(1 << 56) };
            return vec![(key("treasury", 0).into(), funds)];
        }
        self.collect_sectors(ledger);
        self.collect_appends(ledger, crew);
        let mut work = Work::new();
        self.owed += self.per_slot;
        for _ in 0..self.idle.len() {
            let Some(id) = self.idle.pop_front_if(|_| self.owed >= 1.0) else { break };
            let is_usable = |info: &SectorInfo| {
                info.open && info.seats.iter().all(|seat| !self.gone.contains(&seat.node.key))
            };
            let Some(info) = ledger.answer(&Locate(id)).flatten().filter(is_usable) else {
                continue;
            };
            let has_room = |seat: &SeatInfo| {
                crew.takes_a_segment(ledger.profile(), index_of(ledger, seat.node.key))
            };
            if !info.seats.iter().all(has_room) {
                self.idle.push_back(id);
                continue;
            }
            let lane = LaneId { sector: id, segment: info.segments };
            work.push((self.gateway.clone(), Action::OpenLane { lane, lease: None }));
            work.push((self.verifier.clone(), fill(ledger, lane)));
            self.appending.push((info, lane));
            self.owed -= 1.0;
        }
        let wanted =
            self.open_sectors.saturating_sub(self.idle.len() + self.appending.len() + self.opening);
        let open = Action::OpenSector { term_windows: ledger.profile().term_windows };
        work.extend(std::iter::repeat_n((self.gateway.clone(), open), wanted));
        self.opening += wanted;
        work
    }

    /// How many appends are waiting, because every open sector is busy or has a node that is.
    pub(super) fn waiting(&self) -> u64 {
        self.owed as u64
    }

    fn collect_sectors(&mut self, ledger: &Ledger) {
        while ledger.answer(&Locate(self.next_sector)).is_some() {
            self.idle.push_back(self.next_sector);
            (self.next_sector, self.opening) = (self.next_sector.after(1), self.opening - 1);
        }
    }

    /// Counts the appends that have been decided, and has those that are saved sealed.
    fn collect_appends(&mut self, ledger: &Ledger, crew: &mut Crew) {
        for (info, lane) in std::mem::take(&mut self.appending) {
            match ledger.answer(&EndOfLane(lane)) {
                None | Some(LaneEnd::Forgotten) => self.refused += 1,
                Some(LaneEnd::Kept(_)) => {
                    self.saved += 1;
                    self.idle.push_back(info.id);
                    for SeatInfo { replica, node, .. } in info.seats {
                        let root = SealedRoot([0; 32]);
                        let commit = SealCommit { replica, segment: lane.segment, root };
                        crew.owe(ledger.profile(), index_of(ledger, node.key), commit);
                    }
                }
            }
        }
    }
}

/// Reports one batch that fills a new lane.
fn fill(ledger: &Ledger, lane: LaneId) -> Action {
    let batch = Batch::full(ledger.profile().segment_bytes(), DataRoot([0; 32]));
    let batch = LaneBatch { batch, is_last: true, commitments: [Commitment([0; 32]); REPLICAS] };
    let chain = Chain::EMPTY.then(lane, &ledger.layout(), &batch).expect("a full batch fits");
    let lock = network_signature(&Locked { lane, epoch: ledger.committee().epoch, chain });
    Action::Vote(Vote::Advance(lane, LockedBatches { first: 0, batches: vec![batch], lock }))
}

fn index_of(ledger: &Ledger, node: PublicKey) -> NodeId {
    ledger.answer(&StatusOf(node)).flatten().expect("a node of the ledger's").index
}
