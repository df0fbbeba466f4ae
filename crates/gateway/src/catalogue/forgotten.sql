-- The catalogue has known what came of every write up to this serial.
ALTER TABLE head ADD COLUMN settled_through INTEGER NOT NULL DEFAULT 0;
-- Not used.
ALTER TABLE head ADD COLUMN was_current INTEGER NOT NULL DEFAULT 0;
