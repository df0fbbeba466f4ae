# The key ceremony hung after one founder restarted

**Who found it.** An independent tester, following the deployment guide.

**How it showed.** Three founders were waiting for the fourth. One interrupted the command and ran it again, as the guide allows. The fourth came, and nobody finished, in three runs of three. No data was at risk.

**Cause.** A founder keeps the deals that it has acknowledged only in memory until it saves the outcome, and a dealer never sent an acknowledged deal again.
The earlier test interrupted every founder again and again, so the dealers forgot the acknowledgements too.

**Fix.** A dealer sends each deal again every five seconds, until its founder confirms an outcome. We did not save the deals, as a resharing does, because a saved deal would block the ceremony for good if its dealer began again with an empty folder or the list of founders were corrected.

**Test.** `a_founder_that_restarts_while_the_others_go_on_waiting_still_finishes`, which hangs without the fix.

**Cost.** A ceremony can take five seconds longer after a restart. No format changes.

**The first fix was too eager.** It sent every deal ten times a second. Another independent tester found that 16 founders on three cores then did not finish, where they had before. With the present fix, 15 and 16 of them finished in two runs by hand, as before the first. That case has no test. A founder that misses the others' last message finishes once a verifier starts, which the guide now says.
