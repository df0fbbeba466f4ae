# What can an attacker do with s labels of any kind?

**Problem.** We have no proof of the margin, only attacks, so a timid simulator would be worse than
none. `docs/attacks.md` lists the methods. This is how we came to them.

**Why keeping labels is enough to model.** These are arguments, not proofs.

- A kept mask joins one old label to one new one, and is used in only one direction. Keeping the label
  at its far end does as much.
- A kept XOR of labels gives one of them once the others are known. Keeping that one does as much.
- A parent cannot be solved for, because the mix ends in a feed-forward. Were it invertible, one
  missing label would be recovered at once from any step that reads it.
- Whoever beats the rule with s labels beats it with all but one: keep the sealed labels not produced.
  So that case sets the rounds, and the others check the search.

**Rounds skipped** with all but one label kept (`cargo xtask attack`):

| | checkpoints | greedy | Valiant | wide | local search | both scales | drop last | mixed | best hole |
|---|---|---|---|---|---|---|---|---|---|
| `rig`, 24 rounds | 2.25 | 2.62 | 2.73 | 2.60 | 2.75 | 2.73 | 2.05 | 1.9 | **2.99** |
| 8 MiB, 29 | 2.25 | 2.65 | 3.05 | 3.05 | **3.13** | 3.12 | 1.98 | 2.07 | 2.99 |
| `production`: 16 MiB, 17 | 2.25 | 2.59 | 3.19 | 3.22 | **3.25** | 3.25 | 2.0 | 2.13 | 2.99 |

The loss is a number of rounds and not a share: local search skips 2.75 of 20 rounds and 2.75 of 24.
So `Params::attack_steps` subtracts rounds, 3.1 on `rig` and 3.5 on `production`, and the run fails if an attack skips more.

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
