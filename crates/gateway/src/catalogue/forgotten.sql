-- When the catalogue learned of a restore, it knew what had come of every write up to this serial.
ALTER TABLE head ADD COLUMN settled_through INTEGER NOT NULL DEFAULT 0;
-- Not used.
ALTER TABLE head ADD COLUMN was_current INTEGER NOT NULL DEFAULT 0;
