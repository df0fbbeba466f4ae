//! The schema, and the migration from those of earlier releases.
//!
//! Opening a catalogue never migrates it. A gateway that will write asks for that once the ledger
//! has been migrated, so an upgrade that is abandoned before then leaves the catalogue as it was. The
//! migration adds only columns that no request needs, so a read-only gateway serves any schema.

use protocol::Tick;

use super::serials::TICKS_PER_RESTORE;
use super::sql::{Db, exists};
use super::{Catalogue, CatalogueError, Result, cross_check};

pub(crate) const SCHEMA: &str = include_str!("schema.sql");
pub(crate) const VERSION: i64 = 27;
pub(crate) const RELEASE_0_1: i64 = 24;
pub(crate) const RELEASE_0_2: i64 = 25;
pub(crate) const RELEASE_0_2_1: i64 = 26;
const FROM_0_1: &str = include_str!("from_0_1.sql");
const FROM_0_2: &str = include_str!("from_0_2.sql");
const FROM_0_2_1: &str = include_str!("from_0_2_1.sql");

const HOW_TO_REBUILD: &str = "stop its gateways, and move catalogue.sqlite* away or give \
                              PostgreSQL an empty database. It is then rebuilt from the network";
/// Whether b1aef5fb had yet to make good the first `?1` restores of the ledger. While it searched
/// the nodes, it had a gap with the last id before a multiple of `?2`.
const RESTORE_IS_UNFINISHED: &str = "
    SELECT 1 FROM head
    WHERE history < ?1 OR bookmark_history < ?1 OR unchecked_from > 0
        OR EXISTS (SELECT 1 FROM lost_entries) OR EXISTS (SELECT 1 FROM undone_entries)
        OR EXISTS (SELECT 1 FROM gaps WHERE (sector + 1) % ?2 = 0)";
/// What no rebuild could find again: the owner, its lease, and the unfinished uploads.
const KEPT_BY_A_REBUILD: [&str; 4] = ["head", "buckets", "uploads", "parts"];
const RESET_FOR_A_REBUILD: &str = "
    UPDATE head SET billed_through = 0;
    DELETE FROM buckets WHERE id NOT IN (SELECT bucket FROM uploads);
    UPDATE buckets SET version = 0, deleted = 0, ends = 0;
    UPDATE uploads SET size_bytes = total_bytes";

impl Catalogue {
    /// Whether [`Catalogue::migrate`] must come before any write.
    pub async fn needs_migration(&self) -> Result<bool> {
        Ok(self.db.read(|db| db.schema_version()).await? != VERSION)
    }

    /// Migrates an earlier release's catalogue in one transaction, given the ledger's time.
    pub async fn migrate(&self, now: Tick) -> Result<()> {
        // Release 0.2.1 made this check of every catalogue that it took over.
        let is_unchecked = self.db.read(|db| db.schema_version()).await? < RELEASE_0_2_1;
        let is_damaged = is_unchecked && self.db.read(cross_check::finds_damage).await?;
        self.db.write(move |db| migrate(db, now, is_damaged)).await
    }
}

fn migrate(db: Db, now: Tick, is_damaged: bool) -> Result<()> {
    let (version, mut must_rebuild) = (db.schema_version()?, is_damaged);
    match version {
        RELEASE_0_1 => {
            check_restores(db, now)?;
            // Such a build could have left it torn, or ignorant of a file's second copy, with no trace.
            must_rebuild |= db.predates_b1aef5fb()?;
            db.change_schema(&[FROM_0_1, FROM_0_2, FROM_0_2_1].concat(), VERSION)?;
        }
        RELEASE_0_2 => db.change_schema(&[FROM_0_2, FROM_0_2_1].concat(), VERSION)?,
        RELEASE_0_2_1 => db.change_schema(FROM_0_2_1, VERSION)?,
        _ => return Ok(()),
    }
    if must_rebuild {
        tracing::warn!(
            is_damaged,
            "this catalogue is damaged, or is from before release 0.1, so it is rebuilt once"
        );
        let derived = tables(SCHEMA).map(|(table, _)| table);
        db.empty(&Vec::from_iter(derived.filter(|table| !KEPT_BY_A_REBUILD.contains(table))))?;
        db.batch(RESET_FOR_A_REBUILD)?;
    }
    if version == RELEASE_0_1 { super::versions::fill_checksum_column(db) } else { Ok(()) }
}

fn check_restores(db: Db, now: Tick) -> Result<()> {
    if exists(db, RESTORE_IS_UNFINISHED, (now.0 / TICKS_PER_RESTORE, TICKS_PER_RESTORE))? {
        return Err(CatalogueError::Refused(format!(
            "it has not finished saving again what a restore of the ledger under release 0.1 had \
             lost. Run release 0.1 on it until its job `restore` has nothing left to do, or put \
             back a copy from after that. To go on with only what the ledger has, {HOW_TO_REBUILD}"
        )));
    }
    Ok(())
}

/// Those [`tables`] of today's schema that a catalogue of this version has.
pub(crate) fn tables_of(version: i64) -> impl Iterator<Item = (&'static str, &'static str)> {
    tables(SCHEMA)
        .filter(move |table| version > RELEASE_0_1 || tables(FROM_0_1).all(|new| new != *table))
}

/// Fails unless this release can open a schema of this version.
pub(crate) fn check_version(version: i64) -> Result<()> {
    match version {
        ..RELEASE_0_1 => Err(too_old()),
        RELEASE_0_1..=VERSION => Ok(()),
        _ => Err(CatalogueError::Refused(format!(
            "a later release wrote it. Run that release, or else {HOW_TO_REBUILD}"
        ))),
    }
}

/// For a catalogue with an older schema, or whose rows were never counted.
pub(crate) fn too_old() -> CatalogueError {
    CatalogueError::Refused(format!(
        "it is from a build before release 0.1, and nothing shows that it is whole. To replace \
         it, {HOW_TO_REBUILD}"
    ))
}

/// Each table that a schema makes, and its first column, with which its key begins. It leaves out
/// `tally`, which is not part of the catalogue's contents.
pub(crate) fn tables(schema: &str) -> impl Iterator<Item = (&str, &str)> {
    let names = schema.split("CREATE TABLE ").skip(1).filter_map(|it| {
        let (table, columns) = it.split_once(" (")?;
        Some((table, columns.split_whitespace().next()?))
    });
    names.filter(|(table, _)| *table != "tally")
}
