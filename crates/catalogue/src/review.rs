//! One pass over every version, for those that 5031f425 left with no job to renew them.
//!
//! No index leads to them, so the pass goes a page at a time while the gateways serve. How far it has
//! come is kept as a negative row of `undone_files`, so each catalogue is reviewed once, and so is
//! a backup from before that.

use metadata::names::{Name, Serial};
use protocol::{Claim, Window};

use super::classes::{self, Class};
use super::sql::{Db, Row, all, all_rows, first, run};
use super::{Catalogue, Result};

const VERSIONS_AT_ONCE: i64 = 256;
const STANDING: &str = "
    SELECT column1,
        (SELECT -age FROM objects WHERE key = column4
            AND bucket = (SELECT id FROM buckets WHERE tenant = column2 AND name = column3)),
        (SELECT set_aside FROM locks WHERE file = column1),
        (SELECT bucket FROM dues WHERE version = column1),
        (SELECT lapsed FROM dues WHERE version = column1)
    FROM (VALUES {rows}) AS wanted";

/// What the review of one page has found.
pub struct Reviewed {
    /// The page's last version, which is the greatest possible once there are no more.
    pub through: Serial,
    /// The versions that no job would have renewed until now.
    pub healed: Vec<Serial>,
}

impl Catalogue {
    /// The version after which the review goes on.
    pub async fn reviewed_through(&self) -> Result<Serial> {
        let sql = "SELECT -version FROM undone_files WHERE version < 0";
        let found = self.db.read(|db| first(db, sql, (), |row| row.get(0))).await?;
        Ok(Serial(found.unwrap_or(0)))
    }

    pub async fn mark_reviewed(&self, through: Serial) -> Result<()> {
        let write = move |db: Db| {
            run(db, "DELETE FROM undone_files WHERE version < 0", ())?;
            run(db, "INSERT INTO undone_files VALUES (?1)", (-through.0,))
        };
        self.db.write(write).await
    }

    /// Gives the next few versions their classes, if they lack them. `None` if the review is over.
    /// See [`Catalogue::doubt_files_paid_before`] for `doubted_before`.
    pub async fn review(&self, after: Serial, doubted_before: Window) -> Result<Option<Reviewed>> {
        if after == Serial(i64::MAX) {
            return Ok(None);
        }
        let page = self.db.read(move |db| look_at_page(db, after)).await?;
        let (strays, schedule) = (page.healed.clone(), self.schedule.get().copied());
        if !strays.is_empty() {
            let heal = move |db: Db| {
                strays.iter().try_for_each(|&it| classes::derive(db, it, doubted_before, schedule))
            };
            self.db.write(heal).await?;
        }
        Ok(Some(page))
    }
}

fn look_at_page(db: Db, after: Serial) -> Result<Reviewed> {
    let sql = "SELECT version, claim FROM claims WHERE version > ?1 ORDER BY version LIMIT ?2";
    // A claim that has rotted fails its own file's reads, and must not stop the review.
    let decode = |row: &Row| Ok((Serial(row.get(0)?), row.decode::<Claim>(1).ok()));
    let claims = all(db, sql, (after.0, VERSIONS_AT_ONCE), decode)?;
    let through = claims.last().map_or(Serial(i64::MAX), |(version, _)| *version);
    let names =
        claims.iter().filter_map(|(id, it)| Some((id.0, Name::of(&it.as_ref()?.entry.label))));
    let names = Vec::from_iter(names);
    let rows =
        names.iter().map(|(id, it)| (*id, &it.bucket.tenant, &it.bucket.name, it.key.as_bytes()));
    let mut page = Reviewed { through, healed: Vec::new() };
    all_rows(db, STANDING, rows, |row| {
        let version = Serial(row.get(0)?);
        let is_listed = row.get::<Option<i64>>(1)? == Some(version.0);
        let is_locked = row.get::<Option<i64>>(2)? > Some(0);
        let columns = row.get::<Option<i64>>(3)?.zip(row.get(4)?);
        let class = columns.and_then(|(bucket, has_lapsed)| Class::of_row(bucket, has_lapsed));
        page.healed.extend(((is_listed || is_locked) && class.is_none()).then_some(version));
        Ok(())
    })?;
    Ok(page)
}
