-- How many uploads each tenant has aborted. Each of those took an entry at the gateway's expense.
CREATE TABLE aborts (
    tenant TEXT PRIMARY KEY,
    count INTEGER NOT NULL
) STRICT, WITHOUT ROWID;
