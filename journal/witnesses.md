# Readers and witnesses

**Witnesses have been removed.** The last commit that has them is 4db2f14, and the rest of this page describes that commit. Every verifier now reads every proof.

- **The saving did not survive jitter.** A verifier whose pulses were held up by 65 ms, even once, read every proof for the next 128 deadlines, which is 640 s on `production`. By that arithmetic one such delay in ten minutes loses the whole saving.
  In the simulation, whose pulses take 1 to 50 ms against shorter deadlines, only 203 of 500 seeds ever had a witness. The measured halving was on a steady network. We did not measure real wide-area links.
- **It bought no smaller link.** A liar or a stall could make everyone read, so a verifier needed room for all 1.23 Gbit/s anyway.
- **It complicated the rule that matters most.** It added a second call, a second kind of silence and a second way to be cut off, and two of our [bugs](bugs.md) were in those.

The price is twice the bytes, and more checking of paths, at each verifier in calm times. The storm of 3,000 nodes has not been repeated without them.
The simulation's runs with links that come and go are kept, as `--flapping`. The cutoff stays at five deadlines.

**The problem.** Every verifier took in every proof: 200,000 openings a second of 771 bytes, or 1.23 Gbit/s. [The storm](proof-storm.md) showed what
a full link does: proofs come late, and the verifier takes that for the nodes' fault. We wanted half the bytes and the same guarantee.

## The options

Only the last was built and measured. The other figures are arithmetic.

| | bytes left | why not |
|---|---|---|
| merge the paths of one proof | over 99% | a slot's 133 openings fall on 20,000 replicas, and seldom share one |
| fewer draws | 93% | 99% needs 4.6 draws a replica, and we have 5 |
| check a sample of the paths | any | a guessed leaf that is checked half the time turns e^−5 into e^−2.5 |
| verifiers keep the top of each tree | 50% | 64 KB a replica, 4 TB in all |
| 16-byte hashes in every tree | 54% | unsafe. An uploader who seals a few hundred candidates for each of 8 segments has 2^64 tops of the tree to choose from, and can meet a forged one halfway |
| 16-byte hashes within a segment only | 65% | probably safe, since each try costs a seal. But it rests on a new argument in place of the hash's own strength, and changes every disk |
| only 2f+1 verifiers judge each node | 75%, or 71% of seven | one slow verifier then voids a slot |
| **f+1 read, and the others time fingerprints** | **51%, or 44% of seven** | a second step when a reader lies or fails |

[Measured](../docs/reference/scale.md#the-storm-at-the-verifiers) with `cargo xtask storm` and four verifiers: 602 to 634 Mbit/s each, over a window in which one or another was down for two minutes.

## Why it is the same guarantee

A verifier's word on an opening has two parts: that it came in time, and that it is right. Only the first cannot be had later. So a witness times
8 bytes that bind the opening, and checks the opening itself only if its word can matter.

- **f+1 yes on the ledger is a pass**, whatever anyone else says. Only then does a witness say yes to an opening that it has not seen.
- **Otherwise it recalls the proof**, and says yes only to openings that are right and match what it timed. A cheater gains time to reseal, but cannot
  change the fingerprint. Eight bytes are enough because a leaf has one right opening, and the cheater has one guess.
- **The salt is fresh in each call.** With a fixed hash, a node could keep 8 bytes in place of each leaf of 64, and reseal only when recalled.
- **Withholding is a no**, on the same terms as silence: a full deadline of the witness's attention, while it is not cut off. Were it an abstention, a cheater and
  one liar would have a second chance. To know whether it is cut off, the witness asks every other node for nothing at the same moment.
- **A verifier that has lately stalled reads.** As a witness it would say yes when a cheater has the leaves, and might abstain when it has not.
  It reads for 128 deadlines, [four times as long as it is wary](second-review.md).
- **So does one that a recall has found cut off,** for the same reason and as long. We had missed this. A reader that loses its link after the other nodes have answered still says no to a silent one,
  but a witness abstains, so a link that came and went gave a cheater a second chance each time.

The ledger's rules and the reports did not change, and verifiers need not agree on who reads. If nobody does, everyone recalls.

We first meant to split the nodes among the verifiers within each slot, which would keep the link evenly loaded. Each verifier reports once, so each would have waited for the others.

## What it costs

- **The saving is not promised.** A lying reader can make the witnesses of its slots recall everything, and while one of four verifiers is down the others read two slots in three.
  So a link must still be sized for all the proofs.
- A slot is decided a block later. If one node is silent and another withholds, it takes up to 14.5 s. Seven open slots allow for 14, so nodes that did so in every slot could lengthen a window by some 4%.
- An honest node that goes down just after a slot can now be faulted for it, if a reader also lies about it. It would have been faulted for the next slot anyway.
- Nodes asked for fewer than 16 openings are always read, and so are nodes too old to know the call. That includes nearly all of `rig`.

## How it is tested

The storm has two cheaters aimed at it. Each shows the right leaf to one reader, who then stands in for a liar, and pledges a guess. When recalled, one has resealed, and the other says nothing.
An honest node is slandered by one verifier in every slot. `a_small_storm_faults_the_cheaters_and_nobody_else` fails if witnesses skip the comparison.

The rules are apart from the sockets, so [a model check](model-checks.md) and [the simulation](simulation.md) run the real ones. The simulation has the liars, stalls, recalls and cutoff together.

    cargo xtask sim --witnesses --runs 2000

Its nodes are asked for a few openings, so there a witness takes fingerprints from one or two on. We added a kind of run, and did not change the old seeds, whose bugs need their exact histories.
Each seed keeps its faults, and may gain a cheater that guesses one leaf and then reseals or withholds, and verifiers whose links to the nodes come and go. A witness's yes and no are held to the same as a
reader's. Two checks are new: no honest cutoff comes while a witness that began in time is listening, and no verifier is surprised in a recall twice. The old rule, planted again, breaks the second.

On e003d1a those seeds broke nothing. 833 had a witness, 668 recalled an honest node, 259 had a reseal for a recall, 416 a withheld proof and 209 a surprised witness.
**Before a queue on the link counted as a stall, 98% of seeds had a witness, and now 42% do.** Pulses there take from 1 to 50 ms, and one bad spell means reading for 128 deadlines.
That is safe, but by arithmetic a link that once in ten minutes holds pulses up for 65 ms loses the saving on `production`.

| bug, planted with `cargo xtask plant --sim witness` | seeds that object |
|---|---|
| a witness rests on f yeses | 6 of 100 |
| a recall is not held to the fingerprints | 11 of 100 |
| being cut off is taken for withholding | 9 of 300 |
| a verifier that stalls is still a witness | 8 of 300 |
| so is one that was cut off in a recall | 2 of 300 |
| the cutoff comes after four deadlines | 2 of 500 |

The first 100 seeds caught neither of the last two, so the rare ones are now given more. The simulation imitates the calls: they leave together, at either end of their spread. It does not show that a report
which beats the cutoff's call is also ordered before it, for which there is 0.45 of a deadline at worst. On `rig` that is 225 ms.

`cargo xtask chaos --witnesses` reaches them in real processes, with sectors of one segment, and fails if no verifier took a fingerprint. It has no liar and no cheater but a node that has lost its data.

### The chaos run that had no witness

`cargo xtask chaos --witnesses --seed 8039` broke no promise, but failed because no verifier ever took a fingerprint. We ran it again on 77e804c, with the same result, and read its record and logs.

- A node is asked for fingerprints only from 16 openings a slot, which on `small` takes 16 replicas. The harms held the ledger in window 3 from 17 s to 76 s, so no node had that many until 83 s.
- By then verifiers 2 and 3 had had a bad spell: at 68 s, after their last restart, delayed links showed as a queue of 1.7 to 1.8 s.
- The run's own last phase paused verifier 0 from 82 s and verifier 1 from 87 s, each for over 5 s. New replicas are challenged only from the next window on.
- After a bad spell a verifier reads every proof for 128 deadlines, which is 256 s on `small`. The run ended at 137 s.

So the verifiers kept their rule, and the run's demand for a witness depended on luck: some verifier had to be calm, or freshly restarted, after the nodes had filled.
