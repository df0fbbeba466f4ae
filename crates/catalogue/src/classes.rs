//! Which job renews a version. After every transaction, each version that is listed, or whose lock
//! needs a renewal, is in exactly one [`Class`], and [`Standing::class`] says which.
//!
//! Its row in `dues` holds the class. Paying for a version, or buying its grace period, never changes
//! that. A row in no class only remembers a renewal whose file is not listed.

use std::collections::BTreeMap;

use metadata::names::{Name, Serial};
use metadata::schedule::Schedule;
use metadata::{Metadata, Rent};
use protocol::Window;

use super::sql::{Db, all_rows, exists, first, run_rows};
use super::{Result, Term, buckets, dues, locks, versions};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Class {
    /// Renewed from its tenant's balance, unless its bucket has renewal off. Only these can lapse.
    Ordinary,
    /// Renewed from the credit that its lock has set aside.
    Locked,
    /// Kept at the gateway's cost: see doubts.rs.
    Doubted,
}

/// All that a recorded version's row in `dues` follows from.
#[derive(Clone, Copy)]
pub(crate) struct Standing {
    pub(crate) bucket: i64,
    pub(crate) term: Term,
    pub(crate) rent: Rent,
    pub(crate) is_listed: bool,
    /// Whether a lock needs more time than is paid for.
    pub(crate) is_locked: bool,
    pub(crate) is_doubted: bool,
}

impl Class {
    /// The class of a row with these values of `bucket` and `lapsed`, unless no job would renew it.
    pub(crate) fn of_row(bucket: i64, has_lapsed: bool) -> Option<Self> {
        match (bucket, has_lapsed) {
            (1.., _) => Some(Self::Ordinary),
            (..0, false) => Some(Self::Locked),
            (0, true) => Some(Self::Doubted),
            _ => None,
        }
    }

    fn columns(self, bucket: i64) -> (i64, bool) {
        match self {
            Self::Ordinary => (bucket, false),
            Self::Locked => (-bucket, false),
            Self::Doubted => (0, true),
        }
    }
}

impl Standing {
    /// Of a file that is listed, certain and has no lock.
    pub(crate) fn listed(bucket: i64, term: Term, rent: Rent) -> Self {
        Self { bucket, term, rent, is_listed: true, is_locked: false, is_doubted: false }
    }

    fn class(&self) -> Option<Class> {
        match self {
            Self { is_locked: true, .. } => Some(Class::Locked),
            Self { is_listed: false, .. } => None,
            Self { is_doubted: true, .. } => Some(Class::Doubted),
            _ => Some(Class::Ordinary),
        }
    }
}

/// Puts versions that are in no class into theirs. Any renewal that was recorded first still counts.
pub(crate) fn enter(db: Db, files: &[Standing]) -> Result<()> {
    let classed = || files.iter().filter_map(|it| Some((it, it.class()?.columns(it.bucket))));
    let sql = "INSERT INTO dues VALUES {rows} ON CONFLICT (version) DO UPDATE
               SET bucket = excluded.bucket, price = excluded.price, lapsed = excluded.lapsed,
                   ends = excluded.ends
               RETURNING version, paid";
    let rows = classed().map(|(Standing { term, rent, .. }, (bucket, lapsed))| {
        // This copy may have been renewed for its neighbours, and the file's other places not.
        let ends = term.ends.min(rent.paid);
        (term.version.0, bucket, rent.renewal_price.0, rent.paid.0, lapsed, ends.0)
    });
    let paid = all_rows(db, sql, rows, |row| Ok((row.get(0)?, row.get(1)?)))?;
    let (paid, mut totals) = (BTreeMap::<i64, Window>::from_iter(paid), BTreeMap::new());
    for (Standing { term: Term { version, .. }, rent, .. }, (bucket, _)) in classed() {
        // An upload's paid time is rounded up to a day, which its sectors need not last.
        if paid[&version.0] > rent.paid {
            dues::note_if_undone(db, *version)?;
        }
        if bucket != 0 {
            let (price, count) = totals.entry((bucket, paid[&version.0].0)).or_insert((0, 0));
            (*price, *count) = (*price + rent.renewal_price.0, *count + 1);
        }
    }
    let rows =
        totals.into_iter().map(|((bucket, paid), (price, count))| (bucket, paid, price, count));
    run_rows(db, &format!("INSERT INTO due_totals VALUES {{rows}} {}", dues::OR_ADD), rows)
}

/// Works out a version's class anew, whatever its row says. If it has never had a lock, it is in
/// doubt only if it is paid for until before `doubted_before`.
pub(crate) fn derive(
    db: Db,
    version: Serial,
    doubted_before: Window,
    schedule: Option<Schedule>,
) -> Result<()> {
    if exists(db, "SELECT 1 FROM locks WHERE file = ?1", (version.0,))? {
        return locks::settle(db, [version], schedule);
    }
    let Some(claim) = versions::claim(db, version)? else { return Ok(()) };
    let Some(rent) = Metadata::of(&claim.entry.label)?.rent else { return Ok(()) };
    let name = Name::of(&claim.entry.label);
    let bucket = buckets::id(db, &name.bucket)?;
    let sql = "SELECT ends, (SELECT paid FROM dues WHERE version = -v.age),
                   (SELECT -o.age FROM objects AS o WHERE o.bucket = ?1 AND o.key = ?2)
               FROM versions AS v WHERE bucket = ?1 AND key = ?2 AND age = ?3";
    let standing = first(db, sql, (bucket, name.key.as_bytes(), -version.0), |row| {
        let paid = row.get::<Option<Window>>(1)?.unwrap_or(rent.paid);
        Ok(Standing {
            is_listed: row.get::<Option<i64>>(2)? == Some(version.0),
            is_doubted: paid < doubted_before,
            ..Standing::listed(bucket, Term { version, ends: row.get(0)? }, Rent { paid, ..rent })
        })
    })?;
    dues::stop(db, version)?;
    enter(db, standing.as_slice())
}
