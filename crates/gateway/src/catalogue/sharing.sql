-- What there is only one of: whose catalogue this is, the last serial, and its lease on the ledger.
CREATE TABLE head (
    one INTEGER PRIMARY KEY CHECK (one = 0),
    owner TEXT NOT NULL,
    serial INTEGER NOT NULL,
    old_lease INTEGER NOT NULL,
    lease INTEGER NOT NULL
) STRICT;
INSERT INTO head VALUES (0, '', 0, 0, 0);

-- Each start of a gateway, until all that it may have saved is recorded.
CREATE TABLE runs (
    id INTEGER PRIMARY KEY,
    post TEXT NOT NULL,
    folders TEXT NOT NULL,
    beats INTEGER NOT NULL,
    level INTEGER NOT NULL,
    retired INTEGER NOT NULL
) STRICT;

-- Which run appends to each sector that the bookmark has not passed.
CREATE TABLE sectors (
    id INTEGER PRIMARY KEY,
    run INTEGER NOT NULL REFERENCES runs ON DELETE CASCADE
) STRICT;

-- The writes that have their serials, and are not yet recorded or refused. None of a write's
-- pieces is in a sector before its floor.
CREATE TABLE intents (
    version INTEGER PRIMARY KEY,
    run INTEGER NOT NULL,
    tenant TEXT NOT NULL,
    bucket TEXT NOT NULL,
    key BLOB NOT NULL,
    fingerprint BLOB NOT NULL,
    charge INTEGER NOT NULL,
    floor INTEGER NOT NULL
) STRICT;
CREATE INDEX intents_by_key ON intents (tenant, bucket, key, version);

-- The sum of a tenant's intents' charges.
ALTER TABLE usage ADD COLUMN reserved INTEGER NOT NULL DEFAULT 0;

-- Keys whose newest version hides others, and the window until which it is known to last.
CREATE TABLE burials (
    bucket INTEGER NOT NULL,
    key BLOB NOT NULL,
    newest INTEGER NOT NULL,
    ends INTEGER NOT NULL,
    PRIMARY KEY (bucket, key)
) STRICT, WITHOUT ROWID;
CREATE INDEX burials_by_end ON burials (ends);
INSERT INTO burials
    SELECT bucket, key, -min(age), 0 FROM versions GROUP BY bucket, key HAVING count(*) > 1;

-- A usual claim is to stay in its row: a table can keep only four billion values outside its rows.
/*+ ALTER TABLE claims SET (toast_tuple_target = 8160); */
