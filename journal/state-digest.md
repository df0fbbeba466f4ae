# A state digest that does not wait

**The problem.** Consensus orders opaque bytes, so nothing compared the states that verifiers computed from them. When all four were restarted on a build with
one changed rule, they replayed their last blocks into another ledger, agreed with each other, and told nodes to delete receipted data. When all four lost `data_dir`,
they began again from the genesis and answered from an empty ledger.

**Why the earlier checks missed it.** Every test ran one build, and every fault on a verifier's disk was limited to f at a time, because that is what the protocol
assumes. Nothing asked what happens beyond the assumption. The simulation compares states, but from outside, so the product itself never had to.

## What is hashed

| option | cost for each block at 60 million replicas |
|---|---|
| the whole state | 5 GB to hash |
| the checkpoint's manifest | encodes each changed page, which is tens of kilobytes for one changed row |
| the rows that were written | cheap, but a refactoring that writes a row back unchanged would look like a changed rule |
| **the rows that differ, chained** | skips the pages that the two states share, and compares the rows of the others, which the block has just copied anyway |

We timed the digest inside `cargo xtask flood --ledger`, at 60 million replicas with a sixth of the nodes lost: one run of 354 blocks, in a development build on one core of an overloaded machine.
The median block took 5.9 ms to apply and 0.09 ms to hash. The blocks that settle a slot cost most, up to 141 ms to hash after 228 ms to apply, and in all the digest added 17% to the time spent applying blocks.

Because the digest is chained, one comparison at the latest height covers every earlier block. So a verifier needs to remember only one digest across a restart, and not a log of them.

## Who is believed

| option | why not, or why |
|---|---|
| a block is invalid if its digest is wrong | voting would wait for execution, and a slow ledger would lose views |
| stop at the first block whose digest differs | one Byzantine leader halts everyone |
| stop when f+1 leaders' blocks differ, and nothing else | says nothing of the newest blocks, whose results clients already hold |
| answer only once 2f+1 have the same digest | safe, but adds a message delay to each of an upload's five steps |
| **the last two, and a watermark, but without the wait while 2f+1 run the same build** | no delay in the steady state, and a build that differs never answers from an unconfirmed state |

The **watermark** is the last state that a verifier answered from. A certificate takes 2f+1 verifiers, so 2f+1 watermarks cover it, and too few are left to confirm
another history. It is kept with the secrets, so the same record stops a verifier from answering from an empty or rolled-back `data_dir`. It is written before each answer and
synced twice a second. A sync for each block would close the last gap, a power cut at all verifiers followed by a changed build, at the price of a disk flush in every step of every upload.

## What the first design got wrong

- **Blocks carried each leader's own latest digest.** After a rolling upgrade had split the verifiers in half, the chain would have held f+1 false digests for ever, and the right build would
  have stopped at them in every replay. Blocks now carry only digests that 2f+1 have confirmed.
- **Checkpoints were written at once.** A diverged state would have replaced the only state that the right build could start from. They now wait for confirmation.
- **Verifiers announced their digests during a replay.** Four verifiers with the same changed rule would have confirmed each other before any reached its watermark.

## Room for changing the rules

The version in force is a field of the ledger, under the digest, and is named in every attestation. A build accepts only its own version for now. Switching at an agreed height
needs a transaction that sets that field, and a build that implements two versions. Neither blocks nor attestations would change.

## Limits

The digest covers the ledger's records. A changed build that computes the same records and answers questions wrongly is not noticed, which is why nodes do not delete on the ledger's word alone.
A rule that 2f+1 verifiers change before any block exercises it contradicts nothing, and becomes the network's rule. If `secrets_dir` is rolled back together with `data_dir` at 2f+1 verifiers, no record of the later history remains.
