# The access log lost lines under load

**Found by** an independent tester, a model. One `put` of 14,000 small files on two cores lost lines, on a sound disk.

**The cause.** A request gave up on its line after 2 s. That was meant for a disk in trouble, but it included the wait for one of two turns, and each turn passed through the scheduler twice. On a busy gateway the queue alone took longer.

**The fix.** Lines go into a queue of 256 places for each class, and one thread writes until it is empty. A request waits for a place and for its line, with no time limit. The limit now applies to the write itself: once one has taken 10 s, requests go ahead and are counted. `access_log_wait_seconds` shows the wait.

| rejected | why |
|---|---|
| A longer timeout | It only moves the load at which lines are lost |
| No limit at all | A hung disk under the log would stop every read. A failed one does not |
| Answering once the line is queued | A killed gateway would lose the lines of requests that it had answered |
