//! Keeping hidden versions hidden. Anyone may renew any sector, so a deleted or overwritten file can
//! outlast the entry that hides it, and a catalogue that was rebuilt then would show it again.
//!
//! So when that entry nears its end and a file that it hides is still on the network, a deletion is
//! saved for another term. That takes a few bytes, where renewing the entry would take whole sectors.

use futures::{StreamExt, stream};
use protocol::calls::question::Locate;
use protocol::{Credits, SectorId, Window};

use super::catch_up::ASK_TIMEOUT;
use super::{Failure, Store};
use crate::catalogue::{Burial, Version};
use crate::metadata::{Kind, Metadata};

/// It is done with one part in this many of a term to spare, for gateways may be down a while.
const SPARE_TERM_PARTS: u32 = 4;
/// Their deletions share segments.
const BURIALS_AT_ONCE: usize = 1024;

impl Store {
    pub(crate) async fn keep_burials(&self) -> Result<(), Failure> {
        while self.leads() {
            let now = self.network.time().await?.window;
            let soon = now.after(self.profile.term_windows / SPARE_TERM_PARTS);
            let due = self.catalogue.burials_ending_by(soon).await?;
            if due.is_empty() {
                break;
            }
            let kept = stream::iter(due).map(|burial| self.keep_burial(burial, soon));
            let kept: Vec<_> = kept.buffer_unordered(BURIALS_AT_ONCE).collect().await;
            kept.into_iter().collect::<Result<(), _>>()?;
        }
        Ok(())
    }

    async fn keep_burial(&self, burial: Burial, soon: Window) -> Result<(), Failure> {
        let newest = self.catalogue.version(&burial.name, Some(burial.newest)).await?;
        let newest = newest.ok_or(Failure::NoSuchKey)?;
        let ends = if self.hides_a_file(&burial).await? {
            match self.end_of(&newest).await? {
                Some(ends) if ends > soon => Some(ends),
                _ => Some(self.bury_again(&burial, newest).await?),
            }
        } else {
            None
        };
        Ok(self.catalogue.extend_burial(burial, ends).await?)
    }

    async fn hides_a_file(&self, burial: &Burial) -> Result<bool, Failure> {
        let mut after = burial.newest;
        loop {
            let older = self.catalogue.versions_before(&burial.name, after).await?;
            for sector in older.iter().filter_map(|(_, sector)| *sector) {
                if self.end_of_sector(sector).await?.is_some() {
                    return Ok(true);
                }
            }
            let Some((last, _)) = older.last() else { return Ok(false) };
            after = *last;
        }
    }

    /// The last window in which a rebuild would find this version, unless that is past.
    async fn end_of(&self, version: &Version) -> Result<Option<Window>, Failure> {
        let mut ends = Vec::new();
        for (sector, _) in version.claim.certificates() {
            ends.push(self.end_of_sector(sector).await?);
        }
        Ok(ends.into_iter().min().flatten())
    }

    async fn end_of_sector(&self, id: SectorId) -> Result<Option<Window>, Failure> {
        Ok(self.network.ask(&Locate(id), ASK_TIMEOUT).await?.map(|sector| sector.ends))
    }

    /// A deletion is saved again as it was. Under a file goes one that hides all but that file.
    async fn bury_again(&self, burial: &Burial, newest: Version) -> Result<Window, Failure> {
        let (version, charge) = match newest.file() {
            Some(_) => (newest.id.just_before(), Credits::ZERO),
            None => (newest.id, newest.metadata.charge),
        };
        let deletion = Metadata { charge, kind: Kind::Deletion, ..newest.metadata };
        self.save_entry(deletion.into_label(burial.name.clone(), version), None).await
    }
}
