# Behind a proxy, `put` did not outlast a gateway's restart

**Found by** an independent tester, a model, with nginx.

**The cause.** A proxy turns a broken link into a 502 or 504, which `put` took for final.

**The fix.** Both count as a broken link. They are not refusals, since the request may have been carried out.

**Test.** `put_outlasts_a_proxy_that_has_lost_the_gateway`.

**The cost.** None.
