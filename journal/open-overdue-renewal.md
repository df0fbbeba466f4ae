# A lab is told that its files are renewed while the gateway cannot pay

**Open. Found by** an independent tester, a model. Both look only at the tenant's balance, and nothing reports an overdue file. It then ends.

An attempt at a fix is in [an unfinished change](unfinished-fixes.md), `gateway.diff`.
