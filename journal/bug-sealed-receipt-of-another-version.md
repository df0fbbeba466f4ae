# `?receipt=sealed` could answer with a masked receipt

**Who found it.** An independent tester.

**How it showed.** If the key was overwritten while the request waited, the answer was 200 with the new version's masked receipt. `put` noticed, but a script that trusted the status would have deleted its own copy too soon.

**The cause.** The gateway waited for one version's seal, threw that receipt away, and looked the name up again.

**The fix.** It answers with the receipt that it waited for, and with 503 if the name has another entry by then.

**The test.** `a_request_for_a_sealed_receipt_does_not_get_that_of_a_version_that_came_meanwhile`.

**The cost.** The client asks again in that case.
