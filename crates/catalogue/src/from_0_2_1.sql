-- From the schema of release 0.2.1 to schema.sql.

-- Earlier gateways may be in service with gaps, so they are fenced, and their writes in flight are settled.
UPDATE runs SET retired = 1;

ALTER TABLE intents ADD COLUMN source INTEGER NOT NULL DEFAULT 0;

DROP INDEX gaps_by_horizon;
ALTER TABLE gaps RENAME COLUMN horizon TO failed;
ALTER TABLE gaps ADD COLUMN own_root BLOB;
CREATE INDEX gaps_that_failed ON gaps (sector) WHERE failed > 0;
