# The gateways of a layout spoke plain HTTP

A review by a model found it. `layout write` had each gateway listen on every interface with no TLS, and wrote `http://` endpoints. Files and presigned links then crossed the network in the clear. Secret keys did not, since requests are only signed with them.

TLS needs a certificate that the clients trust, and `layout write` knows only the machines' names. We considered these ways:

| considered | flaw |
|---|---|
| Listen only on loopback | The endpoints that the layout writes would not work |
| A certificate that the layout signs itself | No one setting makes the clients trust it. boto3 needs `AWS_CA_BUNDLE`, with which rclone 1.60 does not start, and samtools 1.16 writes only with the system's roots |
| Require a certificate for each gateway in the list of machines | Every list that follows the manual of release 0.2.0 would be refused |
| Take a certificate if the list has one | The default would stay as it is, and a gateway's own settings can already name one |

So each fix either stops a program that follows the manual of a release, or changes nothing by default. For that reason we at first built none.

**The fix** is the third way. A list must have `tls`, or else say `plain_http = true`, and the error names both.

**The cost.** An older list is refused, by `layout open` too, until it has one of those lines. Gateways that were laid out earlier are not changed.

**The tests** are `a_gateway_on_another_machine_is_reached_over_tls` and `a_machine_with_only_its_own_files_starts_and_the_network_saves`.
