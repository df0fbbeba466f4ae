# The dashboard's test watched a page that never changes

**Found by** CI, where `the_dashboard_follows_a_living_network_and_checks_its_receipts` failed once after 308 s. It usually takes 85 s. CI kept no message, so the cause below is the one that we could reproduce, and is not proved to be CI's.

**How it showed.** We ran three copies on four cores, and took part of each core away.

| load | result |
|---|---|
| 50%, 60%, 70% and 76% throughout, in bursts of 15 to 300 ms | All 12 runs passed, in up to 235 s |
| Two copies on two cores, and 85% for 75 s from the start of the browser | Both failed, after 239 s and 296 s |

**The cause.** A receipt's page is the answer to a form. It shows one moment, and never refreshes. In a slow spell the verifiers abstain, so the page rightly said "no fresh proof". The test then watched that page for 120 s, waiting for "passing", although the network had recovered.

**The fix** is in the test, which now sends the receipt again for each look. It asserts the same words within the same 120 s. A wait that runs out now prints the page. Under the load that had failed it, both runs passed, in 219 s at most.

**What remains.** Each wait is still 120 s of real time, so a machine that stands still for that long fails the test.

## A click could be lost

Reading the test for other waits that may never end showed a bug in the dashboard. It replaces its figures every 3 s. If it did so between the press and the release of a mouse button, the link was not followed. We did not see this fail the test above.

The page now leaves its figures alone while a button is down on them, which costs nothing else. `test_a_click_is_not_lost_when_the_page_refreshes_under_it` in `tests/browser/dashboard.py` fails without the fix, and takes about 10 s.
