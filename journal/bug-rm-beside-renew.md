# A file that was deleted during `renew` came back in a restore

**Who found it.** A model, by reading. The test reproduced it.

**How it showed.** `renew` saved a new version between an `rm`'s listing and its deletion. The gateway hid the file, but the lab's newest receipt had no mark, so a restore brought the file back.

**The cause.** `rm` marked the version that it had listed, and not the one that it hid. Gateways up to release 0.2.0 do not give versions in that listing at all.

**The fix.** After its deletions, `rm` asks for S3's listing of versions, and marks the version below each of its tombstones.

**The test** is `an_rm_is_recorded_for_a_version_that_a_renewal_made_since_its_listing`.

**The cost.** That listing replaces one of files, and is longer where files have many versions. An `rm` that gets no answer is [settled by the next command](bug-interrupted-rm-beside-renew.md).
