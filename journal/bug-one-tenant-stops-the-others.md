# One tenant, or one key with limits, could stop the others

**Who found it.** An independent review of f3a18aa found the cases in the table, except that [earlier](third-review.md#left-open-the-worst-first) independent [checks](access.md#an-attack-on-a-running-network) found the unbounded total of memory and the 10,000 uploads. The record does not say who found the tenants that stall, and an independent check found the bug in that fix.

| how it showed | cause | fix |
|---|---|---|
| Free batch deletes held another tenant's read for 28 to 70 s | Every key of every batch queued at the catalogue at once | 64 keys of a tenant are there at once, and 16 of a key with limits |
| Chunked bodies took 3 GiB against a ration of 256 MiB | The ration followed the declared length, but a chunk could be 16 MiB whatever that was | A chunk that outgrows the declared length is refused |
| So did completions that listed 599,000 empty parts | The ration counted a document's text, and not what it is parsed into | A document takes room for 64 times its text, up to 16 MiB, and has at most 81,000 elements |
| Memory had no bound for all tenants together | Each had a ration of its own | They draw on a pool of 2 GiB. A reserve of 1 GiB gives each 16 MiB when that is empty |
| Hang-ups left files in the spool that nothing counted | The request was dropped between keeping a part and removing the one that it replaced | That runs to its end in a task of its own, and holds its room until then |
| Idle connections of a write-only key locked the owner out of the spool | The key used its tenant's whole share | It has a share of its own, and such keys leave a quarter of the room |
| A write-only key began 10,000 uploads, and the owner could begin none for a week | The bound was the tenant's alone, as was that on writes in flight | Keys with limits leave a quarter of both |
| Deleting tags that a version lacked spent the gateway's credit | Any write in flight to the key made the deletion a saved entry, and alternating versions kept one in flight | Only a change to the same version's tags counts, and a second deletion joins the first |

**Tests.** In `tests/boto/overreach.py`, the cases for batch deletes, a long chunk, too many elements and a short document. In `parts.py`, those for hanging up and for the owner's room and uploads. In `overtaken.py`, that for tags. Each fails without its fix.
`all_tenants_together_are_bounded_and_a_few_cannot_shut_out_the_rest` shows the pool.

**Cost.** A batch of 1,000 keys takes at least 16 commits of the catalogue, and one whose client hangs up may stop part of the way. Three busy tenants get less memory than before.
The schema records which version a change of tags is for.

## Many tenants that stall

**How it showed.** By reading, and then in a test. 66 tenants that sent a byte now and then held the pool and the reserve, and every other tenant's reads and listings waited for as long as they went on.
The spool had the same flaw: each tenant may announce uploads for half of the room that is left, so about twenty left none, and other uploads got `SlowDown`.

**Cause.** Shares were bounded, but nothing that had been given could be taken back, and one byte every 30 s keeps a request alive.

**Fix.** The gateway counts how long it waits for each client (`s3/src/pace.rs`). A client that has fallen 10 s behind 256 KiB/s is slow. When a transfer is first in line for the reserve, or a modest upload is crowded out of the spool,
the gateway closes the connection of the slow client that holds most for what it moves, and repeats that until there is room. While there is room for everyone, no client is closed however slow it is.
A tenant's keys with limits also have a place in the reserve that is apart from their owner's.

**Tests.** `s3::many_tenants_that_stall_do_not_shut_out_another`, both of whose cases fail without the fix, `the_slowest_client_goes_first_and_none_that_keeps_up_or_is_waiting_for_us`, and `a_key_with_limits_cannot_take_its_owner_s_place_in_the_reserve`.

**A bug in the first fix.** An independent check showed that one tenant's keys with limits could crowd each other, and so have every other tenant's slow upload closed: 4 of 4, at will.
After that only a key without limits made room in the spool, and only at the cost of an upload that holds at least as much as that key would in all.
`test_one_tenant_s_keys_cannot_have_another_s_slow_upload_closed` and `a_slow_client_is_not_closed_for_one_that_wants_more_than_it_holds` show the two rules.

**A bug in the second fix.** That left keys with limits with `SlowDown` for uploads of over 64 KiB whenever other tenants' stalled uploads held three quarters of the spool.
The spool now also counts each tenant's keys together. While that sum is within an eighth of the room, a key with limits has its tenant's claim: it may use the last quarter by the owners' rule,
and may have a slow upload closed that holds at least as much as the whole tenant would. Keys that crowd each other take their tenant past the eighth, so they still cost nobody else.
`s3::stalled_uploads_do_not_shut_out_another_tenant_s_key_with_limits` shows this, and fails without it.

**What remains.** While the spool is three quarters full, a tenant that holds over an eighth of it keeps its own keys with limits out. Its owner's key still works, and can revoke those that stall.

**Cost.** On a gateway that is that full, an honest client on a slow link can lose a transfer, and must send it again or resume it. Tenants that really move 256 KiB/s on every transfer are load, and others still wait their turn behind them.
