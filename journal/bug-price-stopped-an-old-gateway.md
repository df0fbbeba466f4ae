# `gateway price` took a gateway of release 0.1 down

*This page describes the code at b08ee0dd, which has since been removed.*

**Found by** an independent tester, a model. Installing the package restarts nothing, so the command is new before the gateway is. After it had set a price, the gateway answered 503 to every lab.

**The cause.** Prices are in the tenants' file, and release 0.1 refuses that file if it has a field which it does not know.

**The fix.** The command refuses while the catalogue still has release 0.1's schema. We rejected a file of their own for prices, since release 0.2 has already stored them with the tenants.

**The test** is `no_price_is_set_for_a_gateway_that_is_still_on_release_0_1`.

**The cost** is one look at the catalogue. If that cannot be read, the price is set.
