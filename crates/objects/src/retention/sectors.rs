//! Having the ledger keep files' sectors. Every job that keeps a file does so through here, and a file
//! or a sector that cannot be kept stops no other.

use std::collections::BTreeMap;

use archive::Soundness;
use catalogue::{Due, Term};
use futures::{StreamExt, TryStreamExt, stream};
use metadata::names::Serial;
use protocol::{Credits, SectorId, Window};

use super::Retention;
use crate::expiry::{Ends, SECTORS_AT_ONCE, first_end};
use crate::failure::Failure;

const FILES_AT_ONCE: usize = 256;

/// A file, and the window until which its sectors are to be kept.
pub(super) type Goal = (Due, Window);

/// What came of keeping some files. Those that have ended are in neither field.
#[derive(Default)]
pub(super) struct Kept {
    /// A lost file is kept in case a holder returns, and its price here is zero.
    pub(super) files: Vec<Goal>,
    /// These are to be tried again.
    pub(super) failures: BTreeMap<Serial, Failure>,
}

impl Kept {
    /// Fails if any file did.
    pub(super) fn outcome(self) -> Result<(), Failure> {
        self.failures.into_values().next().map_or(Ok(()), Err)
    }
}

impl Retention {
    /// Keeps each file for as long as one more renewal pays for.
    pub(super) async fn keep_for_a_renewal(
        &self,
        files: Vec<Due>,
        now: Window,
    ) -> Result<Kept, Failure> {
        let goals = files.into_iter().map(|file| (file, self.schedule.renewed(file.paid, now)));
        self.keep_files(goals.collect()).await
    }

    /// Has the ledger keep every sector of each file until the file's window. Those that have ended
    /// leave the catalogue. It fails as a whole only if the ledger or the catalogue does.
    pub(super) async fn keep_files(&self, goals: Vec<Goal>) -> Result<Kept, Failure> {
        let now = self.network.time().await?.window;
        let known = &Ends::default();
        let survey = |(mut file, until): Goal| async move {
            let sectors = async {
                // A lost place is worth keeping only for a file that has no other.
                let mut least = Soundness::Failing;
                if self.expiry.is_lost(file.version, known).await? {
                    (file.price, least) = (Credits::ZERO, Soundness::Lost);
                }
                self.sectors_to_keep(file.version, least, now, known).await
            };
            let sectors = Box::pin(sectors).await;
            ((file, until), sectors)
        };
        let surveyed: Vec<_> =
            stream::iter(goals).map(survey).buffered(SECTORS_AT_ONCE).collect().await;

        let (mut kept, mut lasting, mut short) = (Kept::default(), Vec::new(), BTreeMap::new());
        for ((file, until), sectors) in surveyed {
            match sectors {
                Ok(sectors) => lasting.extend(sectors.map(|sectors| (file, until, sectors))),
                Err(failure) => _ = kept.failures.insert(file.version, failure),
            }
        }
        for &(_, until, ref sectors) in &lasting {
            for (&sector, _) in sectors.iter().filter(|(_, ends)| **ends < until) {
                let latest = short.entry(sector).or_insert(until);
                *latest = until.max(*latest);
            }
        }

        for &sector in short.keys() {
            self.warn_if_silent(sector, known).await;
        }
        let renew =
            |(id, ends)| async move { Some((id, self.renew_sector(id, ends).await.err()?)) };
        let refused: Vec<_> =
            stream::iter(short).map(renew).buffer_unordered(SECTORS_AT_ONCE).collect().await;
        let (refused, mut terms) = (BTreeMap::from_iter(refused.into_iter().flatten()), Vec::new());
        for (file, until, sectors) in lasting {
            match sectors.iter().find_map(|(id, ends)| refused.get(id).filter(|_| *ends < until)) {
                Some(failure) => _ = kept.failures.insert(file.version, failure.clone()),
                None => {
                    terms
                        .push(Term { version: file.version, ends: first_end(&sectors).max(until) });
                    kept.files.push((file, until));
                }
            }
        }
        let notes = stream::iter(terms).map(|term| self.catalogue.extend_term(term));
        notes.buffer_unordered(FILES_AT_ONCE).try_collect::<()>().await?;
        Ok(kept)
    }

    /// The last window of each sector that a receipt for a version may name, or `None` if it has ended.
    async fn sectors_to_keep(
        &self,
        version: Serial,
        least: Soundness,
        now: Window,
        known: &Ends,
    ) -> Result<Option<BTreeMap<SectorId, Window>>, Failure> {
        let mut own = self.expiry.sector_ends(version, known).await?;
        if own.is_none() {
            if !self.expiry.end_term(version).await? {
                return Err(Failure::Network(format!(
                    "version {version} was not renewed: one of its sectors has ended, and the nodes \
                 that may have another copy cannot be read; try again later"
                )));
            }
            // It may have moved to another copy.
            own = self.expiry.sector_ends(version, known).await?;
        }
        let Some(mut sectors) = own else { return Ok(None) };
        let others = self.expiry.ends_of_other_places(version, least, known).await?;
        sectors.extend(others.into_iter().filter(|(_, ends)| *ends >= now));
        Ok(Some(sectors))
    }

    /// Nothing tells dead nodes from those that are away, so their sector is kept until they are evicted.
    async fn warn_if_silent(&self, id: SectorId, known: &Ends) {
        if let Ok(Some(sector)) = self.expiry.locate(id, known).await
            && !sector.holders().any(|holder| holder.passing)
        {
            self.renewals.silent.inc();
            let nodes =
                Vec::from_iter(sector.holders().map(|it| it.node.key.to_string())).join(" ");
            tracing::warn!(
                sector = %id, nodes,
                "renewing a sector in which no replica passes. It would keep a rebuild closed, so \
                 start its nodes, or evict those that are gone for good"
            );
        }
    }

    pub(super) async fn renew_sector(&self, sector: SectorId, ends: Window) -> Result<(), Failure> {
        let failed = |error| Failure::Gateway(format!("cannot renew sector {sector}: {error}"));
        self.renewals.paid.inc_by(self.network.renew(sector, ends).await.map_err(failed)?.0);
        Ok(())
    }
}
