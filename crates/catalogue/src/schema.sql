-- A change here needs the same in from_0_2_1.sql. Statements name no columns when they insert, so a new
-- column goes last.

-- What there is only one of.
CREATE TABLE head (
    one INTEGER PRIMARY KEY CHECK (one = 0),
    owner TEXT NOT NULL,
    -- The last that was given out.
    serial INTEGER NOT NULL,
    old_lease INTEGER NOT NULL,
    lease INTEGER NOT NULL,
    -- `usage` already counts every version up to this serial, except the `unbilled`.
    billed_through INTEGER NOT NULL DEFAULT 0,
    -- The sector at which the search for certificates that have ended goes on.
    sweep_from INTEGER NOT NULL DEFAULT 0,
    -- The gateways use no leeway that the ledger granted before this tick.
    leeway_floor INTEGER NOT NULL DEFAULT 0,
    -- Buckets, settings and tags from before this serial are in doubt: see doubts.rs.
    doubted_below INTEGER NOT NULL DEFAULT 0,
    -- See log_marks.rs.
    log_marks BLOB,
    -- A bit for each verifier on whose word they do not use the leeway granted at `leeway_floor`.
    unheeded INTEGER NOT NULL DEFAULT 0,
    -- The last lease whose predecessors are known to answer no more.
    outwaited INTEGER NOT NULL DEFAULT 0,
    -- Files from before this serial are in doubt, since a sector was given up: see doubts.rs.
    files_doubted_below INTEGER NOT NULL DEFAULT 0,
    -- The first file that may await its bucket's default lock, or 0: see late_locks.rs.
    unlocked_from INTEGER NOT NULL DEFAULT 0,
    -- See review.rs.
    reviewed_through INTEGER NOT NULL DEFAULT 0,
    -- The last window in which a gateway that held the lease is known to have served from it.
    served_in INTEGER NOT NULL DEFAULT 0,
    -- Files that are paid for only until before this window are in doubt: see doubts.rs.
    doubted_before INTEGER NOT NULL DEFAULT 0,
    -- The blocks of the ledger from which it was last brought up to date: see log_marks.rs.
    last_blocks BLOB
) STRICT;
INSERT INTO head (one, owner, serial, old_lease, lease) VALUES (0, '', 0, 0, 0);

-- In SQLite, one row with the sum of the hashes of all other rows. PostgreSQL leaves it empty.
CREATE TABLE tally (
    total INTEGER NOT NULL
) STRICT;

-- Names. In every table, `ends` is the window until which an entry is known to last on the network.
-- A renewal may have made it later.

-- A bucket's own latest entry. Its row stays when it is deleted, as its old versions do.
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

-- The newest entry that set a bucket's settings or, by deleting the bucket, reset them. The last two
-- columns say whether any entry, however old, has had settings, and has held the public name.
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

-- Every version of every key, newest first: age is minus the version. A deletion has no etag.
CREATE TABLE versions (
    bucket INTEGER NOT NULL,
    key BLOB NOT NULL,
    age INTEGER NOT NULL,
    modified_ms INTEGER NOT NULL,
    size_bytes INTEGER NOT NULL,
    etag TEXT,
    ends INTEGER NOT NULL DEFAULT 0,
    -- The kind of a file's checksum, if it has one.
    checksum BLOB,
    PRIMARY KEY (bucket, key, age) /*+ INCLUDE (modified_ms, size_bytes, etag, ends, checksum) */
) STRICT, WITHOUT ROWID;
CREATE INDEX versions_by_end ON versions (ends, age DESC);

-- The keys whose newest version is a file, so that a listing never wades through deletions.
CREATE TABLE objects (
    bucket INTEGER NOT NULL,
    key BLOB NOT NULL,
    age INTEGER NOT NULL,
    PRIMARY KEY (bucket, key) /*+ INCLUDE (age) */
) STRICT, WITHOUT ROWID;

-- A bucket lives on while it holds a file, in whatever order the entries were recorded.
CREATE VIEW live_buckets AS
    SELECT id, tenant, name, version, modified_ms, deleted FROM buckets
    WHERE deleted = 0 OR EXISTS (SELECT 1 FROM objects WHERE objects.bucket = buckets.id);

-- Keys whose newest version hides others.
CREATE TABLE burials (
    bucket INTEGER NOT NULL,
    key BLOB NOT NULL,
    newest INTEGER NOT NULL,
    ends INTEGER NOT NULL,
    PRIMARY KEY (bucket, key)
) STRICT, WITHOUT ROWID;
CREATE INDEX burials_by_end ON burials (ends);

-- Each entry that replaced the tags of the version `file`. Its claim has the tags, and the greatest
-- `version` counts.
CREATE TABLE tag_entries (
    version INTEGER PRIMARY KEY,
    file INTEGER NOT NULL,
    ends INTEGER NOT NULL
) STRICT;
CREATE INDEX tag_entries_by_file ON tag_entries (file, version);
CREATE INDEX tag_entries_by_end ON tag_entries (ends);

-- Receipts.

-- The large part of each version, kept in the order of writing and out of the listings' way.
CREATE TABLE claims (
    version INTEGER PRIMARY KEY,
    claim BLOB NOT NULL
) STRICT;
-- A usual claim is to stay in its row: a table can keep only four billion values outside its rows.
/*+ ALTER TABLE claims SET (toast_tuple_target = 8160); */

-- Every copy of each file that is known to be on the network more than once. A rebuild finds the
-- file for as long as any of them lasts.
CREATE TABLE copies (
    version INTEGER NOT NULL,
    sector INTEGER NOT NULL,
    -- A hash of all its sectors, since two copies can have their entries in the same one.
    sectors BLOB NOT NULL,
    claim BLOB NOT NULL,
    PRIMARY KEY (version, sector, sectors)
) STRICT;

-- Each lane that a batch was sent to, if there was more than one, or was read back from: see duplicates.rs.
CREATE TABLE duplicates (
    hash BLOB NOT NULL,
    sector INTEGER NOT NULL,
    segment INTEGER NOT NULL,
    ends INTEGER NOT NULL,
    PRIMARY KEY (hash, sector, segment)
) STRICT, WITHOUT ROWID;
CREATE INDEX duplicates_by_sector ON duplicates (sector, ends);

-- Each certificate once, however many files rest on it.
CREATE TABLE certificates (
    sector INTEGER NOT NULL,
    number INTEGER NOT NULL,
    certificate BLOB NOT NULL,
    PRIMARY KEY (sector, number)
) STRICT, WITHOUT ROWID;

-- A restore under b1aef5fb could cut a segment short, which was then certified with another data
-- root. These have the same name as a row of `certificates`, and other contents.
CREATE TABLE rival_certificates (
    sector INTEGER NOT NULL,
    number INTEGER NOT NULL,
    contents BLOB NOT NULL,
    certificate BLOB NOT NULL,
    PRIMARY KEY (sector, number, contents)
) STRICT;

-- Charges and renewals.

CREATE TABLE usage (
    tenant TEXT PRIMARY KEY,
    spent INTEGER NOT NULL,
    size_bytes INTEGER NOT NULL,
    files INTEGER NOT NULL,
    -- The sum of the tenant's intents' charges.
    reserved INTEGER NOT NULL DEFAULT 0
) STRICT, WITHOUT ROWID;

-- The same by month and bucket: see charges.rs.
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
    -- What `billed_through` was when the row last changed.
    changed INTEGER NOT NULL,
    PRIMARY KEY (tenant, month, bucket)
) STRICT, WITHOUT ROWID;

CREATE TABLE unbilled (version INTEGER PRIMARY KEY) STRICT;

-- Each listed file, the price of renewing it, and the window until which its tenant has paid. A
-- file has `lapsed` once a renewal was missed and its grace period was bought. That column and the
-- sign of `bucket` also say which job renews it: see classes.rs.
CREATE TABLE dues (
    version INTEGER PRIMARY KEY,
    bucket INTEGER NOT NULL,
    price INTEGER NOT NULL,
    paid INTEGER NOT NULL,
    lapsed INTEGER NOT NULL,
    ends INTEGER NOT NULL DEFAULT 0
) STRICT;
CREATE INDEX dues_by_bucket ON dues (bucket, lapsed, paid, version);

-- The sums of those prices, so that a forecast reads no file's row.
CREATE TABLE due_totals (
    bucket INTEGER NOT NULL,
    paid INTEGER NOT NULL,
    price INTEGER NOT NULL,
    files INTEGER NOT NULL,
    PRIMARY KEY (bucket, paid)
) STRICT, WITHOUT ROWID;

-- The files that are paid for beyond their ends, until their sectors have been renewed.
CREATE TABLE undone_files (version INTEGER PRIMARY KEY) STRICT;

-- The entries that charged for renewals. Each is forgotten once it has ended.
CREATE TABLE renewals (
    version INTEGER PRIMARY KEY,
    ends INTEGER NOT NULL
) STRICT;
CREATE INDEX renewals_by_end ON renewals (ends);

-- A tenant's recent renewals, by the period in which the time that they paid for ends: what its
-- usage counts for them, and what the entries that have been recorded add up to.
CREATE TABLE renewal_charges (
    tenant TEXT NOT NULL,
    period INTEGER NOT NULL,
    charged INTEGER NOT NULL,
    recorded INTEGER NOT NULL,
    PRIMARY KEY (tenant, period)
) STRICT, WITHOUT ROWID;

-- Each version that has, or has had, a lock: see locks/mod.rs. `listed_paid` is the last paid time
-- that was bought while it was listed. The bucket is 0 until the version itself is recorded.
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

-- Multipart uploads.

-- Those that are unfinished. The network knows nothing of them, so no rebuild finds them.
CREATE TABLE uploads (
    id INTEGER PRIMARY KEY,
    bucket INTEGER NOT NULL,
    key BLOB NOT NULL,
    started_ms INTEGER NOT NULL,
    -- The size of the parts that are still in the spool.
    size_bytes INTEGER NOT NULL,
    plan BLOB NOT NULL,
    -- The size of all its parts, saved or not.
    total_bytes INTEGER NOT NULL DEFAULT 0,
    -- The oldest version that it copied a part from as its own key's newest, or 0.
    basis INTEGER NOT NULL DEFAULT 0
) STRICT;
CREATE INDEX uploads_by_key ON uploads (bucket, key, id);

CREATE TABLE parts (
    upload INTEGER NOT NULL REFERENCES uploads ON DELETE CASCADE,
    number INTEGER NOT NULL,
    part BLOB NOT NULL,
    -- Tells its file in the spool from those of other sendings of the same bytes.
    sending INTEGER NOT NULL DEFAULT 0,
    PRIMARY KEY (upload, number)
) STRICT, WITHOUT ROWID;

-- The entries that saved parts ahead of their completion. Each has a claim, and none is a version
-- of any key. A part that was replaced by other bytes keeps its row.
CREATE TABLE saved_parts (
    version INTEGER PRIMARY KEY,
    upload INTEGER NOT NULL,
    number INTEGER NOT NULL,
    blake3 BLOB NOT NULL
) STRICT;
CREATE INDEX saved_parts_by_upload ON saved_parts (upload, number);

-- The version that completed each upload, for as long as that version lasts.
CREATE TABLE completions (
    upload INTEGER PRIMARY KEY,
    version INTEGER NOT NULL
) STRICT;

-- The price of the parts that were saved for each tenant, less what its completions have paid.
CREATE TABLE advances (
    tenant TEXT PRIMARY KEY,
    price INTEGER NOT NULL
) STRICT, WITHOUT ROWID;

-- How many uploads each tenant has aborted. Each of those took an entry at the gateway's expense.
CREATE TABLE aborts (
    tenant TEXT PRIMARY KEY,
    count INTEGER NOT NULL
) STRICT, WITHOUT ROWID;

-- The gateways, and how much of the network they have recorded.

-- Each start of a gateway, until all that it may have saved is recorded.
CREATE TABLE runs (
    id INTEGER PRIMARY KEY,
    post TEXT NOT NULL,
    folders TEXT NOT NULL,
    beats INTEGER NOT NULL,
    level INTEGER NOT NULL,
    retired INTEGER NOT NULL,
    reach INTEGER NOT NULL DEFAULT 0,
    -- In PostgreSQL, how many transactions it has committed: see continuity.rs.
    commits INTEGER NOT NULL DEFAULT 0,
    -- Its successor has found all its writes here: see vouching.rs.
    vouched INTEGER NOT NULL DEFAULT 0
) STRICT;

-- Which run appends to each sector that the bookmark has not passed.
CREATE TABLE sectors (
    id INTEGER PRIMARY KEY,
    run INTEGER NOT NULL REFERENCES runs ON DELETE CASCADE
) STRICT;

-- The writes that have their serials, and are not yet recorded or refused. A row with a negative
-- version only keeps its key in doubt: see leeway.rs.
CREATE TABLE intents (
    version INTEGER PRIMARY KEY,
    run INTEGER NOT NULL,
    tenant TEXT NOT NULL,
    bucket TEXT NOT NULL,
    key BLOB NOT NULL,
    fingerprint BLOB NOT NULL,
    charge INTEGER NOT NULL,
    -- None of its new pieces is in a sector before this.
    floor INTEGER NOT NULL,
    -- The multipart upload that it completes or aborts, or 0.
    upload INTEGER NOT NULL DEFAULT 0,
    -- The version whose tags it replaces, or 0.
    retags INTEGER NOT NULL DEFAULT 0,
    -- The version whose pieces it shares, or 0.
    source INTEGER NOT NULL DEFAULT 0
) STRICT;
CREATE INDEX intents_by_key ON intents (tenant, bucket, key, version);
CREATE INDEX intents_by_upload ON intents (upload);

CREATE TABLE bookmark (
    "only" INTEGER PRIMARY KEY CHECK ("only" = 0),
    bookmark BLOB NOT NULL
) STRICT;

-- Runs of segments that the bookmark has passed, but whose entries are not all recorded yet.
CREATE TABLE gaps (
    sector INTEGER NOT NULL,
    first_segment INTEGER NOT NULL,
    end_segment INTEGER NOT NULL,
    floor INTEGER NOT NULL,
    -- Above 0 once an attempt to read them has failed.
    failed INTEGER NOT NULL,
    -- See gaps.rs.
    own_root BLOB,
    PRIMARY KEY (sector, first_segment)
) STRICT, WITHOUT ROWID;
CREATE INDEX gaps_that_failed ON gaps (sector) WHERE failed > 0;
