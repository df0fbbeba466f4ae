# A virtual-hosted request overwrote a file in another bucket

*This page describes the code at b08ee0dd. The learning has since been [replaced by a refusal](known-host-names.md).*

**Who found it.** An independent tester, a model.

**How it showed.** With a wildcard DNS record, a put of `survey/a` into the bucket `backups` replaced `a` in the bucket `survey`.

**The cause.** The gateway ignored the host, and read every path as a bucket and a key.

**The fix.** `crates/s3/src/hosts.rs` refuses a request whose host seems to name a bucket. The two styles can give the very same request, so that needs knowledge of the gateway's own names. The options were:

| option | why not |
|---|---|
| Only a setting with those names | The default would stay unsafe, or else every existing gateway would refuse its clients |
| Only refusing a host that begins with one of the tenant's buckets | A lab with a bucket `archive` could no longer use `archive.example.org` |
| Only the names in the certificate | A proxy may hold it, and a wildcard says nothing |

So the gateway takes the names in its certificate, and also learns each tenant's endpoints, from requests that make sense only as path-style. Any host that a tenant has used puts the names below it in doubt. At first any request for a whole bucket taught an endpoint, and an independent tester, a model, made a bucket's own host one with a single refused request. Now only listings teach, and never against a configured name, or a bucket before a host in use. `host_names` is there for an operator who wants no guessing.

**The tests** are `a_host_that_names_a_bucket_is_refused_and_an_endpoint_is_not` and `the_name_in_the_gateway_s_certificate_is_not_taken_for_a_bucket`.

**The cost.** At an endpoint that looks like a bucket's host, and is not in the gateway's certificate, a tenant's requests for files are refused until its first listing there, and again after the gateway loses its disk. Each request to a name that is not yet known reads a folder, and the catalogue once for each label.

**What is left.** The first request through a host can be the very same in both styles, so a gateway that is told nothing must err one way or the other. Each way has a test that is expected to fail.

- A bucket that the tenant never had, before an endpoint that it never used and that does not begin with `s3.`, is read as path-style: `a_misspelt_bucket_is_refused_before_an_endpoint_that_was_never_used`.
- An endpoint that is named like a bucket gets 400: `nor_is_that_of_a_gateway_without_tls_or_host_names`. If the bucket is older than the lab's first listing there, and the lab has also used the name above it, only `host_names` or the certificate ends that. A path-style client that was given the bucket's URL sends the very same requests, and a refusal is better than a write to the wrong bucket: `nor_if_the_bucket_is_older_than_the_lab_s_use_of_that_endpoint`.

Asking DNS for a wildcard record could tell the two apart. We rejected it, since the gateway would look up names that its clients choose.

## One request shut an endpoint

That fix caused a bug. A lab made the bucket `data` through `data.lab.test`, and sent one request to `lab.test`. Its endpoint then gave 400 for good, and by the code it would have done so even with that name in the certificate.

A host is now settled if it showed itself as an endpoint while nothing suggested a bucket, since it was then nobody's URL for one. A name in the certificate is settled too. Later buckets and hosts cast no doubt on it. The test is `nor_is_it_once_the_lab_has_used_the_name_above_it`.

The cost is that of naming the host in `host_names`: a virtual-hosted client at `lab.test` is no longer refused for the one bucket `data`.
