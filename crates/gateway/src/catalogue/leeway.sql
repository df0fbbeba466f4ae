-- The gateways use no leeway that the ledger granted before this tick.
ALTER TABLE head ADD COLUMN leeway_floor INTEGER NOT NULL DEFAULT 0;
