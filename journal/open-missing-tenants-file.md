# A missing tenants' file ends funded files

**Open. Found by** an independent tester, a model. `Tenants::read` takes an absent file for no tenants. `/_ready` gives 200, labs get 403, and nothing is renewed.

An attempt at a fix is in [an unfinished change](unfinished-fixes.md), `commands.diff`.
