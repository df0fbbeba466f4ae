# `audit` called a file proven while one of its replicas was a repair that had only been sampled

**Who found it.** An independent check found it by reading, and the test below confirmed it.

**How it showed.** A node died, and its replicas were repaired. As soon as each repair had its seat, `audit` said "All passed", although verifiers had decoded only a sample of it, and a cheating repairer could have faked the rest.
A lab's page said "3 of 3 proven", and the dashboard's page for a receipt gave no warning.

**The cause.** [The fix for sealed receipts](bug-sampled-repair-certified.md) added the question whether a repair has been decoded, but only the waits for a seal asked it. The reports looked at proofs alone.

**The fix.** The answer is now part of a file's health. Such a replica is "only sampled", its file is `at_risk`, and the three reports and both waits use that one check. A repair about which the verifiers give no answer is treated likewise.
Nothing is saved again on that account.

**The test** is `own_copies::nothing_vouches_for_a_file_until_its_repairs_have_been_decoded`, which now runs `audit` too. That fails without the fix. The two pages have no test of this case.

**The cost.** After a repair, `audit` fails for that sector's files until the decode, which can take days after a large loss. It asks one more question for each repaired replica.
In a rolling upgrade it fails for every repaired file until more than f verifiers know that question.
