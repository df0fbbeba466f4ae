-- Tells a part's file in the spool from those of other sendings of the same bytes. With 0, the
-- file's name has no such suffix.
ALTER TABLE parts ADD COLUMN sending INTEGER NOT NULL DEFAULT 0;

-- The size of all of an upload's parts, saved or not.
ALTER TABLE uploads ADD COLUMN total_bytes INTEGER NOT NULL DEFAULT 0;

-- The price of the parts that were saved for each tenant, less what its completions have paid.
CREATE TABLE advances (
    tenant TEXT PRIMARY KEY,
    price INTEGER NOT NULL
) STRICT, WITHOUT ROWID;

-- The version whose tags a write in flight replaces, or 0.
ALTER TABLE intents ADD COLUMN retags INTEGER NOT NULL DEFAULT 0;
