-- The entries that a restored ledger may lack, until it is known to have them.
CREATE TABLE lost_entries (version INTEGER PRIMARY KEY) STRICT;

-- A tenant's recent renewals, by the period in which the time that they paid for ends: what its
-- usage counts for them, and what the entries that have been recorded add up to.
CREATE TABLE renewal_charges (
    tenant TEXT NOT NULL,
    period INTEGER NOT NULL,
    charged INTEGER NOT NULL,
    recorded INTEGER NOT NULL,
    PRIMARY KEY (tenant, period)
) STRICT, WITHOUT ROWID;

-- The sector at which the search for certificates that have ended goes on.
ALTER TABLE head ADD COLUMN sweep_from INTEGER NOT NULL DEFAULT 0;
