# A real day on 150 machines

**The problem.** The write path with pads had run on 48 nodes, with files of 16 KiB. The archive must carry 67 MB/s of files that average 0.8 MB. docs/reference/scale.md at 4bdddc84 has the layout and the results.
The nodes ran c726da7. The verifiers and gateways were restarted with 6822cc0, f3203f6 and the fix of the second section added.

## Pads in advance

A node used to start with 8 pads and double them whenever they ran short. That made them at the worst time: four files of 1 GiB went up at 9 MB/s, because the upload waited for pads while its own seals wanted the cores.

| policy | what happened |
|---|---|
| 8, and double when short | 9 MB/s for that upload |
| a stock of 48 in advance, and then double when short | 62 MB/s, together with [the gateway's changes](large-uploads.md). Under saturation 12 nodes spent much of their first ten minutes on more pads, which could not raise their rate |
| **the same stock, and then more only in lanes that would be empty** | 12 nodes sealed 10.3 MB/s of a possible 15.7 in minutes 5 to 10, against about 9 before. That is one run each, and within the noise of batches that take two minutes |

We kept the last because it is no more code than doubling, and cannot take a busy core. 
The stock broke three tests, each for a good reason. Filling every core's lanes at the start made a `production` devnet take 170 s to become ready, and over four minutes on a small machine, so the first batch is narrow again.
The devnet is now ready after 119 s, but an upload of 500 MiB that starts at once takes 61 s where it took 7.
And 48 pads left a small disk no room for data, so there is no stock where a seal takes less than a slot. A node still keeps its pads if its disk is later made smaller.

## Every verifier checked every pad

The 150 new nodes offered 7,200 pads within minutes. Three verifiers are chosen to check each, and the others step in after five seconds. In a queue that long every head start had run out before its turn came,
so each pad was fetched 6.9 times, and the network checked 12 a second. Seals and batches share that schedule, so any backlog made itself 2.3 times longer.
While a verifier has inspections of its own waiting, those of others now get a quarter of its turns. A silent verifier's cases therefore still advance. We did not time the pads again.

## One catalogue, 2 ms away

We first put six gateways on separate machines, with one PostgreSQL on a seventh. Together they recorded about a dozen uploads a second of the 83, and refused some. In 20 samples of the server, nearly all writers were waiting for the catalogue's one lock.
A writer holds it for about 12 round trips for each upload, and these VMs are never less than 2 ms apart. [The guide](../docs/reference/scale.md#five-billion-files) already asked for 0.5 ms, and we had overlooked that.
We changed the layout and not the code: each machine got a database of its own, shared by two gateways. Sending each write in one round trip would remove the limit.

## The tool was part of the load

To time the seals, each load generator kept a waiting call open for every sector. Six of them overflowed the verifiers' places for such calls, and each verifier turned away 5,800 retries a second.
The tool now polls the sectors in turn. That was not the cause of the slow receipts, as we first thought.

## The verifiers' links

With that fixed, the p99 receipt still rose from 5 s to 69 s in three minutes, while the median stayed at 1.4 s, since small batches never wait for large ones.
Each verifier's tunnel process was about as busy as in [the proof storm](proof-storm.md), where it carried 1.25 Gbit/s. We did not get a reliable count of the bytes themselves.
Nor did we rule out two new limits on a verifier: 512 MiB of large batches in hand, and a quarter of its turns for other verifiers' inspections.

**What we got wrong.** We had budgeted 86 MB/s for each verifier: three copies, each checked by three of seven. But unmasking needs the pad's pages too, so it is 172 MB/s.
The gateways then made it worse. They closed about 1,000 sectors for a stalled check, and sent each of those batches again into the same queue. No upload was refused or lost, and the queue drained within a minute of the load's end.

| next step, not built | gain | cost |
|---|---|---|
| Let decoders check batches, as they do seals | the limit moves to machines that can be added | a warrant for masked pages, and one more hop in a large file's receipt |
| Leave a late check alone while the gateway's other sectors are late too | no batch is sent twice in an overload | a node that withholds can hide in one |
| Have verifiers keep the pads that they have checked | half of the bytes | 0.8 GB of disk for each node |

## A flood that we had not planned

The hosts took away 8 nodes in the sixth minute and 5 in the ninth, and we destroyed 8 in the twelfth. No upload was refused and no read failed, and receipts did not slow down.
Of the last loss, all but 11 sectors were repaired within six minutes, and the last after 14. The model gave 442 s, with `--lost 8 --replicas 39 --mean-segments 2.3 --cores 1.71 --appends-per-s 2 --open-sectors 600`.
Ten minutes after the loss, one replica on a destroyed node was not yet marked faulty, so part of the tail is the wait for a challenge that draws it. We have not checked whether the model has that wait.
