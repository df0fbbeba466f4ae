# A late retry of an SSE-C part failed a correct completion

**Who found it.** An independent tester, a model.

**How it showed.** A completion got `InvalidPart` if a second sending of one of its parts landed within a few milliseconds of it.

**The cause.** Each sending of an encrypted part has other ciphertext, so the retry replaced the bytes that the completion had chosen.

**The fix.** The parts are among a completion's `Premises`, so it chooses again if one is replaced before its turn. After its turn, a sending with the same ETag is acknowledged and dropped. Always dropping it would have left no way to replace a damaged part.

**The test** is `a_resent_encrypted_part_takes_nothing_from_under_a_completion`, on both databases.

**The cost.** A completion reads its list of parts once more, in the transaction.
