# A 503 let `put` and `rm` act with another tenant's key

**Who found it.** A model, by reading. The tests reproduced it.

**How it showed.** With the wrong key in its environment, and a gateway that was still starting, `put` overwrote that tenant's file before it failed. `rm --tenant` had the same gap. `rm` and `receipts` also stopped at a proxy's first 502.

**The cause.** The check of the tenant and the network passed on any error, since a key that may only read is denied the answer, and `audit` must work with no gateway.

**The fix.** A command that acts before it sees a receipt now asks again after a refusal, and goes on without an answer only if it is denied one. `rm` and `receipts` retry a proxy's 502 and 504.

**The tests** are `a_refusal_does_not_let_put_or_rm_act_with_another_tenant_s_key` and `receipts_and_rm_outlast_a_proxy_that_has_lost_the_gateway`.

**The cost.** Behind a proxy with no gateway, `rm` and `receipts` wait for up to 15 minutes, where they failed at once.
