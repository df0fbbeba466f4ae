//! A gateway that appends one full segment at a time, to nodes that seal it within a slot of its
//! receipt.

use std::collections::VecDeque;

use ledger::{Answers, Ledger, synthetic};
use proof::{Batch, Commitment, DataRoot, SealedRoot};
use protocol::calls::question::Locate;
use protocol::calls::report::StatusOf;
use protocol::calls::tails::{CertifyBatch, TailsOf};
use protocol::{
    Action, Credits, Masked, PadState, PlacedBatch, PublicKey, SealCommit, SeatInfo, SecretKey,
    SectorId, SectorInfo, Signed,
};

use super::blocks::{Author, Work};
use super::status;
use crate::founding::key;

pub(super) struct Uploads {
    gateway: Author,
    per_slot: f64,
    owed: f64,
    /// The first sector that we have not seen placed, and how many we have asked for since.
    next_sector: SectorId,
    opening: usize,
    idle: VecDeque<SectorId>,
    /// The appends that are neither saved nor refused.
    appending: Vec<(SectorInfo, PlacedBatch)>,
    pub(super) saved: u64,
    pub(super) refused: u64,
}

impl Uploads {
    pub(super) fn new(ledger: &Ledger, per_s: f64) -> Self {
        Self {
            gateway: key("gateway", 0).into(),
            per_slot: per_s * ledger.profile().slot().as_secs_f64(),
            owed: 0.0,
            next_sector: SectorId(status(ledger).sectors),
            opening: 0,
            idle: VecDeque::new(),
            appending: Vec::new(),
            saved: 0,
            refused: 0,
        }
    }

    pub(super) fn step(&mut self, ledger: &Ledger) -> Work {
        // By the second slot the ledger knows who is gone.
        if ledger.time().tick.0 == 0 {
            let funds = Action::Issue { to: self.gateway.1, amount: Credits(1 << 56) };
            return vec![(key("treasury", 0).into(), funds)];
        }
        self.collect_sectors(ledger);
        let mut work = self.seal_saved(ledger);
        self.owed += self.per_slot;
        while let Some(id) = self.idle.pop_front_if(|_| self.owed >= 1.0) {
            let Some(info) = ledger.answer(&Locate(id)).flatten().filter(|it| it.open) else {
                continue;
            };
            let batch = Batch::full(ledger.profile().segment_bytes(), DataRoot([0; 32]));
            let placed = PlacedBatch { segment: info.segments, batch };
            let masked = info.seats.each_ref().map(|seat| self.mask(ledger, seat, placed));
            work.push((self.gateway.clone(), Action::AppendBatch(masked.into())));
            self.appending.push((info, placed));
            self.owed -= 1.0;
        }
        let wanted = (self.per_slot.ceil() as usize).saturating_sub(self.idle.len() + self.opening);
        let open = Action::OpenSector { term_windows: ledger.profile().term_windows };
        work.extend(std::iter::repeat_n((self.gateway.clone(), open), wanted));
        self.opening += wanted;
        work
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
        Signed::new(masked, &ledger.genesis().key, &secret_of(ledger, node))
    }

    /// Counts the appends that have been decided, and commits to the seals of those that are saved.
    fn seal_saved(&mut self, ledger: &Ledger) -> Work {
        let mut work = Work::new();
        for (info, placed) in std::mem::take(&mut self.appending) {
            match ledger.saved_batch(&CertifyBatch { sector: info.id, placed }) {
                None => self.appending.push((info, placed)),
                Some(Err(_)) => self.refused += 1,
                Some(Ok(_)) => {
                    self.saved += 1;
                    self.idle.push_front(info.id);
                    work.extend(info.seats.map(|SeatInfo { replica, node, .. }| {
                        let root = SealedRoot([0; 32]);
                        let commit = SealCommit { replica, segment: placed.segment, root };
                        (secret_of(ledger, node.key).into(), Action::CommitSeals(vec![commit]))
                    }));
                }
            }
        }
        work
    }
}

fn secret_of(ledger: &Ledger, node: PublicKey) -> SecretKey {
    let status = ledger.answer(&StatusOf(node)).flatten().expect("a node of the ledger's");
    synthetic::node_key(status.index.0)
}
