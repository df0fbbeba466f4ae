# Reads under overload

## The problem

A read of sealed bytes decodes its whole segment. Labs' decodes ran at normal priority on up to half of a node's cores, with a burst of 30 s, while the seals that free pads ran at nice 5. They gave way only when a seal was near its deadline, and never because pads were short.
Masked reads, which cost microseconds, waited in the same line of 128 places. With the real seal that line is half a minute long.

We knew this from the code, and then measured it: a flood of uncached 4 KiB reads doubled the p99 receipt.

## The roofline

A decode of 16 MiB takes about 21 ms with one round, and 0.2 to 0.9 s with the real seal. So half of 12 cores decode about 290 segments a second with one round, and 7 to 30 with the real seal. Anything beyond that can only wait or be refused.

## What was built

- **Decodes have their own queue,** in which owners take turns. It forecasts each wait from the recent decodes' time and from the share of the cores that is left, and refuses at once beyond 2 s. A forecast can be wrong, so a wait also ends 2 s after its limit.
- **The share follows the node's state:** all of its cores with no tails, half with tails, and an eighth when pads or time are short. Decodes run at nice 5, or at nice 19 while a seal is short of time, so the sealing ration need not allow for them.
- **A refusal names a time.** The gateway asks once more, and then answers 503, unless one of 64 places is free, from which the read keeps asking for up to 20 s.

## Options

| option | outcome |
|---|---|
| Refuse quickly, and leave the reader as it was | Rejected by argument. A refused read would call its three nodes about 35 times each in 20 s, and then pay for a demand, which has every verifier read from all three. Eight refusals would also move uploads away from the node. |
| One limit of 2 s for every read | Rejected by argument. A download that has begun cannot pass a refusal on, and among many retrying slices some would lose for 20 s and break the connection. Such reads get a second line, of 10 s. |
| No demand after a refusal | Rejected, since a node could then withhold for nothing. The reader makes one demand in 10 s, and stops believing a node that serves none of its reads for 15 s. An honest node cannot do that, because it always admits an owner whose line is empty. |

## Figures

Eight nodes across regions shared 12 cores of a busy machine, with a seal of one round. Each figure is one run of 20 s of 5,000 small uploads a minute. The flood was 750 reads a second of 4 KiB, at random places in a sealed file of 1.6 GB.

| build | calm p50 and p99 receipt, s | under the flood | the flood's p99 read | decodes |
|---|---|---|---|---|
| before | 0.34, 0.48 | 0.51, 0.97 | 0.53 | not counted |
| with the queue alone | 0.34, 0.37 | 0.40, 0.51 | 0.26 | 8,267 |
| the same with `seal_cores = 0.3`, a development build | 0.34, 0.37 | 0.36, 0.54 | 0.64 | 4,762 |
| with [unsealed copies](unsealed-copies.md), which the flood may use, a development build | not run | 0.33, 0.46 | 0.14 | 1 |

The first two runs' calm figures differ by noise alone, so a single p99 is good to about 0.1 s. In the third run the flood was about five times what the nodes could decode.

Half of a real day, for 40 s on the same cores, had a p99 read of 0.75 s with none refused. That was a development build with the other changes of this release. Its files were too new to have unsealed copies.

## Wrong guesses

At first the gateway refused however few reads it had. An independent tester, a model, then made one stock `aws s3 cp` fail on an idle network whose decodes took 1.5 s. Stock clients fetch ten ranges at once, each is a read that has not begun, and three refusals of one end the download. So the gateway now refuses only once 64 reads are waiting.

Those 64 first waited in the patient line. The same tester then saw a flood of 40 reads a second cut off a download of 800 MB, which had survived that flood before. They now stay in the short line.

We expected the flood to be refused. With one round and a file of 100 segments it was not: reads that wait come to share their decodes, so the nodes served 750 reads a second with about 320 decodes. Even with a fifth of the cores they refused nothing. Refusals need more segments than a line has places.

## What it costs

A node with tails no longer decodes on more than half of `seal_cores`, even if the rest are idle. Owners take turns, but one gateway is one owner, so its tenants share a line.
