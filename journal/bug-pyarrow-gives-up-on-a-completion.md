# pyarrow could not save a file whose completion had to wait

**Who found it.** An independent tester.

**How it showed.** pyarrow, as installed, wrote 80 MiB to a devnet of four nodes. The completion waited for pads, and pyarrow failed with a timeout after 31 s of retries.

**The cause.** Its SDK gives up after 3 s of less than one byte a second. The gateway was silent for 10 s, and then sent a space every 2 s.

**The fix.** A completion that has its turn sends its status after 1.5 s, and then four spaces a second. A single PUT cannot be answered early, so pyarrow still needs a longer `request_timeout` where receipts take over 3 s.

**The test.** `a_completion_that_waits_is_never_too_quiet_for_pyarrow` in the gateway.

**The cost.** More refusals of completions come [after their status](bug-late-refusal-read-as-success.md).
