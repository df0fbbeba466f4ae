# One stranger can get uploads refused on a machine that is short of cores

**Who found it.** An independent check of the promises.

**How it shows.** One address opens thousands of connections, sends 512 calls on each, and reads no reply. In the check's scenario `hostile` (seed 19635951), 59 of 138 requests got a 503 meanwhile.
With eleven processes and the stranger alone on three cores, none of 196 requests failed, though uploads took up to 4.8 s. With two busy loops beside them, requests failed in 3 runs of 3. No answer was wrong, and no node was faulted.

**The likely cause.** An address may take half of each runtime's threads, however little processor time the machine has left. Consensus then falls behind. We have read that in the code, and have not profiled it.

**Why it is not fixed.** Closing connections that take no replies would stop this script, but a stranger that reads its replies can take the same half. A real fix must shrink the strangers' share while the process is short of time,
without shutting out honest callers that are strangers too. We have not built one.

**The test.** `a_stranger_gives_way_while_trusted_callers_are_short_of_time` in `net` shows that the share is fixed, and is expected to fail. The whole effect depends on the machine, so only `hostile` shows it.
