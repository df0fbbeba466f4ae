//! Matching segments that are due with sectors that are free.

use std::sync::Arc;

use protocol::{Certified, Place, Saved};
use tokio::time::{Instant, sleep, sleep_until};

use super::append::Ending;
use super::journey::{Journey, Stamps};
use super::pace::Pace;
use super::packer::Packer;
use super::pool::OpenSector;
use super::segment::{Berth, Segment};
use super::{Archive, SaveError};

/// If a third of all nodes were bad, one segment in 300 would meet one of them this often in a row.
const MAX_ATTEMPTS: u32 = 16;

impl Archive {
    /// Sends one queue's segments, for ever.
    pub(super) async fn dispatch(self, pace: Pace) {
        loop {
            self.until_due(pace).await;
            let found = tokio::select! {
                biased;
                found = self.find_sector(pace) => found,
                () = self.ticks_pass(self.0.network.genesis().profile.append_ticks) => Err(SaveError::Refused),
            };
            let most = found.as_ref().map_or(usize::MAX, |(_, most)| *most);
            // Nodes then have other bulk, whose lanes even a single segment can share.
            let in_lanes = pace == Pace::Bulk && self.0.packer.read(Packer::is_flowing);
            let batch = self.0.packer.change(|packer| {
                let batch = packer.take(pace, most, Instant::now());
                self.0.metrics.padding_bytes.inc_by(std::mem::take(&mut packer.padding_bytes));
                batch
            });
            match found {
                Ok((sector, _)) if batch.is_empty() => self.0.pool.change(|pool| pool.put(sector)),
                Ok((sector, _)) => {
                    drop(tokio::spawn(self.clone().send(pace, in_lanes, sector, batch)))
                }
                Err(error) => self.refuse(pace, batch, error),
            }
        }
    }

    async fn until_due(&self, pace: Pace) {
        loop {
            let changed = self.0.packer.changed.notified();
            match self.0.packer.read(|packer| packer.due(pace)) {
                Some(due) if due <= Instant::now() => return,
                Some(due) => tokio::select! { () = sleep_until(due) => {}, () = changed => {} },
                None => changed.await,
            }
        }
    }

    async fn find_sector(&self, pace: Pace) -> Result<(OpenSector, usize), SaveError> {
        let found = self.0.pool.when(|pool| match pool.obstacle() {
            Some(error) => Some(Err(error)),
            None => pool.pick(pace, self.0.packer.read(|packer| packer.wanted(pace))).map(Ok),
        });
        found.await
    }

    /// It goes by the ledger's time, so it never comes while the ledger is halted.
    pub(super) async fn ticks_pass(&self, ticks: u32) {
        let (profile, mut expires) = (&self.0.network.genesis().profile, None);
        loop {
            sleep(profile.slot()).await;
            let Ok(time) = self.0.network.time().await else { continue };
            if time.tick > *expires.get_or_insert(time.tick.after(ticks)) {
                return;
            }
        }
    }

    /// One attempt. The next begins only when this one can no longer be saved.
    async fn send(
        self,
        pace: Pace,
        in_lanes: bool,
        mut sector: OpenSector,
        mut batch: Vec<Segment>,
    ) {
        let (first, sent) = (sector.roots.len(), Instant::now());
        let mut segments = Vec::new();
        for segment in &mut batch {
            segment.first_sent.get_or_insert(sent);
            segments.push(segment.bytes.wait().await.clone());
            sector.roots.push(segment.fate.packed.wait().await.root);
        }
        let failed_attempts = batch.iter().map(|one| one.failed_attempts).max().unwrap_or(0);
        let patience = (failed_attempts + 1) * if pace == Pace::Bulk { 3 } else { 1 };

        match self.append(&sector, segments, in_lanes, patience).await {
            Ending::Saved { certificate, stamps, still_open } => {
                self.0.metrics.saved(pace, batch.len());
                self.0.packer.change(|packer| packer.saved(pace, batch.len(), sent.elapsed()));
                self.0.pool.change(|pool| pool.grudges.forgive(&sector.nodes));
                settle_saved(batch, &sector, certificate, stamps);
                self.0.pool.change(|pool| match still_open {
                    true => pool.put(sector),
                    false => pool.forget(sector.id),
                });
            }
            Ending::Unaffordable => {
                sector.roots.truncate(first);
                self.0.pool.change(|pool| pool.put(sector));
                self.refuse(pace, batch, SaveError::TooLittleCredit);
            }
            Ending::Refused => {
                self.0.pool.change(|pool| pool.forget(sector.id));
                batch.iter_mut().for_each(|segment| segment.failed_attempts += 1);
                let (again, spent): (Vec<_>, _) =
                    batch.into_iter().partition(|one| one.failed_attempts < MAX_ATTEMPTS);
                self.0.metrics.moved_segments.inc_by(again.len() as u64);
                self.0.packer.change(|packer| packer.landed(pace, again.len(), again));
                self.refuse(pace, spent, SaveError::Refused);
            }
        }
    }

    /// Only for segments that are in no append which might yet be saved.
    fn refuse(&self, pace: Pace, batch: Vec<Segment>, error: SaveError) {
        if !batch.is_empty() {
            tracing::warn!(segments = batch.len(), %error, "giving up on segments");
        }
        self.0.metrics.refused_segments.inc_by(batch.len() as u64);
        self.0.packer.change(|packer| packer.landed(pace, batch.len(), Vec::new()));
        batch.into_iter().for_each(|segment| segment.settle(Err(error)));
    }
}

fn settle_saved(
    batch: Vec<Segment>,
    sector: &OpenSector,
    certificate: Arc<Certified<Saved>>,
    stamps: Stamps,
) {
    let segments = sector.roots.len() as u32;
    for (index, segment) in (segments - batch.len() as u32..).zip(batch) {
        let place = Place::in_segments(sector.id, &sector.roots, index, None);
        let place = place.expect("the segment is in the sector");
        let first_sent = segment.first_sent.unwrap_or(stamps.sent);
        let journey = Some(Journey([
            ("packing", segment.closed),
            ("sector", first_sent),
            ("moving", stamps.sent),
            ("sealing", stamps.committed),
            ("admission", stamps.admitted),
            ("certificate", stamps.certified),
        ]));
        segment.settle(Ok(Berth { place, certificate: certificate.clone(), journey }));
    }
}
