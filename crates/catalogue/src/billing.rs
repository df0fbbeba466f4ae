//! Tenants' usage. It is the sum over all the entries that were ever saved, but the network drops an
//! entry at the end of its term. So the totals are also kept outside the catalogue, as a
//! [`Statement`], and a rebuild adds to that only the entries which it does not cover.
//!
//! A renewal's entry is all that says what its charge paid for. If that is lost together with the
//! catalogue, the files fall due again. So a statement also has the sums of recent renewals, and
//! what a rebuild does not find of them is given back.

use std::collections::{BTreeMap, BTreeSet};

use metadata::charges::{Charges, Month};
use metadata::names::{Bucket, Name, Serial};
use metadata::schedule::Schedule;
use metadata::{Kind, Metadata};
use protocol::calls::history::HasBlock;
use protocol::{Credits, SectorId, Window};
use serde::{Deserialize, Serialize};

use super::charges::{self, AllCharges};
use super::sql::{Db, Row, all, exists, first, run};
use super::{Catalogue, CatalogueError, Result, buckets, burials, gaps, serials, versions};

/// What a tenant has saved, ever. Deleting a name frees nothing, so this only grows.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// What it has been charged.
    pub spent: Credits,
    /// The size of all its versions together.
    pub bytes: u64,
    /// How many versions of files there are.
    pub versions: u64,
}

/// Every tenant's usage at one moment, and exactly which writes it counts.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// It counts every write with a serial up to this one, except those that were `in_flight`.
    through: Serial,
    in_flight: Vec<Serial>,
    tenants: BTreeMap<String, Usage>,
    /// The same by month and bucket.
    #[serde(default)]
    charges: AllCharges,
    /// What that counts for recent renewals, by tenant and period.
    #[serde(default)]
    renewals: Vec<(String, Window, Credits)>,
    /// Until this window the network is sure to have a tombstone over every hidden version.
    #[serde(default)]
    pub tombstones_last_until: Window,
    /// See [`Catalogue::doubt_files_paid_before`].
    #[serde(default)]
    pub doubted_before: Window,
    /// Until this window the network is sure to have each bucket's deletion, and the newest of all
    /// settings and tags.
    #[serde(default)]
    pub changes_last_until: Window,
    /// See [`Catalogue::doubt_entries_below`].
    #[serde(default)]
    pub doubted_below: Serial,
    /// See [`Catalogue::doubt_files_below`].
    #[serde(default)]
    pub files_doubted_below: Serial,
    /// The sectors that have been given up. No later write shares a piece in one, so losing more of
    /// it calls for no new doubt.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub lost_sectors: BTreeSet<SectorId>,
    #[serde(default)]
    pub tombstones_extension: Extension,
    #[serde(default)]
    pub changes_extension: Extension,
    /// If the ledger lacks these blocks, the totals are those of a fork.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub last_blocks: Vec<HasBlock>,
}

/// A later window for one of a statement's dates, which holds while the ledger has all these sectors.
/// It is written before they are renewed, so it is true wherever a crash interrupts that.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extension {
    pub until: Window,
    pub sectors: BTreeSet<SectorId>,
}

/// A copy of a [`Statement`], which is a file of the gateway's own.
pub struct SavedStatement {
    pub version: Serial,
    /// When it was saved.
    pub window: Window,
    /// Whether it may be later than any that the catalogue has made or taken in.
    pub may_be_news: bool,
}

impl Statement {
    pub fn has_charges(&self) -> bool {
        self.tenants.values().any(|usage| usage.spent > Credits::ZERO)
    }
}

impl Catalogue {
    pub async fn usage(&self, tenant: String) -> Result<Usage> {
        self.db.read(move |db| usage(db, &tenant)).await
    }

    /// Returns `None` if nothing has changed since the `last` statement, or if the catalogue has a
    /// gap, since a statement would claim to count the entries in it.
    /// Whatever is saved from now on lasts until `next_end`.
    pub async fn new_statement(
        &self,
        mut last: Statement,
        next_end: Window,
    ) -> Result<Option<Statement>> {
        // Years of charges are read here, so that writes wait only for those that changed of late.
        let read = |db: Db| Ok((billed_through(db)?, charges::read_changed(db, 0)?));
        let (since, older) = self.db.read(read).await?;
        last.charges.clear();
        let with_doubts = self.with_doubts(last.clone()).await?;
        let write = move |db: Db| {
            let sql = "SELECT spent, size_bytes, files, tenant FROM usage";
            let tenants = all(db, sql, (), |row| Ok((row.get(3)?, Usage::from_row(row)?)))?;
            let tenants = BTreeMap::from_iter(tenants);
            let sql = "SELECT ends FROM burials ORDER BY ends LIMIT 1";
            let first_end = first(db, sql, (), |row| row.get(0))?.unwrap_or(next_end);
            let tombstones_last_until = first_end.min(next_end).max(last.tombstones_last_until);
            let first_end = burials::first_end_of_changes(db)?.unwrap_or(next_end);
            let changes_last_until = first_end.min(next_end).max(last.changes_last_until);
            let mut statement = Statement {
                tenants,
                tombstones_last_until,
                changes_last_until,
                ..with_doubts.clone()
            };
            if statement == last || gaps::any(db)? {
                return Ok(None);
            }
            statement.in_flight =
                all(db, "SELECT version FROM intents", (), |row| row.get(0).map(Serial))?;
            // A later serial could cover writes of a gateway that has taken the key unbeknown to us.
            let sql =
                "SELECT coalesce((SELECT max(version) FROM claims), 1), billed_through FROM head";
            let through = first(db, sql, (), |row| Ok(row.get::<i64>(0)?.max(row.get(1)?)))?;
            let sql = "SELECT tenant, period, charged FROM renewal_charges ORDER BY tenant, period";
            statement.renewals =
                all(db, sql, (), |row| Ok((row.get(0)?, row.get(1)?, Credits(row.get(2)?))))?;
            statement.through = Serial(through.unwrap_or(0));
            mark_billed(db, &statement)?;
            Ok(Some((statement, charges::read_changed(db, since)?)))
        };
        Ok(self.db.write(write).await?.map(|(statement, newer)| Statement {
            charges: charges::gather(older.into_iter().chain(newer)),
            ..statement
        }))
    }

    /// The last statement that is known to be saved on the network.
    pub async fn saved_statement(&self) -> Result<Option<SavedStatement>> {
        let read = |db: Db| {
            let sql = "SELECT key, -age FROM objects WHERE bucket = ?1 ORDER BY key DESC LIMIT 1";
            let bucket = buckets::id(db, &Name::of_usage(Window(0)).bucket)?;
            let found =
                first(db, sql, (bucket,), |row| Ok((row.get::<Vec<u8>>(0)?, Serial(row.get(1)?))))?;
            let Some((key, version)) = found else { return Ok(None) };
            let window =
                Window(String::from_utf8_lossy(&key).parse().map_err(CatalogueError::new)?);
            Ok(Some(SavedStatement { version, window, may_be_news: is_behind(db, version)? }))
        };
        self.db.read(read).await
    }

    /// Whether the statement is from a later catalogue than this one.
    pub async fn is_behind(&self, statement: &Statement) -> Result<bool> {
        let through = statement.through;
        self.db.read(move |db| is_behind(db, through)).await
    }

    /// Takes the totals from a statement, unless the catalogue has seen it or a later one. A rebuild
    /// may have recorded entries that the statement does not count, and those are added again.
    pub async fn restore_usage(&self, statement: Statement) -> Result<()> {
        let schedule = self.schedule.get().copied();
        let write = move |db: Db| {
            if !is_behind(db, statement.through)? {
                return Ok(());
            }
            for (tenant, usage) in &statement.tenants {
                let sql = "INSERT INTO usage VALUES (?1, ?2, ?3, ?4, 0) ON CONFLICT (tenant)
                           DO UPDATE SET spent = ?2, size_bytes = ?3, files = ?4";
                run(db, sql, (tenant, usage.spent.0, usage.bytes, usage.versions))?;
                charges::restore(db, tenant, &statement.charges)?;
            }
            for (tenant, period, charged) in &statement.renewals {
                let sql = "INSERT INTO renewal_charges VALUES (?1, ?2, ?3, 0)
                           ON CONFLICT (tenant, period) DO UPDATE SET charged = ?3";
                run(db, sql, (tenant, period.0, charged.0))?;
            }
            serials::raise_to(db, statement.through)?;
            mark_billed(db, &statement)?;
            charge_again(db, &statement, schedule)
        };
        self.db.write(write).await
    }

    /// Gives back what was charged for renewals whose entries the network has lost, and says how much
    /// that was. No entry of a period that begins after `ended` can have ended yet.
    pub async fn refund_lost_renewals(&self, ended: Option<Window>) -> Result<Credits> {
        let write = move |db: Db| {
            if gaps::any(db)? {
                return Ok(Credits::ZERO);
            }
            if let Some(ended) = ended {
                run(db, "DELETE FROM renewal_charges WHERE period <= ?1", (ended.0,))?;
            }
            let sql =
                "SELECT tenant, charged - recorded FROM renewal_charges WHERE charged > recorded";
            let lost: Vec<(String, u64)> = all(db, sql, (), |row| Ok((row.get(0)?, row.get(1)?)))?;
            for (tenant, charge) in &lost {
                run(
                    db,
                    "UPDATE usage SET spent = spent - ?2 WHERE tenant = ?1",
                    (tenant, *charge),
                )?;
                let refund = Charges { refunds: *charge, ..Charges::default() };
                charges::add(db, (tenant, Month::now(), ""), refund)?;
            }
            run(db, "UPDATE renewal_charges SET charged = recorded WHERE charged > recorded", ())?;
            Ok(lost.into_iter().map(|(_, charge)| Credits(charge)).sum())
        };
        self.db.write(write).await
    }
}

impl Usage {
    fn from_row(row: &Row) -> Result<Self> {
        Ok(Self { spent: Credits(row.get(0)?), bytes: row.get(1)?, versions: row.get(2)? })
    }
}

pub(crate) fn usage(db: Db, tenant: &str) -> Result<Usage> {
    let sql = "SELECT spent, size_bytes, files FROM usage WHERE tenant = ?1";
    Ok(first(db, sql, (tenant,), Usage::from_row)?.unwrap_or_default())
}

/// Adds newly recorded entries to their tenants' usage, except those that a statement has counted.
pub(crate) fn charge<'a>(
    db: Db,
    entries: impl Iterator<Item = (&'a Name, Serial, &'a Metadata)>,
) -> Result<()> {
    let through = billed_through(db)?;
    let (mut sums, mut lines) = (BTreeMap::<_, Usage>::new(), BTreeMap::<_, Charges>::new());
    for (Name { bucket: Bucket { tenant, name }, key }, version, entry) in entries {
        if version.0 > through
            || exists(db, "SELECT 1 FROM unbilled WHERE version = ?1", (version.0,))?
        {
            let (sum, file) = (sums.entry(tenant).or_default(), entry.kind.file());
            sum.spent.0 += entry.charge.0;
            sum.bytes += file.map_or(0, |file| file.size_bytes);
            sum.versions += u64::from(file.is_some());
            // See [`Name::of_renewals`].
            let name = if name.is_empty() && period_of(entry, None).is_some() { key } else { name };
            lines.entry((&**tenant, entry.month(), &**name)).or_default().add(entry);
        }
    }
    lines.retain(|_, more| *more != Charges::default());
    lines.into_iter().try_for_each(|(line, more)| charges::add(db, line, more))?;
    let sql = "INSERT INTO usage VALUES (?1, ?2, ?3, ?4, 0) ON CONFLICT (tenant) DO UPDATE
               SET spent = usage.spent + ?2, size_bytes = usage.size_bytes + ?3,
                   files = usage.files + ?4";
    sums.into_iter()
        .try_for_each(|(tenant, it)| run(db, sql, (tenant, it.spent.0, it.bytes, it.versions)))
}

/// Adds to the totals that were taken from a statement what has been recorded and is not in it.
fn charge_again(db: Db, statement: &Statement, schedule: Option<Schedule>) -> Result<()> {
    let charge_for = |entries: Vec<(Serial, Name, Metadata)>| {
        let entries = entries
            .iter()
            .filter(|(_, name, _)| statement.tenants.contains_key(&name.bucket.tenant));
        charge(db, entries.clone().map(|(version, name, entry)| (name, *version, entry)))?;
        for (_, Name { bucket: Bucket { tenant, .. }, .. }, entry) in entries {
            if let Some(period) = period_of(entry, schedule)
                && statement.renewals.iter().any(|it| (&it.0, it.1) == (tenant, period))
            {
                let sql = "UPDATE renewal_charges SET charged = charged + ?3
                           WHERE tenant = ?1 AND period = ?2";
                run(db, sql, (tenant, period.0, entry.charge.0))?;
            }
        }
        Ok(())
    };
    let in_flight = statement.in_flight.iter().copied().filter(|it| *it <= statement.through);
    charge_for(versions::entries(db, in_flight)?)?;
    versions::for_each_page(db, "claims", statement.through, charge_for)
}

/// The period in which an entry is counted, if it is a renewal.
pub(crate) fn period_of(entry: &Metadata, schedule: Option<Schedule>) -> Option<Window> {
    let paid = match &entry.kind {
        Kind::Renewal(files) => files.iter().map(|file| file.paid).max(),
        Kind::LockedRenewal(records) => records.iter().map(|(_, record)| record.paid).max(),
        _ => return None,
    };
    let paid = paid.unwrap_or_default();
    Some(schedule.map_or(paid, |schedule| schedule.period_of(paid)))
}

/// Counts a newly recorded renewal in the period that begins with this window.
pub(crate) fn count_renewal(
    db: Db,
    tenant: &str,
    period: Window,
    version: Serial,
    entry: &Metadata,
) -> Result<()> {
    let sql = "INSERT INTO renewal_charges VALUES (?1, ?2, ?3, ?4) ON CONFLICT (tenant, period)
               DO UPDATE SET charged = renewal_charges.charged + ?3,
                   recorded = renewal_charges.recorded + ?4";
    let charged = if would_charge(db, version, entry)? { entry.charge } else { Credits::ZERO };
    run(db, sql, (tenant, period.0, charged.0, entry.charge.0))
}

/// Whether [`charge`] would add anything for this entry.
pub(crate) fn would_charge(db: Db, version: Serial, entry: &Metadata) -> Result<bool> {
    let sql = "SELECT 1 FROM head
               WHERE billed_through < ?1 OR EXISTS (SELECT 1 FROM unbilled WHERE version = ?1)";
    Ok(entry.charge > Credits::ZERO && exists(db, sql, (version.0,))?)
}

fn billed_through(db: Db) -> Result<i64> {
    Ok(first(db, "SELECT billed_through FROM head", (), |row| row.get(0))?.unwrap_or(0))
}

fn is_behind(db: Db, through: Serial) -> Result<bool> {
    exists(db, "SELECT 1 FROM head WHERE billed_through < ?1", (through.0,))
}

fn mark_billed(db: Db, statement: &Statement) -> Result<()> {
    run(db, "UPDATE head SET billed_through = ?1", (statement.through.0,))?;
    run(db, "DELETE FROM unbilled", ())?;
    let insert = |version: &Serial| run(db, "INSERT INTO unbilled VALUES (?1)", (version.0,));
    statement.in_flight.iter().try_for_each(insert)
}
