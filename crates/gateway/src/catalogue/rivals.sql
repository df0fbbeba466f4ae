-- A restore of the ledger can cut a segment short, which is then certified with another data root.
-- These have the same name as a row of `certificates`, and other contents.
CREATE TABLE rival_certificates (
    sector INTEGER NOT NULL,
    number INTEGER NOT NULL,
    contents BLOB NOT NULL,
    certificate BLOB NOT NULL,
    PRIMARY KEY (sector, number, contents)
) STRICT;
