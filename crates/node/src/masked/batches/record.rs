//! What this disk can tell a verifier of a lane's receipts.
//!
//! An empty disk shows no receipt, and nor does an unused lane. The *horizon* tells them apart: it is
//! the first sector that the node had not been listed for when it began this folder of certificates.
//! It lies in that folder, so that both are lost together.

use std::collections::HashMap;
use std::io;
use std::path::PathBuf;

use protocol::calls::lanes::LaneRecord;
use protocol::{ReplicaId, SectorId};

use super::{BatchKey, BatchStore, LockRecord};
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

    /// The evidence for this copy's batches from a page on. The verifier checks the signatures.
    pub(crate) fn lane_record(&self, copy: ReplicaId, segment: u32, from_page: u32) -> LaneRecord {
        let mut keys = Vec::from_iter(self.in_segment(copy, segment).into_iter().map(|it| it.key));
        keys.retain(|key| key.placed.batch.first_page >= from_page);
        let mut is_whole = self.has_all_of(copy.sector);
        let (mut commitments, mut last, mut recorded) = (HashMap::new(), None, 0);
        for (count, key) in (1..).zip(&keys) {
            is_whole &= !self.has_illegible_evidence(key);
            if let Some(LockRecord { batches, .. }) = self.lock_record(key) {
                commitments.extend(batches.iter().map(|(it, all)| (it.statement.batch, *all)));
                recorded = count;
            }
            if let Some(certificate) = self.certificate(key) {
                let all = certificate.statement.replicas.map(|it| it.commitment);
                commitments.insert(key.placed.batch, all);
                last = Some(certificate);
            }
        }
        let known = |key: &BatchKey| Some((key.placed.batch, *commitments.get(&key.placed.batch)?));
        let mut batches = Vec::from_iter(keys.iter().map_while(known));
        let lock_of = |at: usize| Some((at + 1, self.lock_certificate(&keys[at])?));
        let (locked, lock) = (0..batches.len()).rev().find_map(lock_of).unzip();
        batches.truncate(locked.unwrap_or_default());
        // A record beyond a gap was written after one that is now lost.
        LaneRecord { is_whole: is_whole && recorded <= batches.len(), last, lock, batches }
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
