# Restoring the margin

## The problem

We claimed that the best attack on the seal took 4.2 deadlines. An independent check showed that it took 3.7, for two reasons.

1. **A better hint.** Our simulator assumed that a hint is a label, and that nothing reveals a parent because the mix is one-way. Only the mix's last hash is one-way.
   The input of that hash, which we call the step's *state*, is also 32 bytes. It gives the step's label, and because everything before it is a permutation in each parent,
   it also gives any one parent once the other eleven are known.
2. **A quicker root.** A squaring that ignores carries which almost never happen took 2.645 µs a step at the clock of our record of 3.04 µs.

`cargo xtask attack` missed the first because every one of its ten methods shared the same model of a hint. It missed the second because it timed only our own kernels.

## The attack

`attack::states` plays the seal with kept states, searches for cuts by simulated annealing, and rebuilds a whole sealed segment from the plaintext and the hints to show that the play is real.

| segment, rounds | skipped with labels | with states: the check | with states: our search | allowed for | time at 2.645 µs with that allowance |
|---|---|---|---|---|---|
| 1 MiB, 28 (`rig`) | 3.03 | 3.37 | 3.40 | 3.50 | 2.12 s |
| 8 MiB, 48 | 3.49 | 3.90 | 3.83 | 4.01 | 30.5 s |
| 16 MiB, 26 (`production`) | 3.59 | about 4.0 | 4.02 | 4.18 | 30.3 s |
| 32 MiB, 16 | 3.72 | 4.05 | 3.94 | 4.35 | 32.3 s |

The first version of the search reached only 3.25 on `rig`, and three times the trials added nothing. The cause was the lead that the second front starts with, and not the effort:

| lead, in steps | 400 | 510 | 640 |
|---|---|---|---|
| rounds skipped on `rig` | 3.39 | 3.32 | 3.26 |

At 16 MiB, leads of 430, 530, 650 and 790 gave 3.88, 4.04, 4.04 and 3.92. So the search now tries three leads. At 8 and 32 MiB it falls short of the check. A better search may well exist, which is why `Params::attack_steps` allows for more than we found.

## The quicker root: a miss

We wrote a squaring that drops the rare carries from its last two chains of additions, with an exact square to catch a wrong root (2f34267). Timed alternately with the old one on three VMs, its best step was
3.63 to 4.37 µs against 3.84 to 4.14 µs, and about 1% quicker on the quietest. That is within the noise, so we removed it. The check's kernel also reorders the whole squaring by search, which we did not attempt.

So the attack tool does not contain that root. It uses the root's time: `seal::RECORD_STEP` is 2.645 µs, and both `cargo xtask attack` and `lanternvault calibrate` take the quicker of that and what they measure.

## The new parameters

`rig` keeps four deadlines, and `production` goes to six. For `production` we took 16 MiB with 26 rounds, and 16 segments to a sector. At the new margin 8 MiB needs 48 rounds, so a core would seal 0.54 times as many bytes.
With 32 MiB a lone small file would cost twice as much, and a cold read would decode twice as many bytes. These are arithmetic and not measurements.

The cost is that a `production` seal has 1.73 times as many steps as before, and so does its decode. The attack no longer fails when an honest seal takes more than 1.8 times the attack, since that limit said nothing about safety.
