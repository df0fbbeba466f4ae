//! Keeping a copy of the usage file on the network, since each charge's own entry ends with its term.

use std::sync::Arc;

use metadata::names::Name;
use metadata::{File, Kind, Metadata, now_ms};
use protocol::Credits;

use super::Retention;
use crate::failure::Failure;

impl Retention {
    /// Saves a new copy before the last can end. Every charge that the last lacks outlasts it. A
    /// doubt has no entry, so a new one needs a new copy at once.
    pub(crate) async fn refresh_usage(self: &Arc<Self>) -> Result<(), Failure> {
        let last = self.catalogue.saved_statement().await?.map(|it| it.window).unwrap_or_default();
        let has_unsaved_doubts = self.recovery.has_unsaved_doubts().await?;
        if !has_unsaved_doubts
            && last.after(self.profile.term_windows) > self.resave_horizon().await?
        {
            return Ok(());
        }
        let name = Name::of_usage(self.network.time().await?.window);
        self.accounts.save_usage().await?;
        let statement = self.catalogue.with_doubts(self.statements.read().await?).await?;
        if !(has_unsaved_doubts || statement.has_charges()) || !self.leadership.is_leader() {
            return Ok(());
        }
        let json = serde_json::to_vec(&statement).map_err(|it| Failure::Gateway(it.to_string()))?;
        let size_bytes = json.len() as u64;
        let mut writer = self.archive.bulk_writer(&name.bucket.tenant, size_bytes);
        writer.write(&json).await?;
        let kind = Kind::File(File { size_bytes, ..File::default() });
        let entry = Metadata { modified_ms: now_ms(), charge: Credits::ZERO, kind, rent: None };
        let label = entry.into_label(name, self.catalogue.serial_above_earlier_writes().await?);
        self.writes.save_entry(label, Some(vec![writer.finish()?])).await.map(drop)
    }
}
