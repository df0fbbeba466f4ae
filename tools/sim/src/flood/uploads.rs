//! A gateway that appends one segment at a time, to nodes that seal it within the slot.

use std::collections::VecDeque;

use ledger::{Answers, Ledger, synthetic};
use proof::{DataRoot, SealedRoot};
use protocol::calls::question::Locate;
use protocol::calls::report::StatusOf;
use protocol::calls::verifier::Certify;
use protocol::{Action, AdmissionId, Credits, SectorId, SectorInfo};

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
    /// Appends that have been announced, and those that have been committed too.
    announced: Vec<SectorInfo>,
    committed: Vec<Certify>,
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
            announced: Vec::new(),
            committed: Vec::new(),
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
        self.collect(ledger);
        let mut work = self.commit(ledger);
        self.owed += self.per_slot;
        while let Some(id) = self.idle.pop_front_if(|_| self.owed >= 1.0) {
            let Some(info) = ledger.answer(&Locate(id)).flatten().filter(|it| it.open) else {
                continue;
            };
            let roots = vec![DataRoot([0; 32]); info.segments as usize + 1];
            let append = Action::Append { sector: id, first: info.segments, roots };
            work.push((self.gateway.clone(), append));
            self.announced.push(info);
            self.owed -= 1.0;
        }
        let wanted = (self.per_slot.ceil() as usize).saturating_sub(self.idle.len() + self.opening);
        let open = Action::OpenSector { term_windows: ledger.profile().term_windows };
        work.extend(std::iter::repeat_n((self.gateway.clone(), open), wanted));
        self.opening += wanted;
        work
    }

    fn collect(&mut self, ledger: &Ledger) {
        while ledger.answer(&Locate(self.next_sector)).is_some() {
            self.idle.push_back(self.next_sector);
            (self.next_sector, self.opening) = (self.next_sector.after(1), self.opening - 1);
        }
        for append in std::mem::take(&mut self.committed) {
            match ledger.saved(&append) {
                None => self.committed.push(append),
                Some(Err(_)) => self.refused += 1,
                Some(Ok(_)) => {
                    self.saved += 1;
                    self.idle.push_front(append.sector);
                }
            }
        }
    }

    fn commit(&mut self, ledger: &Ledger) -> Work {
        let mut work = Work::new();
        for SectorInfo { id: sector, segments: first, seats, .. } in self.announced.drain(..) {
            let roots = vec![SealedRoot([0; 32]); first as usize + 1];
            let commit = Action::Commit { admission: AdmissionId::Append { sector, first }, roots };
            let nodes = seats.iter().filter_map(|seat| ledger.answer(&StatusOf(seat.node.key))?);
            work.extend(nodes.map(|it| (synthetic::node_key(it.index.0).into(), commit.clone())));
            self.committed.push(Certify { sector, segments: first + 1 });
        }
        work
    }
}
