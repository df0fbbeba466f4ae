# `put` of a file that grew on the way failed, but replaced the good version

**Who found it.** An independent tester.

**How it showed.** A file of between 256 KiB and 64 MiB was appended to while `put` sent it. The command failed, but the name then had the unfinished file, and the lab had no receipt for it.

**The cause.** `put` checked that the file was unchanged only before sending it, and its MD5 covered only the bytes that were there at first.

**The fix.** It checks again before it lets the last bytes go, and otherwise breaks off the request. A change after that cannot be kept from the gateway, so `put` then says that the earlier bytes may have been saved.

**The test.** `a_file_that_grows_while_it_is_sent_never_arrives_whole` in the client.

**The cost.** A change of the file's mode or links during the transfer fails it too.
