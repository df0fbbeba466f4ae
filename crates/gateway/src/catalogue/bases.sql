-- The oldest version that an upload copied a part from as its own key's newest, or 0.
ALTER TABLE uploads ADD COLUMN basis INTEGER NOT NULL DEFAULT 0;
