# Verifiers with old journals took themselves to be on a fork

**Who found it.** The project's own check, in its scenario `journals`, with seed 41156784.

**How it showed.** All four verifiers came back with an older `lanes.sqlite`. Two gave theirs up as they should. The other two exited again and again, and the network never returned.

**The cause.** A verifier [suspects a fork](voting-in-lanes.md) if its ledger has gone on without its votes. It judged that by a height: it had answered from block 1580, and one node's mark was from 1574.
But those six blocks came before the crash, while its journal was whole. Any witness that was a moment behind could cause the halt.

**The fix.** A verifier now notes in `has-served` which run last served, before that run gives any tip. It suspects no fork if that is the mark's own run, and it has not served since it started.
We rejected comparing with the highest mark, since blocks run ahead of every mark now and then.

**The tests.** `verifiers_that_learn_of_their_old_journals_before_they_serve_again_go_on` shows the bug. An older test had the same steps and demanded the halt. It now first has the verifiers serve with the old journals.

**The cost.** Each start syncs one small file. If that file is put back together with the journal, after a later run has served, the fork is not noticed from this mark.
