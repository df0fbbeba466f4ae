# A verifier could panic while it stopped

**Who found it.** An independent review of f3a18aa reported the panic.

**How it showed.** A verifier panicked once with "no task is cancelled alone".

**Cause.** Stopping shuts down the runtime of the proofs, which cancels its tasks in no particular order. The task that drives the rounds could still be running, and took a cancelled child for a bug. So did the task that waits for a round's challenges.
A panic in a job aborts the process, which then does not exit cleanly.

**Fix.** Both pass on a child's panic and tolerate its cancellation. A round with a cancelled challenge never reports, since a node that was left out would count as having passed.

**Test.** `calls_that_a_stopping_runtime_cancels_give_no_panic_and_no_outcome`. It covers the challenges. The driver uses the same function, and its race has no test of its own.
