-- The history of the ledger whose sectors the bookmark and the gaps describe.
ALTER TABLE head ADD COLUMN bookmark_history INTEGER NOT NULL DEFAULT 0;
