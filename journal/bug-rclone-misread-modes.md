# `rclone --metadata` restored the wrong permissions

**Found by** the project, which put a warning in the guide. An independent tester, a model, showed mode 600 coming back as 152.

**The cause.** `put` wrote the mode in decimal, as s3fs does, and rclone reads it as octal.

**The fix.** `put` writes octal with a leading zero. s3fs takes the base from that zero, and `get` of both releases already reads it.

**Test.** `tests/clients/attributes.sh` reads one file's mode through both.

**The cost.** Two bytes a file. Entries are certified and never change, so files that an earlier `put` saved keep their decimal modes, as do those of s3fs.

**Those files.** The gateway gives a plain file's decimal mode in octal, to rclone only. So rclone does not get that one value exactly as it was saved, and nor does a copy that it makes elsewhere. We first rejected this for that reason, but a private file that comes back writable by all is worse. The same script tests it, with a file that s3fs saved.

**Later,** that was [narrowed to the files of our own earlier `put`](answers-by-client.md).
