//! A verifier's real `Voter`, with a journal that is synced only when it is told to.

use protocol::LaneId;
use verifier::lanes::{Change, Record, Voter};

use crate::founding::key;

pub(crate) struct JournaledVoter {
    seat: usize,
    pub(crate) voter: Voter,
    id: u64,
    pub(crate) records: Vec<(LaneId, Record)>,
}

impl JournaledVoter {
    /// Its first journal has the id 0.
    pub(crate) fn new(seat: usize) -> Self {
        Self::resume(seat, 0, Vec::new())
    }

    fn resume(seat: usize, id: u64, records: Vec<(LaneId, Record)>) -> Self {
        let voter = Voter::new(key("verifier", seat).public(), id, records.clone());
        Self { seat, voter, id, records }
    }

    pub(crate) fn restart(&mut self) {
        *self = Self::resume(self.seat, self.id, std::mem::take(&mut self.records));
    }

    pub(crate) fn lose_journal(&mut self) {
        *self = Self::resume(self.seat, self.id + 1, Vec::new());
    }

    pub(crate) fn sync(&mut self) {
        for change in self.voter.take_changes() {
            match change {
                Change::Append(lane, record) => self.records.push((lane, record)),
                Change::Forget(lane) => self.records.retain(|(id, _)| *id != lane),
                Change::Restart(id) => (self.id, self.records) = (id, Vec::new()),
            }
        }
    }
}
