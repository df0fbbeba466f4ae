//! Listing objects, versions and uploads, with one seek for each page and each folder.

use metadata::checksum::Scheme;
use metadata::names::{Bucket, Serial};
use protocol::Window;

use super::sql::{Db, Row, Value, all};
use super::{Catalogue, Plan, Result, Term, buckets, schema};

/// In each of these, `?2` and `?3` are the key and the rank to start after. The columns are whether
/// it is the newest, the serial, the key, the rank, the time, the size, the etag, the end, and the
/// kind of checksum, which an upload has in its plan.
pub(crate) const OBJECTS: &str = "
    SELECT TRUE, -o.age, o.key, o.age, modified_ms, size_bytes, etag, ends, checksum
    FROM objects AS o CROSS JOIN versions AS v
    WHERE o.bucket = ?1 AND o.key >= ?2 AND (o.key > ?2 OR o.age > ?3)
        AND v.bucket = ?1 AND v.key = o.key AND v.age = o.age
    ORDER BY o.key LIMIT ?4";
pub(crate) const VERSIONS: &str = "
    SELECT age = (SELECT min(age) FROM versions WHERE bucket = ?1 AND key = this.key),
        -age, key, age, modified_ms, size_bytes, etag, ends, checksum
    FROM versions AS this WHERE bucket = ?1 AND (key, age) > (?2, ?3) ORDER BY key, age LIMIT ?4";
pub(crate) const UPLOADS: &str = "
    SELECT FALSE, id, key, id, started_ms, size_bytes, NULL, NULL, plan
    FROM uploads WHERE bucket = ?1 AND (key, id) > (?2, ?3) ORDER BY key, id LIMIT ?4";

/// The most on one page.
pub const PAGE_ITEMS: usize = 1000;
/// Sorts after every byte of UTF-8.
const PAST_ANY_TEXT: u8 = 0xff;

/// Which page to list.
#[derive(Debug, Clone)]
pub struct Query {
    pub bucket: Bucket,
    pub prefix: String,
    /// Keys that have this after the prefix are rolled up into folders, unless it is empty.
    pub delimiter: String,
    /// The key or folder to start after.
    pub after: String,
    /// Start within that key, after this version or upload.
    pub after_serial: Option<Serial>,
    pub limit: usize,
}

#[derive(Debug, Default)]
pub struct Page {
    pub items: Vec<Listed>,
    pub folders: Vec<String>,
    /// What to start after next, if there is more.
    pub next: Option<(String, Option<Serial>)>,
    /// Of the versions that it shows, and of one in each folder.
    pub terms: Vec<Term>,
}

/// An object, a version or an upload.
#[derive(Debug)]
pub struct Listed {
    pub key: String,
    pub serial: Serial,
    pub modified_ms: i64,
    pub size_bytes: u64,
    /// Only files have one.
    pub etag: Option<String>,
    pub newest: bool,
    /// Uploads have none.
    pub ends: Option<Window>,
    pub checksum: Option<Scheme>,
}

impl Catalogue {
    pub async fn list_objects(&self, query: Query) -> Result<Page> {
        self.list(OBJECTS, query, None).await
    }

    /// The versions of each key come newest first.
    pub async fn list_versions(&self, query: Query) -> Result<Page> {
        let age = query.after_serial.map(|version| -version.0);
        self.list(VERSIONS, query, age).await
    }

    pub async fn list_uploads(&self, query: Query) -> Result<Page> {
        let id = query.after_serial.map(|upload| upload.0);
        self.list(UPLOADS, query, id).await
    }

    async fn list(&self, sql: &'static str, query: Query, after_rank: Option<i64>) -> Result<Page> {
        self.check_settled(&query.bucket, None).await?;
        self.db.read(move |db| list(db, sql, &query, after_rank)).await
    }
}

fn list(db: Db, sql: &str, query: &Query, after_rank: Option<i64>) -> Result<Page> {
    // A read-only gateway serves a catalogue that has not been migrated, and lacks this column.
    let column = if db.schema_version()? > schema::RELEASE_0_1 { "checksum" } else { "NULL" };
    let sql = &sql.replace("checksum", column);
    let bucket = buckets::id(db, &query.bucket)?;
    // The empty key has the bucket's own entries.
    let after_rank = after_rank.filter(|_| !query.after.is_empty());
    let mut start = (query.prefix.clone().into_bytes(), i64::MIN)
        .max((query.after.clone().into_bytes(), after_rank.unwrap_or(i64::MAX)));
    let (mut page, mut last) = (Page::default(), None);
    // The rows after a folder's first are wasted, so among folders the reach starts short.
    let mut reach = if query.delimiter.is_empty() { usize::MAX } else { 1 };
    'seek: loop {
        let wanted = reach.min(query.limit + 1 - page.items.len() - page.folders.len());
        let rows = all(db, sql, (bucket, &start.0[..], start.1, wanted as u64), listed)?;
        let is_last = rows.len() < wanted;
        for (item, rank) in rows {
            if !item.key.starts_with(&query.prefix) {
                return Ok(page);
            }
            let folder = query.folder_of(&item.key);
            let is_new = folder.is_none_or(|folder| *folder > *query.after);
            if is_new && page.items.len() + page.folders.len() == query.limit {
                return Ok(Page { next: last, ..page });
            }
            page.terms.extend(item.ends.map(|ends| Term { version: item.serial, ends }));
            if let Some(folder) = folder {
                if is_new {
                    last = Some((folder.into(), None));
                    page.folders.push(folder.into());
                }
                (start, reach) = (([folder.as_bytes(), &[PAST_ANY_TEXT]].concat(), i64::MIN), 1);
                continue 'seek;
            }
            start = (item.key.clone().into_bytes(), rank);
            last = Some((item.key.clone(), Some(item.serial)));
            page.items.push(item);
        }
        if is_last {
            return Ok(page);
        }
        reach = wanted * 4;
    }
}

impl Query {
    /// The first page of everything in a bucket.
    pub fn all(bucket: Bucket) -> Self {
        let (prefix, delimiter, after, after_serial) = Default::default();
        Self { bucket, prefix, delimiter, after, after_serial, limit: PAGE_ITEMS }
    }

    fn folder_of<'a>(&self, key: &'a str) -> Option<&'a str> {
        let rest = key.strip_prefix(&self.prefix).filter(|_| !self.delimiter.is_empty())?;
        key.get(..self.prefix.len() + rest.find(&self.delimiter)? + self.delimiter.len())
    }
}

fn listed(row: &Row) -> Result<(Listed, i64)> {
    let (rank, ends): (i64, Option<Window>) = (row.get(3)?, row.get(7)?);
    let checksum = match (row.values.get(8), ends) {
        (None | Some(Value::Null), _) => None,
        (_, Some(_)) => row.decode(8)?,
        (_, None) => row.decode::<Plan>(8)?.scheme,
    };
    let listed = Listed {
        key: String::from_utf8_lossy(&row.get::<Vec<u8>>(2)?).into_owned(),
        serial: Serial(row.get(1)?),
        modified_ms: row.get(4)?,
        size_bytes: row.get(5)?,
        etag: row.get(6)?,
        newest: row.get(0)?,
        ends,
        checksum,
    };
    Ok((listed, rank))
}
