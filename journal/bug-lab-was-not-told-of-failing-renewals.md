# A lab was told that its files would be renewed while every renewal failed

**Found by** an independent tester, a model, who left a gateway without credit.

**How it showed.** Up to a file's end, `audit` said that its renewal was on, and `balance --lab` that the lab's credit kept it for centuries. The file then ended.

**The cause.** Both went only by the lab's balance.

**The fix.** The gateway's quote now says if a file that the lab could pay for is overdue, which on `production` is three months before its date. That needs no record of why renewals fail, so every gateway on the catalogue says it.
The commands that warn of short credit then warn, as do `audit` and the lab's page, and the report says `overdue`.

A second model's review found that this left out locked versions, whose price is set aside and so was not among the lab's dues. An independent tester, a model, saw a locked file end that way. They now count too, whatever the balance.

**The tests** are `a_lab_with_credit_is_told_while_the_gateway_fails_to_renew_its_files` and `a_lab_is_told_while_the_gateway_fails_to_renew_a_locked_file`.

**The cost.** A report's `renewal` has one more value. A lab is also warned if the gateway keeps its files but cannot charge for them, as while a sector is unread, and for up to a window after it has locked a file that was overdue. A quote takes one more query.
