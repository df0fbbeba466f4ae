# The access log held a file open for every key

**Who found it.** An independent tester, a model, by reading.

**The cause.** Each key has a log file of its own, which stayed open for its hour, even once the key was revoked. Labs issue keys, so one could use up the gateway's file descriptors.

**The fix.** A file is closed when it is synced, about once a second, and opened again for its next line. Beginning a new file each time would have filled the folder instead.

**The test** is `an_idle_key_holds_no_file_open_and_goes_on_in_the_same_one`.

**The cost.** A busy key opens its file once a second.
