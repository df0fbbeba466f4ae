# `put --wait-sealed` missed an edit that was made while it waited for another file

**Who found it.** An independent tester.

**How it showed.** One file of a folder was sealed, and the command went on waiting for another. The first was edited meanwhile, or its name was deleted at the gateway. The command exited 0, so a lab that then deleted its folder lost the edit, or kept a file that is no longer renewed.

**The cause.** Each file was compared with the lab's copy once, when its own wait ended. The last pass looked again only at the proofs.

**The fix.** The last pass also checks that each name still has the sealed bytes, with no write in flight, and that each of the lab's copies is unchanged.

**The tests** are `own_copies::wait_sealed_fails_if_a_file_is_edited_while_it_waits_for_another` and `wait_sealed_fails_if_a_file_is_deleted_at_the_gateway_while_it_waits_for_another`. Both fail without the fix.

**The cost.** One more request for each file. [A later fix](bug-wait-sealed-missed-a-change.md) covers more kinds of change.
