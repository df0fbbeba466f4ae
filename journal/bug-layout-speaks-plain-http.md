# The gateways of a layout speak plain HTTP

**This bug is open.** A review by a model found it. `layout write` has each gateway listen on every interface with no TLS, and writes `http://` endpoints. Files and presigned links then cross the network in the clear. Secret keys do not, since requests are only signed with them.

TLS needs a certificate that the clients trust, and `layout write` knows only the machines' names. We considered these ways, and built none:

| considered | flaw |
|---|---|
| Listen only on loopback | The endpoints that the layout writes would not work |
| A certificate that the layout signs itself | No one setting makes the clients trust it. boto3 needs `AWS_CA_BUNDLE`, with which rclone 1.60 does not start, and samtools 1.16 writes only with the system's roots |
| Require a certificate for each gateway in the list of machines | Every list that follows the manual of release 0.2.0 would be refused |
| Take a certificate if the list has one | The default would stay as it is, and a gateway's own settings can already name one |

So each fix either stops a program that follows the manual of a release, or changes nothing by default. The third is the right one for a release that may break those lists.

**The test** is `a_gateway_on_another_machine_is_reached_over_tls`, which is expected to fail.
