# The seal's kernels

**Problem.** The rounds are set by the quickest root that anyone can compute. So a quicker root does not make our seal quicker. It forces more rounds, and makes lanes and
decoding dearer. We looked for it all the same, since one that we miss is margin that an attacker has. Figures are the best of many short runs on a shared Zen 5, then
at about 3 GHz. Later the same code ran a fifth quicker there ([the rounds](seal-rounds.md)), so compare figures only within a table.

## One root

A root is 253 squarings and 13 multiplications in a row, and one more squaring for the sign. From `cargo run --release -p seal --example squaring_trials` at 68c0f67:

| one squaring | ns |
|---|---|
| one number across the lanes of an IFMA vector | 19.9 |
| five 52-bit limbs, compiled | 17.4 |
| mulx and adx, as in the textbook | 10.5 |
| with the last, rare carry behind a branch | 8.8 |
| **and with the top column folded before its carries arrive** | **7.3** |

The textbook assembly would have overstated the margin by two fifths. IFMA loses because every carry crosses lanes. We then tried twice to beat the winner:

- A hill climb over 70,000 reorderings of its instructions gained between nothing and 2.3%.
- A right-to-left exponent leaves 5 multiplications on the critical path instead of 13, but needs 40 in all. It was slower, 2.10 µs against 1.96: they are not free beside the squarings.

The squarings alone are 88-92% of a root, which bounds what a better chain for this exponent could win. [A shorter exponent](seal-review.md) exists, but ran slower. The honest step takes at most 3% more than its two roots, so we did not overlap the mix with them.

## The first lanes and decoder

| segments at once, with IFMA | 1 | 8 | 16 | 24 | 32 |
|---|---|---|---|---|---|
| µs for a step of all | 4.2 | 9.9 | 11.6 | 15.0 | 21.9 |
| µs for each | 4.2 | 1.23 | 0.72 | **0.63** | 0.69 |

One vector waits on its own carries. Three fill the multipliers, and four run out of registers. A batch takes only the vectors that it needs.
The vector code does not handle the one number in a billion that needs a long carry. It notices it, and redoes that step with scalar code. Tests steer such numbers into real seals.

The first vector decoder took 30 ns a step, and the last 12-15. Most of that was the compiler: labels handled as byte arrays became byte shuffles, and closures were not
inlined. Working out all of a window's parent addresses in vectors was worth 4 ns, and 32 steps at once beat both 16 (by 1-3 ns) and 64 (twice as slow, out of registers).

## A second pass

**Problem.** Without AVX-512 a core sealed one segment at a time, and 333 reads a second took 15 cores. With it, two segments took two seals, and `production` decoded only 200
times faster than it sealed.

From `cargo run -p seal --example bursts -- 5 adx:r:d ifma:p:24 ...` at 68013fe, alternating with the code before 7c3b92e. These are the best bursts, in ns for one step:

| decoding | `rig`, before | after | `production`, before | after |
|---|---|---|---|---|
| `adx` | 44 | **30** | 98 | **33** |
| `vaes` | | **25** | | **28** |
| `ifma` | 11.8 | **10.4** | 20.1 | **12.8** |

| sealing on `rig`, segments | 1 | 2 | 3 | 4 | 8 | 16 | 24 |
|---|---|---|---|---|---|---|---|
| `adx`, before | 3,610 | 7,270 | 10,760 | 14,460 | 29,300 | | |
| after | 3,650 | **5,910** | **8,910** | **10,860** | **14,960** | | |
| `ifma`, before | | 7,190 | | | 8,440 | 10,250 | 15,050 |
| after | | **6,050** | | | **6,210** | **8,350** | **12,380** |

With the machine overloaded the medians gained less, presumably because two threads then share a core: 1.2 to 1.45 times for decoding `rig` without AVX-512, and about 1.4 for its
lanes. All of this is from Zen 5. The balance between its units differs on the processors that really lack AVX-512.

**Check the root, and not each carry.** If y² is x or −x, then y is right up to its sign, however it was found. So lanes square each root exactly, compare, and hand a failure to
scalar code. The 266 products before that need only be right nearly always, and a fault in them costs time but never bytes. With IFMA a carry now goes one limb and not four,
and the two tallest columns are summed in halves. Splitting three or four columns lost 3-5% at 24 lanes. We estimate that 24 lanes now keep the multipliers three quarters busy, so
little is left there. The lone root gains nothing from this: its rare carries were already off the critical path.

**Lanes from doubles.** Five signed limbs take about 112 vector operations for four squarings. Nine integer limbs would take about 180, so we did not build them. The limbs fill a
double so tightly that 95 roots in 400,000 came out wrong, which the check allows. For 8 segments, in lone seals:

| | |
|---|---|
| products row by row (7c3b92e) | 4.65 |
| the same with constants kept in memory, with some additions on the multipliers, or with the reduction as a second pass | 4.5-5.5 |
| **column by column from the top, which spills fewer registers** | **4.1-4.2** |
| the same with each product in assembly | 3.9-4.0: too little for more `unsafe` |

Twelve lanes do 7% more for each core but take 5.6 seals, so we stop at 8. One vector takes 3 seals, so two or three segments take turns in the scalar code instead. That gains only a
fifth: we expected nearly two for the price of one, but a lone squaring already keeps the core four fifths busy.

**Decoding without AVX-512.** The mix alone takes 28 ns a step, or 16 with VAES, and the squarings alone 16. They use different units, so the squarings are dealt out among the
parents. Negating in assembly, with one test for rare numbers after each window, was worth 3 ns. Unrolling the parents lost (and doubled the time with IFMA). A squaring with a
fifth fewer instructions (19bf76b) gained 3% here and lost 8% on pairs.

**Prefetching.** We had dismissed it, having gained 3% at best. But an allocated segment starts 16 bytes into a cache line, so every second label lies across two, and
both must be asked for. On `production`, in ns a step, the best of two noisy runs:

| fetched 32 steps ahead | `vaes` | `ifma` |
|---|---|---|
| nothing | 95 | 18.9 |
| the farthest parent | 63 | 14.8 |
| two parents, first line only | 41 | 12.3 |
| two parents | 34 | 13.3 |
| **three parents** | **31** | **13.0** |

**Wrong guesses.** We blamed the TLB, but huge pages and alignment changed nothing that we could see (31-34 ns all three ways, on a busier machine). In 24 lanes a tenth of the
time goes on fetching parents; spreading those prefetches through the roots gained nothing.

**Not tried:** doubles in 512-bit vectors, for processors that have those but no IFMA. The `plain` kernel is not tuned, and aarch64 has no kernel of its own.

[A third pass](seal-third-pass.md) replaced that decoder, and dropped the 24 lanes.

## How we know they agree

The tests hold every kernel to the plain one, and every root to `k256`. Of 22 faults planted by hand they caught 21, and the other turned out to be a redundant check, now
removed. A throw-away Python program written from `docs/design/seal.md` gave the pinned bytes. The tests also pass on emulated aarch64, and emulated x86-64 processors from the
oldest to Broadwell pick a kernel that they can run.

The second pass planted nine more faults, with the same outcome: eight caught, and one redundant check removed. Since lanes that were always wrong would only be slow, two tests
count how often they fall back. Batches of every size also pass on emulated Broadwell, Zen 2 and Zen 3.
