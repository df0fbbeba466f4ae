# The guide's nginx settings gave two wrong answers

*This page describes the code at b08ee0dd. The shipped proxy is [now HAProxy](haproxy.md).*

**Who found it.** An independent tester, a model.

**How it showed.** nginx resent a conditional put whose gateway had died, and the put lost to itself and was saved. It also gave 502 for a file with 4,000 bytes of metadata.

**The cause.** The guide named two settings, and left nginx's other defaults. Those also end a wait for seals after a minute, and drop a signed header with an underscore.

**The fix.** `deploy/nginx.conf` is a whole site, which the guide names. The gateway cannot join two sendings by their content, or two rivals with the same bytes would both win.
Another tester found that s3fs took the resulting 502 for a missing file, and replaced that file in an append. So s3fs gets a 500, which it retries.

**The test** is `nginx_sends_no_write_twice_and_passes_all_that_a_file_can_have`. It runs that file, with TLS on both sides.

**The cost.** While a gateway is down, about one request in 10 s for each of nginx's workers gets 502, and its client must retry. nginx refuses a key whose `..` would lead above the root.
