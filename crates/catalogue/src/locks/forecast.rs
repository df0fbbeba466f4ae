//! The renewals that locked versions will need once what was set aside for them is spent.

use std::collections::BTreeMap;

use metadata::schedule::Schedule;
use protocol::{Credits, Window};

use crate::sql::{Db, Row, all};
use crate::{Catalogue, Due, Result};

const VERSIONS_AT_ONCE: i64 = 4096;
const BUCKETS: &str = "SELECT id, name FROM buckets
    WHERE tenant = ?1 AND EXISTS (SELECT 1 FROM due_totals WHERE bucket = -buckets.id)";
const PAGE: &str = "
    SELECT version, due.price, due.paid, set_aside, until_ms,
        (SELECT -age FROM objects AS o WHERE o.bucket = l.bucket AND o.key = l.key)
    FROM (SELECT version, price, paid FROM dues
          WHERE bucket = ?1 AND lapsed = 0 AND (paid, version) > (?2, ?3)
          ORDER BY paid, version LIMIT ?4) AS due
    CROSS JOIN locks AS l WHERE file = version ORDER BY due.paid, version";

/// The price of renewing a tenant's locked versions, by the paid time of an ordinary file whose
/// renewal would take it from the balance at the same moment.
#[derive(Debug, Default)]
pub struct LaterDues {
    /// How many versions were read.
    pub versions: usize,
    /// Those under a legal hold, which are renewed for as long as it stays.
    pub held: BTreeMap<Window, Credits>,
    /// The other listed ones, by bucket. They are then renewed like any file there.
    pub listed: BTreeMap<String, BTreeMap<Window, Credits>>,
}

impl Catalogue {
    /// It reads a row for each of the tenant's locked versions.
    pub async fn later_dues(&self, tenant: String, schedule: Schedule) -> Result<LaterDues> {
        let read = move |db: Db| all(db, BUCKETS, (&tenant,), |row| Ok((row.get(0)?, row.get(1)?)));
        let (buckets, mut later): (Vec<(i64, String)>, _) =
            (self.db.read(read).await?, LaterDues::default());
        for (id, name) in buckets {
            let (listed, mut after) = (later.listed.entry(name).or_default(), None);
            loop {
                let (paid, version) = Due::position(after);
                let params = (-id, paid, version, VERSIONS_AT_ONCE);
                let page = self.db.read(move |db| all(db, PAGE, params, Locked::from_row)).await?;
                let Some(last) = page.last() else { break };
                (after, later.versions) = (Some(last.due), later.versions + page.len());
                for it in page.into_iter().filter(|it| it.is_held || it.is_listed) {
                    let sums = if it.is_held { &mut later.held } else { &mut *listed };
                    // A hold that spends its last renewal sets the next aside at once.
                    let renewals = it.set_aside / it.due.price.0.max(1);
                    let paid = schedule
                        .paid_after(it.due.paid, renewals.saturating_sub(it.is_held.into()));
                    *sums.entry(paid).or_default() += it.due.price;
                }
            }
        }
        Ok(later)
    }
}

struct Locked {
    due: Due,
    set_aside: u64,
    is_held: bool,
    is_listed: bool,
}

impl Locked {
    fn from_row(row: &Row) -> Result<Self> {
        let (due, is_held) = (Due::from_row(row)?, row.get::<i64>(4)? == i64::MAX);
        let is_listed = row.get::<Option<i64>>(5)? == Some(due.version.0);
        Ok(Self { due, set_aside: row.get(3)?, is_held, is_listed })
    }
}
