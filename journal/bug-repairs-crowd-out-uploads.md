# Repairs take most of a slow node that is overloaded

**Open. Found by** an independent reader, a model, who noticed that [two bounds had been dropped](restored-tests.md) from the seal queue's simulation.

**How it shows.** A node is offered too many uploads during a flood of repairs. On a quick processor repairs get a quarter of its seals, as intended. On slower ones they get up to 84%, and the node refuses the uploads that would have had those seals. Nothing is late or lost.

**The cause.** The ration leaves a quarter of the sealing time for repairs. A batch's cost rises in steps, so that can halve the number of tails in a batch, and repairs then fill its other lanes on top of their own turns.

**What we tried.** These are the tails and the repairs that one core sealed in 30 windows of the simulation.

| change | AVX-512, 6 s a seal | AVX2, 5 s | AVX2, 7 s | why not |
|---|---|---|---|---|
| no repairs, for comparison | 2,416; 0 | 625; 0 | 302; 0 | |
| none | 908; 1,524 | 175; 644 | 81; 411 | |
| Take a quarter off the count, and not off the time | 1,360; 1,080 | 263; 558 | 161; 331 | Seals were late on a machine that slowed down |
| Let repairs fill only the lanes that cost nothing | 1,108; 756 | 255; 344 | 121; 328 | It halves the rate of repair, and still fails without AVX-512 |
| Give repairs a turn only while they are behind | 1,204; 1,228 | 213; 646 | 113; 351 | It still fails |
| The last two together | 1,108; 756 | 282; 288 | 181; 192 | It still fails, and halves the rate of repair |
| All three | 1,361; 1,076 | 345; 353 | 204; 208 | It still fails on one core |

None met the bound, and those that came near slow the repair of data that is short of copies. We kept none. `repairs_get_under_half_of_a_node_that_is_offered_too_much` is expected to fail.

**A slow node also refuses what its cores could seal.** Without AVX-512 a full batch takes over a quarter of a window, so the ration keeps batches narrow, and the node may seal only half of what it could.
A larger ration cured that, but [halved the slowdown that a node survives](seal-queue.md). `a_node_without_avx_512_seals_most_of_what_its_cores_can_too` is expected to fail.
