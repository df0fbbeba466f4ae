# Asking about the lease beside a request's work

**The problem.** Every request waited for f+1 verifiers before its work began. Rounds ran one at a time, so under load it waited for between one and two round trips.

**The change.** The question is sent when the request arrives, the work runs meanwhile, and the answer waits for both. Up to eight rounds overlap, 20 ms apart.

**Why that is safe.** A yes shows that no successor had acknowledged a write when the request arrived. The catalogue then had every acknowledged write, so any later look at it is right, before the yes or after.
A deposed gateway's write cannot land, since its successor has closed its sectors.

| a case that needed care | what happens |
|---|---|
| A 503 promises that nothing was saved | A write that succeeded waits for its yes without limit. If the verifiers were not in step within the last slot, the question comes first, so a write can still be refused |
| An early status is an answer | Copies and POSTs wait for the yes first, and no other call can answer early |
| The yes also says which window is open, and so which files have ended | If it shows that the work was over a window behind, the request gets a 503 |

A write that arrives in the slot after all verifiers vanish now waits for them, like one in flight. It used to be refused after 10 s.

**What it gains.** In `tools/wan`, with four verifiers, six nodes and 1,500 reads a minute, a read's p50 and p99 went from 0.145 s and 0.295 s to 0.104 s and 0.208 s. The target for the p99 is 0.15 s.
That is one run of each, as test builds, with the whole network on four cores of a very busy machine. The later build has other changes too, so this is not the change's gain by itself.
