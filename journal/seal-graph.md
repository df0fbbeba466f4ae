# Which twelve parents?

**Problem.** Every round that an attacker can skip must be made up by one more round of honest
sealing and decoding. The first graph had distances 1, 2, one uniform, and nine log-uniform. We
expected attacks to skip 3 to 4 rounds of it. They skipped 5.0 on `rig` and 6.0 on `production`.

All figures are rounds skipped by an attacker who keeps all but one label, on 1 MiB unless marked,
with 20 to 28 rounds. They come from the searches of `cargo xtask attack` (`docs/design/attacks.md`), given
other tables through `attack::Graph::new`. The first graph is in commit 24e0b16; the other tables
were not kept. Every graph has twelve parents, among them 1 and 2.

| the other ten parents | narrow cuts | wide cuts | drop last | best hole |
|---|---|---|---|---|
| **first:** uniform, 9 log bands | 3.8 | 2.4 | 3.8 | **5.0** |
| the same, 8 MiB | 4.5 | | 4.7 | **6.0** |
| the same, with as many children for every label | 3.3 | | 4.1 | 4.2 |
| uniform, 8 log bands, one *ahead* | 4.2 | | 2.2 | 3.1* |
| uniform, ahead, 8 shuffled bands up to 1,280 | 2.2 | **5.5** | 2.1 | 2.1* |
| uniform, ahead, 8 fixed distances up to 200 | **6.8** | | 2.1 | 2.1* |
| ahead, 6 shuffled, 3 log bands | 3.0 | 3.2 | 2.1 | 2.2* |
| ahead, 3 shuffled, 6 log bands | 2.9 | 2.5 | | 2.1* |
| **chosen:** ahead, 4 shuffled, 5 log bands | 2.75 | 2.6 | 2.05 | **3.0** |
| the same, 8 MiB | **3.1** | 3.0 | 2.0 | 3.0 |

\* Before we found the better window described below. Expect about 3.0.

**What mattered.**

- *A parent ahead*, 64 to 190 labels past the one being rewritten, so nearly a ring back. Without it a
  missing label only spoils the decoding of earlier rounds, about tenfold more in each. With it the
  damage runs down the same round as well, and the next round is lost whole.
- *Shuffled near parents.* With independent draws, some places have few short edges over them, and the
  attacker shops among 4,096. A shuffle within blocks gives each label one child in each band.
- *Edges at every scale.* They look useless from close up, and are not: see the first wrong guess.

The chosen graph saves 2 rounds in 26 on `rig` and 3 in 32 on `production`, with the same table size,
number of parents and width of decoding.

**Wrong guesses.**

- We nearly chose the graph whose bands stop at 1,280: 2.2 against every attack we had. But if cutting
  all its short edges at one place costs C labels, cutting the uniform ones up to length D costs only
  D²/2n more, so each label skips about √(n/2C) steps. We wrote the wide cuts to test that, and they
  skipped 5.5 rounds. A graph tuned against a search is only as good as the search.
- We thought the parent ahead had cut the best hole to 2.05. A window that starts 128 or more labels
  *before* the hole ends before the step that reads it from ahead, and wins a round back. The clue was
  that keeping 99% beat keeping all but one, which cannot be if the search is complete.
- Fixed distances leave no lucky places and need no gathers, but were by far the worst (with no
  distance above 200, so the wide weakness is mixed in).

**Left on the table.** Giving the far bands one child each too made cuts 0.1 to 0.3 weaker, but needs a
slower table builder and would not help `rig`, where the hole is the best attack.
