# A gateway that started early on the new release could not go back

**Found by** an independent tester, a model.

**How it showed.** One verifier was upgraded, and the gateway on its machine restarted on the new binary. When both went back to release 0.1, the gateway refused its own catalogue.

**The cause.** The gateway migrated its catalogue as soon as the ledger told it the time. Release 0.1's verifiers answer that question too.

**The fix.** It first waits for an answer to `ReleaseOf`. Release 0.1 does not know that question, and an upgraded verifier answers nothing until the rules have changed, after which there is no way back.
Asking each verifier for its release would not do, since they reply to that while they can still go back.

**The test** is `a_gateway_leaves_its_catalogue_as_it_is_while_the_ledger_is_the_previous_releases`.

**The cost.** A gateway that is upgraded before the ledger serves nothing, not even reads, until the rules change or it goes back. A catalogue that was already migrated stays so.
