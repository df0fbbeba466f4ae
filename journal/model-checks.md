# Model checks of judging, of witnesses, of a batch and of a seal

All run in CI, with `stateright`: `cargo test -p ledger -p verifier model_of -- --nocapture`.

**Judging** (4 verifiers, one lying; 37,896 states with a cheating node, 102,890 with an honest one). Honest verifiers release their shares, start timing,
stall a little or sit the slot out at any time; the liar learns the beacon as soon as its own share completes it, tells the cheater, echoes whatever looks freshest and reports what it
likes; and a leader orders or withholds every vote. In no state does a cheater pass or an honest node fail. A pass counts only where f+1 honest verifiers took part, and there a
miss always fails, so a void is no second chance. Only a node that has the leaves is ever left owing, and the honest three can always end a round alone.

Four controls show that it can find something. Without the rule on stale beacons it finds the liar and a lagging verifier passing a late proof. If rulings took 2f+1,
it finds the liar voiding a friend's miss. If excuses lasted three deadlines, a reseal earns one. If a slot counted on two reports, the liar chooses which slots count.
Laps are left to `make_ups` and [the simulation](simulation.md).

The count is the ledger's own function. The timing around it is a model, in whole deadlines, and assumes that an honest node's proof reaches every honest verifier in
time. With a liar and one honest verifier whose link to the node is broken, an honest node does fail if a further report is also kept out of every block
until the cutoff, five deadlines later. Leaders rotate far more often than that.

**Witnesses**, [since removed](witnesses.md) (19,261 states with a cheating node, 7,116 with an honest one). A node has two openings, and a cheater lacks the second until it is recalled. Each honest verifier reads or takes
fingerprints as it likes, may be stalled or cut off at either step, and may recall although the ledger has enough yeses, as it would if it lagged. The cheater guesses, owns up, reseals or withholds, differently for
each verifier. Fingerprints, the witness's rules and the count are the real ones. No cheater passes, no honest node fails, a miss fails wherever f+1 honest verifiers took part, and only its own trouble makes one sit out.
Three controls: resting on f yeses passes a guess, skipping the comparison passes a reseal, and abstaining on a withheld proof is a second chance.
It is a model of its own because fingerprints are timed just as a proof is, and the first model would only multiply its states. It has one slot and no clock, so it cannot see how often a witness
is surprised, or whether it is in time for the cutoff. The simulation holds those.

**A sealed append**, since removed with that write path (538 states). We first meant to write a model of the state machine, which would have checked the model. The ledger is pure and clones for nothing, so the
search runs on the real one instead, with signed transactions: append, close, each node's commit and decline, each first challenge passing, failing or void, each of the three findings,
and expiry, in every order and any number of times. An outcome is never reversed; it is "saved" exactly when all three nodes passed both checks; no node is ever told to
delete what is or may yet be saved; and the books balance in every state.

**A batch** (345 states) is checked in the same way, with two rival batches for one sector.

**A background seal** (2,197 states). The owner completes the segment or closes the sector, nodes commit, checks pass, fail or are void, and the deadline passes, in every order. A replica is sealed exactly when one commit has
passed both checks, and faulty exactly when its seal was late. No node is told to drop its only copy. To keep the search small, a run has one setback at most, and the third node seals in a single step.

No search found a bug.
