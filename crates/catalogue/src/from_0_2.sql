-- From the schema of release 0.2, 5031f425, to that of release 0.2.1.

-- Earlier gateways cannot use the result, so they are fenced, and their writes in flight are settled.
UPDATE runs SET retired = 1;

ALTER TABLE head ADD COLUMN files_doubted_below INTEGER NOT NULL DEFAULT 0;
ALTER TABLE head ADD COLUMN unlocked_from INTEGER NOT NULL DEFAULT 0;
ALTER TABLE head ADD COLUMN reviewed_through INTEGER NOT NULL DEFAULT 0;
ALTER TABLE head ADD COLUMN served_in INTEGER NOT NULL DEFAULT 0;
ALTER TABLE head ADD COLUMN doubted_before INTEGER NOT NULL DEFAULT 0;
ALTER TABLE head ADD COLUMN last_blocks BLOB;
UPDATE head SET doubted_before = (SELECT coalesce(max(paid) + 1, 0) FROM (
    SELECT paid FROM dues WHERE bucket = 0 AND lapsed = 1
    UNION ALL SELECT listed_paid FROM locks WHERE doubted = 1
) AS doubted);

-- Some builds after that release kept such facts in these rows. Each is worked out again.
DELETE FROM gaps WHERE horizon < 0;
DELETE FROM undone_files WHERE version < 0;
