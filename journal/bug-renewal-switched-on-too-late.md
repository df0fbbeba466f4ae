# A file ended although its renewal had been switched on

**Found by** an independent tester, a model, by reading.

**How it showed.** The fix was written from the reading alone, and its test was not run without it until a second model reviewed it. That test switches renewal on in a file's last window. Without the fix the request succeeded, and the file's sector was not renewed. Once the file had ended, `renewal now` had nothing left to do.

**The cause.** The request changed only the bucket's settings. The job that renews files runs once a window, so its next pass could be too late.

**The fix.** If the bucket has overdue files, the request renews them before it is answered, as the job would. If that fails or takes over 20 s, the answer is a 504 which says that renewal is on, and the request can be repeated.

**The test** is `switching_renewal_on_keeps_a_file_that_is_in_its_last_window`.

**The cost.** That request takes as long as a renewal, and its lab is charged up to a window sooner.
