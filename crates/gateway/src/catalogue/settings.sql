-- The newest entry that set a bucket's settings or, by deleting the bucket, reset them.
-- `ends` is the window until which that entry is known to last on the network. The last two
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
