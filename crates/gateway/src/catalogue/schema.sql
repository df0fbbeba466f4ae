-- A bucket's own latest entry. Its row stays when it is deleted, as its old versions do.
CREATE TABLE buckets (
    id INTEGER PRIMARY KEY,
    tenant TEXT NOT NULL,
    name TEXT NOT NULL,
    version INTEGER NOT NULL,
    modified_ms INTEGER NOT NULL,
    deleted INTEGER NOT NULL,
    UNIQUE (tenant, name)
) STRICT;

-- Every version of every key, newest first: age is minus the version. A deletion has no etag.
CREATE TABLE versions (
    bucket INTEGER NOT NULL,
    key BLOB NOT NULL,
    age INTEGER NOT NULL,
    modified_ms INTEGER NOT NULL,
    size_bytes INTEGER NOT NULL,
    etag TEXT,
    PRIMARY KEY (bucket, key, age) /*+ INCLUDE (modified_ms, size_bytes, etag) */
) STRICT, WITHOUT ROWID;

-- The keys whose newest version is a file, so that a listing never wades through deletions.
CREATE TABLE objects (
    bucket INTEGER NOT NULL,
    key BLOB NOT NULL,
    age INTEGER NOT NULL,
    PRIMARY KEY (bucket, key) /*+ INCLUDE (age) */
) STRICT, WITHOUT ROWID;

-- A bucket lives on while it holds a file, in whatever order the entries were recorded.
CREATE VIEW live_buckets AS
    SELECT * FROM buckets
    WHERE deleted = 0 OR EXISTS (SELECT 1 FROM objects WHERE objects.bucket = buckets.id);

-- The large part of each version, kept in the order of writing and out of the listings' way.
CREATE TABLE claims (
    version INTEGER PRIMARY KEY,
    claim BLOB NOT NULL
) STRICT;

-- Each certificate once, however many files rest on it.
CREATE TABLE certificates (
    sector INTEGER NOT NULL,
    segments INTEGER NOT NULL,
    certificate BLOB NOT NULL,
    PRIMARY KEY (sector, segments)
) STRICT, WITHOUT ROWID;

CREATE TABLE usage (
    tenant TEXT PRIMARY KEY,
    spent INTEGER NOT NULL,
    size_bytes INTEGER NOT NULL,
    files INTEGER NOT NULL
) STRICT, WITHOUT ROWID;

CREATE TABLE bookmark (
    "only" INTEGER PRIMARY KEY CHECK ("only" = 0),
    bookmark BLOB NOT NULL
) STRICT;

-- Unfinished multipart uploads. Unlike everything above, the network knows nothing of them.
CREATE TABLE uploads (
    id INTEGER PRIMARY KEY,
    bucket INTEGER NOT NULL,
    key BLOB NOT NULL,
    started_ms INTEGER NOT NULL,
    size_bytes INTEGER NOT NULL,
    plan BLOB NOT NULL
) STRICT;
CREATE INDEX uploads_by_key ON uploads (bucket, key, id);

CREATE TABLE parts (
    upload INTEGER NOT NULL REFERENCES uploads ON DELETE CASCADE,
    number INTEGER NOT NULL,
    part BLOB NOT NULL,
    PRIMARY KEY (upload, number)
) STRICT, WITHOUT ROWID;
