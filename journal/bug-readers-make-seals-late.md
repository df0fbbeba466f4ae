# Readers could make an honest node's seal late

**Who found it.** An independent review of f3a18aa found it with the project's own chaos test and in three more ways, and [an independent check of tails](attacking-tails.md#left-open-the-worst-first) had warned of verifiers' and repairers' decodes.

## How it showed

`cargo xtask chaos --no-storm --disaster greedy-reader` failed on two cores with seeds 9400003 and 9700008. The node missed no proof, but a seal was overdue, and it lost collateral.
An independent check then faulted a node in three more ways: with strangers' false grants, with an owner's or one verifier's reads of 1 KiB, and with a peer's reads.

## The causes

- Only proofs had a runtime of their own. The tasks that start seals, commit them and follow the ledger waited in line with every stranger's call.
- A grant's signature was checked before any ration.
- A read that names no batch hashed the whole of a shared segment, for each read, outside any ration.
- Only labs' decodes gave way to seals. Those of verifiers and peers had no budget.

## The fix

- The node serves verifiers on one more runtime, and everyone else on another. Its own connections to the ledger stay on its own runtime, whichever task dials them.
- A segment's tree is built once for each decode, on the reader's turn and at the reader's priority.
- While any seal lacks ample slack, each verifier's fetches, each verifier's reads, all peers' reads and all checks of grants and warrants each get a sixteenth of the cores (`allowance.rs`).
  Work beyond that waits. It does not run at a low priority, which on a busy machine would hold a turn for long and fail an honest check. Each verifier has turns of its own for the same reason.

## The tests

`no_call_is_served_on_the_runtime_that_seals_and_commits` and `a_peer_a_verifier_and_false_grants_all_give_way_to_a_seal_that_is_short_of_time`, in `crates/node/tests/running/precedence.rs`, and
`a_shared_segment_is_hashed_once_for_all_who_read_from_one_decode`.

With the fix, on two cores and in a development build, the disaster passed with seeds 9400003, 9700008, 9810002, 9810003 and 9820002. Seeds 9810001, 9820001 and 9820003 never reached it:
the uploads that come before it timed out. Compilers and other networks shared those cores, which is the likely cause, but that has not been confirmed on an idle machine.

## The cost

A node has two more threads for each core. While one of its seals is short of time, repairs that read from it and reads by receipt are slower.
