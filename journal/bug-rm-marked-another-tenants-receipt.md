# `rm` with a new key recorded the deletion on another tenant's receipt

**Who found it.** An independent check named it as a suspicion, and the test below confirmed it.

**How it showed.** Two tenants kept their receipts in one folder, and each had a file of the same name. One deleted its file with `rm`, as the first use of a new access key. Its audits with any other key then failed, saying that it had not deleted the file.

**The cause.** A new key does not know its tenant, so `rm` picked the receipt with the highest version, which was the other tenant's. It then learnt its tenant from the gateway's receipt, but did not pick again.

**The fix.** `rm` learns its tenant first, from one receipt, and then reads the folder again.

**The test** is `own_receipts::a_deletion_with_a_new_access_key_counts_although_another_tenant_has_the_same_name`. It fails without the fix.

**The cost.** When in doubt, `rm` reads the lab's receipts for that name twice.
