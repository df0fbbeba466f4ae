# `put` left out the files behind more than 40 symbolic links, and exited 0

**Who found it.** An independent check of [the fix for a link to itself](bug-link-to-itself-stopped-put.md), which had caused it.

**How it showed.** A folder had links to folders that had further links, 41 deep, or a link at the head of a chain of 41. `put` warned that the last link was broken or looped, saved the rest, and succeeded.

**The cause.** Linux follows at most 40 links in one path, and gives the same error for a longer path as for a loop. `put` took that error for a loop.

**The fix.** After that error, `put` follows the path itself, one link at a time. It skips the link only if it meets a link that it is still following, or a name that does not exist. Otherwise it fails before it has sent anything, and names the link.
We looked at the walk's other errors too. Each stops the command, unless it shows that a link is broken or leads to a folder above it.

**The test** is `folders::put_does_not_take_files_behind_too_many_links_for_a_loop`. It fails without the fix.

**The cost.** Such a folder cannot be saved in one command. A loop of over 400 links also stops the command.
