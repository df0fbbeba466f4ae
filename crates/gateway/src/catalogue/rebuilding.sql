-- Runs of segments that the bookmark has passed, but whose entries are not all recorded yet.
-- `horizon` is 0 until the gateways go into service without them.
CREATE TABLE gaps (
    sector INTEGER NOT NULL,
    first_segment INTEGER NOT NULL,
    end_segment INTEGER NOT NULL,
    floor INTEGER NOT NULL,
    horizon INTEGER NOT NULL,
    PRIMARY KEY (sector, first_segment)
) STRICT, WITHOUT ROWID;
CREATE INDEX gaps_by_horizon ON gaps (horizon);

-- `usage` already counts every version up to the serial `billed_through`, except the `unbilled`.
ALTER TABLE head ADD COLUMN billed_through INTEGER NOT NULL DEFAULT 0;
CREATE TABLE unbilled (version INTEGER PRIMARY KEY) STRICT;
