# A test that failed in CI left too little to find the cause

**Who found it.** The project's own check. Several tests had each failed once, and nobody could say why.

**The cause.** CI keeps a test's output and none of its files. A failing network test printed the last 15 lines of each log, which one repeated warning would fill.
A storm or a trial of cheaters printed no logs, since its network had ended before it was judged. Nor did a test that hung until it was killed.

**The fix.** They now print all logs merged in order of time, with the first three and last six times that each process said each thing. The whole logs are kept under `target`.
A storm adds its harms, its waits and the failed windows, and ends with each checker that objects. A network that lives for 15 minutes in a test prints its logs then.

**The test.** `a_cause_shows_in_its_place_among_any_number_of_repeated_lines`.

**The cost.** The five failures that we first saw printed 13 to 74 kB each.
