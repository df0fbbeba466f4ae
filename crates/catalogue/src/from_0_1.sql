-- From the schema of release 0.1, b1aef5fb, to that of release 0.2.

ALTER TABLE head DROP COLUMN history;
ALTER TABLE head DROP COLUMN unchecked_from;
ALTER TABLE head DROP COLUMN settled_through;
ALTER TABLE head DROP COLUMN was_current;
ALTER TABLE head DROP COLUMN bookmark_history;
ALTER TABLE head ADD COLUMN doubted_below INTEGER NOT NULL DEFAULT 0;
ALTER TABLE head ADD COLUMN log_marks BLOB;
ALTER TABLE head ADD COLUMN unheeded INTEGER NOT NULL DEFAULT 0;
ALTER TABLE head ADD COLUMN outwaited INTEGER NOT NULL DEFAULT 0;
ALTER TABLE runs ADD COLUMN commits INTEGER NOT NULL DEFAULT 0;
ALTER TABLE runs ADD COLUMN vouched INTEGER NOT NULL DEFAULT 0;

CREATE TABLE charges (
    tenant TEXT NOT NULL,
    month INTEGER NOT NULL,
    bucket TEXT NOT NULL,
    files INTEGER NOT NULL,
    size_bytes INTEGER NOT NULL,
    uploads INTEGER NOT NULL,
    renewals INTEGER NOT NULL,
    other INTEGER NOT NULL,
    refunds INTEGER NOT NULL,
    changed INTEGER NOT NULL,
    PRIMARY KEY (tenant, month, bucket)
) STRICT, WITHOUT ROWID;

CREATE TABLE duplicates (
    hash BLOB NOT NULL,
    sector INTEGER NOT NULL,
    segment INTEGER NOT NULL,
    ends INTEGER NOT NULL,
    PRIMARY KEY (hash, sector, segment)
) STRICT, WITHOUT ROWID;
CREATE INDEX duplicates_by_sector ON duplicates (sector, ends);

CREATE TABLE locks (
    file INTEGER PRIMARY KEY,
    set_by INTEGER NOT NULL,
    state BLOB NOT NULL,
    until_ms INTEGER NOT NULL,
    paid INTEGER NOT NULL,
    listed_paid INTEGER NOT NULL,
    bucket INTEGER NOT NULL,
    key BLOB NOT NULL,
    price INTEGER NOT NULL,
    set_aside INTEGER NOT NULL DEFAULT 0,
    doubted INTEGER NOT NULL DEFAULT 0
) STRICT;
CREATE INDEX locks_by_key ON locks (bucket, key, file);
CREATE INDEX locks_by_date ON locks (bucket, until_ms);
CREATE INDEX locks_in_doubt ON locks (doubted) WHERE doubted = 1;

DROP TABLE lost_entries;
DROP TABLE undone_entries;
DROP TABLE refusals;
DROP TABLE past_bookmarks;
DROP TABLE inherited_sectors;
/*+
DROP FUNCTION mark_lost_entries, mark_undone_entries, mark_refusals, mark_past_bookmarks,
    mark_inherited_sectors;
DELETE FROM marks WHERE to_regclass(name) IS NULL;
DELETE FROM row_counts WHERE name <> '' AND to_regclass(name) IS NULL;
*/

ALTER TABLE versions ADD COLUMN checksum BLOB;
/*+
ALTER TABLE versions DROP CONSTRAINT versions_pkey,
    ADD PRIMARY KEY (bucket, key, age) INCLUDE (modified_ms, size_bytes, etag, ends, checksum);
*/
