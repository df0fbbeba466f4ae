-- The last restore of the ledger that the catalogue knows of. While the versions' ends are being
-- checked against that ledger, `unchecked_from` is the first serial that is left, and otherwise 0.
ALTER TABLE head ADD COLUMN history INTEGER NOT NULL DEFAULT 0;
ALTER TABLE head ADD COLUMN unchecked_from INTEGER NOT NULL DEFAULT 0;

-- The files whose renewals a restore has undone, and the entries that charged for renewals before
-- it, until the network has them again.
CREATE TABLE undone_files (version INTEGER PRIMARY KEY) STRICT;
CREATE TABLE undone_entries (version INTEGER PRIMARY KEY) STRICT;
