-- Recent writes that were not saved. Nodes may hold them all the same, and after a restore of the
-- ledger nothing else tells them from saved ones.
CREATE TABLE refusals (
    version INTEGER PRIMARY KEY,
    tenant TEXT NOT NULL,
    bucket TEXT NOT NULL,
    key BLOB NOT NULL,
    refused_ms INTEGER NOT NULL
) STRICT;
