# `status` went back a window while the verifiers were split

**Found by** the project's own check, once: `tools/promises/promises.py cuts --seed 58561610`.

**How it showed.** With the verifiers split two and two, `status` gave window 7, and five seconds later window 6.

**The cause,** from reading the code. A split can fall between two verifiers' executing a block and the others' doing so. Each half is f+1, and goes on answering so that a halted ledger can be read. The client took whichever half agreed first.

**The fix.** `Network::ask_for_latest` settles only once 2f+1 verifiers have shown no later window than the answer that f+1 agree on. Any f+1 that gave a later answer before have a member among those. After 2 s it settles for the latest agreed answer.

| rejected | why |
|---|---|
| Verifiers fall silent without 2f+1 in touch | `status` would fail just when an operator needs it |
| Wait for 2f+1 equal answers | A split gives none, and each block changes the answer |

**The tests** are in `crates/client/tests/split.rs`. They use mock verifiers, since the split on real processes was never repeated.

**The cost.** `status` waits for a third verifier's answer, and takes 2 s longer while only f+1 are in reach.

## Other questions

`balance` could still be a block behind, since its answer does not say which block it is from. Every command now first asks the verifiers for their heights, and takes the highest that f+1 have reached as its floor. It then puts its questions only to verifiers that have reached the floor.
We rejected a height in every answer, which would change every call, and a verifier of release 0.2 would then answer none. Questions that need 2f+1 equal answers have no floor, so that two halves can still certify together.

The test is `balance_shows_the_later_half_of_verifiers_that_are_split`, which runs the command against mock verifiers. A command takes one more round trip, and up to 0.75 s more if a verifier hangs. At first that was 2 s, which a reviewing model saw to be the whole timeout of some questions.

**What remains.** A caller that reaches only the half that is behind cannot tell that from a halted ledger. Nodes and gateways have no floor, and the dashboard finds its own only once.

Together these two fixes [made `status` slow in a halt](bug-status-slow-in-a-halt.md), which has been fixed too.
