# The check after the last fix

An independent tester, a model that wrote none of the code, ran this on the release build of 85f0a966. It had seven cores of a busy machine, and 45 minutes.

It found a new bug in legal holds, and that `status` has become slower in a halt. No fix was seen to fail, and one could not be confirmed. Of the project's own runs that had ended, two broke a time limit and two more did not finish.

## The recorded runs

| Run | Seed | Work | Faults | Result |
|---|---|---|---|---|
| S3, two gateways on SQLite, with nginx | 8113812 | 6,734 requests: 2,408 done, 3,707 refused, 619 unanswered | 29 | held |
| S3, two gateways on PostgreSQL | 8113813 | 5,049 requests: 2,730 done, 1,951 refused, 368 unanswered | 21 | held |
| A lab's commands and six stock clients, through TLS and nginx | 8113812 | 340 commands, and 35 round trips by stock clients | 17 | held |

These use a quick, insecure seal. Each run ends with a rebuild of the catalogue, and reads with no verifiers and two nodes away. The two checkers caught all 29 wrong answers that were planted in these records.

Another tester had changed the checkers, so each change was judged.

| Change | Judgement |
|---|---|
| Late completions of uploads are judged against a third listing | Sound. An upload may rightly be saved then. All that came before is judged as it was, and a planted loss of a late completion is caught |
| nginx's own 502 or 504 counts as no answer | Sound. It applies only at nginx, and only with no S3 error in the body |
| A reset of PostgreSQL no longer excuses a lost part, and a run that does not reach its end fails | Stricter |
| Relaxed: "a dead node passes no window" stops counting once another fault has restarted that node | Sound, since the node is then alive. But no node stayed dead for a whole window in these runs, so it checked nothing. `chaos` did check it |
| Relaxed: `mc mv` may exit 0 and leave its source, if it prints that it failed to remove it | **Not as strict.** It hides a real false success of that client, though no loss. That belongs in the known issues |
| A command may fail after the faults, for a changed file, if any earlier write on that machine went unanswered | Too wide, since the excuse never expires |

The records were judged again with the last three taken out, and still held.

## Reproductions of earlier bugs

| Scripts | Passed | Showed a bug | Did not reach a verdict |
|---|---|---|---|
| 72 for the bugs of release 0.2.0 | 62 | 4 | 6 |
| 11 by the latest testers | 9 | 2 | 0 |
| An upgrade from 0.1 of a network over a term old, with a public bucket | 1 | 0 | 0 |
| Release 0.2.0's commands against this build, and the reverse | 1 | 0 | 0 |
| Links that are swapped in during `put` and `get`, few descriptors, a folder's key, and rclone's modes | 0 | 1 | 0 |

To fit the time, each had two cores, which it often shared with one or two others. They were written for three idle cores. Every one that did not pass is below.

| What the script does | What happened | Judgement |
|---|---|---|
| Leaves a gateway on 0.1 after an upgrade | It was ready, saved none of 9 puts, and paid 47 fees | Known issue (P21) |
| Alters boto3's presigned links | A link to a hold's status read the file. Holds and locks could not be changed | Known issue (P82) |
| Restarts a gateway while one with a copy of the tenants' folder waits | The copy took over, and accepted a revoked key | Known issue (P82) |
| Brings a node with a slow disk back in time | It forfeited collateral | Known issue (P80) |
| Has rclone touch a file whose owner gave it the metadata `mode: 35000` | rclone was given 0104270, and saved that | Minor, and now a known issue (P154) |
| Kills a gateway under conditional puts, behind nginx with the old guide's settings | 12 puts that got 409 or 412 were saved | The fix is `deploy/nginx.conf`, with which it passes. Any balancer that resends still causes this, as the guide now says |
| Reads 4,000 bytes of metadata behind nginx with the old guide's settings | 502 | The same. It passes with `deploy/nginx.conf` |
| Rebuilds with `lost_sectors`, and reads files that had duplicates | The listing that it waits for gave 503 | A right fix ended its steps: such names are now in doubt. With `serve_incomplete_after_s`, all 25 sound files read |
| Forks the ledger, and follows the guide back | The verifiers refused to fork with one node of four in reach | A right fix ended its steps. With the fork forced through `nodes.json`, the way back works |
| Runs `s5cmd sync --delete` at a gateway that is catching up | s5cmd waited until the script's time ran out | A right fix ended its steps. Stopped after 40 s, it had deleted nothing. samtools exits 1 |
| Places and removes holds on an unrenewed file | A hold got 200, and its removal 404 | **The new bug**, below. In a second run, which was traced, the lab was charged as it should be |
| Holds a file during a takeover | Its first put, of 40 MiB in 161 sectors, timed out after 60 s | Too few cores. It passed on three |
| Locks a file while its grace period is being bought | The same | On three cores it missed its race twice, and the file was kept. **That fix is not confirmed here** |

Three passes say less than they seem to.

- The script that resumes a rebuild after a deletion has ended got `NoSuchBucket`. By its timing, it had killed the gateway before the right sector was renewed. In a second run the kept file read, and the deleted one gave 503.
- The script that crashes a gateway until a file moves to its duplicate saw no file move.
- The script that repeats a put under load got no `SlowDown`, but two of its five puts timed out on crowded cores.

## The new bug: a hold gets 200 for a file that has ended

A file that is not being renewed is near its end, and its lab places a legal hold. The gateway buys three windows, and then saves the hold's entry. Nothing renews the file while that entry waits. If it waits for longer, the file ends. `try_to_change_lock` in `objects/src/retention/locks.rs` then fails to keep the file, logs that, and still answers 200. This breaks P121.

It first showed when crowded nodes lent no pads for 20 s, with windows of 2 s. It showed in both runs in which the gateway was paused for six windows with the entry in flight, and not in the run without the pauses. In two runs with only nodes paused, the hold rightly got 503. On `production` the stall must last over 90 minutes.

## Cheaters, chaos and simulations

| Run | Seeds | Result |
|---|---|---|
| `cheat --brief` | | Held. Cheaters failed 58 of 58 windows, and honest nodes none. Against too quick a seal all passed, as they must |
| `chaos`, ending with the verifiers cut off | 8113822 | Held: 78 harms, 1,345 writes saved, 20,962 reads answered |
| `chaos`, ending with a corrupted segment | 8113823 | Held: 71 harms, 1,690 writes saved, 18,709 reads answered |
| `sim` | 60 from 81138120 | Held |
| `storesim` | 32 from 81138120 | Held |
| `storesim --lanes` | 32 from 81138120 | Held |
| `storesim --keeping` | 16 from 81138120 | Held |
| `storesim --outage` | 36 from 81138120 | Held |
| `plant` | | Not run, since it needs builds |

## The project's own check

Only 54 of its 101 runs fitted the time, with `--seed 73920400` and cores of their own. 51 held: `uploads`, `uploads --postgres`, `bulk`, `masked`, `repair`, `regions`, `names`, `names --postgres`, `absence`, `soak`, `frozen`, `marking`, `collude`, `halt`, `gaps`, `gaps --postgres`, `mayhem`, `mayhem --postgres`, `halt --postgres`, `disks`, `cuts`, `twins`, `twins --postgres --gateways 1`, `cuts --postgres`, `chills`, `amnesia`, `disks --postgres`, `term`, `handover`, `buckets`, `cheat`, `buckets --postgres`, `cache`, `cache --postgres`, `safeguards`, `renewal`, `tenants`, `narrow`, `flaps`, `shorthanded`, `forgers`, `shorthanded --postgres`, `clone`, `incomplete`, `scar`, `inflight`, `inflight --postgres`, `races`, `races --postgres`, `inflight --verifiers 7`, `hostile`. The table has the other three, and a first start of `hostile`.

Earlier, on efdfd516 and with `--seed 7811100`, 15 runs were made, and all held: `rolling`, `unwiped`, `rolling --postgres`, `scar`, `dark`, `reseal`, `index`, `restore`, `returns`, `wages`, `fork`, `botched`, `pruned`, `settings`, `relapse`.

| Run | What happened | Cause |
|---|---|---|
| `production`, seed 73920453 | Before any fault, a put of 20 MiB got no answer in 300 s. The run then saved 47 of the 50 files that it needs, and stopped. It counts as broken | The known shortage of pads (P137). Four nodes shared four cores, a seal took 134 to 300 s, and lanes opened about one at a time. Release 0.2.0 missed the same limit on this machine |
| `amnesia --verifiers 7`, seed 73920421 | Broken. A verifier with an old disk answered after 103 s, and 90 are allowed. Another had taken 84 s. None voted twice or answered from the past | It replayed 6 to 8 blocks a second while the ledger grew by about 6, with seven verifiers on three cores. Why it was so slow is not known (P2, P55: catching up) |
| `blackout`, seed 73920433 | Did not finish. With two of four verifiers paused, `status` never answered within the harness's 12 s | **A regression**, probably from the fix that keeps `status` from going back a window. It takes 12.0 s there, and took 8.0 s in release 0.2.0. |
| `hostile`, seed 73920451 | Did not finish, and reached no check | The machine's Python lacked `cryptography`. With it, the same seed held |

## Promises

In the tester's own runs, 117 of the 193 promises held, 5 were broken (P21, P80, P82, P121 and P154), and 71 were not checked. "Held" often covers only part of a promise, and says nothing of known issues that these runs do not reach.

## Later finds

Three more independent testers, all models, worked for an hour on b08ed0a3, and found twelve bugs. One of them recorded about 29,000 requests under 140 faults, and judged that record and its own finds against every promise: 83 held, many only in part, 4 were broken, and 106 were not checked.
Two more testers attacked the fixes, and found three faults in them, which are fixed too. What is left of these bugs breaks P27 and P75, which the promise list had as held. The project's own check was not repeated, apart from `blackout`, which now holds.

| bug | state |
|---|---|
| [A rebuild dropped a listed sector's sound files](bug-listed-sector-lost-sound-files.md) | Fixed in part |
| [A deleted file returned once a lost sector had ended](bug-doubt-ended-with-its-sector.md) | Fixed in part |
| [An old catalogue denied an upload](bug-old-catalogue-denied-an-upload.md) | Fixed |
| [A hold got 200 although its renewal failed, or 404 although it was charged](bug-hold-on-a-file-that-had-ended.md) | Both fixed |
| [A stale gateway changed what a restore gives](bug-stale-gateway-overruled-the-receipts.md), in two ways | Both fixed |
| [An interrupted `rm` was never recorded](bug-interrupted-rm-beside-renew.md) | Fixed |
| [A second `put` got 409](bug-rerun-of-put-met-its-own-completion.md) | Fixed |
| [A long price locked every lab out](bug-long-price-locked-every-lab-out.md) | Fixed |
| [`mc mirror` took denied uploads for a success](bug-clients-mistake-a-refusal.md) | Fixed |
| [Two clients resume a download wrongly](open-clients-resume-wrongly.md) | Open |
