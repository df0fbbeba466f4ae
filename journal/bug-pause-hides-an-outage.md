# A verifier's pause hid an outage of its link, and honest nodes got strikes

**Who found it.** The simulation found it, in a long run on a70166e: seeds 41001452 and 41002730 with `--flapping` broke `HonestNeverFaulted`.

**How it showed.** A verifier reported a healthy node as silent, although its own link had lost the node's proof. If f+1 verifiers do so, that is a strike, and strikes lead to a repair at the node's expense.
In both runs the deadline was 500 ms, and the times below are counted from the challenge.

| seed | the link was down | the verifier was paused | its roll calls during the outage |
|---|---|---|---|
| 41001452 | from 240 to 520 ms | from 340 to 510 ms | two went unanswered, but it was awake for under 100 ms of each |
| 41002730 | from 240 to 640 ms | from 390 to 530 ms, and from 570 to 640 ms | two went unanswered, but it was awake for under 125 ms of each |

**The cause.** A [roll call](bug-short-outages-cost-collateral.md) marked an outage only if it was held up for a quarter of a deadline, the verifier's own stalls apart. So a stall was taken to explain the delay, as if the link must have worked meanwhile.
The node was given the stall's length as extra time, but a lost exchange can cost more than that. An outage that lay wholly within a pause met no roll call at all.

**The fix.** A strike now needs evidence that the link worked. The verifier looks at the time after the challenge and after each roll call within its deadline. If no later roll call was answered for seven sixteenths of a deadline, beyond the usual round trip and with stalls included,
then an outage may have gone unseen. A proof that is missing, or too late to excuse, is then reported as unheard. That still fails the node's window, but is no strike.

The change only ever turns "silent" into "unheard", so it gives no yes, no excuse and no abstention. Nodes cannot bring it about, unless over three quarters of them hold up the roll calls, as they could before.
A node can end the roll calls by refusing its challenge early, so a time without roll calls counts only if the verifier was stalled in it.

**The tests.** Both seeds are in `the_seeds_that_once_found_a_bug_keep_every_promise`. `an_outage_that_a_pause_hides_in_part_or_in_whole_is_no_strike_and_no_yes`, in the verifier's `rounds` tests, tries 144 pairs of a pause and an outage. Both tests fail without the fix.
The two tests after the latter hold the other side. We also changed the simulation's plans for one trial, so that every run had both repeated pauses and short outages: 8 of 400 runs broke without the fix, and none of 1,500 with it.

**The cost.** No format or message changes. A stall of about a third of a deadline or more (1.6 s on `production`) can now spare a silent node that verifier's strike in that round.
A report with an unheard node does not help its slot to count. So while more than f verifiers stall that long in every slot, and a node that is believed present stays silent, slots are drawn again and the window waits. Before, that took stalls of a whole deadline.

## What remains

A stall that begins before a challenge's first roll call, in the first eighth of its deadline, is still taken only as a stall. If it hides an outage, an exchange that starts again afterwards has lost at most that eighth beyond the stall.
A node that needs the rest of its deadline then gets a strike, and so can one whose lost packets TCP is slow to send again. This is the limit that [short breaks](bug-short-outages-cost-collateral.md#what-remains) already have.

The same rule could cover this case, but then a verifier that stalls as it sends its challenges could not give a silent node a strike at all, which `a_verifier_that_keeps_stalling_listens_longer_and_still_says_no` requires.
It is a stated limit: see [the check of the limits](checking-the-limits.md).
