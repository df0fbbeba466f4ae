# The baseline

The tag `baseline` is c42e7726f92090d6ab4471cf2f34459f1682b4ee, the first commit that saves, proves and reads from end to end.
Later versions are measured against it, in [docs/reference/performance.md](../docs/reference/performance.md).

`cargo xtask bench`, three times, on an idle AMD EPYC with 32 virtual cores and **no AVX-512**:

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| one seal, s | 4.27 | 4.19 | 4.19 |
| receipt p50, s | 47.3 | 36.3 | 45.3 |
| receipt p99, s | 80.6 | 65.3 | 79.3 |
| **receipt p99, seals** | **18.9** | **15.6** | **18.9** |
| cold read p50, s | 6.2 | 4.4 | 3.7 |
| reads that ended in an error, of about 40,000 | 13,284 | 14,124 | 13,430 |
| refused uploads, wrong reads, lost files, honest faults | 0 | 0 | 0 |
| MB/s | 1.04 | 1.12 | 1.04 |
| disk bytes for each lab byte | 3.21 | 3.20 | 3.21 |
| sectors, for about 170 segments | 80 | 72 | 80 |
| mean wait for the seal, s | 43.2 | 34.9 | 41.1 |
| mean of all other stages, s | 1.5 | 1.3 | 1.4 |

It keeps its promises and misses every target for speed, because it asks for more cores than there are. A decode takes 45 ms there, so 333 reads
a second want 15 cores. The seals want 18. And the cores are not independent: with 32 copies of `lanternvault calibrate` at once, the median seal
took 4.9 s and the slowest 7.2 s, and a decode took up to 78 ms. Reads ran ahead of seals, so the seals got what was left and their queue grew all run long.
