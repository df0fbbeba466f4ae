-- The statements by which release b1aef5fb made a catalogue, in their order. Never edit them.
CREATE TABLE buckets (
    id INTEGER PRIMARY KEY,
    tenant TEXT NOT NULL,
    name TEXT NOT NULL,
    version INTEGER NOT NULL,
    modified_ms INTEGER NOT NULL,
    deleted INTEGER NOT NULL,
    UNIQUE (tenant, name)
) STRICT;
CREATE TABLE versions (
    bucket INTEGER NOT NULL,
    key BLOB NOT NULL,
    age INTEGER NOT NULL,
    modified_ms INTEGER NOT NULL,
    size_bytes INTEGER NOT NULL,
    etag TEXT,
    PRIMARY KEY (bucket, key, age) /*+ INCLUDE (modified_ms, size_bytes, etag) */
) STRICT, WITHOUT ROWID;
CREATE TABLE objects (
    bucket INTEGER NOT NULL,
    key BLOB NOT NULL,
    age INTEGER NOT NULL,
    PRIMARY KEY (bucket, key) /*+ INCLUDE (age) */
) STRICT, WITHOUT ROWID;
CREATE VIEW live_buckets AS
    SELECT * FROM buckets
    WHERE deleted = 0 OR EXISTS (SELECT 1 FROM objects WHERE objects.bucket = buckets.id);
CREATE TABLE claims (
    version INTEGER PRIMARY KEY,
    claim BLOB NOT NULL
) STRICT;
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
CREATE TABLE head (
    one INTEGER PRIMARY KEY CHECK (one = 0),
    owner TEXT NOT NULL,
    serial INTEGER NOT NULL,
    old_lease INTEGER NOT NULL,
    lease INTEGER NOT NULL
) STRICT;
INSERT INTO head VALUES (0, '', 0, 0, 0);
CREATE TABLE runs (
    id INTEGER PRIMARY KEY,
    post TEXT NOT NULL,
    folders TEXT NOT NULL,
    beats INTEGER NOT NULL,
    level INTEGER NOT NULL,
    retired INTEGER NOT NULL
) STRICT;
CREATE TABLE sectors (
    id INTEGER PRIMARY KEY,
    run INTEGER NOT NULL REFERENCES runs ON DELETE CASCADE
) STRICT;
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
ALTER TABLE usage ADD COLUMN reserved INTEGER NOT NULL DEFAULT 0;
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
/*+ ALTER TABLE claims SET (toast_tuple_target = 8160); */
ALTER TABLE versions ADD COLUMN ends INTEGER NOT NULL DEFAULT 0;
CREATE INDEX versions_by_end ON versions (ends, age DESC);
/*+ ALTER TABLE versions DROP CONSTRAINT versions_pkey,
    ADD PRIMARY KEY (bucket, key, age) INCLUDE (modified_ms, size_bytes, etag, ends); */
ALTER TABLE intents ADD COLUMN upload INTEGER NOT NULL DEFAULT 0;
CREATE INDEX intents_by_upload ON intents (upload);
CREATE TABLE completions (
    upload INTEGER PRIMARY KEY,
    version INTEGER NOT NULL
) STRICT;
CREATE TABLE gaps (
    sector INTEGER NOT NULL,
    first_segment INTEGER NOT NULL,
    end_segment INTEGER NOT NULL,
    floor INTEGER NOT NULL,
    horizon INTEGER NOT NULL,
    PRIMARY KEY (sector, first_segment)
) STRICT, WITHOUT ROWID;
CREATE INDEX gaps_by_horizon ON gaps (horizon);
ALTER TABLE head ADD COLUMN billed_through INTEGER NOT NULL DEFAULT 0;
CREATE TABLE unbilled (version INTEGER PRIMARY KEY) STRICT;
ALTER TABLE certificates RENAME COLUMN segments TO number;
CREATE TABLE tag_entries (
    version INTEGER PRIMARY KEY,
    file INTEGER NOT NULL,
    ends INTEGER NOT NULL
) STRICT;
CREATE INDEX tag_entries_by_file ON tag_entries (file, version);
CREATE INDEX tag_entries_by_end ON tag_entries (ends);
CREATE TABLE dues (
    version INTEGER PRIMARY KEY,
    bucket INTEGER NOT NULL,
    price INTEGER NOT NULL,
    paid INTEGER NOT NULL,
    lapsed INTEGER NOT NULL
) STRICT;
CREATE INDEX dues_by_bucket ON dues (bucket, lapsed, paid, version);
CREATE TABLE due_totals (
    bucket INTEGER NOT NULL,
    paid INTEGER NOT NULL,
    price INTEGER NOT NULL,
    files INTEGER NOT NULL,
    PRIMARY KEY (bucket, paid)
) STRICT, WITHOUT ROWID;
CREATE TABLE renewals (
    version INTEGER PRIMARY KEY,
    ends INTEGER NOT NULL
) STRICT;
CREATE INDEX renewals_by_end ON renewals (ends);
ALTER TABLE buckets ADD COLUMN ends INTEGER NOT NULL DEFAULT 0;
CREATE INDEX buckets_by_end ON buckets (ends);
CREATE TABLE settings (
    name TEXT NOT NULL,
    tenant TEXT NOT NULL,
    version INTEGER NOT NULL,
    entry BLOB NOT NULL,
    ends INTEGER NOT NULL,
    holds_name INTEGER NOT NULL,
    was_set INTEGER NOT NULL,
    was_public INTEGER NOT NULL,
    PRIMARY KEY (name, tenant)
) STRICT, WITHOUT ROWID;
CREATE INDEX settings_by_end ON settings (was_set, ends);
ALTER TABLE head ADD COLUMN history INTEGER NOT NULL DEFAULT 0;
ALTER TABLE head ADD COLUMN unchecked_from INTEGER NOT NULL DEFAULT 0;
CREATE TABLE undone_files (version INTEGER PRIMARY KEY) STRICT;
CREATE TABLE undone_entries (version INTEGER PRIMARY KEY) STRICT;
CREATE TABLE saved_parts (
    version INTEGER PRIMARY KEY,
    upload INTEGER NOT NULL,
    number INTEGER NOT NULL,
    blake3 BLOB NOT NULL
) STRICT;
CREATE INDEX saved_parts_by_upload ON saved_parts (upload, number);
ALTER TABLE dues ADD COLUMN ends INTEGER NOT NULL DEFAULT 0;
UPDATE dues SET ends = versions.ends FROM versions WHERE dues.version = -versions.age;
INSERT INTO undone_files SELECT version FROM dues WHERE bucket <> 0 AND ends < paid
    ON CONFLICT DO NOTHING;
ALTER TABLE runs ADD COLUMN reach INTEGER NOT NULL DEFAULT 0;
CREATE TABLE lost_entries (version INTEGER PRIMARY KEY) STRICT;
CREATE TABLE renewal_charges (
    tenant TEXT NOT NULL,
    period INTEGER NOT NULL,
    charged INTEGER NOT NULL,
    recorded INTEGER NOT NULL,
    PRIMARY KEY (tenant, period)
) STRICT, WITHOUT ROWID;
ALTER TABLE head ADD COLUMN sweep_from INTEGER NOT NULL DEFAULT 0;
ALTER TABLE parts ADD COLUMN sending INTEGER NOT NULL DEFAULT 0;
ALTER TABLE uploads ADD COLUMN total_bytes INTEGER NOT NULL DEFAULT 0;
CREATE TABLE advances (
    tenant TEXT PRIMARY KEY,
    price INTEGER NOT NULL
) STRICT, WITHOUT ROWID;
ALTER TABLE intents ADD COLUMN retags INTEGER NOT NULL DEFAULT 0;
CREATE TABLE aborts (
    tenant TEXT PRIMARY KEY,
    count INTEGER NOT NULL
) STRICT, WITHOUT ROWID;
ALTER TABLE head ADD COLUMN settled_through INTEGER NOT NULL DEFAULT 0;
ALTER TABLE head ADD COLUMN was_current INTEGER NOT NULL DEFAULT 0;
CREATE TABLE copies (
    version INTEGER NOT NULL,
    sector INTEGER NOT NULL,
    sectors BLOB NOT NULL,
    claim BLOB NOT NULL,
    PRIMARY KEY (version, sector, sectors)
) STRICT;
ALTER TABLE head ADD COLUMN leeway_floor INTEGER NOT NULL DEFAULT 0;
CREATE TABLE rival_certificates (
    sector INTEGER NOT NULL,
    number INTEGER NOT NULL,
    contents BLOB NOT NULL,
    certificate BLOB NOT NULL,
    PRIMARY KEY (sector, number, contents)
) STRICT;
CREATE TABLE refusals (
    version INTEGER PRIMARY KEY,
    tenant TEXT NOT NULL,
    bucket TEXT NOT NULL,
    key BLOB NOT NULL,
    refused_ms INTEGER NOT NULL
) STRICT;
ALTER TABLE uploads ADD COLUMN basis INTEGER NOT NULL DEFAULT 0;
ALTER TABLE head ADD COLUMN bookmark_history INTEGER NOT NULL DEFAULT 0;
CREATE TABLE tally (
    total INTEGER NOT NULL
) STRICT;
CREATE TABLE past_bookmarks (
    history INTEGER PRIMARY KEY,
    bookmark BLOB
) STRICT;
INSERT INTO past_bookmarks (history)
SELECT bookmark_history FROM head WHERE history > bookmark_history;
CREATE TABLE inherited_sectors (
    id INTEGER PRIMARY KEY,
    segments INTEGER NOT NULL,
    data_root BLOB NOT NULL
) STRICT;
