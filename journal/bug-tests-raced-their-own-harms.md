# Tests failed now and then because their own harms raced the system

**Who found it.** CI found the two failures, and we found the other races while fixing the second.

**How it showed.** Two whole-network tests failed in one run of CI, after passing in the run before. Neither failure was the system's.

**A lying node told the truth.** `cheating_nodes::a_cold_read_is_exact_with_two_nodes_lying_and_an_error_with_three` expects an error once all three holders serve another segment's bytes, and it got the file.
That cheater serves the segment that follows the one that was asked for, and wraps around. While it had sealed exactly one segment, the next was the same one. With the cheater instrumented, the test failed in 1 run of 30, the bytes were exact,
and 8 of the cheaters had served the very segment that was asked for. It now makes bytes up whenever the other segment's are the true ones. The test is unchanged.

**A folder was copied while its node wrote to it.** `disks::a_node_that_comes_back_with_an_old_disk_refills_it` ran `cp -a` on a running node, and `cp` failed if a temporary file was renamed meanwhile: in 7 runs of 60 on a busy disk.
`Process::while_frozen` now stops the process, and waits until each of its threads has left the kernel. Five other tests sent the signal but did not wait, and one removed a folder that was in use. They all use it now.

For the same reason, `Process::empty_data_dir` and `Process::corrupt` pass over a file that the process has just renamed or deleted, and the test of rotten pads leaves out one that is still being written. Those three were found by reading, and were not seen to fail.

**A term was taken to be over after five windows.** `labs::put_does_not_skip_a_file_whose_term_is_over` counted windows, but its sector also has the bucket's settings, and is kept for longer if the gateway is late in saving those again.
`put` is then right to skip the file. A test in `lying_gateway.rs` had failed in that way on a busy machine. Both now wait until the ledger says that the term is over.

**A test waited for a process that had ended.** In one of our runs a verifier exited with status 0, and the harness still waited 240 s for its id to disappear. Most likely another process or thread had been given that id, though we did not reproduce it.
The wait now also ends when the id belongs to something that started at another time.

**Cost.** None. No assertion, limit or workload changed.
