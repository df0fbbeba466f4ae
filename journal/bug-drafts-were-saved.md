# `put` saved the drafts of an unfinished `get`, and the folder could then not be fetched

**Who found it.** An independent check named it as a suspicion, and the test below confirmed it.

**How it showed.** An interrupted `get` left a hidden draft in a folder, and a later `put` of that folder saved it. Every `get` of the folder then failed, because it [refuses any name like a draft's](bug-draft-swapped.md).

**The cause.** `put` did not know about drafts.

**The fix.** In a folder, `put` skips a file whose name is exactly that of a draft, and warns.

**The test** is `folders::put_leaves_out_the_draft_of_an_unfinished_get_so_that_the_folder_can_be_fetched`. It fails without the fix.

**The cost.** To save such a file, name it alone. A draft that was saved earlier must be removed with `rm`.
