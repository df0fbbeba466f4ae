# A returning node's rotten copies cost it the collateral on its sound ones

**Who found it.** An independent tester, a model.

**How it showed.** A node came back in good time after its replicas had been replaced, with one flipped bit in every sixth copy. It forfeited the collateral on many sound copies too.

**The cause.** It offered copies for redemption without reading them. Each rotten one made verifiers wait for that node for windows, until its time to redeem had run out.

**The fix.** The node scrubs a copy before it offers it, as it already decoded the segments that it offers for repair.

**The test.** `a_replaced_copy_is_offered_for_redemption_only_while_it_is_sound`.

**The cost.** Each copy is read from the disk once more. A rotten one is read up to its first bad segment twice a window, until its collateral is forfeited.
