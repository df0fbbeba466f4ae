# A verifier that slept through a handover lost its share at a restore

**Who found it.** An independent tester.

**How it showed.** A verifier crashed after it had acknowledged the deals of a handover, and the ledger was restored from the new committee's backup before it came back. `verifier restore` refused to run there.
Started with an empty `data_dir`, it was level and warned of nothing, but it had no share and never erased its old one. With one more verifier down, uploads got 503, and had that machine been lost, no replacement could have completed.

**The cause.** A verifier adds its deals up into a share from the dealers' logs, which the anchor keeps as the era's origin. A restore dropped the origin, and `verifier restore` looked only for a finished share.

**The fix.** A restore keeps the origin, though the era before it is no longer served to peers. `verifier restore` accepts deals that add up to a share. A verifier that has a seat and no share now logs an error every 10 s.

**The test.** `a_member_that_slept_through_a_handover_finds_its_share_after_restores`, in `consensus`. The tester's case passes too: the network saves with one more verifier down, and replaces it.

**The cost.** The anchor's format is the same, but one that this build restores differs from one that the previous build does, so all verifiers should restore with the same build.
A share that an earlier build's restore has lost does not come back. The new error names that verifier, which must be replaced.
