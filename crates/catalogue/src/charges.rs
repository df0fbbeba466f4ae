//! Tenants' charges by month and bucket. Each changes in the transaction that changes its tenant's
//! usage, and is saved and restored with that, so the two always agree.

use std::collections::BTreeMap;

use metadata::charges::{Charges, Itemised, Line, Month, Period};

use super::sql::{Db, Row, all, first, run};
use super::{Catalogue, Result, schema};

/// By tenant, month and bucket.
pub(crate) type AllCharges = BTreeMap<String, BTreeMap<Month, BTreeMap<String, Charges>>>;

impl Catalogue {
    /// A tenant's charges in a period.
    pub async fn charges(&self, tenant: String, period: Period) -> Result<Itemised> {
        let (from, to) = period.months().into_inner();
        let read = move |db: Db| {
            // A read-only gateway does not migrate its catalogue.
            if db.schema_version()? != schema::VERSION {
                let earlier = super::billing::usage(db, &tenant)?.spent.0;
                return Ok(Itemised { lines: Vec::new(), earlier });
            }
            let sql = "SELECT * FROM charges WHERE tenant = ?1 AND month BETWEEN ?2 AND ?3
                       ORDER BY month, bucket";
            let lines = all(db, sql, (&tenant, from.0, to.0), line)?;
            let sql = "
                SELECT CAST(spent - coalesce(itemised, 0) AS BIGINT) FROM usage, (
                    SELECT sum(uploads + renewals + other - refunds) AS itemised, min(month) AS began
                    FROM charges WHERE tenant = ?1) AS totals
                WHERE tenant = ?1 AND (began IS NULL OR began >= ?2)";
            let earlier = first(db, sql, (&tenant, from.0), |row| row.get(0))?.unwrap_or(0);
            Ok(Itemised { lines, earlier })
        };
        self.db.read(read).await
    }
}

fn line(row: &Row) -> Result<Line> {
    let charges = Charges {
        files_saved: row.get(3)?,
        bytes_saved: row.get(4)?,
        uploads: row.get(5)?,
        renewals: row.get(6)?,
        other: row.get(7)?,
        refunds: row.get(8)?,
    };
    Ok((Month(row.get(1)?), row.get(2)?, charges))
}

pub(crate) fn add(
    db: Db,
    (tenant, month, bucket): (&str, Month, &str),
    more: Charges,
) -> Result<()> {
    let Charges { files_saved, bytes_saved, uploads, renewals, other, refunds } = more;
    let sql = "
        INSERT INTO charges VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, (SELECT billed_through FROM head))
        ON CONFLICT (tenant, month, bucket) DO UPDATE
        SET files = charges.files + ?4, size_bytes = charges.size_bytes + ?5,
            uploads = charges.uploads + ?6, renewals = charges.renewals + ?7,
            other = charges.other + ?8, refunds = charges.refunds + ?9, changed = excluded.changed";
    run(
        db,
        sql,
        (tenant, month.0, bucket, files_saved, bytes_saved, uploads, renewals, other, refunds),
    )
}

/// Reads the rows that have changed since `billed_through` was `since`.
pub(crate) fn read_changed(db: Db, since: i64) -> Result<Vec<(String, Line)>> {
    let sql = "SELECT * FROM charges WHERE changed >= ?1";
    all(db, sql, (since,), |row| Ok((row.get(0)?, line(row)?)))
}

/// A later row replaces an earlier one with the same key.
pub(crate) fn gather(rows: impl Iterator<Item = (String, Line)>) -> AllCharges {
    let mut all = AllCharges::new();
    for (tenant, (month, bucket, charges)) in rows {
        all.entry(tenant).or_default().entry(month).or_default().insert(bucket, charges);
    }
    all
}

/// Replaces a tenant's rows with those that were saved.
pub(crate) fn restore(db: Db, tenant: &str, saved: &AllCharges) -> Result<()> {
    run(db, "DELETE FROM charges WHERE tenant = ?1", (tenant,))?;
    for (&month, buckets) in saved.get(tenant).into_iter().flatten() {
        buckets
            .iter()
            .try_for_each(|(bucket, &charges)| add(db, (tenant, month, bucket), charges))?;
    }
    Ok(())
}
