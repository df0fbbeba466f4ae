# `put` saved a file's new bytes under its old time and mode

**Who found it.** An independent tester found it in 463e931.

**How it showed.** While `put` worked through 700 other files, a file was edited to the same size and made private. `put` saved its new bytes with the earlier time and mode, and exited 0 with no warning.
`get` gave the file back readable by all. `rclone sync` saw the same size and time as before, so its mirror kept the overwritten bytes.

**The cause.** The time and mode were taken when the command walked the folder, and the bytes when the file's turn came, which can be hours later.

**The fix.** They are taken when the file is sent, and again before each retry. The warning about a time or mode that is not kept now compares the receipt with the file as it is then.
A file in parts that is taken up again still keeps those with which its upload was begun, and gets that warning.

**The test** is `folders::a_file_that_is_edited_before_its_turn_is_saved_with_its_new_time_and_mode`.

**The cost** is three more calls of `stat` for each file.
