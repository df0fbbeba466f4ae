# rclone left an SSE-C file's MD5 in the catalogue and the receipt

**Who found it.** An independent tester, a model.

**How it showed.** After `rclone copy` with the guide's two options, the plaintext's MD5 could be read with no key.

**The cause.** rclone sends it as user metadata, which the gateway kept in the clear.

**The fix.** Metadata whose name suggests a checksum is encrypted under the lab's key, from the start of a multipart upload too. Dropping it would have ended rclone's checks. Encrypting all metadata would have hidden the times and modes that `get` takes from a receipt. Entries that were saved earlier are certified as they are, and cannot be changed, so `the_md5_of_an_older_sse_c_file_is_hidden_after_a_restart` is expected to fail.

**The test** is `encryption_behaves_as_in_s3_on_sqlite`.

**The cost.** Each such value takes a third more room, and about 30 bytes.
