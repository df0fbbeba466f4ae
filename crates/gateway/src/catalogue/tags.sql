-- Each entry that replaced the tags of the version `file`. Its claim has the tags, and the greatest
-- `version` counts. `ends` is the window until which it needs no attention.
CREATE TABLE tag_entries (
    version INTEGER PRIMARY KEY,
    file INTEGER NOT NULL,
    ends INTEGER NOT NULL
) STRICT;
CREATE INDEX tag_entries_by_file ON tag_entries (file, version);
CREATE INDEX tag_entries_by_end ON tag_entries (ends);
