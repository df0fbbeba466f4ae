//! Whether the tables agree with each other.
//!
//! The tally and the row counts vouch for a catalogue only from when they began. One that was torn, or
//! restored in part, before that shows only in this: each entry is recorded in several tables at once.

use super::Result;
use super::sql::Db;

/// Each finds a row only if another is missing.
const CONTRADICTIONS: [&str; 7] = [
    "SELECT 1 WHERE (SELECT count(*) FROM claims) <> (SELECT count(*) FROM versions)
         + (SELECT count(*) FROM tag_entries) + (SELECT count(*) FROM saved_parts)
         + (SELECT count(*) FROM renewals)",
    "SELECT 1 FROM versions WHERE NOT EXISTS (SELECT 1 FROM claims WHERE version = -age)",
    "SELECT 1 FROM versions WHERE NOT EXISTS (SELECT 1 FROM buckets WHERE id = bucket)",
    "SELECT 1 FROM versions AS v WHERE etag IS NOT NULL AND length(key) > 0
         AND NOT EXISTS (SELECT 1 FROM objects AS o
             WHERE o.bucket = v.bucket AND o.key = v.key AND o.age = v.age)
         AND NOT EXISTS (SELECT 1 FROM burials AS b
             WHERE b.bucket = v.bucket AND b.key = v.key AND newest > -v.age)",
    "SELECT 1 FROM objects AS o WHERE age <> coalesce(
         (SELECT min(v.age) FROM versions AS v WHERE v.bucket = o.bucket AND v.key = o.key), 0)",
    "SELECT 1 FROM burials WHERE NOT EXISTS (SELECT 1 FROM claims WHERE version = newest)",
    "SELECT 1 FROM dues AS d WHERE bucket <> 0
         AND NOT EXISTS (SELECT 1 FROM claims AS c WHERE c.version = d.version)",
];

/// It reads the whole catalogue, and holds up no writer.
pub(crate) fn finds_damage(db: Db) -> Result<bool> {
    CONTRADICTIONS
        .iter()
        .try_fold(false, |found, sql| Ok(found || db.scan_finds(&format!("{sql} LIMIT 1"))?))
}
