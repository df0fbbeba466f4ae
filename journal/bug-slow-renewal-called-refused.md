# A renewal that went on was called refused, and a batch delete that succeeded was called failed

**Who found it.** An independent tester, a model.

**The causes.** A request to renew a bucket got 503 after 20 s, which promises that nothing is charged, while the renewal went on and was charged.
And the answer to a batch delete repeated a key with U+0001, which XML cannot carry, so boto3 reported a 500.

**The fixes.** An unfinished renewal gets 504, and `lanternvault renewal` asks again. Cancelling it would not do, since its earlier pages are charged already. A batch's answer leaves out such a key, as other answers do.

**The tests** are `a_renewal_that_goes_on_is_not_said_to_be_refused` and `the_values_that_s3_takes_mean_the_same_here`.

**The cost.** A client cannot tell from a batch's answer which of several such keys failed.
