-- A sector's certificates are told apart by a number, since a batch's has no count of segments.
ALTER TABLE certificates RENAME COLUMN segments TO number;
