# `put` and `get` failed behind the shipped nginx

*This page describes the code at b08ee0dd. The shipped proxy is [now HAProxy](haproxy.md).*

**Partly open. Found by** an independent tester, a model.

**How it showed.** A `put` of 1,500 files used up nginx's default of 768 connections, and gave up on each file that got its 500. With one of two gateways cut off from PostgreSQL, half of all requests got 503, and `get` failed.

**The causes.** Only 502 and 504 counted as a proxy's errors, no document named `worker_connections`, and `get` tried nothing twice.

**The fix.** A 500 with no S3 code counts as a proxy's too, and `deploy/nginx.conf` says what to raise, which a site's file cannot set by itself. `get` tries a refused request again about twice a second, for 15 s.

**The tests** are `put_outlasts_a_proxy_that_has_no_connection_left` and `get_outlasts_a_balancer_that_gives_every_other_request_to_a_failing_gateway`.

**The cost.** `get` takes at least 15 s longer to report a file that cannot be read.

**What is left.** nginx still uses a gateway that answers 503, since it has no active checks. The retries of `get` do not always make up for that: with one of two gateways cut off from PostgreSQL, the tester's script still lost 17 of 40 downloads, and `get` said so. Counting a 503 as a failure would let one tenant's `SlowDown`, or its read of a lost file, take the sound gateways out too. nginx also counts a status as a failure only if it then sends the request to the next gateway, which we must not do with a write. `nginx_leaves_out_a_gateway_that_refuses_everything` is expected to fail.
