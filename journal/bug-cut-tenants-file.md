# A tenants' file that was cut short lifted a key's limits

**Found by** an independent tester, a model. A read-only key for one bucket wrote to another, once the file had lost its last lines.

**The cause.** Each key was a TOML table of several lines, with its limits in a further table. A key without that table has no limits. In the same way, a cut inside `credit = 1000000` left a valid, smaller credit, and the lab's files would then not have been renewed.

**The fix.** Each tenant, key and price is an inline table on one line. A lost line takes a whole record, and a cut line does not parse. It is the same TOML document, so there is one parser, and gateways of earlier releases can share the file during an upgrade.
A gateway rewrites an earlier file when it starts. It also starts on a damaged file that has our heading, and refuses every request, since a gateway that exits renews nothing.

| rejected | why |
|---|---|
| An end mark | It does not show a line that is lost in the middle |
| A checksum or a count of lines | A file without it must pass for an earlier release's, so losing that line too lifts the check. A checksum also bars repairs by hand |
| A required field, such as `unlimited = true` | Earlier gateways refuse fields that they do not know, and would stop serving during an upgrade |

**What it cannot do.** A file or a backup that an earlier release wrote has nothing by which a cut could be told.

**The test** `an_earlier_file_keeps_its_rights_and_no_cut_or_lost_line_adds_any` tries a cut at every byte, and every subset of the lines.
