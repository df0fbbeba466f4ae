# A lab's receipt stopped reading a file that it still paid for

**Found by** two independent testers, both models.

**How it showed.** A node stalled for under a second, so a batch went to a second lane, and both kept it. Later the gateway crashed or rebuilt. After one term the lab's receipt gave "its term is over", while the gateway served the file and charged for it.

**The cause.** A gateway that reads a batch back cannot know which of its places the lab was told of. It chose one, and renewed only that.

**The fix.** Every job keeps files through `keep_files`, which now renews each sector that any receipt may name: those of the file's other copies, and of every lane that is noted for any of their batches. A duplicated piece makes no row in `copies`, so that table alone is not enough. The file is charged for only once all are renewed.

The jobs that keep overdue files pass over one whose end is far off. That end was one copy's, which may have been renewed for its neighbours. In `dues` it now holds for all the file's places.

The catalogue's [one review](bug-locked-as-its-grace-began.md) renews the surviving places of files that 5031f425 had renewed. One that has ended cannot return, and [`audit` now says so](bug-audit-passed-a-dead-receipt.md).

| option | why not, or why |
|---|---|
| Never move a file once it is recorded | A rebuild has no earlier choice to keep, and two gateways may have given out different receipts |
| Have a receipt's reader look for other lanes | The ledger knows no batch once it is sealed, so it would have to decode the whole archive |
| Ask the nodes whether a noted lane did keep the batch | It costs a decode, and a node that is away would hold up the renewal |
| **Renew every noted lane whose segment is on the ledger** | Chosen |

**The tests,** in `objects/tests/store/duplicates.rs`: `every_place_that_a_receipt_may_name_is_renewed_after_a_rebuild`, `a_duplicate_that_an_earlier_release_did_not_renew_is_renewed_at_the_start` and `a_duplicate_is_kept_while_nothing_can_be_charged_although_the_other_copy_lasts`.

**The cost.** The gateway pays for a sector that holds nothing live but a duplicate, or a rescued file's first copy. Tenants pay what they did. Each file's renewal takes three more queries, and after a rebuild each file that has been renewed is looked at once.
