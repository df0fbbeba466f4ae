# Acknowledged parts vanished with the catalogue

**Who found it.** The project's own check of its promises, which excused it.

**How it showed.** After PostgreSQL came back empty or old, or a SQLite catalogue was rebuilt, unfinished uploads got `NoSuchUpload`. The next sweep then erased their parts, which were whole in the spool.

**The cause.** Only the catalogue knew an upload's name, headers and parts.

**The fix.** The gateway writes a note for each upload and each part under `uploads`, after the catalogue has taken it and before it answers. The gateway that catches up takes in the notes that the catalogue lacks.

- A crash can leave notes for two sendings of a part. The transaction gives each sending a later date than the one that it replaces, so the last one wins whatever the clocks do.
- Notes can outlast their upload, after a crash or on an old disk. They are read only after the network's completions and aborts, and those uploads are skipped.
- The sweep writes the notes of uploads that an earlier release began.

We rejected writing the note before the transaction, since nothing would then order two notes.

**The tests** are `an_acknowledged_part_outlives_the_catalogue`, `an_empty_or_an_old_catalogue_gets_the_last_sending_of_each_part` and `notes_that_were_left_behind_revive_no_upload_that_is_over`.

**The cost.** Two more syncs for each part, and three for each upload. A start with unfinished uploads reads their notes, and the entries of the renewals and aborts since the oldest began.

**What is left.** The loss of the spool's own disk still ends its uploads, and their clients are told so. `an_acknowledged_part_outlives_the_disk_of_the_spool` is expected to fail.
To fix that, each upload and each part would need a receipt, at the gateway's expense if the upload is abandoned. That has not been tried.
