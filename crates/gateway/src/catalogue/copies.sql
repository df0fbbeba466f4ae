-- Every copy of each file that is known to be on the network more than once. A rebuild finds the
-- file for as long as any of them lasts.
CREATE TABLE copies (
    version INTEGER NOT NULL,
    sector INTEGER NOT NULL,
    -- A hash of all its sectors, since two copies can have their entries in the same one.
    sectors BLOB NOT NULL,
    claim BLOB NOT NULL,
    PRIMARY KEY (version, sector, sectors)
) STRICT;
