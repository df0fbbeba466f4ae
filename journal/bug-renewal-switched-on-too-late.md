# A file ended although its renewal had been switched on

**Found by** an independent tester, a model, by reading.

**How it showed.** The fix was written from the reading alone, and its test was not run without it until a second model reviewed it. That test switches renewal on in a file's last window. Without the fix the request succeeded, and the file's sector was not renewed. Once the file had ended, `renewal now` had nothing left to do.

**The cause.** The request changed only the bucket's settings. The job that renews files runs once a window, so its next pass could be too late.

**The fix.** If the bucket has overdue files, the request renews them before it is answered, as the job would. If that fails or takes over 20 s, the answer is a 504 which says that renewal is on, and the request can be repeated.

**The test** is `switching_renewal_on_keeps_a_file_that_is_in_its_last_window`.

**The cost.** That request takes as long as a renewal, and its lab is charged up to a window sooner.

## A file that ends while the switch is being saved

**Found by** an independent tester, a model, by reading. Nothing renews a file until the entry that switches renewal on is saved. If the file ended meanwhile, the request still got 200. Reading on, we saw that the 504 gave way to a 503 if the lease was unconfirmed or the request took over a window, although the switch was saved.

**The fix.** The request notes the overdue files first, and answers 500 if one has ended by the time that the others are renewed. A repeat gets 200. The file does end, as renewal was off when its term ran out. We buy no time before the entry, since [requests that are refused would keep files for nothing](bug-brief-holds-kept-a-file-free.md). A 504 is no longer replaced.

**The tests** are `switching_renewal_on_fails_if_a_file_ends_while_its_entry_waits` and `an_unfinished_renewal_is_no_refusal`.

**The cost.** The request reads the bucket's overdue files once more, and holds 16 bytes for each. If there are any, it asks the ledger one more question, or one for each of their sectors if a window has closed meanwhile. We did not time it.
