# `renew --days` succeeded on a listing that might lack files

**Found by** an independent tester, a model, from reading. The files that an incomplete catalogue left out were not renewed, and the command exited 0.

**The cause.** Only the renewal through the gateway looked at the listing's mark.

**The fix.** The renewal on the ledger pays for what is listed, and then fails.

**Test.** `renewing_a_folder_on_the_ledger_fails_if_its_listing_may_lack_files`.

**The cost.** None.
