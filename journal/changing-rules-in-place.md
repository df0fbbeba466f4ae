# Changing the rules in place

**The problem.** Several bugs of release 0.2 could be fixed only by new rules. [The first change of rules](upgrading-a-live-network.md) froze a copy of the old ones and migrated every record. With lanes, a migration would also have to close all of them first, and one stranded lane would hold up the upgrade.

## Options

| | for | against |
|---|---|---|
| A frozen copy and a migration | Records may change, and no edit can alter the old rules | Thousands of copied lines. Upgraded verifiers answer nothing, so uploads and proofs pause. Lanes must close |
| A fixed height or date | No vote | Networks upgrade when they like |
| A transaction of the treasury | Simple | The fixes would be off until someone sends it, and sending it early splits the committee |
| **Branch on the version in the ledger's head, and change that by the existing vote** | Chosen. Nothing pauses, and the fixes needed no change to an existing record | The old branches stay for good, and only tests keep them as they were |

## What we got wrong at first

The first plan let a verifier vote as soon as it started, as in the migration. But release 0.2 skips those votes. If the voters went back just as the vote carried, the network would go on under rules 10 with a carried vote in its log.
Any later replay by the new release, as after the loss of a checkpoint, would then change the rules where the network had not. The migration escapes this because nothing before it is ever replayed.

So a vote now binds. A verifier first writes rules 11 into its watermark, which release 0.2 refuses. Once 2f+1 have voted, at most 2f can attest to the old rules, so those can never be confirmed beyond that block.
To keep the way back open for as long as before, a verifier asks its peers for their releases, and binds itself only when 2f+1 have upgraded. Liars can bring that forward to f+1 honest ones, as they could carry the migration's vote.

## Details

- A genesis does not name its release, so every network begins under rules 10 and votes in its first second. Every test of a network therefore goes through the change.
- The migration from release 0.1 still ends at rules 10, with release 0.2's digest. A committee that is half way to release 0.2 can finish with this one.
- The head's page is numbered by the rules in force, so release 0.2 cannot read a later checkpoint that it fetches from its peers.
- A node counts as outdated only if it lacks lanes. Comparing with the latest rules would have stopped all uploads until three operators had upgraded, and changed the digest under rules 10.

**Tests.** `crates/ledger/tests/rules/new_rules.rs`, and `a_ledger_of_release_0_2_gets_the_new_rules_and_a_replay_of_its_log_agrees`. `changed_rules.rs` pins what rules 10 compute in the scene of each changed rule. `tools/upgrade/rolling.py` runs a committee of both releases under load, goes back, and checks that the old binary refuses a verifier that has voted.
