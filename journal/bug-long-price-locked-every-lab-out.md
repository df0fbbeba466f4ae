# A long price locked every lab out

**Found by** an independent tester, a model.

**How it showed.** `gateway price` took an amount of 14 to 16 digits, as when the amount and `--per` are swapped, and exited 0. Nothing could then read the tenants' file, so every request and every `gateway` command failed until someone edited it by hand.

**Cause.** An amount is at most 16 characters, but was saved with two decimals added. `Tenants::edit` did not check what it wrote.

**Fix.** A long amount is saved without the added zeros, which earlier releases can read too. `Tenants::edit` parses the new text first, and refuses any change that it cannot read back. A file that was already spoilt still needs the `.00` taken out by hand.

**Tests.** `every_amount_that_is_accepted_is_read_back` and `a_change_that_could_not_be_read_back_is_not_saved`.

**Cost.** Each edit parses the file twice. We did not time it.
