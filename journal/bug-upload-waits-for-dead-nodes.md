# With every node dead, an upload could wait for ever

**Who found it.** An independent check once saw a PUT wait for over four minutes. We found these two causes in the code, and do not know which of them it met.

**How it showed.** With all nodes dead, a large file got no answer, and small files got a 503 only after `append_ticks` slots, each time anew. Nothing was lost, and no answer was wrong.

**The cause.** The ledger blames nobody when nearly all nodes fall silent, and goes on placing sectors on them. So the gateway refuses only what has found no sector for `append_ticks` slots. Once a window it draws new sectors, and meanwhile a large file's segments do not count as waiting.
That set the count back, and on `rig` a window is shorter than the count. The count also began again after each refusal, so uploads that were waiting for memory took that long one after the other.

**The fix.** A second count begins when something waits while no sector has its three nodes up, and ends only when one has. After `append_ticks` slots, all that waits is refused, and so is each new upload at once. It runs on the ledger's clock, so uploads still outlast a halt.

**The test.** `with_every_node_dead_files_are_refused_after_one_wait_and_saved_once_the_nodes_are_back`, on the planner's virtual time.

**The cost.** In a long outage, an upload that arrives just before the nodes return is refused, where it used to be saved. The first uploads of an outage still wait for `append_ticks` slots, which is two minutes on `rig` and eight on `production`.
