# `put --wait-sealed` gave up after 20 minutes

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** With one node away for 22 minutes, the command failed, although the guide says that a wait can last a window, or days.

**Cause.** The gateway says "ask again" every ten minutes, and the command counted that as a refusal, of which it bears only a minute's worth.

**Fix.** It asks again for as long as the gateway answers. Meanwhile it watches the file on the ledger, says once what it waits for, and fails if the file is beyond repair.

**Test.** `retry::tests::a_seal_is_awaited_for_days_but_a_gateway_that_is_gone_is_not`, on a simulated clock. It fails if the wait is given the earlier rule for retries.

**Cost.** The command has no time limit of its own.
