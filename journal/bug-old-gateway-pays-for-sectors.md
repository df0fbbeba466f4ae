# A gateway of release 0.1 pays for sectors that it cannot use

*This page describes the code at b08ee0dd, which has since been removed.* [Processes of release 0.1 are no longer supported](only-the-latest-release-runs-beside-us.md).

**Who found it.** An independent tester, a model.

**How it showed.** After the verifiers and nodes had been upgraded, the old gateway's `/_ready` gave 200, every upload got 503, and it paid about one opening fee a second.

**The cause.** It cannot open a lane, but the ledger still takes its `OpenSector`, and nodes still show it their pads.

**What a fix needs.** A way to tell it from a gateway of release 0.2.0, which sends the same bytes in both cases and must keep working. A lease from before the migration would tell until the gateway restarts, but the ledger does not record when a lease was taken, and the migration's result is fixed by release 0.2.0.

**The test.** `a_gateway_of_release_0_1_pays_for_no_sector_after_the_upgrade` is expected to fail.
