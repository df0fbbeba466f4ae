# Verifiers answered from the past before their secrets were mounted

**Found by** an independent tester, a model. After a power cut the verifiers started with `secrets_dir` an empty mount point. A balance of 1,000 read as 0, and verdicts were gone.

**The cause.** The watermark and the list of witnesses are both in that folder, so nothing kept a verifier from answering from its last checkpoint.

**The fix.** A verifier whose `data_dir` has been used exits, and writes nothing, if `secrets_dir` has no ceremony, watermark or log. We rejected a new stamp in the folders, which existing verifiers would lack.

**The test** is `a_verifier_whose_secrets_are_not_mounted_exits_and_changes_nothing`.

**The cost.** A verifier that has lost `secrets_dir` no longer follows the ledger while it waits to be replaced. It could sign nothing before either.
