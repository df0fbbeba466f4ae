
CREATE TABLE head (
    one INTEGER PRIMARY KEY CHECK (one = 0),
    owner TEXT NOT NULL,
    serial INTEGER NOT NULL,
    old_lease INTEGER NOT NULL,
    lease INTEGER NOT NULL,
    billed_through INTEGER NOT NULL DEFAULT 0,
    sweep_from INTEGER NOT NULL DEFAULT 0,
    leeway_floor INTEGER NOT NULL DEFAULT 0,
    doubted_below INTEGER NOT NULL DEFAULT 0,
    log_marks BLOB,
    unheeded INTEGER NOT NULL DEFAULT 0,
    outwaited INTEGER NOT NULL DEFAULT 0,
    files_doubted_below INTEGER NOT NULL DEFAULT 0,
    unlocked_from INTEGER NOT NULL DEFAULT 0,
    reviewed_through INTEGER NOT NULL DEFAULT 0,
    served_in INTEGER NOT NULL DEFAULT 0,
    doubted_before INTEGER NOT NULL DEFAULT 0,
    last_blocks BLOB
) STRICT;
INSERT INTO head (one, owner, serial, old_lease, lease) VALUES (0, '', 0, 0, 0);

CREATE TABLE tally (
    total INTEGER NOT NULL
) STRICT;

CREATE TABLE buckets (
    id INTEGER PRIMARY KEY,
    tenant TEXT NOT NULL,
    name TEXT NOT NULL,
    version INTEGER NOT NULL,
    modified_ms INTEGER NOT NULL,
    deleted INTEGER NOT NULL,
    ends INTEGER NOT NULL DEFAULT 0,
    UNIQUE (tenant, name)
) STRICT;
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

CREATE TABLE versions (
    bucket INTEGER NOT NULL,
    key BLOB NOT NULL,
    age INTEGER NOT NULL,
    modified_ms INTEGER NOT NULL,
    size_bytes INTEGER NOT NULL,
    etag TEXT,
    ends INTEGER NOT NULL DEFAULT 0,
    checksum BLOB,
    PRIMARY KEY (bucket, key, age) /*+ INCLUDE (modified_ms, size_bytes, etag, ends, checksum) */
) STRICT, WITHOUT ROWID;
CREATE INDEX versions_by_end ON versions (ends, age DESC);

CREATE TABLE objects (
    bucket INTEGER NOT NULL,
    key BLOB NOT NULL,
    age INTEGER NOT NULL,
    PRIMARY KEY (bucket, key) /*+ INCLUDE (age) */
) STRICT, WITHOUT ROWID;

CREATE VIEW live_buckets AS
    SELECT id, tenant, name, version, modified_ms, deleted FROM buckets
    WHERE deleted = 0 OR EXISTS (SELECT 1 FROM objects WHERE objects.bucket = buckets.id);

CREATE TABLE burials (
    bucket INTEGER NOT NULL,
    key BLOB NOT NULL,
    newest INTEGER NOT NULL,
    ends INTEGER NOT NULL,
    PRIMARY KEY (bucket, key)
) STRICT, WITHOUT ROWID;
CREATE INDEX burials_by_end ON burials (ends);

CREATE TABLE tag_entries (
    version INTEGER PRIMARY KEY,
    file INTEGER NOT NULL,
    ends INTEGER NOT NULL
) STRICT;
CREATE INDEX tag_entries_by_file ON tag_entries (file, version);
CREATE INDEX tag_entries_by_end ON tag_entries (ends);

CREATE TABLE claims (
    version INTEGER PRIMARY KEY,
    claim BLOB NOT NULL
) STRICT;
/*+ ALTER TABLE claims SET (toast_tuple_target = 8160); */

CREATE TABLE copies (
    version INTEGER NOT NULL,
    sector INTEGER NOT NULL,
    sectors BLOB NOT NULL,
    claim BLOB NOT NULL,
    PRIMARY KEY (version, sector, sectors)
) STRICT;

CREATE TABLE duplicates (
    hash BLOB NOT NULL,
    sector INTEGER NOT NULL,
    segment INTEGER NOT NULL,
    ends INTEGER NOT NULL,
    PRIMARY KEY (hash, sector, segment)
) STRICT, WITHOUT ROWID;
CREATE INDEX duplicates_by_sector ON duplicates (sector, ends);

CREATE TABLE certificates (
    sector INTEGER NOT NULL,
    number INTEGER NOT NULL,
    certificate BLOB NOT NULL,
    PRIMARY KEY (sector, number)
) STRICT, WITHOUT ROWID;

CREATE TABLE rival_certificates (
    sector INTEGER NOT NULL,
    number INTEGER NOT NULL,
    contents BLOB NOT NULL,
    certificate BLOB NOT NULL,
    PRIMARY KEY (sector, number, contents)
) STRICT;

CREATE TABLE usage (
    tenant TEXT PRIMARY KEY,
    spent INTEGER NOT NULL,
    size_bytes INTEGER NOT NULL,
    files INTEGER NOT NULL,
    reserved INTEGER NOT NULL DEFAULT 0
) STRICT, WITHOUT ROWID;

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

CREATE TABLE unbilled (version INTEGER PRIMARY KEY) STRICT;

CREATE TABLE dues (
    version INTEGER PRIMARY KEY,
    bucket INTEGER NOT NULL,
    price INTEGER NOT NULL,
    paid INTEGER NOT NULL,
    lapsed INTEGER NOT NULL,
    ends INTEGER NOT NULL DEFAULT 0
) STRICT;
CREATE INDEX dues_by_bucket ON dues (bucket, lapsed, paid, version);

CREATE TABLE due_totals (
    bucket INTEGER NOT NULL,
    paid INTEGER NOT NULL,
    price INTEGER NOT NULL,
    files INTEGER NOT NULL,
    PRIMARY KEY (bucket, paid)
) STRICT, WITHOUT ROWID;

CREATE TABLE undone_files (version INTEGER PRIMARY KEY) STRICT;

CREATE TABLE renewals (
    version INTEGER PRIMARY KEY,
    ends INTEGER NOT NULL
) STRICT;
CREATE INDEX renewals_by_end ON renewals (ends);

CREATE TABLE renewal_charges (
    tenant TEXT NOT NULL,
    period INTEGER NOT NULL,
    charged INTEGER NOT NULL,
    recorded INTEGER NOT NULL,
    PRIMARY KEY (tenant, period)
) STRICT, WITHOUT ROWID;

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

CREATE TABLE uploads (
    id INTEGER PRIMARY KEY,
    bucket INTEGER NOT NULL,
    key BLOB NOT NULL,
    started_ms INTEGER NOT NULL,
    size_bytes INTEGER NOT NULL,
    plan BLOB NOT NULL,
    total_bytes INTEGER NOT NULL DEFAULT 0,
    basis INTEGER NOT NULL DEFAULT 0
) STRICT;
CREATE INDEX uploads_by_key ON uploads (bucket, key, id);

CREATE TABLE parts (
    upload INTEGER NOT NULL REFERENCES uploads ON DELETE CASCADE,
    number INTEGER NOT NULL,
    part BLOB NOT NULL,
    sending INTEGER NOT NULL DEFAULT 0,
    PRIMARY KEY (upload, number)
) STRICT, WITHOUT ROWID;

CREATE TABLE saved_parts (
    version INTEGER PRIMARY KEY,
    upload INTEGER NOT NULL,
    number INTEGER NOT NULL,
    blake3 BLOB NOT NULL
) STRICT;
CREATE INDEX saved_parts_by_upload ON saved_parts (upload, number);

CREATE TABLE completions (
    upload INTEGER PRIMARY KEY,
    version INTEGER NOT NULL
) STRICT;

CREATE TABLE advances (
    tenant TEXT PRIMARY KEY,
    price INTEGER NOT NULL
) STRICT, WITHOUT ROWID;

CREATE TABLE aborts (
    tenant TEXT PRIMARY KEY,
    count INTEGER NOT NULL
) STRICT, WITHOUT ROWID;

CREATE TABLE runs (
    id INTEGER PRIMARY KEY,
    post TEXT NOT NULL,
    folders TEXT NOT NULL,
    beats INTEGER NOT NULL,
    level INTEGER NOT NULL,
    retired INTEGER NOT NULL,
    reach INTEGER NOT NULL DEFAULT 0,
    commits INTEGER NOT NULL DEFAULT 0,
    vouched INTEGER NOT NULL DEFAULT 0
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
    floor INTEGER NOT NULL,
    upload INTEGER NOT NULL DEFAULT 0,
    retags INTEGER NOT NULL DEFAULT 0
) STRICT;
CREATE INDEX intents_by_key ON intents (tenant, bucket, key, version);
CREATE INDEX intents_by_upload ON intents (upload);

CREATE TABLE bookmark (
    "only" INTEGER PRIMARY KEY CHECK ("only" = 0),
    bookmark BLOB NOT NULL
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
