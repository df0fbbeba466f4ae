//! A gateway that appends one full segment at a time, to each of its open sectors in turn, and leaves
//! the three nodes to seal it.

use std::collections::VecDeque;

use ledger::{Answers, Ledger, synthetic};
use proof::{Batch, Commitment, DataRoot, SealedRoot};
use protocol::calls::question::Locate;
use protocol::calls::report::StatusOf;
use protocol::calls::tails::{CertifyBatch, TailsOf};
use protocol::{
    Action, Credits, Masked, NodeId, PadState, PlacedBatch, PublicKey, SealCommit, SeatInfo,
    SectorId, SectorInfo, Signed,
};

use super::blocks::{Author, Work};
use super::crew::Crew;
use super::status;
use crate::founding::key;

pub(super) struct Uploads {
    gateway: Author,
    per_slot: f64,
    open_sectors: usize,
    owed: f64,
    /// The first sector that we have not seen placed, and how many we have asked for since.
    next_sector: SectorId,
    opening: usize,
    idle: VecDeque<SectorId>,
    /// The appends that are neither saved nor refused.
    appending: Vec<(SectorInfo, PlacedBatch)>,
    /// The nodes that it knows to be gone.
    gone: Vec<PublicKey>,
    pub(super) saved: u64,
    pub(super) refused: u64,
}

impl Uploads {
    pub(super) fn new(ledger: &Ledger, per_s: f64, open_sectors: usize) -> Self {
        Self {
            gateway: key("gateway", 0).into(),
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
            let batch = Batch::full(ledger.profile().segment_bytes(), DataRoot([0; 32]));
            let placed = PlacedBatch { segment: info.segments, batch };
            let masked = info.seats.each_ref().map(|seat| self.mask(ledger, seat, placed));
            work.push((self.gateway.clone(), Action::AppendBatch(masked.into())));
            self.appending.push((info, placed));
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

    /// The node's signature, for a pad that no append in flight has named.
    fn mask(&self, ledger: &Ledger, seat: &SeatInfo, placed: PlacedBatch) -> Signed<Masked> {
        let node = seat.node.key;
        let is_ours =
            |(info, _): &&(SectorInfo, _)| info.seats.iter().any(|it| it.node.key == node);
        let taken = self.appending.iter().filter(is_ours).count();
        let pads = ledger.answer(&TailsOf { node, known: None }).unwrap_or_default().pads;
        let pad = pads.iter().filter(|pad| pad.state == PadState::Free).nth(taken);
        let masked = Masked {
            replica: seat.replica,
            placed,
            pad: pad.expect("uploads are too few to use up a node's pads").id,
            commitment: Commitment([0; 32]),
            expires: ledger.time().tick.after(Masked::MAX_LIFE_TICKS),
        };
        Signed::new(masked, &ledger.genesis().key, &synthetic::node_key(index_of(ledger, node).0))
    }

    /// Counts the appends that have been decided, and has those that are saved sealed.
    fn collect_appends(&mut self, ledger: &Ledger, crew: &mut Crew) {
        for (info, placed) in std::mem::take(&mut self.appending) {
            match ledger.saved_batch(&CertifyBatch { sector: info.id, placed }) {
                None => self.appending.push((info, placed)),
                Some(Err(_)) => self.refused += 1,
                Some(Ok(_)) => {
                    self.saved += 1;
                    self.idle.push_back(info.id);
                    for SeatInfo { replica, node, .. } in info.seats {
                        let root = SealedRoot([0; 32]);
                        let commit = SealCommit { replica, segment: placed.segment, root };
                        crew.owe(ledger.profile(), index_of(ledger, node.key), commit);
                    }
                }
            }
        }
    }
}

fn index_of(ledger: &Ledger, node: PublicKey) -> NodeId {
    ledger.answer(&StatusOf(node)).flatten().expect("a node of the ledger's").index
}
