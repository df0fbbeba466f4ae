-- How far each earlier history of the ledger was read while it lasted. NULL says that this is unknown.
CREATE TABLE past_bookmarks (
    history INTEGER PRIMARY KEY,
    bookmark BLOB
) STRICT;

-- An earlier release moved the bookmark under any history, and did not note which.
INSERT INTO past_bookmarks (history)
SELECT bookmark_history FROM head WHERE history > bookmark_history;

-- Sectors that were listed for reading in a later history than their own, as that history had them.
CREATE TABLE inherited_sectors (
    id INTEGER PRIMARY KEY,
    segments INTEGER NOT NULL,
    data_root BLOB NOT NULL
) STRICT;
