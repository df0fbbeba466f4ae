# An append through s3fs replaced the file during an outage

**Who found it.** An independent tester, with s3fs 1.90 and the guide's mount command.

**How it showed.** The gateway was killed and restarted. `echo new >> file` exited 0 and left only `new` in the file, in all 13 tries that began 19 to 55 s before the restart.

**Cause.** It is in s3fs. After five failed tries of `HEAD /file`, it asks for `/file/` and `/file_$folder$`, and takes their true 404s for the file's absence. The kernel then creates the file anew.
The gateway sees an unconditional put, which it cannot tell from one that was meant, so we see no fix on our side.

**What we changed.** The guide's command has `-o retries=1000`, with which both tries in that range kept the file. That makes the fault need a far longer outage, and does not remove it.
The tester also saw `truncate(2)` on a path save zeros in place of the bytes that it should keep, with no fault at all: s3fs never read them. The guide names both, and advises a read-only mount.

**The test** `s3fs_keeps_the_start_of_a_file_that_it_truncates` is expected to fail with Debian 12's s3fs, which is 1.90. It is skipped where `/dev/fuse` cannot be opened. No test shows the append, which depends on when s3fs retries.
