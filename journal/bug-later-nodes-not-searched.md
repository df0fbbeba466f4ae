# After a restore, files on nodes that had joined since the backup could be missed

*This page describes the code at b1aef5fb, which has since been removed.*

**Who found it.** An independent tester found it in 6f06f79.

**How it showed.** Three nodes joined after the backup, while all the older ones were down, and took some uploads. The ledger and the catalogue were lost, and the ledger was restored.
The gateway served an overwritten version and gave 404 for saved files, although their three holders were running.

**The cause.** The [search of the nodes](bug-restore-and-lost-catalogue.md) learned of later nodes only from the directories of two older ones. It closed its gap without them, and nothing searches again when they register anew.

**A first fix** was partial. The search also asks every node in the gateway's own `nodes.json`, which a restored ledger cannot erase. If that file was lost with the catalogue, nothing that the gateway could ask had a record of the later nodes.

**The fix.** A restore needs the `secrets_dir` of 2f+1 verifiers, so that folder is sure to survive. Each verifier now keeps a copy of the node directory there, which it brings up to date in every slot, and from which a node is dropped only when the ledger says that it has left.
The search asks all verifiers for their copies, and needs 2f+1 answers.

- A node that f+1 of them name is searched like a member. If it is down, it counts as silent.
- A node that fewer name counts as silent, and is not asked. One lying verifier could otherwise invent three holders that vouch for each other. To pass it over would not be safe either, since only one of those who answer may be honest and have seen it join.

[Two silent nodes](bug-two-silent-holders.md) keep the gateway at 503 until they answer or the operator names the gap in `lost_sectors`.

Two other remedies would not have closed the hole. Unregistered nodes could announce themselves, but not while they are down. The gateway could search again whenever a node registers, but its answers would be stale until then.

**The tests** are `restores::nodes_that_only_the_verifiers_remember_are_searched_after_a_restore`, which used to be expected to fail, `restores::nodes_that_only_the_gateway_knows_of_are_searched_after_a_restore`, and
`one_verifier_can_neither_hide_a_later_node_nor_have_an_invented_one_believed` in the gateway's `archive/salvage.rs`.

**The cost.**

- There is one more call, `verifier/directory/1`, which the verifiers must know for a search to finish. The ledger's state and rules are unchanged.
- A verifier hashes the directory once a slot, and rewrites `secrets_dir/nodes.json` when a node joins, moves or leaves.
- A node that joined in a lost history, and has since gone without leaving, counts as silent after every later restore.
- One lying verifier can make a search wait for the operator's word. A verifier that hangs delays each search by 15 s.

**Its limits.** Verifiers remember only the nodes that were members while they ran this build. If the ledger was lost under an earlier one, register the later nodes again before the gateways start.
Like every copy of the directory, theirs holds 8,192 nodes at most.

## Verifiers of an earlier release

They do not know the new call, so a gateway of this build cannot finish its search until 2f+1 of them are upgraded. It then goes on by itself. To take their silence for an empty directory would bring the stale answers back, so it waits.
An independent check found that the log gave only a timeout, and that the guide put standbys ahead of the verifiers and gave no order for going back. The log now says what to do, and [the guide](../docs/operations/deploy.md#upgrades) keeps every gateway no newer than the verifiers.
