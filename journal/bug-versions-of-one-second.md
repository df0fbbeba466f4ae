# Restoring a folder to a time left out files that had been deleted and put again

**Who found it.** An independent tester.

**How it showed.** Ten files were each deleted and put again at once, and overwritten later. The guide's `rclone copy --s3-version-at`, for a time between, gave one of them and exited 0.

**The cause.** S3 lists files and delete markers apart, so a client orders them by time. The gateway cut times to the second, and on a tie rclone takes the marker for the newer. The marker that is saved under a renewed file has exactly that file's time.

**The fix.** The listing of versions gives milliseconds, and lists a marker that is not the latest version one millisecond early. Headers and the other listings still give seconds. Times come from the gateways' clocks, so those that share a catalogue must agree more closely than a write takes.

**The test.** `test_times_alone_put_a_key_s_files_and_deletions_in_order` in `tests/boto/deletes.py`.

**The cost.** A version's listed time no longer equals its `Last-Modified` header until it is cut to the second.
