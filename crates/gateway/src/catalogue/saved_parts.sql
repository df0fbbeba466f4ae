-- The entries that saved parts of uploads ahead of their completion. Each has a claim, and none is
-- a version of any key. A part that was replaced by other bytes keeps its row.
CREATE TABLE saved_parts (
    version INTEGER PRIMARY KEY,
    upload INTEGER NOT NULL,
    number INTEGER NOT NULL,
    blake3 BLOB NOT NULL
) STRICT;
CREATE INDEX saved_parts_by_upload ON saved_parts (upload, number);
