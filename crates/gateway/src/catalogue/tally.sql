-- In SQLite, one row with the sum of the hashes of all other rows. PostgreSQL leaves it empty.
CREATE TABLE tally (
    total INTEGER NOT NULL
) STRICT;
