-- From the schema of release 0.2, 5031f425, to schema.sql.

-- Earlier gateways cannot use the result, so they are fenced, and their writes in flight are settled.
UPDATE runs SET retired = 1;

ALTER TABLE head ADD COLUMN files_doubted_below INTEGER NOT NULL DEFAULT 0;
ALTER TABLE head ADD COLUMN unlocked_from INTEGER NOT NULL DEFAULT 0;
ALTER TABLE head ADD COLUMN reviewed_through INTEGER NOT NULL DEFAULT 0;
ALTER TABLE head ADD COLUMN served_in INTEGER NOT NULL DEFAULT 0;

-- Some builds after that release kept such facts in these rows. Each is worked out again.
DELETE FROM gaps WHERE horizon < 0;
DELETE FROM undone_files WHERE version < 0;
