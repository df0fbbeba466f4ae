# `rclone --metadata` restored the wrong permissions

**Found by** the project, which put a warning in the guide. An independent tester, a model, showed mode 600 coming back as 152.

**The cause.** `put` wrote the mode in decimal, as s3fs does, and rclone reads it as octal.

**The fix.** `put` writes octal with a leading zero. s3fs takes the base from that zero, and `get` of both releases already reads it.

**Test.** `tests/clients/attributes.sh` reads one file's mode through both.

**The cost.** Two bytes a file. Entries are certified and never change, so files that an earlier `put` saved keep their decimal modes, and rclone still misreads those. The gateway could rewrite the header as it serves it, but then S3 would not return the metadata that it was given.
