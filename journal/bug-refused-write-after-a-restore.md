# A refused write replaced the saved file after a restore, although the catalogue was kept

**Who found it.** An independent tester found it in 6f06f79.

**How it showed.** The last overwrite before a restore of the ledger got a 503, because its first challenge failed after three nodes had taken it. The last writes of a failing ledger often end so.
After the restore the gateway served the refused bytes, and the acknowledged version was hidden.

**The cause.** The [search of the nodes](bug-restore-and-lost-catalogue.md) takes a batch that three nodes have, since it may have been saved in the ledger's last moments. It passed over only the serials below the catalogue's newest entry.
The catalogue had known that the write was refused, but had kept no note of that.

**The fix.** The catalogue notes each write that it withdraws, and each write of a dead gateway that it finds not to have been saved. The search passes over those. A note is deleted once a later write is recorded and no earlier one is in flight.

We did not pass over every serial that the catalogue has reached. Another catalogue [may have had the key meanwhile](bug-standby-after-a-restore.md), and its acknowledged writes lie in the same range. It can even give out the very same serial, so a note also has the name and the time of the refusal.

**The tests** are `restores::a_write_that_was_refused_after_three_nodes_took_it_stays_refused_after_a_restore` and the catalogue's `a_refusal_is_remembered_until_it_is_settled_and_is_taken_for_no_other_write`.

**The cost.** The catalogue's schema has one more table. A refusal takes six more statements in the transaction that withdraws it, and a row for as long as nothing is saved.

**A hole in the first fix.** An independent tester found that a second restore, made before the first one's search was over, still brought a refused write back.
The serial up to which the search passes over everything was worked out afresh at each restore, and was zero while any gap was open, although the notes below it had been deleted.
That serial is now stored whenever notes are deleted, and never falls. The test is the catalogue's `a_refusal_whose_note_is_deleted_stays_settled_whatever_gaps_a_restore_finds`.

**What is left.** A catalogue knows only its own refusals. Another's are the known issue of a lost catalogue.

**The network test could fail now and then.** Its write is refused after `append_ticks` of the ledger's ticks, and its client waits for 900 s. With every node dead, a tick took about 1 s in most runs, but 2.5 to 4 s in one where the verifiers took themselves to be cut off.
A slot that does not count is drawn again, and at a window's end it may be the only one open, so each tick then takes a deadline and a slot.
That run lasted 908 s, and got its refusal just in time; no run was seen to time out. The test's profile now has 60 such ticks in place of 240, and three runs took 120 to 134 s. A real gateway's refusal is as slow in that case, which costs only time: by that sum, up to about 28 minutes on `production`, in place of eight.
The test also ignored errors in removing the nodes' markers, so it could have passed without the catalogue's note. It now requires that it removed one on each node, and it fails if the note is deleted.
