-- Each listed file, the price of renewing it, and the window until which its tenant has paid. A
-- file has `lapsed` once a renewal was missed and its grace period was bought. The bucket is 0 if
-- only a renewal of the file has been recorded, as happens in a rebuild.
CREATE TABLE dues (
    version INTEGER PRIMARY KEY,
    bucket INTEGER NOT NULL,
    price INTEGER NOT NULL,
    paid INTEGER NOT NULL,
    lapsed INTEGER NOT NULL
) STRICT;
CREATE INDEX dues_by_bucket ON dues (bucket, lapsed, paid, version);

-- The sums of those prices, so that a forecast reads no file's row.
CREATE TABLE due_totals (
    bucket INTEGER NOT NULL,
    paid INTEGER NOT NULL,
    price INTEGER NOT NULL,
    files INTEGER NOT NULL,
    PRIMARY KEY (bucket, paid)
) STRICT, WITHOUT ROWID;

-- The entries that charged for renewals, and the window after which each is forgotten.
CREATE TABLE renewals (
    version INTEGER PRIMARY KEY,
    ends INTEGER NOT NULL
) STRICT;
CREATE INDEX renewals_by_end ON renewals (ends);

-- The window until which the network is known to have the bucket's latest entry.
ALTER TABLE buckets ADD COLUMN ends INTEGER NOT NULL DEFAULT 0;
CREATE INDEX buckets_by_end ON buckets (ends);
