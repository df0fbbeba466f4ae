# Measuring cheaters

**The problem.** `odds` plays the challenge code alone. It cannot show that real verifiers time a real
process and that the ledger turns each miss into a verdict. That takes a thousand node-windows for
each cheater, which one node would need five hours for.

## How it is done

    cargo xtask cheat [short] [resealing] [control] [--brief] [--stalls] [--windows N]

Every count is of the ledger's own verdicts, on a devnet of the shipped binary. A cheater is a real node's
store and prover with one trick in front (`tools/cheat/src/tricks`). It seals honestly, is admitted, and
is then started again as a cheater.

| obstacle | what we did | what we did not do |
|---|---|---|
| repair takes a cheater's replicas after three windows | every node is exactly full, so repair has nowhere to go | raise `repair_after`: it stops at 16 |
| a process for each cheater | one for each gang; every identity has its own key, port, disk and operator | |
| colluders must share their sectors | gangs join and are filled one at a time | |
| a starved resealer fails whatever the seal is | two cores for each gang reseal for real. Any demand that finds them busy, or that they are slow to meet, is met by an oracle after `attack::least_time`, the best attack at the record speed | queue for a core, or give up after a window's first miss: both flatter us |
| a slow test process fails windows too | honest rogues run beside them, and must fail none | |
| few replicas get extra draws | those short of one replica hold 20, in windows of 20 slots | |

**What is real.** The verifiers, the ledger, the sockets and the deadline. Real reseals start from the gang's
one copy or its hints, run to their end, and count only if they match the commitment. **What is not.** The
sealed bytes stay on the cheater's disk, for the oracle and so that reads are served: only proofs can fail it.
Merkle hashes are free. The one who reseals ahead of the sweep gets its replica back for nothing in that slot,
so `short` can use a toy seal. The hints are the half of the sealed labels that `backwards::ancestors_of`
picks, and a hint keeper has two replicas, so that it lacks one's worth.

## Results

`short` ran for 6 minutes on a shared machine at a load of about 100, and the other two on an 8-core VM each.
`resealing` has the seal and the 0.5 s deadline of `rig`, with slots of 0.4 s, and is not marked insecure. No slot was void.
Its slots have since grown to 1.5 s, as a node lends no pad unless a seal takes under a quarter of a window. Only its brief form has been run since.
Intervals are exact (Clopper-Pearson), at 95%.

| cheater | nodes | windows failed | rate | by arithmetic |
|---|---|---|---|---|
| short of one replica | 15 | 1,050 of 1,050 | 99.65 to 100% | 100% |
| short of as much, scattered | 30 | 2,096 of 2,100 | 99.51 to 99.95% | 99.79% |
| reseals ahead of the sweep | 150 | 10,418 of 10,500 | **99.03 to 99.38%** | 99.23% |
| three with one plain copy | 36 | 1,008 of 1,008 | 99.63 to 100% | |
| three with one sealed copy: the two without it | 36 | 1,008 of 1,008 | 99.63 to 100% | |
| keeps hints | 36 | 1,008 of 1,008 | 99.63 to 100% | |
| the one who has that sealed copy | 18 | 0 of 504 | | |
| honest rogues | 51 | 0 of 2,058 | | |
| shipped nodes | 6 | 0 of 294 | | |

Nearly all demands went to the oracle, which took 2.16 s: 53,000 against 398 real reseals. The quickest real one took 2.94 s,
or six deadlines. **The control:** with a seal of 57 ms and a deadline of 2 s, the same three gangs failed 0 of 540 windows,
and 198 real reseals went into their proofs.

The resealer ahead of the sweep has so little to spare that a thousand windows could not place it above 99%, and the interval
from 10,500 will dip under in about one run of three. The command fails on a measured rate under 99%, or on any honest fault.

## While verifiers stall

With `--stalls` each verifier is frozen for up to 1.5 deadlines, every one to six, at times of its own. The command fails if that voids no slot. These are small runs of the dev build, on a VM of 8 cores.

| `cargo xtask cheat --stalls …` | slots void or made up | cheaters' windows failed | honest windows failed |
|---|---|---|---|
| `short --windows 16` | 76, beside 320 | 240 of 240 short of one; 480 of 480 scattered; 2,394 of 2,400 ahead of the sweep (99.46 to 99.91%) | 0 of 288 |
| `resealing --brief --windows 12` | 8, beside 72 | 96 of 96 (each gang 85.75 to 100% or better) | 0 of 84 |

Cheaters do worse than in a calm, since a miss stands in a slot that is then drawn again. They do not time their answers to the stalls: only [the simulation](simulation.md) has one that does.

## Lying verifiers

The simulation imitates the glue around the rules, so liars also run as real processes: `cargo xtask test lying_verifiers`. A hook in the verifier would have put test code in what we ship, and a proxy
could not sign. So `turncoat` is a program of its own, with a real verifier's seat, share and consensus, that challenges nobody. It reports falsely, abstains for a friend, withholds, leaks, equivocates or
bursts, and turns every verdict round for labs. In each test its friend fails every window, no honest node fails any, and the three others give the same verdicts.

With one no enough to fail, every beacon fresh, or one share pulling the others along, the test for that lie fails. The liar follows consensus honestly: a leader that sends two blocks is tested
only in `cargo test -p consensus equivocation`.

## What remains

- **A node that takes appends and never commits loses nothing**, and cannot be made to: the ledger cannot tell it from a node
  that a gateway never sent the bytes. The gateway moves on, pays the fees, and uses that node's sectors last for a while.
  With three such nodes in one sector it waits until the append expires.
- **A node can tell a verifier from a lab** by its key, so it could serve inspections alone. The lab still has two other replicas.
- **A gateway can serve an older version** with its true receipt. Only a lab that keeps its receipts can tell.
- **Questions are free.** Capital that is never spent buys a ration at each verifier for each sector's price that it could pay.
- **Floods are told apart by address.** One from a gateway's own address, or from dozens, can still keep it waiting at a node.
- A resealer's core is shared with whatever else the machine runs, which is why the oracle is the stronger evidence.
