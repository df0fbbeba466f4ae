//! What this disk can tell a verifier of a lane's receipts.
//!
//! An empty disk shows no receipt, and nor does an unused lane. The *horizon* tells them apart: it is
//! the first sector that the node had not been listed for when it began this folder of certificates.
//! It lies in that folder, so that both are lost together.

use std::io;
use std::path::PathBuf;

use protocol::calls::lanes::LaneRecord;
use protocol::{MAX_BATCHES_AHEAD, ReplicaId, SectorId};

use super::BatchStore;
use crate::masked::file;

const HORIZON_FILE: &str = "horizon.1";

impl BatchStore {
    /// Sets the horizon beyond the last sector that the ledger now lists, unless there is one.
    pub(crate) fn begin_horizon(&self, last_listed: Option<SectorId>) -> io::Result<()> {
        if self.horizon().is_some() {
            return Ok(());
        }
        let first = last_listed.map_or(SectorId(0), |it| SectorId(it.0.saturating_add(1)));
        file::ensure_folder(&self.certificates)?;
        daemon::write_atomically(&self.horizon_path(), &file::frame(&first))
    }

    /// Given the files that lie beside no batch, leaves those to delete, in the order to do so.
    pub(super) fn spare_horizon_unless_batches_are_lost(&self, orphans: &mut Vec<PathBuf>) {
        orphans.retain(|path| *path != self.horizon_path());
        if !orphans.is_empty() {
            orphans.insert(0, self.horizon_path());
        }
    }

    /// The receipts of this copy's batches from a page on. The verifier checks the signatures.
    pub(crate) fn lane_record(&self, copy: ReplicaId, segment: u32, from_page: u32) -> LaneRecord {
        let mut record = LaneRecord { is_whole: self.has_all_of(copy.sector), ..<_>::default() };
        let held = self.in_segment(copy, segment).into_iter().map(|it| it.key);
        for key in held.filter(|key| key.placed.batch.first_page >= from_page) {
            let Some(certificate) = self.certificate(&key) else {
                let file = daemon::lock(&self.index).files.get(&key).cloned();
                let path = file.map(|it| self.certificate_path(&it.path));
                record.is_whole &= path.is_some_and(|it| matches!(it.try_exists(), Ok(false)));
                continue;
            };
            let commitments = certificate.statement.replicas.map(|it| it.commitment);
            record.batches.push((key.placed.batch, commitments));
            (record.last, record.lock) = (Some(certificate), self.lock_certificate(&key));
        }
        record.batches.truncate(MAX_BATCHES_AHEAD as usize);
        record
    }

    /// Whether every batch that the node ever took in this sector's unclosed lane is in the index.
    pub(crate) fn has_all_of(&self, sector: SectorId) -> bool {
        self.horizon().is_some_and(|first| first <= sector) && !self.has_quarantined()
    }

    fn horizon(&self) -> Option<SectorId> {
        Some(file::read_header(&self.horizon_path()).ok()??.0)
    }

    fn horizon_path(&self) -> PathBuf {
        self.certificates.join(HORIZON_FILE)
    }
}
