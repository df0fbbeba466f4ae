//! Charging for renewals, exactly once.
//!
//! A renewal is a write like any other. It reserves its price with an intent, and is charged when
//! its entry is recorded. That entry also names the files and how long they are now paid for, so
//! the charge and its effect are found together by a rebuild, or not at all. A bucket has one
//! renewal in flight at a time, so no two can pay for the same time.

use metadata::Renewed;
use metadata::names::{Bucket, Serial};
use protocol::{Credits, Window};

use super::dues::{self, Due, FILES_AT_ONCE};
use super::sql::{Db, all, run};
use super::{Catalogue, Intent, Result, Turn, intents, locks};

const FORGOTTEN_AT_ONCE: i64 = 1024;

/// How far one pass over a bucket has come among the files that have not lapsed, and among those that
/// have. A file that cannot be renewed stays due, and must not be chosen again in that pass.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Tried {
    last: [Option<Due>; 2],
    /// Whether any file was passed over for its price.
    lacked_credit: bool,
}

/// What came of asking to renew some of a bucket's files.
#[derive(Debug, PartialEq, Eq)]
pub enum Reservation {
    /// These files' prices are set aside. The write must now be recorded or withdrawn.
    Made(Serial, Vec<Due>, Tried),
    NothingDue,
    TooLittleCredit,
    /// An earlier renewal may still land.
    Contended,
}

impl Catalogue {
    /// Chooses files that are paid for no longer than `due_by` and that the tenant can afford, the
    /// earliest first, and begins the write that renews them. That sets the intent's charge.
    pub async fn begin_renewal(
        &self,
        bucket: Bucket,
        due_by: Window,
        tried: Tried,
        intent: Intent,
    ) -> Result<Reservation> {
        self.db.write(move |db| begin(db, &bucket, due_by, tried, intent.clone())).await
    }

    /// Forgets the entries of renewals that have ended, and what they paid for files that are not
    /// listed, once nothing is owed for that time anyway.
    pub async fn forget_renewals(&self, now: Window, forgiven: Window) -> Result<()> {
        let forget_some = move |db: Db| {
            locks::forget_orphans(db)?;
            let sql = "SELECT version FROM renewals WHERE ends < ?1 ORDER BY ends LIMIT ?2";
            let ended = all(db, sql, (now.0, FORGOTTEN_AT_ONCE), |row| row.get::<i64>(0))?;
            for &version in &ended {
                run(db, "DELETE FROM renewals WHERE version = ?1", (version,))?;
                run(db, "DELETE FROM claims WHERE version = ?1", (version,))?;
            }
            Ok(dues::forget_unlisted(db, forgiven, FORGOTTEN_AT_ONCE)? || !ended.is_empty())
        };
        while self.db.write(forget_some).await? {}
        Ok(())
    }
}

fn begin(
    db: Db,
    bucket: &Bucket,
    due_by: Window,
    mut tried: Tried,
    intent: Intent,
) -> Result<Reservation> {
    if intents::is_flying(db, &intent.name)? {
        return Ok(Reservation::Contended);
    }
    let mut due = Vec::new();
    for has_lapsed in [true, false] {
        let page = dues::due(db, bucket, has_lapsed, due_by, tried.last[usize::from(has_lapsed)])?;
        due.extend(page.into_iter().map(|(file, _)| (file, has_lapsed)));
    }
    if due.is_empty() {
        return Ok(if tried.lacked_credit {
            Reservation::TooLittleCredit
        } else {
            Reservation::NothingDue
        });
    }
    let mut left = intents::spendable(db, &bucket.tenant, intent.credit)?;
    let count = due.len();
    due.retain(|(file, _)| left.checked_sub(file.price).map(|rest| left = rest).is_some());
    tried.lacked_credit |= due.len() < count;
    due.truncate(FILES_AT_ONCE);
    if due.is_empty() {
        return Ok(Reservation::TooLittleCredit);
    }
    for &(file, has_lapsed) in &due {
        tried.last[usize::from(has_lapsed)] = Some(file);
    }
    let due = Vec::from_iter(due.into_iter().map(|(file, _)| file));
    let charge: Credits = due.iter().map(|file| file.price).sum();
    Ok(match intents::begin(db, &Intent { charge, ..intent })? {
        (version, Turn::Go) => Reservation::Made(version, due, tried),
        _ => Reservation::Contended,
    })
}

/// Takes in the entry of a renewal, before or after those of its files.
pub(crate) fn record(db: Db, version: Serial, ends: Window, files: &[Renewed]) -> Result<()> {
    run(db, "INSERT INTO renewals VALUES (?1, ?2)", (version.0, ends.0))?;
    files.iter().try_for_each(|file| dues::extend(db, file.version, file.paid))
}
