# Verifiers with old journals took themselves to be on a fork

**Who found it.** The project's own check, in its scenario `journals`, with seed 41156784.

**How it showed.** All four verifiers came back with an older `lanes.sqlite`. Two gave theirs up as they should. The other two exited again and again, and the network never returned.

**The cause.** A verifier [suspects a fork](voting-in-lanes.md) if its ledger has gone on without its votes. It judged that by a height: it had answered from block 1580, and one node's mark was from 1574.
But those six blocks came before the crash, while its journal was whole. Any witness that was a moment behind could cause the halt.

**The fix.** A verifier now notes in `has-served` which run last served, before that run gives any tip. It suspects no fork if that is the mark's own run, and it has not served since it started.
We rejected comparing with the highest mark, since blocks run ahead of every mark now and then.

**The tests.** `verifiers_that_learn_of_their_old_journals_before_they_serve_again_go_on` shows the bug. An older test had the same steps and demanded the halt. It now first has the verifiers serve with the old journals.

A second model checked that change.

**The note could be put back too.** If `has-served` came back with the journal after a later run had served, that run was forgotten. A second copy now lies among the blocks, and both must name the mark's run.
Putting that one back takes the later run's blocks with it, which the witnesses' marks show. The test is `a_note_that_is_put_back_without_the_blocks_hides_no_later_run`.

**The cost.** Each start syncs two small files.

**What remains.** If 2f+1 verifiers have already served with their old journals when the first witness shows that, they stop until the latest journals are back. That is intended, since they may have closed a lane without a receipted batch.
They also stop if they were restarted with whole journals after the mark's run, since they cannot tell that from a run with the old ones. `verifiers_whose_ledger_has_gone_on_without_their_votes_stop_until_those_are_back` shows the halt.
