# What can an attacker do with s labels of any kind?

**Problem.** We have no proof of the margin, only attacks, so a timid simulator would be worse than
none. `docs/design/attacks.md` lists the methods. This is how we came to them.

**Why keeping labels is enough to model.** These are arguments, not proofs.

- A kept mask joins one old label to one new one, and is used in only one direction. Keeping the label
  at its far end does as much.
- A kept XOR of labels gives one of them once the others are known. Keeping that one does as much.
- A parent cannot be solved for, because the mix ends in a feed-forward. Were it invertible, one
  missing label would be recovered at once from any step that reads it.
- Whoever beats the rule with s labels beats it with all but one: keep the sealed labels not produced.
  So that case sets the rounds, and the others check the search.

**Rounds skipped** with all but one label kept (`cargo xtask attack`):

| | checkpoints | greedy | Valiant | wide | local search | timed cuts | both scales | drop last | mixed | best hole |
|---|---|---|---|---|---|---|---|---|---|---|
| `rig`, 24 rounds | 2.24 | 2.63 | 2.73 | 2.61 | 2.75 | **3.03** | 2.73 | 2.05 | 1.9 | 2.99 |
| `production`: 8 MiB, 29 | 2.25 | 2.65 | 3.05 | 3.05 | 3.14 | **3.49** | 3.13 | 1.98 | 2.07 | 2.99 |
| 16 MiB, 17 | 2.25 | 2.59 | 3.19 | 3.22 | 3.25 | **3.59** | 3.25 | 2.0 | 2.13 | 2.99 |

The loss is a number of rounds and not a share: local search skips 2.75 of 20 rounds and 2.75 of 24.
So `Params::attack_steps` subtracts rounds, 3.1 on `rig` and 3.58 on `production`, and the run fails if an attack skips more.

**Wrong guesses.**

- *The last label is the one to drop.* A round's worth can be kept from anywhere in the seal: decode,
  fill the hole, and seal on. That gives a choice of 4,096 holes, and on our first graph the luckiest
  skipped 5.0 rounds where the last label skipped 3.8.
- *Decoding needs nearly a whole round.* One extra label breaks the rule, and its ancestors need few
  sealed labels. On the first graph, keeping a quarter skipped 3.0 rounds this way, against 1.8 by cuts.
- *Cuts and decoding add up.* They don't. Every label spent on a cut is one more hole, and holes cost
  far more than cuts gain, so each mix was worse than its better half.
- *Annealing will beat the greedy methods by far.* It adds 1 to 3%, and 30 times the trials add 0.02 of
  a round. At these densities cuts hardly interact.
- *Cuts are local.* See `seal-graph.md`, which also has the window that we missed at first.

**Known slack in the search.** Holes are ranked by one pass of decoding and sealing, and only the best
128 are played out. Playing out all 4,096 on `rig` gave 2.996 rounds against 2.99. Starting the window
128 to 32,512 labels before the hole gave 2.98 every time. Wide cuts are evenly spaced, not shopped for.

**Real attackers** run the simulator's schedule on three threads, and their labels match the honest
seal. With a load average of 70 to 180 on 32 cores they were no faster than an honest seal (3.0 to
4.6 s against 2.8 s; 39 to 41 s against 34 s): they can save an eighth at most, and they wait on each
other's cores. So they show that the schedules are real, and the simulated depth is the bound we use.
On a quieter VM they did beat it, by a tenth: 2.81 s against 3.08, and 30.8 against 34.3.

## Timed cuts

[A review](seal-review.md#a-second-review-4-january-2027) beat the search with a program that it threw away. The rule is about the best attack that we know, so we wrote its method again from its description.

A cut saves as much as the shortest edge that it leaves, and one step more for each of its labels outside that edge. So an edge needs a label only if the longest paths before and after it, with the
cut in place, add up to too much. We cover those edges, time them again, and release each label that saves less than the average. That is done at 24 reaches from 128 to 1,800 steps, each at the 32 cheapest
of 256 places. The best 24 cuts then trade a label for the other ends of its edges, again and again. `Game` plays the result on the whole graph, as it does every method's.

| rounds skipped | 1 MiB, 24 | 8 MiB, 29 | 16 MiB, 17 | 32 MiB, 11 |
|---|---|---|---|---|
| the review (32 MiB had 10 rounds) | 2.97 | 3.44 | 3.59 | 3.70 |
| our first try, which only widened and thinned | 2.95 | 3.43 | 3.57 | 3.68 |
| 400 trades (`--trials 6000`) | 3.01 | 3.47 | 3.59 | 3.69 |
| 2,000, the default | **3.03** | **3.49** | | **3.72** |
| 5,000 (`--trials 75000`) | | 3.51 | | 3.72 |
| allowed by `Params::attack_steps` | 3.1 | 3.58 | 3.74 | 3.9 |

The allowance was 3.52, 3.66 and 3.8 for the long seals, which the last row but one nearly reached, so we raised it. `production` would break at 3.90, since [the record step fell](seal-rounds.md#a-new-record) on the same day.

- **The search has not converged.** Twelve times the trades gain 1%. We expect a little more from a longer one, but not the 11% that a break needs.
- **Wrong guess: longer reaches would gain more,** since they spread the cost of the near edges. With the table written out 4 and 16 times, so that reaches went to 7,000 and 29,000 steps, the first try found nothing
  better than its cuts of about 800, though it tried the places more thinly.
- **Cuts now beat the best hole on `rig` too,** by 0.04 of a round.
