# An audit that could not begin left "All passed" standing

**Found by** an independent tester, a model, with a damaged `.tenant` in the folder of receipts. The command failed, but a nightly job's last report still passed.

**The cause.** The folder was opened before the code that turns every failure into a report.

**The fix.** That failure gives a report too, with no files and the reason.

**Test.** `an_audit_that_cannot_open_its_receipts_leaves_no_earlier_report_standing`.

**The cost.** None.
