# A revoked key went on overwriting and deleting

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** A key's holder kept a put and a batch delete open with a space every 20 s. A minute after the key was revoked it chose their contents, overwrote one file, and deleted another that had been saved since.

**Cause.** A request was authorised once, before its body was read, and its client decides how long that takes.

**Fix.** Each write carries the key that signed it, with the tenant, secret and limits that it had. The key is looked up again before the write takes its turn, and once more when the write has its serial and is about to leave for the nodes.
So whatever lands is ordered before the revocation. The key is also checked after every other wait that a client can prolong: a document, a part, and the tenant's rations of memory, behind which it could have queued listings, reads and requests for receipts.

**Test.** `test_a_request_that_outlasts_its_key_changes_nothing` in `tests/boto/overtaken.py` holds nine kinds of request open across a revocation. Without the fix all nine succeed.

**Cost.** Up to four more `stat` calls on the file of tenants for each request. A write that has left for the nodes cannot be called back, and a download that has begun goes on.
