# Idle payers can hold every pad

**Who found it.** An independent tester, a model.

**How it showed.** Three nodes had six pads each. Six funded gateways started and saved nothing, and every upload at a seventh was refused for ten windows.

**The cause.** An unused lane can be renewed for as long as its rent is paid, and nothing takes it back for a payer that has bytes to save. Each idle gateway opens a spare lane, even with a node's last pad.

**The fix.** Under rules 11 a payer that is shut out joins a queue with `AwaitPads`. The ledger freezes the oldest unused lanes on its nodes, and lends a free pad only if enough are left for those further ahead. A gateway asks after a second if an upload wants a lane, and after two windows if it is idle.

- A lane is safe for half a window after it opens, since the ledger cannot see a first batch on its way. Otherwise a hostile payer could cut every honest lane short.
- A payer has one place, and loses it with its sector if it leaves the pads unused for 10 s. Otherwise the queue would be a way to hoard without rent.

| rejected | why |
|---|---|
| More modest idle gateways | It would not stop a hostile one |
| A cap on each payer's unused lanes | Keys are cheap |
| No renewal of an unused lane | The hoarder opens another, and wins the race for the pad |
| Always keeping a node's last pad free | Every lane is unused at first, so nobody could have it |

**The tests.** `crates/ledger/tests/rules/pad_queue.rs`, and two in `tests/network/pad_shortages.rs`, which take the place of the tests of hoarding that were deleted when lanes came.

**The cost.** The owner of a lane that is taken back loses that sector's opening fee. A hoarder can still hold up each new segment for half a window, and for longer if it queues under more keys than a node has pads. Gateways of release 0.2.0 do not ask.
`a_payer_with_bytes_to_save_gets_a_hoarded_pad_within_a_few_slots` shows the wait, and is expected to fail.

If there are more idle gateways than pads, each that has none takes another's lane after two windows, which costs that one a fee. We kept this, since a balancer sends nothing to a gateway that has no lane. `idle_payers_that_outnumber_the_pads_cost_each_other_nothing` is expected to fail.
