-- The window until which each listed file is known to last, as in `versions`. A file that is paid
-- for beyond that goes in `undone_files`, whatever the cause, and its sectors are renewed.
ALTER TABLE dues ADD COLUMN ends INTEGER NOT NULL DEFAULT 0;
UPDATE dues SET ends = versions.ends FROM versions WHERE dues.version = -versions.age;
INSERT INTO undone_files SELECT version FROM dues WHERE bucket <> 0 AND ends < paid
    ON CONFLICT DO NOTHING;

-- How much of the network each run can reach.
ALTER TABLE runs ADD COLUMN reach INTEGER NOT NULL DEFAULT 0;
