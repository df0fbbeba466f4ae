# The check of the promises

These are independent runs of [the check](../docs/check.md), by someone who wrote none of the fixes. They are no outside audit. [The list](../docs/promise-list.md) has the result for each promise.

- **At ae98fd4 the whole set held:** all 50 runs that it then had, with `--seed 73887300`, in 69 minutes on 12 cores. All 23 wrong answers that were planted in a history were caught.
- **At 1b61b14, 27 of the set's 54 runs were made, and held,** with `--seed 63643900`. They were chosen for the changes in between: to leases, roll calls, restores, data roots and the gateway's memory. There was no time for the rest.
- **Nothing after 1b61b14 has been checked.**

Builds and tests were using the same disk throughout. The scripts were first compared with those that found the bugs at f3a18aa, and no checker, limit or fault had been loosened.

One promise is narrower at 1b61b14, in a way that no scenario shows. [Reads now stop](bug-liar-confirms-a-lost-lease.md#the-cost) once the ledger has been halted for 300 slots, and `halt` lasts for about 200.

## The new scenarios

- **`hostile`** has a stranger flood three verifiers and two nodes in seven ways. At f3a18aa (seed 96957951) three of those made requests fail, and one put 441 MB in a log. In the run at ae98fd4, one flood lasted 175 s instead of 25, since its threads were slow to start. They now start together.
- **`eclipses`** renews files for five terms, while the holders of the latest writes go dark in turn. At f3a18aa (seed 96957952) four of nine keys gave 404 in the third term, and the run was stopped there.
- **`production`** has that profile's seal and deadlines, with 16 pads and windows of 15 minutes. Four nodes shared four cores, so only 116 of 416 writes were acknowledged, and 242 were refused. It checks answers, seals and a window's verdicts, and not capacity.
  A first draft had windows of five minutes and 8 pads. It broke nothing (ae98fd4, seed 7103), but saved only eight files, so the scenario now demands 50.
- **`bereft`** restores the ledger from a backup and loses the catalogue with it. At f3a18aa (seed 96957950) the 20 later files gave 404, and two deleted files were served.
  **Its first version also failed at 1b61b14, by a fault of its own.** It read as soon as `/_ready` answered, which promises only uploads, and got the marked 503s that [the fix](bug-restore-and-lost-catalogue.md) describes. The catalogue was complete 17 s later.
  It now reads every key throughout, allows only the right answer or a marked 503, and demands all right answers within 120 s. Someone else reviewed that change, and the same seed was run again. The run at f3a18aa was of the first version.

## What broke earlier

The set had run once before, spread over 32e9f96, caa10c6 and 605ddc3, with `--seed 27511600`. Of its 50 runs 11 broke. Thirteen ran again at 6682259, with `--seed 40446700`, and one broke.

- **`restore`, at 6682259** (seed 40446744). Just after the restart, 4 of the 20 files from after the backup gave errors. That was [fixed](bug-restored-gateway-could-not-read.md).
- **`absence`, at 32e9f96** (seed 27511614). Two unharmed nodes each failed one window of 2 s, just after writes had stalled for over a second. The reason was not recorded then.
  [Stalling the disk on purpose](slow-machines.md) gives the same symptom, with late seals as the reason. So that is the likely cause, and a disk that stalls for most of a window can do it again.
- **`disks --postgres`, at 32e9f96, by a fault of the scenario.** It restarts two gateways, waited only for the first, and read through the second 0.3 s before that was serving. It now waits for both, within the same 30 s.
- **`flaps`, `halt`, `orphans`, `races` (twice), `restore`, `safeguards`, `settings` and `tenants`** ran on builds that lacked the fixes for their known bugs, and showed those bugs.

`safeguards`, `tenants`, `settings`, `reseal`, `restore`, `orphans`, `returns`, `index`, `dark`, `narrow` and `uploads` each broke at f3a18aa, with seed 101.

## Every run

An empty cell means that the run was not made on that commit.

| run | at ae98fd4 | at 1b61b14 |
|---|---|---|
| `absence` | held, seed 73887314 |  |
| `amnesia` | held, seed 73887320 | held, seed 63643920 |
| `amnesia --verifiers 7` | held, seed 73887321 |  |
| `bereft` |  | held, seed 63643950, once [corrected](#the-new-scenarios) |
| `blackout` | held, seed 73887333 | held, seed 63643933, twice |
| `buckets` | held, seed 73887324 |  |
| `buckets --postgres` | held, seed 73887325 |  |
| `cache` | held, seed 73887331 |  |
| `cache --postgres` | held, seed 73887332 |  |
| `cheat` | held, seed 73887335 |  |
| `chills` | held, seed 73887319 |  |
| `collude` | held, seed 73887305 |  |
| `cuts` | held, seed 73887310 | held, seed 63643910 |
| `cuts --postgres` | held, seed 73887311 | held, seed 63643911 |
| `dark` | held, seed 73887348 |  |
| `disks` | held, seed 73887326 | held, seed 63643926 |
| `disks --postgres` | held, seed 73887327 | held, seed 63643927 |
| `eclipses` | held, seed 7102 |  |
| `flaps` | held, seed 73887334 | held, seed 63643934 |
| `frozen` | held, seed 73887304 |  |
| `gaps` | held, seed 73887306 |  |
| `gaps --postgres` | held, seed 73887307 |  |
| `halt` | held, seed 73887322 | held, seed 63643922 |
| `halt --postgres` | held, seed 73887323 | held, seed 63643923 |
| `handover` | held, seed 73887330 | held, seed 63643930 |
| `hostile` | held, seed 7101 | held, seed 63643951 |
| `incomplete` | held, seed 73887336 | held, seed 63643936 |
| `index` | held, seed 73887347 | held, seed 63643947 |
| `marking` | held, seed 73887316 |  |
| `masked` | held, seed 73887315 |  |
| `mayhem` | held, seed 73887308 | held, seed 63643908 |
| `mayhem --postgres` | held, seed 73887309 | held, seed 63643909 |
| `names` | held, seed 73887302 |  |
| `names --postgres` | held, seed 73887303 |  |
| `narrow` | held, seed 73887349 |  |
| `orphans` | held, seed 73887345 | held, seed 63643945 |
| `production` | held, seed 74370353 |  |
| `races` | held, seed 73887338 | held, seed 63643938 |
| `races --postgres` | held, seed 73887339 | held, seed 63643939 |
| `renewal` | held, seed 73887329 |  |
| `repair` | held, seed 73887301 |  |
| `reseal` | held, seed 73887343 |  |
| `restore` | held, seed 73887344 | held, seed 63643944 |
| `returns` | held, seed 73887346 | held, seed 63643946 |
| `safeguards` | held, seed 73887340 | held, seed 63643940 |
| `scar` | held, seed 73887337 | held, seed 63643937 |
| `settings` | held, seed 73887342 | held, seed 63643942 |
| `soak` | held, seed 73887300 |  |
| `tenants` | held, seed 73887341 | held, seed 63643941 |
| `term` | held, seed 73887328 |  |
| `twins` | held, seed 73887317 | held, seed 63643917 |
| `twins --postgres --gateways 1` | held, seed 73887318 | held, seed 63643918 |
| `uploads` | held, seed 73887312 |  |
| `uploads --postgres` | held, seed 73887313 |  |
