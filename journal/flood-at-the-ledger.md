# The flood at the ledger

**The problem.** Four million repairs in a day had only been arithmetic. We ran them through the real rules on virtual time, and their counts through real verifiers.
[The results](../docs/reference/scale.md#the-flood-at-the-ledger) are of the design as it now is. Four things had to change.

## A round for each repair stalled real verifiers

We had put a round at 2.5 ms, or 0.2 core in a flood. It cost about 11 ms of each verifier, with its votes and calls. Worse, it fed on itself. When 768 repairs were committed together, the ledger
lagged by over a second; every waiting vote was then sent again each second, as new bytes; and each had its signature checked. Nothing was lost, but slots all but stopped.

| `cargo xtask flood --rounds`, 8 cores | repairs a second | slots a second, of 0.5 |
|---|---|---|
| a round for each (before 48ba407) | under 15; we stopped the run, and read this from `status` | about 0.05 |
| **at most four rounds for all repairs** | 135 | 0.39 |

Pacing the dealing would not do, since nodes of one speed finish together. Putting the first challenge into the next slot would tie admission to the roster and its make-up laps.
With a bound on open rounds, a lone repair has one at once, and a crowd costs no more rounds than a trickle. In the same change a repeated vote became the same bytes, and a vote
on what is decided stopped having its signature checked. We did not measure the three apart. The 0.39 is ten slots in 26 s, with the pauses at two windows' ends.

## Closing a window took seven seconds

A roster has no gaps, so each replica that has left is replaced by the last, whose sector records its position. The queue went by sector, so a window left 130,000 gaps, and the close
copied most of the sectors' pages. A new synthetic ledger would hide that, since its rosters are all in the same order; the model shuffles the lost ones, as two years would.

| at full size, on one VM | the longest close | written at the next checkpoint | at others |
|---|---|---|---|
| the queue in the order of sectors (48ba407; 34 windows) | 7.3 s | 2,077 MB | 71 MB |
| **from the end of each roster** (921cf59; 6 windows, 3 with repairs) | 0.42 s | 238 MB | 220 MB |

The first was the VM's first use of that memory, which is slow there, so it flatters the change. The pages written do not depend on that.

Smaller pages would cost every verifier memory all year. A table of forwarding positions would grow to the size of the rosters. Changing the queue's order only spreads the writes over the window.
It helps least when several regions are lost: sectors with one survivor go first, from all over the rosters. That case is not measured.

## Failing again was as costly as failing

Each slot records 27,000 misses for the lost nodes. The first of each window ranked the sector's whole queue again, though nothing had changed. With that spared, and rows found without a search,
an hour of the outage took the model about two minutes, where it had taken four and a half. Huge pages were turned on at the same time, and have some of the credit.

## The backlog had a fixed pace

At 100 MB/s it took 40 days, and its eight fetches and eight threads could not have gone much faster. A high default would make every small repair a burst on a verifier's link. So the pace follows
the longest that the backlog has been: enough to clear that in 60 hours, and never under 100 MB/s. Counting bytes only when a fetch ended lost the time that it took, so the pace keeps ten seconds' credit.

## Even shares

Dealing to free hands gives a quick node more, without limit. The bound of 1.4 even shares binds in every run here, where cores differ by half each way. It would slow a flood in which a few nodes had
nearly all the spare cores; we took that to be rarer than a quick node that gathers too much.
