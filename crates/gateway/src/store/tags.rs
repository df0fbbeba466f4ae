//! Changing a saved file's tags. The new tags are a small entry of their own on the network. A file
//! may be renewed for ever, so that entry is saved again before it ends, as a deletion is.

use std::sync::Arc;

use futures::{StreamExt, stream};
use protocol::Window;

use super::{Basis, Failure, Flight, Store, Write};
use crate::metadata::{Kind, Tags};
use crate::names::{Name, Serial};
use crate::tenants::Authority;

/// Their entries share batches.
const SAVES_AT_ONCE: usize = 1024;

impl Store {
    /// Starts to replace the tags of a version, unless it has these already. So a retry is free.
    pub(crate) async fn set_tags(
        self: &Arc<Self>,
        name: Name,
        file: Serial,
        basis: Option<Basis>,
        tags: Tags,
        authority: &Authority,
    ) -> Result<Option<Flight>, Failure> {
        // Other tags could still come from a write in flight, or from a sector that is unread.
        if self.catalogue.incomplete().is_none()
            && !self.catalogue.is_being_retagged(&name, file).await?
        {
            let version = self.version(&name, Some(file)).await?.ok_or(Failure::NoSuchKey)?;
            if version.file().is_some_and(|file| file.tags == tags) {
                // A copy in flight may carry earlier tags into the next version.
                return match basis {
                    Some(it) if !self.catalogue.still_holds(&name, it.clone()).await? => {
                        Err(Failure::Contended)
                    }
                    _ => Ok(None),
                };
            }
        }
        let write = Write { basis, ..Write::bare(name, Kind::Tags { file, tags }) };
        self.write(write, authority).await.map(Some)
    }

    pub(crate) async fn keep_tags(&self) -> Result<(), Failure> {
        while self.leads() {
            let soon = self.resave_horizon().await?;
            let due = self.catalogue.tag_entries_ending_by(soon).await?;
            if due.is_empty() {
                break;
            }
            let kept = stream::iter(due).map(|entry| self.keep_tag_entry(entry, soon));
            let kept: Vec<_> = kept.buffer_unordered(SAVES_AT_ONCE).collect().await;
            kept.into_iter().collect::<Result<(), _>>()?;
        }
        Ok(())
    }

    /// The entry keeps its serial, so it is charged for once and cannot outrank a later one.
    pub(super) async fn keep_tag_entry(&self, entry: Serial, soon: Window) -> Result<(), Failure> {
        if let Some(label) = self.catalogue.review_tag_entry(entry, soon.after(1)).await? {
            let ends = self.save_entry(label, None).await?;
            self.catalogue.extend_tag_entry(entry, ends).await?;
        }
        Ok(())
    }
}
