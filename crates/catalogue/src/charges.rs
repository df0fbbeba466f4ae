//! Tenants' charges by month and bucket. Each changes in the transaction that changes its tenant's
//! usage, and is saved and restored with that, so the two always agree.

use std::collections::BTreeMap;

use metadata::charges::{Charges, Itemised, Line, Month, Period};
use metadata::names::Serial;

use super::sql::{Db, Row, all, exists, first, run};
use super::{Catalogue, Result, schema, versions};

/// By tenant, month and bucket.
pub(crate) type AllCharges = BTreeMap<String, BTreeMap<Month, BTreeMap<String, Charges>>>;

impl Catalogue {
    /// A tenant's charges in a period.
    pub async fn charges(&self, tenant: String, period: Period) -> Result<Itemised> {
        let (from, to) = period.months().into_inner();
        let read = move |db: Db| {
            // A read-only gateway does not migrate its catalogue.
            if db.schema_version()? == schema::RELEASE_0_1 {
                let earlier = super::billing::usage(db, &tenant)?.spent.0;
                return Ok(Itemised { lines: Vec::new(), earlier });
            }
            let sql = "SELECT * FROM charges WHERE tenant = ?1 AND month BETWEEN ?2 AND ?3
                       ORDER BY month, bucket";
            let mut lines = all(db, sql, (&tenant, from.0, to.0), line)?;
            lines.retain(|(_, _, charges)| *charges != Charges::default());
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

    /// 5031f425 counted renewals under no bucket. This moves those whose entries have not ended.
    pub(crate) async fn give_renewals_their_buckets(&self) -> Result<()> {
        let read = |db: Db| {
            let mut sums = BTreeMap::<_, Charges>::new();
            if exists(db, "SELECT 1 FROM charges WHERE bucket = '' AND renewals > 0 LIMIT 1", ())? {
                versions::for_each_page(db, "renewals", Serial(0), |entries| {
                    for (_, name, entry) in entries {
                        let line = (name.bucket.tenant, Month::of(entry.modified_ms), name.key);
                        sums.entry(line).or_default().add(&entry);
                    }
                    Ok(())
                })?;
            }
            Ok(sums)
        };
        let sums = self.db.read(read).await?.into_iter();
        for ((tenant, month, bucket), sum) in Vec::from_iter(sums.filter(|(_, it)| it.renewals > 0))
        {
            self.db
                .write(move |db| take_renewals(db, (&tenant, month, &bucket), sum.renewals))
                .await?;
        }
        Ok(())
    }
}

/// Brings a bucket's renewals in one month up to `sum`, out of those that have no bucket.
fn take_renewals(
    db: Db,
    line @ (tenant, month, bucket): (&str, Month, &str),
    sum: u64,
) -> Result<()> {
    let its_row = "tenant = ?1 AND month = ?2 AND bucket = ?3";
    let sql = format!("SELECT renewals FROM charges WHERE {its_row}");
    let counted = |bucket| first(db, &sql, (tenant, month.0, bucket), |row| row.get(0));
    let renewals = sum.saturating_sub(counted(bucket)?.unwrap_or(0)).min(counted("")?.unwrap_or(0));
    if renewals == 0 {
        return Ok(());
    }
    add(db, line, Charges { renewals, ..Charges::default() })?;
    add(
        db,
        (tenant, month, ""),
        Charges { renewals: renewals.wrapping_neg(), ..Charges::default() },
    )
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
