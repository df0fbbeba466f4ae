# A symbolic link to itself stopped `put`

**Who found it.** An independent check named it as a suspicion, and the test below confirmed it.

**How it showed.** `put` of a folder failed before it had saved anything if the folder had a link to itself, two links to each other, or a link that led through a file.

**The cause.** A link counted as broken only if the system said that its target did not exist. These give other errors.

**The fix.** They are skipped with a warning, like any broken link. An error that could hide files, such as a refused permission, still stops the command.

**The test** is `folders::put_skips_links_that_lead_to_themselves_or_through_a_file`. It fails without the fix.

**The cost.** At first this [hid the files behind more than 40 links](bug-deep-links-skipped.md).
