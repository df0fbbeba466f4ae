-- The multipart upload that a write in flight completes, or 0.
ALTER TABLE intents ADD COLUMN upload INTEGER NOT NULL DEFAULT 0;
CREATE INDEX intents_by_upload ON intents (upload);

-- The version that completed each multipart upload, for as long as that version lasts.
CREATE TABLE completions (
    upload INTEGER PRIMARY KEY,
    version INTEGER NOT NULL
) STRICT;
