# A key with `/./` in it had no receipt for the lab

**Found by** an independent tester, a model. `find . -exec aws s3 cp` makes such keys, and `receipts`, `audit` and `get` then failed for good.

**The cause.** The URL library folds `.` and `..` away, even when they are escaped, so our client refused the name.

**The fix.** The client escapes the slashes of such a key. The gateway checks the signature against the plain path, which the signing library cannot be given, so the client computes that one signature itself. We rejected naming the key in a parameter, which every check of a key's folder would have had to know of, and refusing such keys at the gateway, which S3 takes and labs have stored. `put` still refuses to make one.

**Test.** `a_key_with_a_dot_between_slashes_has_a_receipt`.

**The cost.** None for other keys.
