# An independent review of the seal and the proofs

The reviewer wrote none of the code, and took the cheater's side for one short sitting. It is a second pair of eyes, not an outside
cryptanalysis. **It found no break, and nothing that needs a change of the sealed format.**

Examined: `crates/seal` (every kernel), `crates/proof`, the game, the decoding attacks and the checks in `tools/attack`, their documents, and where
the node and the verifier derive keys and seeds. Figures without a command come from throw-away programs, on one or two cores of a busy Zen 5.

## Findings

**1. The margin's check could pass on a slow clock. Medium; fixed.** `cargo xtask attack` timed a root only in its own run, and this machine's best
root moves between 1.575 and 1.95 µs within an hour. With `--profile rig --rounds 22 --trials 300 --cores 2` it measured 4.47 deadlines and
passed every check that it then had, though at the record speed that is 3.9. And no ordinary
test looked at the rounds or attacked a profile's graph. Now the run also fails if the margin is broken at the record speed, and
`tools/attack/tests/margin.rs` checks that, and plays nine quick attacks on `rig`'s graph. `lanternvault calibrate` still reports the moment: it gave
26.2 s for an attack on `production` that takes 21.1 s at the record. Take the least of many runs.

**2. A root has a shorter critical path than the journal said. Medium; open, and the claims are corrected.** With helper cores there are two shortcuts.

- The root is x^(2^254) divided by x^(2^30 + 244). Another core can find the divisor and the sign, which leaves 254 squarings and one multiplication.
- p − 1 = 2 × 3 × 7 × 13441 × q. So x^((q+1)/2) is a root but for a factor that a table of 564,522 entries supplies, and 235 squarings do for 253.
  Leaving out 3 and 7 makes it 26,882 entries and 240 squarings.

| | time, as a share of our root |
|---|---|
| *real programs, whose roots equal ours* | |
| two cores, each with a part of the exponent | 0.99 at best |
| the table, on one core (the exponent is dense, so it takes 56 multiplications) | 1.3 to 1.4 |
| the table, on two cores | 1.04 at best |
| *critical paths alone, with helpers and messages taken to be free* | |
| 254 squarings and a multiplication | 0.92 to 0.94 |
| the table, with our untuned look-up | 0.97 to 1.0 |
| the table, with the look-up free too | 0.86 |

No kernel that we could run gains more than 1%, against a slack of 7 to 8%, so the rule holds and the rounds stay. But at the record speed, 0.92 would leave
2.0 s and 19.7 s, and 0.86 would leave 1.87 s and 18.4 s. It would take 26 and 32 rounds to cover that, for 8% and 10% more sealing.

**3. Roots are not sequential against enough hardware. Low; now stated.** Biryukov, Fisch and others (*Cryptanalysis of Algebraic Verifiable Delay
Functions*, 2024; we read only the abstract) cut the latency of exponentiation in Sloth++ and its kin by parallel work. We judge it out of reach of processors,
where a whole root lasts as long as a few dozen messages between cores. It is one more reason why the defence against special hardware is only cost.

**4. An uploader can choose some parents. Low; the claim is corrected.** In the first round the far parents are plaintext, and the step's number is XORed
straight onto the first of them, so chosen data can cancel it whatever the key (confirmed). It leads nowhere: every step but the first also mixes the label
just made, through the whole hash. After one round, data that was all zeros or all ones gave 32,768 distinct labels.

**5. The key does not name the network. Low; now stated.** One sealed copy could be paid for on two networks, given the same node key, sector number and data.
That takes a colluding payer, and never lets two replicas on one network share bytes. Add the network's id with the next version.

**6. A few bits can be dropped. Negligible.** A cheater can forget b bits of a segment and try 2^b decodes against the data root. Every check that costs no storage
lies rounds away, where it depends on all the missing bits at once, so the saving is a few bytes. A cheater can also drop the stored paths (1.2 to 1.8%) and rehash,
but only by keeping every sealed byte.

## What held

- **Attacks that the search lacks.** On 1 MiB and 10 rounds, one hole in a window skipped 2.91 rounds. Widening it to 2, 8, 128, 2,048 and 16,384 holes, and spending
  the labels on cuts, skipped 2.75, 2.10, 1.64, 1.18 and 1.76. And 1,200 trades of a kept label for one outside the window gained nothing.
- **Hints other than labels.** A kept mask, XOR or state of the mix is 256 bits and yields one unknown, once. Half the bits of a root give the rest by Coppersmith's
  method, but with two roots that is a label's worth for one step, where a kept label saves about three. These are arguments.
- **The mix.** No bias from any of 3,072 parent bits to any mask bit, in 2,000 trials each: the worst was 4.65 standard deviations, as chance would give.
- **Root.** It is odd, Root(−x) = −Root(x), but the separator keeps that from the step: 0 of 100,000. Steering a label to 0, 1 or beyond p needs the key before the data.
- **Trees.** Leaves, parents and the two counted roots have their own keys, and the checker fixes every path's length and position. We found no second preimage.
- **Challenges.** The seed is the hash of a unique signature, and the draws are unbiased. More replicas bring more draws, so padding the list hides nothing.
- **`unsafe`.** Features are detected before use, the one unchecked index is masked to its slice, and the assembly declares what it touches. It agreed with the
  plain arithmetic on 30 million products and as many squares, of words chosen to carry.

## Not assessed

- Whether the graph is depth-robust: there is only a search, and we added little to it. We did not read the search for cuts, nor rerun it on `production`.
- Real cryptanalysis of the mix. An avalanche test finds only gross faults.
- The vector kernels were read, and their tests run, but no sanitizer or Miri was used.
- Other processors, and an idle one. The real attackers' times show that their schedules work, but on a busy machine they are too slow to test the margin.
- How verifiers time proofs and make the beacon.

## A second review, 4 January 2027

Another reviewer, who also wrote none of it, read all of `crates/seal/src/x86`, the graph, the seal checks of `Profile`, and the game, holes and wide cuts of `tools/attack`.
**The kernels agree, and every secure seal keeps the rule. But the best attack on long segments was not the best.** Figures are from throw-away programs on a busy Zen 5.

**7. A better cut. Medium; the claim is corrected.** The search tries wide cuts at a few reaches and never chooses their places. We tried 44 reaches from 100 to 4,150 steps, at
places all through the table, and kept the cheapest. Kept labels shorten the chain beneath a long edge, so we then measured edges in time rather than in steps, covered only
those that were still short, and released each label that saved less than the average. The best cuts reach about 800 steps and keep 200 to 250 labels. Annealing, on 8 and 32 MiB, added under 1%.
`attack::Game` confirmed each depth.

| rounds skipped, with all but one label kept | 1 MiB, 24 | 8 MiB, 29 | 16 MiB, 17 | 32 MiB, 10 |
|---|---|---|---|---|
| by `cargo xtask attack`, as recorded | 3.0 | 3.13 | 3.25 | 3.34 |
| by these cuts | 2.97 | **3.44** | **3.59** | **3.70** |
| allowed by `Params::attack_steps`, before | 3.1 | 3.4 | 3.5 | 3.6 |
| and now | 3.1 | 3.52 | 3.66 | 3.8 |
| that would break the rule at the record step | 4.62 | 4.78 | 4.89 | 3.94 |
| best attack at the record step, of 2 s and 20 s needed | 2.17 s | 21.1 s | 22.2 s | 20.8 s |

So `lanternvault calibrate` flattered the three long seals by up to 1.5%. The search [has since gained the method](seal-attacks.md#timed-cuts), and does a little better with it.

**8. Few rounds leave little room for a better search. Medium; open.** This one gained a tenth in some minutes. Another 7% would break 32 MiB with 10 rounds, where the other seals
need 36% or more. Its honest seal would also be about 1.84 times this attack, past the limit of 1.8. We advise 11 rounds, which would leave 24.1 s for a tenth more sealing. The default has 5.6% of slack in time,
and not 7%, which is less than the shorter roots of finding 2 could take.

**What held.**

- **The table's period.** With 2^20 rows and no repeats, plain wide cuts on 32 MiB skipped 2.7 to 3.1 rounds, as they do with 4,096 rows at the same reaches (2.7 to 3.2). A short table lets an attacker use
  its cheapest place in every period, which saves 6 to 8% more than the median place at the best reach. We found nothing else that repetition gives.
- **`Profile::check`** takes only the four attacked sizes, with at least their rounds and at most their deadlines. More rounds were not attacked, but the loss is a number of rounds and not a share.
- **The exact decoder, by hand.** A rounded product lies in [1, 2) and what it lost in [2^-52, 2^-51], where a double's bits are linear, ties included. The padding is worth 32 signed halves
  in columns 0 to 7, which have at most 8, and nearly 2 in the last, which has 1. So no column is negative or reaches 2^60. A number or a square whose top limb is all ones goes to
  scalar code, which covers everything from p up. This rests on rounding to nearest, as all Rust does.
- **And by trial.** Each decoder equalled the plain one on 50 million numbers made of runs, ties and nearly full limbs, 99% of them in vectors, and on 600,000 that meet such a number at a later stage. So did each
  of five sealing widths on 80,000, and all four kernels on 1,611 hostile segments of 4 KiB to 32 MiB, at every alignment. A smaller run is now a test.
- **`unsafe`.** The one unchecked offset is masked to its slice and fits 32 bits at 1 GiB. Every feature that is named is detected. AVX-512 F and BW are only implied, by IFMA and VBMI2.
- **No quicker step.** The lone root is unchanged. In `cargo run --release -p seal --example bursts -- 1 1 ifma:1:1 ifma:1:2 vaes:1:2 vaes:1:4` a step took 4.6 µs alone and 6.2 µs or more in lanes.

**Not assessed.** The new cuts were simulated, not carried out on real bytes, nor mixed with decoding. No sanitizer, no Intel processor, and no kernel that spreads one number over lanes.
