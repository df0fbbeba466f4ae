# One node that is alone in its region can stop all uploads

**Who found it.** An independent tester, a model.

**How it showed.** Of five nodes in three regions, the one that was alone in its region had `pads = 0`, or could not be reached from the gateway. No upload succeeded, although the other four were sound.

**The cause.** `pick_nodes` insists on a third region whenever one has room, even if no node there has a pad, and a payer cannot say whom it fails to reach.

**The fix.** Under rules 11, new sectors leave out a node that lends no pads, unless there is no place without it. A new node has two windows, and at least 30 s, to offer its first.
A payer may also name nodes to leave out, with `OpenSectorAvoiding`. A gateway names a node that the ledger goes on drawing after it has been silent for three proof deadlines (10 s at least), or has shown no free pad for two windows (a minute at least). It stops as soon as a probe succeeds.

So that a payer cannot choose its nodes, the ledger leaves out a third of them at most, and a copyset that is skipped keeps its sectors for later turns.

The gateway had two faults of its own here. Uploads that it turned away for lack of pads never made it draw other sectors. And it never dropped a sector with data whose node it could not reach.

Having such a node offer no room was rejected. It would then get no repairs either, and it may be the only place for a third replica.

**The tests.** `new_sectors_avoid_a_region_that_has_no_pads`, `crates/ledger/tests/rules/avoiding.rs`, `a_node_that_only_the_gateway_cannot_reach_is_left_out_until_it_answers` and `uploads_go_on_when_a_region_s_only_node_lends_no_pads`.

**The cost.** Such sectors have three operators but only two regions, and are not moved later. Uploads still stop until the gateway names the node.

## A whole region

A gateway that could not reach a region of over 16 nodes, or of over a third of all, still saved nothing.

**The fix.** `OpenSectorAvoiding` may also name one region, of any size. Its nodes count towards the third, so a payer that names a large region can name nothing else.
A gateway names a region once 16 draws in a row there have stayed silent, for three proof deadlines (10 s at least) in which other nodes answered. If half of a region's nodes were in reach, one run of draws in 65,000 would be that long. It goes on probing two of them, and stops when one answers.

**The tests** are `a_gateway_that_is_cut_off_from_a_large_region_saves_outside_it_until_it_answers` and `a_payer_that_cannot_reach_a_whole_region_gets_a_sector_outside_it_and_no_further_choice`. We have not tried it with separate processes.

**The cost.** Any payer can now keep its own sectors out of one region, however large. The gateway pays for the sectors that it draws before it names the region.
