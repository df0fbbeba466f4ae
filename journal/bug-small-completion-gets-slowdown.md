# The completion of a small upload got SlowDown while puts waited

**Who found it.** The project's own check. In one run of CI, a completion among 100 in `tests/boto/parts.py` got an early 200 and then a broken body.

**Wrong guesses.** The test races the sendings of a part, but each sending has a file of its own. The planner refuses what has waited for `append_ticks`, but that is 120 s there, and the whole run took 90.

**The cause.** A write of under 1 MiB is shed after 2 s without pads, unless it is patient. `Writes::save` took that from a put's place in the admission queue, and a completion has no such place, so it was never patient.
Crowded nodes lend no pads for a few seconds, and a completion sends its status after 1.5 s. [An earlier fix](bug-repeated-put-gets-slowdown.md) had missed this path.
CI kept no log of the error itself, so that this is what failed there is an inference.

**The fix.** A write that did not pass admission waits. The gateway also logs every error that follows an early status.

**The test** is `the_completion_of_a_small_upload_waits_for_pads`.

**The cost.** A flood of completions is no longer shed. A tenant has at most 10,000 uploads to complete.
