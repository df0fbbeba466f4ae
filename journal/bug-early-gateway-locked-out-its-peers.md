# A gateway that was upgraded too early locked out its old peers

**Found by** an independent tester, a model.

**How it showed.** One of two gateways of release 0.2 was started on the new release before the rules had changed, and then put back. It answered 503 for as long as its peer ran.

**The cause.** [An earlier fix](bug-gateway-took-another-folder-for-the-shared-one.md) has each start write new ids into the shared folders, and did so before the wait for the rules. Earlier releases read those ids once, and compare them.

**The fix.** The ids are written just before the gateway joins the catalogue, which is after the migration.

**The test** is `a_gateway_that_waits_for_the_new_rules_leaves_the_ids_of_shared_folders_alone`.

**The cost.** A shared folder that cannot be written is noticed only after the migration.
