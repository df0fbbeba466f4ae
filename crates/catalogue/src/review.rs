//! One pass over every version, for those that 5031f425 left with no job to renew them, or renewed in
//! only some of their places.
//!
//! No index leads to them, so the pass goes a page at a time while the gateways serve. How far it has
//! come is kept in the catalogue, so each is reviewed once, and so is a backup from before that.

use std::collections::BTreeMap;

use metadata::names::{Name, Serial};
use metadata::now_ms;
use protocol::{Claim, Window};

use super::classes::{self, Class};
use super::sql::{Db, Row, all, all_rows, first, run};
use super::{Catalogue, Result, Term, duplicates, versions};

const VERSIONS_AT_ONCE: i64 = 256;
const STANDING: &str = "
    SELECT column1,
        (SELECT -age FROM objects WHERE key = column4
            AND bucket = (SELECT id FROM buckets WHERE tenant = column2 AND name = column3)),
        (SELECT set_aside FROM locks WHERE file = column1),
        (SELECT bucket FROM dues WHERE version = column1),
        (SELECT lapsed FROM dues WHERE version = column1),
        (SELECT until_ms FROM locks WHERE file = column1)
    FROM (VALUES {rows}) AS wanted";

/// What the review of one page has found.
pub struct Reviewed {
    /// The page's last version, which is the greatest possible once there are no more.
    pub through: Serial,
    /// The versions that no job would have renewed until now.
    pub healed: Vec<Serial>,
    /// The listed or locked versions that have other places than those which they rest on.
    pub spread: Vec<Term>,
}

impl Catalogue {
    /// The version after which the review goes on.
    pub async fn reviewed_through(&self) -> Result<Serial> {
        let sql = "SELECT reviewed_through FROM head";
        let found = self.db.read(|db| first(db, sql, (), |row| row.get(0))).await?;
        Ok(Serial(found.unwrap_or(0)))
    }

    pub async fn mark_reviewed(&self, through: Serial) -> Result<()> {
        let sql = "UPDATE head SET reviewed_through = ?1";
        self.db.write(move |db| run(db, sql, (through.0,))).await
    }

    /// Gives the next few versions their classes, if they lack them. `None` if the review is over.
    /// See [`Catalogue::doubt_files_paid_before`] for `doubted_before`.
    pub async fn review(&self, after: Serial, doubted_before: Window) -> Result<Option<Reviewed>> {
        if after == Serial(i64::MAX) {
            return Ok(None);
        }
        if after == Serial(0) {
            self.give_renewals_their_buckets().await?;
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
    let named = |(id, claim): (Serial, Option<Claim>)| {
        Some((id, (Name::of(&claim.as_ref()?.entry.label), claim?)))
    };
    let mut claims = BTreeMap::from_iter(claims.into_iter().filter_map(named));
    // The gateway's own files are not renewed.
    claims.retain(|_, (name, _)| !name.bucket.tenant.is_empty());
    let rows = claims
        .iter()
        .map(|(id, (it, _))| (id.0, &it.bucket.tenant, &it.bucket.name, it.key.as_bytes()));
    let mut page = Reviewed { through, healed: Vec::new(), spread: Vec::new() };
    all_rows(db, STANDING, rows, |row| {
        let version = Serial(row.get(0)?);
        let is_listed = row.get::<Option<i64>>(1)? == Some(version.0);
        let is_locked = row.get::<Option<i64>>(2)? > Some(0);
        let columns = row.get::<Option<i64>>(3)?.zip(row.get(4)?);
        let class = columns.and_then(|(bucket, has_lapsed)| Class::of_row(bucket, has_lapsed));
        page.healed.extend(((is_listed || is_locked) && class.is_none()).then_some(version));
        if let Some((name, claim)) = claims.get(&version)
            && (is_listed || is_locked || row.get::<Option<i64>>(5)? > Some(now_ms()))
            && duplicates::other_places(db, claim).map_or(true, |lanes| !lanes.is_empty())
        {
            page.spread.extend(versions::history(db, name, (-version.0, -version.0), 1)?);
        }
        Ok(())
    })?;
    Ok(page)
}
