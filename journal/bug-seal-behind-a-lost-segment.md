# A file behind a lost segment never got a sealed receipt

**Found by** the project's own review. The guide to receipts admitted it.

**How it showed.** A node was replaced before it had sealed a file, and an earlier segment of the same sector was lost. Each request for the file's sealed receipt waited ten minutes, and was told to ask again.

**The cause.** A sealed certificate covers a sector's first segments. The new replica has a placeholder for the lost one, so the ledger certifies nothing after it.

**The fix.** While a request waits, the gateway looks at the file's sectors every 15 slots. If a replica has a placeholder before a segment that is not certified yet, the gateway saves the file again as a rescue does: under the same version, and without a charge. The request then waits for that copy.

Certifying segments beyond a placeholder was rejected, since it changes the ledger's rules and what a certificate says.

**Tested by** `a_file_behind_a_placeholder_is_saved_again_for_its_sealed_receipt`, in `objects`, on a stand-in for the ledger. It has not been run on real nodes.

**The cost.** The gateway pays for the second copy. Requests at different gateways may each make one.
