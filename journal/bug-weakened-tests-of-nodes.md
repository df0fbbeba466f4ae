# Tests of nodes and the ledger had been made weaker

**Who found it.** An independent reader, a model, compared them with release 0.1's.

| what was lost | what restoring it showed |
|---|---|
| A batch that is sent again is mended if its copy is damaged | **A bug.** The node gave its signature again for a damaged copy. It now checks the copy and masks it again, which costs a read and a sync for each repeat. The test is `a_batch_that_is_sent_again_is_signed_for_only_once_its_copy_is_sound` |
| No random history forgets a source | It held, for offers too, in one run with the usual number of cases. It has not been seen to catch a planted bug |
| The lying verifier signed for the fake batch | It held |
| A first challenge checks the roll calls itself | A new test in `short_outages.rs` passes. It has not been run with that check removed |
| `ahead` judges its audits | It now needs six. It has not been run |
| A node without AVX-512 seals 70 to 85% of what its cores can | It fails, and is marked as expected to. The larger ration that passed it [halved the slowdown that a node survives](seal-queue.md) |
| Repairs get under half of an overloaded node | **It fails,** with 1,524 repairs to 908 tails on one core with a seal of 6 s. Nothing was late. It is not fixed |
| The migration finds the doubt that rules 8 left | Not restored. It needs blocks that are recorded from release 0.1's own test |
