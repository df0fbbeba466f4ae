# Idle payers can hold every pad

This bug is open.

**Who found it.** An independent tester, a model.

**How it showed.** Three nodes had six pads each. Six funded gateways started and saved nothing, and every upload at a seventh was refused for ten windows.

**The cause.** An unused lane can be renewed for as long as its rent is paid, and nothing takes it back for a payer that has bytes to save. Each idle gateway opens a spare lane, even with a node's last pad.

**What a fix needs.** New rules that take back a long-unused lane when another payer is refused a pad, and keep that pad for the payer. Making idle gateways more modest would not stop a hostile one.

**The test.** `a_payer_gets_a_lane_although_another_renews_unused_ones` is expected to fail.
