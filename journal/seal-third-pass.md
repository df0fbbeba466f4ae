# Cheaper decodes without AVX-512, and a shorter wait for a few lanes

**Problem.** The standard run overloads 32 threads of a Zen 3, and on a Zen 5 two segments took 1.7 seals. [The earlier passes](seal-kernels.md) had tuned the AVX2 code only on a
Zen 5, and only alone on a core.

Figures are ns for one step, from `cargo run --release -p seal --example bursts -- 2 THREADS vaes:1:0 vaes:1:8 ...`, alternating with the code before 782579c. They are the
best burst for one thread and the mean for 32, on a host shared with others. Ranges are over three runs.

## Zen 3

| | alone, before | after | 32 threads, before | after |
|---|---|---|---|---|
| unsealing 1 MiB, `vaes` | 38-42 | **34-40** | 63-78 | **52-57** |
| the same, `adx` | 42-46 | 44-50 | 70-82 | **62-67** |
| unsealing 16 MiB, `vaes` | 50-53 | 46-59 | 81-91 | **66-75** |
| sealing 1 segment | 5,300 | 5,260-5,870 | 6,850-7,690 | 6,970-7,590 |
| 2 | 9,200 | 9,250 | 13,100-13,600 | 12,800-13,300 |
| 4 | 13,200 | **12,300** | 14,900-15,200 | **14,300-14,500** |
| 8 | 17,300-18,700 | 18,100-18,200 | 26,300-27,000 | 27,500-28,000 |

Sharing one loop among all the kinds of lanes cost eight doubles 4%, and gained four 7%.

**Unsealing in vectors.** The old decoder squared in scalar code, and we expected it to be merely slow. It was also a bad neighbour: a lone seal waits on its own carries and loses
only a third to a second one on its core, but a decode wanted the same units all the time. With 20 threads sealing and 12 decoding, a step took 72-75 ns before and 55-65 with
vectors, and the seals were about as quick: 6,400-7,100 before, 6,600-7,600 after.

A verifier decodes bytes that a cheater chose, so the sealing lanes' doubles, which are wrong once in a million, would not do. Instead each product is split into two exact
integers, as IFMA splits it. That is 150 operations for four squarings and not 112, but it let one multiplier, one root check and one decoder serve both kinds of vector.

**What lost.**

| | |
|---|---|
| the exact multiplier for sealing too (782579c) | 8 lanes took 21,300 against 17,400, and 37,000 against 24,000 with every thread busy. The doubles stay |
| the doubles' constants as operands in memory | no gain for 8 lanes, and 4 were a tenth slower |
| squaring 16 labels in turn, not 4 | the same alone, 57-59 against 53-55 on 32 threads |
| mixing 16 labels at once, not 8 | 37 against 33: out of registers |
| one Haraka round for a parent, not two | 50-51 against 57-59. An eighth is too little for a weaker mix |
| three scalar segments in turn | no quicker than four in doubles; removed |
| the decoder's squarings dealt out among the parents | no gain here, and 14.4 against 12.6 with IFMA |
| the exponent as a table, for much less code | 4 lanes took 14,400 against 12,300 |
| the squaring loop as a function of its own | 13,200 for 4 lanes and 19,100 for 8 |

**Wrong guess.** We counted operations, and expected to halve the decode. The vector units finish about two a cycle here and not four. We take it that AES, the shuffles and the
multiply-adds meet on one port, but had no counters to confirm it. Memory is not the limit: a 16 KiB segment decodes only 7% quicker a step than 1 MiB.

**It is not enough.** With every thread busy the standard run needs about 24 threads for its lone seals and 14 for its decodes, of 32. Batches of four would need 12 for the seals, and
each would wait 11.5 s. Only fewer rounds would do more: `rig` is calibrated for the Zen 5, and its attack lasts 7 deadlines on this processor. We left them.

## Zen 5

The best of twelve runs, on a VM:

| | unsealing | sealing 1 | 2 to 8 | 16 | 24 |
|---|---|---|---|---|---|
| before | 12.3 | 4,105 | 6,970 | 9,260 | 13,410 |
| after | 12.6 | 4,105 | **6,140** | **8,600** | 13,540, and removed |

Sixteen lanes now do 4% more for a core than 24 did, with two thirds of the wait and of the memory. The decoder gained nothing. Forced to do without AVX-512, this processor decodes
a seventh slower than before, as its vector additions take two cycles; no real machine runs that way.

**A few lanes.** One vector waits 37 cycles for a squaring that keeps the multipliers busy for 21. A throw-away search generated machine code for each order and grouping of
the products, and timed it. The best took 31 to 32 cycles, and all the good ones summed columns 4 to 6 in two halves and folded the latest columns last. Written that way in Rust, it
gained a tenth. Pinning the order with assembly lost, to spills.

We did not build a kernel that spreads one number's limbs over lanes. It saves multiplier time, which a few segments have to spare, and adds shuffles to the wait.

**The lone seal** is 1.14 times the attack in steps on `rig`, and 1.24 on `production`; in seconds we saw 1.31, and 1.35 to 1.39. The mix adds under 3%, and absorbing the next step's parents during the roots gained nothing that
we could measure (3,699 against 3,697). We put the rest of the gap down to the machine: the attack is timed at its best microsecond and a seal as it comes. The lone root is untouched, so the record stands.

## How we know they agree

Every width and both decoders now meet 12,544 edge numbers, one at a time and in each lane in turn, and must give the plain bytes in every lane. Of 14 faults planted by hand
that caught 11, and a twelfth once the test gave the decoder an empty place for its answer. The other two remove a check for numbers of p or more, which another check happens to
cover. We kept them, since that is luck and not design. Batches and decodes also pass on emulated Broadwell, Zen 2 and Zen 3. No Intel processor was timed.
