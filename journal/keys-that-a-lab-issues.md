# Keys that a lab issues

**The problem.** To share one folder, a lab had to ask its gateway's operator, and got a key for a whole bucket that never ended. These choices were made by argument, and only the chosen design was built.

**Where the keys live.**

| option | why, or why not |
|---|---|
| Signed tokens, which need no state | They cannot be listed, and revoking one needs state after all |
| The catalogue | A rebuild would lose them, and an old backup would revive revoked ones |
| Entries on the network | A revocation would need free nodes, and could be in a sector that a rebuild cannot read |
| **The tenants' file** | Chosen. All gateways already look at it for every request, and again before a write takes effect, so a revocation holds at once |

The cost is that each change makes every gateway parse the file again while requests wait. So a lab has at most 1,000 such keys, tenants take turns, and after each edit a gateway rests nine times as long as the edit took.

**Who may issue.** Only a key with no limits, and every issued key has a date, which is a limit. So there is no chain of delegation, and no comparison of scopes to get wrong. Letting limited keys issue narrower ones would have given every
existing collaborator's key a new power, and a way to use up its lab's 1,000. A key ends with its issuer, or a thief would issue himself a spare. The price is that replacing a lab's main key ends its instruments' keys too.

**The secret is derived, and never sent.** SigV4 never puts a secret on the wire, and gateways can run without TLS. Our client also signs in the URL, which a proxy may log, and anyone could then replay it for an hour and be handed a fresh secret.
So both sides compute an HMAC of the new key's id under the issuer's secret. The gateway draws the id: if the client did, a replay could bring back a revoked key.

**A listing outside the folder is refused, and not filtered.** A filtered listing looks as if the other files had been deleted, and `sync --delete` would act on that. A prefix always ends with `/`, so that a key for `run-1` does not open `run-17`.
The check goes by the operation and not by the path, since `GET /bucket/folder/file?overview` has a path inside the folder and lists the bucket. An operation that nobody has classified needs the whole bucket.
