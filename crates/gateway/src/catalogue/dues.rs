//! How long each listed file is paid for. A version that is overwritten or deleted owes nothing more.

use protocol::{Credits, Window};

use super::sql::{Db, all, run};
use super::{Catalogue, Result};
use crate::metadata::Rent;
use crate::names::Serial;

/// The price of renewing those of a bucket's files that are paid for until one window.
pub(crate) struct DueTotal {
    pub(crate) paid: Window,
    pub(crate) price: Credits,
}

impl Catalogue {
    /// All of a tenant's, by bucket and then by window.
    pub(crate) async fn due_totals(&self, tenant: String) -> Result<Vec<DueTotal>> {
        let sql = "SELECT name, paid, price FROM buckets CROSS JOIN due_totals
                   WHERE tenant = ?1 AND bucket = buckets.id ORDER BY name, paid";
        let read = move |db: Db| {
            all(db, sql, (&tenant,), |row| {
                Ok(DueTotal { paid: row.get(1)?, price: Credits(row.get(2)?) })
            })
        };
        self.db.read(read).await
    }
}

/// For a file that is now listed. Any renewal of it that was recorded first still counts.
pub(super) fn start(db: Db, bucket: i64, version: Serial, rent: Rent) -> Result<()> {
    let sql = "INSERT INTO dues VALUES (?1, ?2, ?3, ?4, 0)
               ON CONFLICT (version) DO UPDATE SET bucket = ?2, price = ?3";
    run(db, sql, (version.0, bucket, rent.renewal_price.0, rent.paid.0))?;
    add_to_totals(db, version)
}

/// For a version that is no longer listed, and so never will be again.
pub(super) fn stop(db: Db, version: Serial) -> Result<()> {
    take_from_totals(db, version)?;
    run(db, "DELETE FROM dues WHERE version = ?1", (version.0,))
}

fn add_to_totals(db: Db, version: Serial) -> Result<()> {
    let sql = "INSERT INTO due_totals
               SELECT bucket, paid, price FROM dues WHERE version = ?1 AND price > 0
               ON CONFLICT (bucket, paid) DO UPDATE SET price = due_totals.price + excluded.price";
    run(db, sql, (version.0,))
}

fn take_from_totals(db: Db, version: Serial) -> Result<()> {
    let its_row = "(bucket, paid) = (SELECT bucket, paid FROM dues WHERE version = ?1)";
    let less = "price - (SELECT price FROM dues WHERE version = ?1)";
    run(db, &format!("UPDATE due_totals SET price = {less} WHERE {its_row}"), (version.0,))?;
    run(db, &format!("DELETE FROM due_totals WHERE {its_row} AND price = 0"), (version.0,))
}
