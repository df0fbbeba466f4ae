-- The window until which each version is known to last. A renewal may have made it later.
ALTER TABLE versions ADD COLUMN ends INTEGER NOT NULL DEFAULT 0;
CREATE INDEX versions_by_end ON versions (ends, age DESC);
/*+ ALTER TABLE versions DROP CONSTRAINT versions_pkey,
    ADD PRIMARY KEY (bucket, key, age) INCLUDE (modified_ms, size_bytes, etag, ends); */
