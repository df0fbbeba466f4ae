# `get` replaced devices, and could fill a disk

**Who found it.** An independent review of f3a18aa found both cases.

**How it showed.** `get` to a pipe left a plain file in its place, as it would have done with `/dev/null`. For a file of ten bytes it wrote the 300 MiB that a hostile gateway sent, and left them there.

**Cause.** A draft was renamed over whatever had its goal's name, and nothing bounded it before the final check.

**Fix.** `get`, and every command that writes a receipt or a report, refuses a device, a pipe, a socket or a link into `/proc`. `get` verifies the receipt before it writes, and discards the draft at the first byte beyond the certified size.

**Test.** `own_copies::get_spares_pipes_and_drafts_and_writes_no_more_than_the_receipt_is_for`.

**Cost.** None that was measured.
