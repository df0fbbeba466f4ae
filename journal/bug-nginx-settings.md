# The guide's nginx settings gave two wrong answers

**Open. Found by** an independent tester, a model. nginx resent a conditional put whose gateway had died, and the put lost to itself and was saved. It also gave 502 for a file with 4,000 bytes of metadata.

The gateway cannot join the two sendings by their content, or two rivals with the same bytes would both win. So the guide now gives `proxy_next_upstream off` and larger buffers. The cost is that clients see a 502 when a gateway dies, and retry by themselves.

**What remains.** No test runs nginx, and `deploy/` has no whole configuration.
