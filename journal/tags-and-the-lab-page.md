# Tags, conditional deletes and the lab's page

## Where changed tags live

S3 changes a version's tags in place, and nothing on our network changes in place.

| option | verdict |
|---|---|
| In the catalogue alone | A lost disk would undo what was acknowledged |
| A new version that shares the file's pieces | Its id and time would change, so `sync` would fetch it again. An older version could not be tagged, and an old file would be copied whole |
| **An entry of its own that names the version** | Chosen. The newest counts, in whatever order a rebuild finds them |

A renewed file outlasts that entry, and anyone can renew an older entry past a newer one. So the newest is saved again under its own serial for as long as the file lasts, even if it is empty.
A replaced entry stays in the catalogue until a usage statement has counted it, since recording it again before that would charge twice.

A retry joins a change only if that is the key's last write in flight, or the file's newest tag entry. Otherwise later tags could lie between the two, and the retry would be acknowledged and hidden. At first no retry joined, and eight at once were charged eight times.

A read gets the tags in the query that fetches the claim, so `x-amz-tagging-count` adds no round trip to PostgreSQL.

## Tags in policies

Eleven of ceph's 25 cases for tagging have a second tenant use a bucket under a policy. Four only read, and publishing files by tagging them is of use to a lab, so we built those. The other seven let anyone write, at the owner's expense, which we refuse.

The condition is judged before the read and again after it, and must find the same newest version both times. Otherwise an overwrite in between would be served under the old version's tags.

A signed GET reaches another tenant's public bucket only if the signer has never used that name. A HEAD never does: rclone skips an upload if a HEAD finds a file of the same size and time.

## Conditional deletes

ceph has 18 cases, in three sets of six. Two sets delete a key and then delete it again with a wrong condition. One wants 204, and the other, which first turns versioning on, wants 412.
Our buckets are always versioned, so only one set can pass. We kept 204, since a delete whose answer was lost can then be repeated.

The third set deletes by version id, and showed two faults of ours. A repeat got 403, although the first had succeeded. And the answer said `x-amz-delete-marker`, which beside a version id means that the named version was a marker.

## Errors without a message

`s3s` raises several errors with only a code, among them the commonest of all, `SignatureDoesNotMatch`. The server fills those in on the way out. Our Python tests' two helpers now fail on any error without a message, so every refusal that any of them provokes is checked.

## Signing in to the page

| option | verdict |
|---|---|
| A cookie | Browsers would send it with requests for any tenant's public file, and gateways would have to share sessions |
| A second port | One more certificate, proxy rule and firewall hole for each gateway |
| **SigV4 in the browser** | Chosen. Scopes and revocation apply as they do to any client |

The dashboard's policy, `default-src 'self'`, would be a hole here, because any tenant can publish a script on this origin. The page carries its script and style inline, under a nonce.
