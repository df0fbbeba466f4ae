//! Changing a saved file's tags. The new tags are a small entry of their own on the network.

use std::sync::Arc;

use catalogue::Basis;
use metadata::names::{Name, Serial};
use metadata::{Kind, Tags};
use tenants::Authority;

use super::in_flight::PendingWrite;
use super::{Write, Writes};
use crate::failure::Failure;

impl Writes {
    /// Starts to replace the tags of a version, unless it has these already. So a retry is free.
    pub async fn set_tags(
        self: &Arc<Self>,
        name: Name,
        file: Serial,
        basis: Option<Basis>,
        tags: Tags,
        authority: &Authority,
    ) -> Result<Option<PendingWrite>, Failure> {
        // Other tags could still come from a write in flight.
        if !self.catalogue.is_being_retagged(&name, file).await? {
            let version = self.reads.version(&name, Some(file)).await?.ok_or(Failure::NoSuchKey)?;
            if version.file().is_some_and(|file| file.tags == tags)
                && !self.reads.doubts_tags(&version)
            {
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
}
