# Tests that had been made weaker, and what restoring them showed

An independent reader, a model, compared the tests of release 0.2.0 with those of 0.1, and found ten places where they had come to ask for less.

| what was lost | what restoring it showed | state |
|---|---|---|
| Five tests lost a catalogue while a verifier was dead | **A bug:** [writes stopped for ten minutes](bug-lost-catalogue-and-a-dead-verifier.md) | Restored. The bug is fixed in part, and the rest has a test that is expected to fail |
| Both tests of a payer that hoards pads | **A bug:** [idle payers could stop all uploads](bug-idle-payers-hold-every-pad.md) | Replaced by tests for lanes. A hoarder can still delay a segment, which has a test that is expected to fail |
| A lane's very first batch has its receipt. The test had come to try new lanes for four minutes | It held | Restored in `lane_verifiers.rs` |
| The time to seal on the tests' profiles, which had tripled | **A bug:** a segment [spent the added time on waiting](bug-unharmed-nodes-seal-late.md) | Restored [in part](#the-time-to-seal) |
| A test that expects no lock needs a plain refusal, and a right batch is locked | It held | Restored in `cheating_lanes.rs` |
| Every order of messages, on the real ledger | It held | Restored for lanes, in `model_of_a_lane.rs` |
| A gateway that keeps its catalogue through a fork | **A bug:** [it hid saved files](bug-checkpoint-of-a-fork.md) | Restored. The bug is fixed in part, and the rest has a test that is expected to fail |
| The migration finds the doubt that a real ledger under rules 8 left | Nothing | **Not restored.** It needs blocks that are recorded from release 0.1's own test |
| No random history forgets a source | It held, for offers too. It has not been seen to catch a planted bug | Restored, [with fixed seeds](#the-seeds) |
| A node without AVX-512 seals 70 to 85% of what its cores can, and repairs get under half of an overloaded node | **[Both fail](bug-repairs-crowd-out-uploads.md)** | Restored, and expected to fail |
| The subtle planted bug in a first challenge's check of the roll calls | [The simulation misses it](bug-planted-bugs-missed.md) | The coarser patch stays. A new test in `short_outages.rs` fails when the subtle bug is planted |
| `ahead` judges its audits | Nothing yet. It is a scenario of the promise check, and not of CI | It now needs six audits that are judged |
| The lying verifier signed for the fake batch | It held | Restored in `lying_verifiers.rs` |
| A batch that is sent again is mended if its copy is damaged | **A bug:** [the node signed again for a damaged copy](bug-node-signed-for-a-damaged-copy.md) | Restored and fixed |

## The time to seal

The ledger still gives short windows the longer time, because the commit needs it. `one_segment_or_a_whole_ration_is_sealed_within_a_quarter_of_a_short_window` holds the node to the old one.
It runs the node's own queue and waits on virtual time, with the timings of the tests' networks, and fails with the wait that nodes had before.
No test holds a real process to a quarter of a window. That is 0.5 to 1.5 s there, and CI's shared cores cannot promise it.

## The seeds

The check of sources had to be rewritten for offers. It runs on 96 histories that are the same in every run, so it covers less than the original, which drew new ones each time.
`PROPTEST_RNG_SEED` and `PROPTEST_CASES` choose others. We ran 500 other histories of tails, which held. Two runs of 1,000 plain ones were stopped before they ended, so they show nothing. The other checks of random histories still draw new seeds.
