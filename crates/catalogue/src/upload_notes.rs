//! What must be known of an unfinished upload to enter it again in a catalogue that has lost it.
//!
//! The network has no entry for such an upload, so the gateways keep these notes beside its parts.
//! Taking in a note twice, or in any order after its upload's first, gives the same catalogue.

use std::collections::BTreeSet;

use metadata::names::{Bucket, Serial};
use metadata::{Kind, Metadata};
use protocol::Claim;
use serde::{Deserialize, Serialize};

use super::sql::{Db, Row, all, exists};
use super::uploads::{self, Part, Plan, Spooled};
use super::{Catalogue, Result};

const ENTRIES_AT_ONCE: i64 = 256;

/// One fact about an upload.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum UploadNote {
    Begun { tenant: String, bucket: String, key: String, started_ms: i64, plan: Box<Plan> },
    Basis(Serial),
    Part { number: i32, sending: i64, part: Box<Part> },
}

impl Catalogue {
    /// All that is known of an upload.
    pub async fn upload_notes(&self, id: Serial) -> Result<Vec<UploadNote>> {
        let begun = |row: &Row| {
            let key = String::from_utf8_lossy(&row.get::<Vec<u8>>(2)?).into_owned();
            let (tenant, bucket, started_ms) = (row.get(0)?, row.get(1)?, row.get(3)?);
            Ok(UploadNote::Begun { tenant, bucket, key, started_ms, plan: row.decode(4)? })
        };
        let part = |row: &Row| {
            Ok(UploadNote::Part { number: row.get(0)?, sending: row.get(1)?, part: row.decode(2)? })
        };
        let read = move |db: Db| {
            let sql = "SELECT tenant, name, key, started_ms, plan FROM uploads CROSS JOIN buckets
                       WHERE uploads.id = ?1 AND buckets.id = bucket";
            let mut notes = all(db, sql, (id.0,), begun)?;
            let sql = "SELECT basis FROM uploads WHERE id = ?1 AND basis > 0";
            notes.extend(all(db, sql, (id.0,), |row| Ok(UploadNote::Basis(Serial(row.get(0)?))))?);
            let sql = "SELECT number, sending, part FROM parts WHERE upload = ?1";
            notes.extend(all(db, sql, (id.0,), part)?);
            Ok(notes)
        };
        self.db.read(read).await
    }

    /// The uploads whose aborts are recorded, of those that came no earlier than this one.
    pub async fn aborted_since(&self, mut after: Serial) -> Result<BTreeSet<Serial>> {
        let sql = "SELECT renewals.version, claim FROM renewals CROSS JOIN claims
                   WHERE renewals.version > ?1 AND claims.version = renewals.version
                   ORDER BY renewals.version LIMIT ?2";
        let entry = |row: &Row| {
            Ok((Serial(row.get(0)?), Metadata::of(&row.decode::<Claim>(1)?.entry.label)?.kind))
        };
        let mut aborted = BTreeSet::new();
        loop {
            let page = move |db: Db| all(db, sql, (after.0, ENTRIES_AT_ONCE), entry);
            let page: Vec<(Serial, Kind)> = self.db.read(page).await?;
            let Some((last, _)) = page.last() else { return Ok(aborted) };
            after = *last;
            aborted.extend(page.iter().filter_map(|(_, kind)| kind.ended_upload()));
        }
    }

    /// Takes in what it lacks of an upload that was not [aborted](Self::aborted_since).
    pub async fn restore_upload(&self, id: Serial, mut notes: Vec<UploadNote>) -> Result<()> {
        notes.sort_by_key(|note| !matches!(note, UploadNote::Begun { .. }));
        let write = move |db: Db| {
            if exists(db, "SELECT 1 FROM completions WHERE upload = ?1", (id.0,))? {
                return Ok(());
            }
            notes.iter().try_for_each(|note| take_in(db, id, note))
        };
        self.db.write(write).await
    }
}

fn take_in(db: Db, id: Serial, note: &UploadNote) -> Result<()> {
    match note {
        UploadNote::Begun { tenant, bucket, key, started_ms, plan } => {
            let name = Bucket { tenant: tenant.clone(), name: bucket.clone() }.key(key);
            uploads::insert(db, id, &name, *started_ms, plan)
        }
        UploadNote::Basis(version) => uploads::lower_basis(db, id, *version),
        UploadNote::Part { number, sending, part } => {
            let file = Spooled { part: part.id(id, *number), sending: *sending };
            if uploads::held(db, file.part)?.is_none_or(|held| held.modified_ms < part.modified_ms)
            {
                uploads::add_part(db, (**part).clone(), file)?;
            }
            Ok(())
        }
    }
}
