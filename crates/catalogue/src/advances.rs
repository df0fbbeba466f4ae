//! What the gateway spends on parts before their uploads are completed and charged for.
//!
//! An upload that is refused or abandoned costs its tenant nothing, so the gateway bears that loss.
//! It advances no more than all the credit that the tenant was ever given. Further parts wait in the
//! spool for their completion. A rebuilt catalogue starts this count again.

use protocol::Credits;

use super::Result;
use super::sql::{Db, first, run};

pub(crate) fn outstanding(db: Db, tenant: &str) -> Result<Credits> {
    let sql = "SELECT price FROM advances WHERE tenant = ?1";
    Ok(Credits(first(db, sql, (tenant,), |row| row.get(0))?.unwrap_or(0)))
}

pub(crate) fn add(db: Db, tenant: &str, price: Credits) -> Result<()> {
    let sql = "INSERT INTO advances VALUES (?1, ?2)
               ON CONFLICT (tenant) DO UPDATE SET price = advances.price + ?2";
    run(db, sql, (tenant, price.0))
}

/// Takes in the charge for a completion.
pub(crate) fn repay(db: Db, tenant: &str, charge: Credits) -> Result<()> {
    let left = outstanding(db, tenant)?.0.saturating_sub(charge.0);
    run(db, "UPDATE advances SET price = ?2 WHERE tenant = ?1", (tenant, left))
}
