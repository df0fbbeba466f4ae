# A failed `put` replaced the good version with a torn one

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** A program rewrote a file while `put` sent it. The command failed, but the name then served the start of one version and the end of the next.

**Cause.** No checksum was sent, and the file was compared with its receipt only after the save.

**Fix.** A file that goes in one request is hashed first, must not change during that, and is sent with `Content-MD5`, so the gateway refuses any other bytes. An upload in parts is completed only if the file,
unchanged during one more pass, has its first size and every part's hash.

**Test.** `own_copies::a_file_that_is_rewritten_during_put_does_not_replace_the_saved_version`, for both kinds.

**Cost.** One more read of each file, with MD5. The next `put` of a file that changed takes up the parts that still match, if the first does.
