# The gateways of a layout speak plain HTTP

**This bug is open.** A review by a model found it. `layout write` has each gateway listen on every interface with no TLS, and writes `http://` endpoints. Files and presigned links then cross the network in the clear. Secret keys do not, since requests are only signed with them.

| considered | flaw |
|---|---|
| Listen only on loopback | The endpoints that the layout writes would not work |
| A certificate that the layout signs itself | Every S3 client would have to be told to trust it, each in its own way |
| Require a certificate for each gateway in the list of machines | It is the fix left to try. It is a new setting, and existing lists would be refused |

**The test** is `a_gateway_on_another_machine_is_reached_over_tls`, which is expected to fail.
