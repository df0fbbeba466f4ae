# Some tests failed when the machine was very busy

**Who found it.** A run of CI at a load average of about 500, in which each failed once. The system was right both times.

## A search asked every node

**How it showed.** `no_node_is_asked_while_the_ledger_works_and_only_the_holders_while_they_last` counted 171 inquiries. On one core beside 20 busy loops it failed in one run of three.

**The cause.** A search gives a sector's holders a head start of 500 ms, and then asks others too. The test's holders share its thread, so a starved test made them slow.

**The fix.** The test's reads now run on a clock that stands still while the test gets no processor. Its assertions are the same. It passed eight runs of eight beside those loops.

## Cheaters that should pass were late

**How it showed.** `nodes_that_reseal_on_demand_pass_when_the_seal_is_too_quick` is the control, in which nodes that reseal on demand must pass. They failed 5 windows of 16, and the honest nodes none.

**The cause.** A gang meets some demands by really resealing, and waited for that work however long it took. The seal needs 28 ms at best, but the quickest real one took 343 ms, and the deadline is 2 s. The ledger rightly faulted the late proofs.
With the cheaters on one core beside 20 busy loops, they failed 10 windows of 16.

**The fix.** The oracle that stands in when the gang's cores are taken now also answers for real work that has taken an eighth of a deadline, though never sooner than the best attack could.
The real work is still finished and checked, and one wrong result or panic now fails the trial. The control also still needs a real reseal from each gang. So a broken attack cannot hide behind the oracle, and the cheaters that must fail are no slower than before.
Beside the same loops the cheaters now failed no window, and made 47 real reseals, all right.

## Two networks were not ready in time

**The cheaters who reseal.** In a later run of CI, the network of `nodes_that_reseal_on_demand_fail_every_window` was not ready after three minutes. It ran beside some 30 tests that keep cores busy, and its nodes logged that they lend no pads, since a seal takes over a quarter of a window.
A node [is meant to refuse](bug-busy-node-seals-late.md#what-is-fixed) what it has no time to seal. The test runner now starts that test last, and gives it 16 of its threads.
That was not enough, and it failed in the same way on an idle machine. Its window of 30 s needed a core that makes its seal in 7.5 s, and a shared host is sometimes slower than that. So the test was wrong: it failed before any cheater was tried, for a refusal that is right.
Its slots now last 6 s instead of 2.5 s, which allows a seal of 18 s. The seal, the deadline, the number of challenges and the assertions are the same, so the cheaters have as little time as before. Its honest nodes have longer to seal what they are filled with, and to recover between rounds. An independent reader agreed. The test takes seven minutes.

**The `production` profile.** In three runs, the network of `the_production_profile_saves_and_reads_a_file` was not ready within the 240 s that tests wait for anything. It used to need about 110 s.
The machine was slower: its hypervisor was taking a quarter of its time. Side by side there, the release before these fixes needed 262 s to seal its first pads, and this build 271 s.
No promise bounds that time, so the test was wrong. It now waits for as long as the devnet itself does, up to the test runner's 20 minutes. It then saves and reads as before.

## A verifier was started before the last one had let go of its port

In one of 48 repeats of a `divergence` test, a verifier that had diverged was started again 12 ms after its last log line, and found its address in use. The test took a free pid file for the end of the process, but the kernel can close its sockets a little later.
It now waits until the verifier's ports are free. Its faults, limits and assertions are the same.

## `put` failed for the outage, and not for the catalogue

`own_copies::wait_sealed_does_not_believe_an_incomplete_catalogue_that_a_deleted_file_is_still_there` failed once in 12 runs side by side. It let `put` go on before the nodes that it had killed were passing again, so `put` rightly failed with another message. It now waits for them. Its assertion is the same.
