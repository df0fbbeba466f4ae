# The check of the promises, while the known bugs were being fixed

This is an independent run of [the check](../docs/check.md), by someone who wrote none of the fixes. It is no outside audit. [The list](../docs/promise-list.md) has the result for each promise.

The whole set ran once, with `--seed 27511600`, in 48 minutes on 16 cores. Fixes were still landing, so each run took the newest release build at its start: 32e9f96, caa10c6 or 605ddc3.
Ten scenarios then ran again at 6682259, with `--seed 40446700`. **No one commit has had the whole set, and nothing after 6682259 has been checked.** Builds were using the same disk throughout.

Of the first 50 runs, 39 held and 11 broke. Of the later 13, one broke. All 23 wrong answers that were planted in a history were caught.

## What broke

- **`restore`, at 6682259. This was [fixed afterwards](bug-restored-gateway-could-not-read.md).** The network was restarted from a backup. Within a second after the gateway was ready, 4 of the 20 files that were saved after the backup could not be read: three gave 503, and one download broke off.
  Their sector had been opened after the backup, so the restored ledger could not say where it was. No bytes were wrong, and the gateway logged that it had saved the later files again within twelve seconds.
  The scenario does not read them again, but `orphans` does, and held. The same reads succeeded at f3a18aa and at 32e9f96, in one run each, perhaps because no sector was opened after those backups.
- **`absence`, at 32e9f96. This is not explained.** Two unharmed nodes each had one replica faulty in one window. No verifier logged a miss, so a seal was probably overdue: windows there are 2 s, and writes had just stalled for over a second on every node.
  The check now records the ledger's reason for each failed window. The later run held, which does not show that the cause is gone.
- **`disks --postgres`, at 32e9f96, by a fault of the scenario.** It restarts two gateways, waited only for the first, and read through the second 0.3 s before that was serving. It now waits for both, within the same 30 s.
- **`flaps`, `halt`, `orphans`, `races` (twice), `restore`, `safeguards`, `settings` and `tenants`** first ran on builds that lacked the fixes for their known bugs, and showed those bugs. None of those bugs showed at 6682259.

## The new scenarios

`safeguards`, `tenants`, `settings`, `reseal`, `restore`, `orphans`, `returns`, `index`, `dark` and `narrow` each broke at f3a18aa, with seed 101. So did `uploads`, now that an abort which an old disk undoes is a failure.

## Every run

| run | first | again |
|---|---|---|
| `absence` | **broken** at 32e9f96, seed 27511614 | held at 6682259, seed 40446714 |
| `amnesia` | held at 32e9f96, seed 27511620 |  |
| `amnesia --verifiers 7` | held at 32e9f96, seed 27511621 |  |
| `blackout` | held at 32e9f96, seed 27511633 |  |
| `buckets` | held at 605ddc3, seed 27511624 |  |
| `buckets --postgres` | held at 605ddc3, seed 27511625 |  |
| `cache` | held at 32e9f96, seed 27511631 |  |
| `cache --postgres` | held at 32e9f96, seed 27511632 |  |
| `cheat` | held at caa10c6, seed 27511635 |  |
| `chills` | held at 32e9f96, seed 27511619 |  |
| `collude` | held at 32e9f96, seed 27511605 |  |
| `cuts` | held at caa10c6, seed 27511610 |  |
| `cuts --postgres` | held at caa10c6, seed 27511611 |  |
| `dark` | held at 32e9f96, seed 27511648 |  |
| `disks` | held at 32e9f96, seed 27511626 | held at 6682259, seed 40446726 |
| `disks --postgres` | **broken** at 32e9f96, seed 27511627 | held at 6682259, seed 40446727 |
| `flaps` | **broken** at 32e9f96, seed 27511634 | held at 6682259, seed 40446734 |
| `frozen` | held at 32e9f96, seed 27511604 |  |
| `gaps` | held at 32e9f96, seed 27511606 |  |
| `gaps --postgres` | held at 32e9f96, seed 27511607 |  |
| `halt` | **broken** at 32e9f96, seed 27511622 | held at 6682259, seed 40446722 |
| `halt --postgres` | held at 32e9f96, seed 27511623 | held at 6682259, seed 40446723 |
| `handover` | held at 605ddc3, seed 27511630 |  |
| `incomplete` | held at 32e9f96, seed 27511636 |  |
| `index` | held at 32e9f96, seed 27511647 |  |
| `marking` | held at 32e9f96, seed 27511616 |  |
| `masked` | held at 32e9f96, seed 27511615 |  |
| `mayhem` | held at caa10c6, seed 27511608 |  |
| `mayhem --postgres` | held at caa10c6, seed 27511609 |  |
| `names` | held at caa10c6, seed 27511602 |  |
| `names --postgres` | held at caa10c6, seed 27511603 |  |
| `narrow` | held at 605ddc3, seed 27511649 |  |
| `orphans` | **broken** at 32e9f96, seed 27511645 | held at 6682259, seed 40446745 |
| `races` | **broken** at 32e9f96, seed 27511638 | held at 6682259, seed 40446738 |
| `races --postgres` | **broken** at 32e9f96, seed 27511639 | held at 6682259, seed 40446739 |
| `renewal` | held at 32e9f96, seed 27511629 |  |
| `repair` | held at 32e9f96, seed 27511601 |  |
| `reseal` | held at 32e9f96, seed 27511643 |  |
| `restore` | **broken** at 32e9f96, seed 27511644 | **broken** at 6682259, seed 40446744 |
| `returns` | held at 32e9f96, seed 27511646 |  |
| `safeguards` | **broken** at 605ddc3, seed 27511640 | held at 6682259, seed 40446740 |
| `scar` | held at 32e9f96, seed 27511637 |  |
| `settings` | **broken** at 32e9f96, seed 27511642 | held at 6682259, seed 40446742 |
| `soak` | held at 32e9f96, seed 27511600 |  |
| `tenants` | **broken** at 605ddc3, seed 27511641 | held at 6682259, seed 40446741 |
| `term` | held at 32e9f96, seed 27511628 |  |
| `twins` | held at 32e9f96, seed 27511617 |  |
| `twins --postgres --gateways 1` | held at 32e9f96, seed 27511618 |  |
| `uploads` | held at 605ddc3, seed 27511612 |  |
| `uploads --postgres` | held at 605ddc3, seed 27511613 |  |
