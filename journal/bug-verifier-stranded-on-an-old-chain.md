# A verifier that resumed under an old committee never caught up

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** After two founders had been replaced, a founder with an empty or old disk stayed at its height for good. So did one that started with an empty disk together with the others after a restore, as the guide allows.

**Cause.** A verifier looked for a checkpoint once, as it started. If nobody offered one just then, or its own was recent enough, it joined the chain of an old committee or history. It would leave that chain only on the word of f+1 of that committee, who were gone, or on another chain.

**Fix.** A verifier that has executed nothing for 3 s asks the latest committee for its checkpoints. If f+1 offer a higher one on another chain, twice running, it stops consensus and fetches that checkpoint.

**Test.** `a_founder_that_starts_on_the_chain_of_a_committee_that_is_gone_catches_up`, in the verifier's `committee` tests.

**Cost.** While the ledger is halted, each verifier asks the others for their lists of checkpoints every 3 s.
