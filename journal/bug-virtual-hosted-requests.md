# A virtual-hosted request overwrote a file in another bucket

**Who found it.** An independent tester, a model.

**How it showed.** With a wildcard DNS record, a put of `survey/a` into the bucket `backups` replaced `a` in the bucket `survey`.

**The cause.** The gateway ignored the host, and read every path as a bucket and a key.

**The fix.** `crates/s3/src/hosts.rs` refuses a request whose host seems to name a bucket. The two styles can give the very same request, so that needs knowledge of the gateway's own names. The options were:

| option | why not |
|---|---|
| Only a setting with those names | The default would stay unsafe, or else every existing gateway would refuse its clients |
| Only refusing a host that begins with one of the tenant's buckets | A lab with a bucket `archive` could no longer use `archive.example.org` |
| The names in the certificate | A proxy may hold it, and a wildcard says nothing |

So the gateway also learns each tenant's endpoints, from requests that make sense only as path-style. `host_names` is there for an operator who wants no guessing.

**The test** is `a_host_that_names_a_bucket_is_refused_and_an_endpoint_is_not`.

**The cost.** At an endpoint that looks like a bucket's host, a tenant's requests for files are refused until its first listing there, and again after the gateway loses its disk. Each request to a name that is not yet known reads a folder, and the catalogue once for each label.

**What is left.** With no `host_names`, a request for a bucket that the tenant never had, before an endpoint that it never listed through and that does not begin with `s3.`, is still read as path-style. Nothing tells it from a first upload to a new endpoint.
