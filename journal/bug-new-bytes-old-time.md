# `put` saved a file's new bytes under its old time and mode

**Who found it.** An independent tester found it in 463e931.

**How it showed.** While `put` worked through 700 other files, a file was edited to the same size and made private. `put` saved its new bytes with the earlier time and mode, and exited 0 with no warning.
`get` gave the file back readable by all. `rclone sync` saw the same size and time as before, so its mirror kept the overwritten bytes.

**The cause.** The time and mode were taken when the command walked the folder, and the bytes when the file's turn came, which can be hours later.

**The fix.** They are taken when the file is sent, and again before each retry. The warning about a time or mode that is not kept now compares the receipt with the file as it is then.
A file in parts keeps those that it had at its first attempt, and gets that warning.

A first form of the fix began its retries anew whenever the file had changed, so `put` never gave up on a dead network while a log kept growing. Another independent tester found that.
`folders::put_gives_up_on_a_network_that_takes_nothing_although_its_file_keeps_changing` holds it now.

**The test** is `folders::a_file_that_is_edited_before_its_turn_is_saved_with_its_new_time_and_mode`.

**The cost** is three more calls of `stat` for each file.
