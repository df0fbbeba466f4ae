# Restoring a folder to a time left out files that had been deleted and put again

**Who found it.** An independent tester.

**How it showed.** Ten files were each deleted and put again at once, and overwritten later. The guide's `rclone copy --s3-version-at`, for a time between, gave one of them and exited 0.

**The cause.** S3 lists files and delete markers apart, so a client orders them by time. The gateway cut times to the second, and on a tie rclone takes the marker for the newer. The marker that is saved under a renewed file has exactly that file's time.

**The fix.** The listing of versions gives milliseconds, and lists every marker one millisecond early. At first only markers that were no longer the latest were moved, and a second tester saw that their times then changed. Headers and the other listings still give seconds. Times come from the gateways' clocks, so those that share a catalogue must agree more closely than a write takes.

**The test.** `test_times_alone_put_a_key_s_files_and_deletions_in_order` and `test_a_deletion_s_time_stays_when_its_key_is_written_again` in `tests/boto/deletes.py`.

**The cost.** A version's listed time no longer equals its `Last-Modified` header until it is cut to the second.
