# A gateway answers only at names that it was given

**The problem.** A virtual-hosted request and a path-style one can be the very same bytes. The gateway [learned each tenant's endpoints](bug-virtual-hosted-requests.md) to tell them apart. Each fix to that added a case, and three tests were still expected to fail: one for a write to the wrong bucket, and two for an honest endpoint that was refused.

| option | why not |
|---|---|
| More rules for learning | The first request through a host is ambiguous whatever was learned |
| Import the learned names at the first start | Tenants chose those names, and some of them are the wrong guesses |
| Refuse to start while the folder of learned names exists | Gateways that need no change would stop too |

**The choice.** A gateway takes addresses, single labels, `host_names` and its certificate's names, and refuses every other host with one error. The check needs no catalogue, no tenant and no disk, so it comes first. It covers `/_ready` too: at a bucket's host that path is a key, and a put of it used to get 200.

**The cost.** An operator whose endpoint is not in the gateway's own certificate must set `host_names` before upgrading. A balancer that checks a gateway by its machine's name needs that name there too. A presigned URL of the older kind, whose signature covers its bucket, is no longer exempt.

**The tests** are in `tests/boto/hosts.py` and `crates/s3/src/hosts.rs`.
