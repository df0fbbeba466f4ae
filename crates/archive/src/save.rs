//! Making a file exist: its entry is filed, its batches are awaited, and its receipt is made.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use protocol::{Certified, Claim, Entry, Label, Part, PieceProof, Receipt, Record, Saved, Window};
use tokio::sync::SetOnce;
use tokio::time::Instant;

use super::batch::{BatchProofs, BatchStatus, PieceRef, RecordRef, SavedBatch};
use super::driver::{self, Sender};
use super::{Archive, Draft, SaveError};

/// An entry that would take more of a segment than one part in this many is spilled.
const SPILL_ABOVE_PARTS: usize = 8;

impl Draft {
    /// A saved file's bytes, if its certificates say that they last until `least_end`.
    pub fn of_saved(receipt: &Receipt, least_end: Window) -> Option<Vec<Self>> {
        let mut placed = receipt.claim.placed_pieces();
        let mut draft = |part: &Part| {
            let pieces = placed.by_ref().take(part.pieces.len()).map(|placed| {
                let PieceProof { place, within, grant } = placed.proof.clone();
                let lasts = |it: &&Certified<Saved>| it.statement.ends >= least_end;
                let certificate = Arc::new(receipt.certificate(&place).filter(lasts)?.clone());
                let (pieces, records) = (vec![(within, grant)], Vec::new());
                let status = Arc::new(BatchStatus {
                    packed: SetOnce::from(BatchProofs { hash: placed.batch, pieces, records }),
                    outcome: SetOnce::from(Ok(SavedBatch { place, certificate, stages: None })),
                });
                let (first_chunk, size_bytes) = (placed.piece.first_chunk, placed.piece.size_bytes);
                Some(PieceRef { status, position: 0, first_chunk, size_bytes })
            });
            let pieces = pieces.collect::<Option<_>>()?;
            Some(Self { key: part.key, checksum: part.checksum, pieces, end: None })
        };
        receipt.claim.entry.parts().iter().map(&mut draft).collect()
    }
}

impl Archive {
    /// Saves an entry for these drafts, or for no content, and waits for its receipt: while the
    /// ledger is halted, for as long as that lasts. Once begun, it may save even if it is dropped.
    pub async fn save(
        &self,
        label: Label,
        content: Option<Vec<Draft>>,
    ) -> Result<Receipt, SaveError> {
        let (began, tenant) = (Instant::now(), label.tenant.clone());
        let is_file = content.is_some();
        let mut drafts = content.unwrap_or_default();
        if !is_file {
            // A file has been let in by its writer, and is not turned away after it has been sent.
            self.0.driver.refusal().map_or(Ok(()), Err)?;
            self.0.shared_budget.take(&tenant, 0)?;
        }
        let entry = |parts| Entry { label: label.clone(), content: is_file.then_some(parts) };

        let filed = self.file(&tenant, &mut drafts, |parts| Record::Entry(entry(parts))).await?;
        let (filed, spilled) = match filed {
            Some(filed) => (filed, None),
            None => {
                let whole = entry(self.named(&mut drafts).await?);
                (self.spill(&whole, &mut drafts).await?, Some(whole))
            }
        };
        self.receipt(filed, spilled, &drafts, began).await
    }

    /// Writes an entry as a file is written, adds that to `drafts`, and files a record of it.
    async fn spill(&self, entry: &Entry, drafts: &mut Vec<Draft>) -> Result<RecordRef, SaveError> {
        let (tenant, encoded) = (&entry.label.tenant, codec::encode(entry));
        let mut writer = self.next_writer(tenant, encoded.len() as u64).await;
        writer.write(&encoded).await?;
        let mut spill = [writer.finish()?];
        let filed = self
            .file(tenant, &mut spill, |mut parts| Record::spilled(entry, parts.remove(0)))
            .await?;
        drafts.extend(spill);
        filed.ok_or(SaveError::WrongSize)
    }

    /// Drafts of a saved file's bytes, so that a copy costs only an entry. `None` if those bytes
    /// are not paid for as long as a new file's would be.
    pub async fn reuse(&self, receipt: &Receipt) -> Option<Vec<Draft>> {
        let network = &self.0.network;
        let term_windows = network.genesis().profile.term_windows;
        let now = network.time().await.ok()?;
        let drafts = Draft::of_saved(receipt, now.window.after(term_windows))?;
        // A certificate may show a renewal that a restore under b1aef5fb undid.
        let is_upheld = async |certificate: &Certified<Saved>| {
            let Saved { sector, ends, .. } = certificate.statement;
            self.0.reader.locate(sector).await.is_ok_and(|it| it.ends >= ends)
        };
        let upheld = join_all(Vec::from_iter(receipt.certificates.iter().map(is_upheld))).await;
        (!upheld.contains(&false)).then_some(drafts)
    }

    /// Puts the record for some drafts in a batch, or returns `None` if it is too large for one.
    ///
    /// The record names every piece's batch by its hash, so it waits for those to be packed. The
    /// exception is a short last piece, whose batch it is likely to share.
    async fn file(
        &self,
        tenant: &str,
        drafts: &mut [Draft],
        describe: impl Fn(Vec<Part>) -> Record,
    ) -> Result<Option<RecordRef>, SaveError> {
        let end = drafts.last_mut().and_then(|last| last.end.take_if(|end| end.is_short));
        let record = describe(self.named(drafts).await?);
        let placement = end.as_ref().map(|end| end.placement.clone());
        if let Some(last) = drafts.last_mut() {
            last.end = end;
        }
        let size_bytes = driver::most_bytes(&record);
        if size_bytes > self.segment_bytes() / SPILL_ABOVE_PARTS {
            return Ok(None);
        }
        let memory = self.0.shared_budget.wait(tenant, size_bytes).await;
        let sender = Sender { tenant, is_bulk: false };
        let filed = self.0.driver.file(sender, record, placement, memory).await?;
        if let Some(last) = drafts.last_mut() {
            last.await_end().await?;
        }
        Ok(Some(filed))
    }

    /// The drafts as parts, with every batch named by its hash.
    async fn named(&self, drafts: &mut [Draft]) -> Result<Vec<Part>, SaveError> {
        for draft in drafts.iter_mut() {
            draft.await_end().await?;
            for piece in draft.pieces.iter() {
                piece.status.hash().await?;
            }
        }
        Ok(drafts.iter().map(Draft::part).collect())
    }

    async fn receipt(
        &self,
        filed: RecordRef,
        spilled: Option<Entry>,
        drafts: &[Draft],
        began: Instant,
    ) -> Result<Receipt, SaveError> {
        let (packed, saved) = filed.status.saved().await?;
        let record =
            packed.records[filed.position].clone().placed(packed.hash, saved.place.clone());
        let (mut batches, mut pieces) = (vec![saved], Vec::new());
        for piece in drafts.iter().flat_map(|draft| draft.pieces.iter()) {
            let (packed, saved) = piece.status.saved().await?;
            let (within, grant) = packed.pieces[piece.position].clone();
            pieces.push(PieceProof { place: saved.place.clone(), within, grant });
            batches.push(saved);
        }
        self.0.metrics.receipt(began, batches.iter().filter_map(|saved| saved.stages));

        let by_name: BTreeMap<_, _> =
            batches.iter().map(|b| (b.place.certificate(), &*b.certificate)).collect();
        let (entry, spill) = match filed.record {
            Record::Entry(entry) => (entry, None),
            Record::Spilled(part, _) => (spilled.expect("a spill is of an entry"), Some(part)),
        };
        let certificates = by_name.into_values().cloned().collect();
        Ok(Receipt { claim: Claim { entry, spill, record, pieces }, certificates })
    }
}
