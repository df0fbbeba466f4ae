# A test took a file whose proofs were excused for one whose holders had failed

**Who found it.** The project's own tests. `put_gets_new_replicas_for_a_file_that_can_be_read_but_is_not_proved` failed now and then with "proofs are out of date".

**How it showed.** We met it once with three networks on four cores, of which the host took up to a third. Each verifier logged 105 late proofs, and excused 90 to 102 of them.

**The cause.** The test's three holders answer 0.2 s late. A verifier that has itself lost more time than that excuses the proof, as it should.
No sweep then ends, and the file becomes `unproven` although nobody has failed. The test waited only for that word. `put` then rightly said that it could not tell whether the file was kept.

**The fix.** The test was wrong. It now waits until the audit also shows that none of the three is passing, and its assertions are unchanged.
We did not make `put` send the file again in that state, since a lab would then pay for all its files again whenever the verifiers were slow.

**The cost.** None.
