# Where a batch's labels lie

**Problem.** `production` sealed 2.0 to 2.2 MB/s a core with AVX-512, and a flood of 800 TB needs about 2.35 to end within 14 hours on three cores. The margin was not to be touched.

A profile of sixteen lanes showed that the time outside the roots was a fifth to a quarter of that inside them. [Earlier](seal-segment-size.md) we had put all that memory could give at 3 to 4%, from bursts that revisit
the same few thousand steps. A real seal does not, and each step then makes 80 page walks: five far parents in each of sixteen segments.

| 16 lanes of 16 MiB, on Zen 5 in a VM | time outside the roots, over that inside |
|---|---|
| each segment by itself, as before | 25% |
| the same with huge pages | 18% |
| lanes interleaved, with an address worked out for each label so that any width will do | about the same as before |
| **tiles transposed in place, so that a position of all lanes is one row** (4e14a63) | 10% |
| **and eight parents fetched ahead, not five** | **8%** |
| and huge pages, which need `unsafe` code and the allocator's help | 6%: not taken |

Rows need a width that is a power of two, so a narrower batch is padded with zeros. Two segments then take the memory of eight.

**Result.** Four alternating runs of 250 strides, on a core that had nothing else of ours to do: the median step went from 8,990-9,700 ns to 7,880-8,240 ns. That is from 2.03-2.19 to **2.39-2.50 MB/s**.
Eight lanes gained 3%, and a lone seal nothing. On a two-core VM of a slower host, `lanternvault calibrate --profile production --full` then gave **2.22 MB/s, and 1.97 on both cores at once.**
So the target of 2.4 is met on the quicker host only.

**What lost.** A squaring is 42 multiply-adds, and two start in each cycle. Sixteen lanes take 21.3 cycles for it, so the roots have nothing to give but fewer instructions.
Letting the top limb have 52 bits leaves 40, but lengthens the chain of carries. In a throw-away benchmark of 40 orders, the best took 6.56 ns against 6.48, and was a tenth slower for eight lanes.
Neither the 32-bit multiplier nor the floating-point one can help, since both share the same two ports.
